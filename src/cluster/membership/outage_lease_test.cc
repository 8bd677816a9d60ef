#include "cluster/membership/outage_lease.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>

#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(PeerGroupTest, HasEachPeerOnceAndNeedsFewProbes) {
  EXPECT_TRUE(rc::check([] {
    std::vector<NodeRecord> nodes(*rc::gen::inRange(1, 1300));
    for (uint32_t index = 0; index < nodes.size(); ++index) nodes[index] = {{NodeId{index}}};
    const NodeIdentity self = nodes[*rc::gen::inRange<size_t>(0, nodes.size())].identity;
    const auto groups = GroupPeers(nodes, self.id);
    std::vector<NodeIdentity> identities{self};
    for (const auto& group : groups) identities.insert(identities.end(), group.begin(), group.end());
    std::ranges::sort(identities);
    RC_ASSERT(std::ranges::equal(identities, nodes, {}, {}, &NodeRecord::identity));
    RC_ASSERT(groups.front().size() + groups.size() <= 16 + 2 * std::sqrt(nodes.size()));
    // A relay's own group is the one that it is probed for.
    if (groups.size() == 1) return;
    const NodeIdentity relay = groups.back().front();
    std::vector<NodeIdentity> relayed = GroupPeers(nodes, relay.id).front();
    relayed.push_back(relay);
    RC_ASSERT(std::ranges::is_permutation(relayed, groups.back()));
  }));
}

TEST(OutageLeaseTest, CountsRecentlyRevokedNodesAsSilentPeers) {
  for (const TimeDelta delay : {1s, 31s}) {
    MembershipTestCluster cluster(5);
    for (const size_t index : {3, 4}) cluster.nodes[index].host.Pause();
    cluster.RunFor(delay + 1s);
    cluster.nodes[2].host.Pause();
    cluster.SetControlPlaneRunning(false);
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.HasLease(0), delay > 30s);
  }
}

TEST(OutageLeaseTest, KeepsEveryLeaseThroughControlPlaneOutageAndRestart) {
  uint64_t seed = 0;
  for (const size_t node_count : {2, 3, 5, 5, 5, 6, 10, 25}) {
    SCOPED_TRACE(node_count);
    MembershipTestCluster cluster(node_count, ++seed);
    cluster.SetControlPlaneRunning(false);
    cluster.RunFor(node_count == 3 ? 30s : 3s);
    EXPECT_FALSE(cluster.nodes[0].agent->IsControlPlaneReachable());
    cluster.SetControlPlaneRunning(true);
    cluster.RunFor(3s);
    EXPECT_TRUE(cluster.nodes[0].agent->IsControlPlaneReachable());
    EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  }
}

TEST(OutageLeaseTest, KeepsLeaseOfNodeThatReachedMonitorsForLongerThanAllOthers) {
  MembershipTestCluster cluster(5);
  for (const size_t index : {1, 2, 3, 4}) {
    for (const auto& monitor : cluster.monitors)
      cluster.world.GetNetwork().SetPartitioned(cluster.nodes[index].host, monitor.host, true);
  }
  cluster.RunFor(1s);
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(OutageLeaseTest, EndsForNodeThatIsCutOffDuringOutageAndReturnsWithItsPeers) {
  MembershipTestCluster cluster(5);
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(2s);
  cluster.SetNodesIsolated({0}, true);
  cluster.RunFor(kLeaseDuration);
  EXPECT_FALSE(cluster.HasLease(0));
  cluster.SetNodesIsolated({0}, false);
  cluster.RunFor(100ms);
  EXPECT_TRUE(cluster.HasLease(0));
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 1);
}

TEST(OutageLeaseTest, RevokesNodeThatCrashedDuringOutageAfterGracePeriod) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(1s);
  cluster.CrashProcess(cluster.nodes[0]);
  cluster.RunFor(1s);
  cluster.SetControlPlaneRunning(true);
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 1700ms));
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(OutageLeaseTest, DoesNotApplyToIsolatedHalfOrZone) {
  const std::map<size_t, std::set<size_t>> isolated_by_node_count{
      {5, {0}}, {6, {0, 1, 2}}, {7, {4, 5, 6}}, {24, {0, 3, 6, 9, 12, 15, 18, 21}}};
  for (const auto& [node_count, isolated] : isolated_by_node_count) {
    MembershipTestCluster cluster(node_count);
    cluster.SetNodesIsolated(isolated, true);
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), isolated.size());
    EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), isolated.size());
    cluster.SetNodesIsolated(isolated, false);
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsConverged(); }, 500ms));
  }
}

TEST(OutageLeaseTest, DoesNotApplyToAnyMinorityOfLargeCluster) {
  uint64_t seed = 0;
  for (const size_t node_count : {14, 14, 17, 40, 70}) {
    SCOPED_TRACE(testing::Message() << "seed=" << ++seed);
    MembershipTestCluster cluster(node_count, seed);
    std::set<size_t> isolated;
    while (isolated.size() < node_count / 2)
      isolated.insert(cluster.world.GetRandomSource().GenerateBelow(node_count));
    cluster.SetNodesIsolated(isolated, true);
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), isolated.size());
    for (const size_t index : isolated) EXPECT_FALSE(cluster.HasLease(index));
  }
}

TEST(OutageLeaseTest, KeepsLeasesOfLargeClusterWhenRelaysFailWithControlPlaneAndLater) {
  MembershipTestCluster cluster(70);
  cluster.SetControlPlaneRunning(false);
  for (size_t index = 0; index < 70; index += 3) cluster.CrashProcess(cluster.nodes[index]);
  cluster.world.RunFor(1s);
  for (size_t index = 1; index < 70; index += 15) cluster.CrashProcess(cluster.nodes[index]);
  cluster.world.RunFor(1s);
  EXPECT_TRUE(cluster.HasLease(2));
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(OutageLeaseTest, RelayedReportDoesNotOutlastItsPeersAttestationPause) {
  MembershipTestCluster cluster(40);
  cluster.SetControlPlaneRunning(false);
  cluster.world.RunFor(1s);
  for (size_t index = 20; index < 40; ++index) cluster.CrashProcess(cluster.nodes[index]);
  cluster.world.RunFor(kLeaseDuration);
  for (size_t index = 0; index < 20; ++index) EXPECT_FALSE(cluster.HasLease(index));
}

// Cuts off two of three nodes, which keep their leases.
void CutOffMajority(MembershipTestCluster& cluster) {
  cluster.SetNodesIsolated({0, 1}, true);
  cluster.RunFor(1s);
  ASSERT_TRUE(cluster.HasLease(0));
}

void AddTwoNodes(MembershipTestCluster& cluster) {
  for (int count = 0; count < 2; ++count) {
    cluster.nodes.push_back({cluster.world.AddHost()});
    cluster.SetNodesIsolated({0, 1}, true);
    cluster.StartNode(cluster.nodes.size() - 1);
  }
  cluster.RunFor(3s);
}

TEST(OutageLeaseTest, NodesThatRegisterDuringPartitionDoNotOutvoteTheLeaseHolders) {
  MembershipTestCluster cluster(3);
  CutOffMajority(cluster);
  AddTwoNodes(cluster);
  EXPECT_TRUE(cluster.HasLease(4));
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);

  // One of three nodes can keep no lease, so it is revoked.
  const NodeIdentity identity = cluster.GetIdentity(0);
  cluster.SetNodesIsolated({0, 1}, false);
  cluster.SetNodesIsolated({0}, true);
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 2s));
}

TEST(OutageLeaseTest, ReportOfAPeerThatHasLeftExpiresBeforeTheVote) {
  MembershipTestCluster cluster(3);
  const NodeIdentity identity = cluster.GetIdentity(0);
  CutOffMajority(cluster);
  AddTwoNodes(cluster);
  cluster.nodes[1].should_rejoin = false;
  cluster.world.GetMetadataService().SetReachable(cluster.nodes[1].host, true);
  cluster.nodes[1].agent->Deregister();
  // It checks the lease of each revoked node.
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 1s));
}

void RestartControlPlane(MembershipTestCluster& cluster) {
  cluster.SetControlPlaneRunning(false);
  cluster.SetControlPlaneRunning(true);
}

TEST(OutageLeaseTest, NewNodesDoNotOutvoteTheLeaseHoldersAfterRestartsOfTheMonitors) {
  MembershipTestCluster cluster(3);
  CutOffMajority(cluster);
  RestartControlPlane(cluster);
  AddTwoNodes(cluster);
  RestartControlPlane(cluster);
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.HasLease(0));
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);

  // Once all nodes have declared a view of five, restarted monitors revoke the two oldest.
  cluster.SetNodesIsolated({0, 1}, false);
  cluster.RunFor(1s);
  for (const size_t index : {0, 1}) cluster.CrashProcess(cluster.nodes[index]);
  RestartControlPlane(cluster);
  cluster.RunFor(kGracePeriod + 500ms);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 2);
}

// The view shrinks to three nodes, of which two are cut off after `delay`. Monitor 0 hears nothing after
// the first 2 s of it, and the others restart. The view then grows to five nodes again.
void CutOffMajorityOfShrunkenView(MembershipTestCluster& cluster, TimeDelta delay) {
  for (const size_t index : {3, 4}) cluster.CrashProcess(cluster.nodes[index]);
  cluster.RunFor(2s);
  cluster.monitors[0].host.Pause();
  cluster.RunFor(delay - 2s);
  cluster.SetNodesIsolated({0, 1}, true);
  cluster.RunFor(1s);
  cluster.monitors[0].host.Resume();
  for (size_t index = 1; index < cluster.monitors.size(); ++index) {
    cluster.CrashProcess(cluster.monitors[index]);
    cluster.StartMonitor(index);
  }
  cluster.RunFor(1s);
  for (const size_t index : {3, 4}) cluster.StartNode(index);
  cluster.RunFor(2s);
}

TEST(OutageLeaseTest, RestartedMonitorsRevokeAMinorityOfTheRetainedSize) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  CutOffMajorityOfShrunkenView(cluster, 5s);
  EXPECT_FALSE(cluster.IsInStore(identity));
}

TEST(OutageLeaseTest, RestartedMonitorsIgnoreAnExpiredRetainedSize) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  CutOffMajorityOfShrunkenView(cluster, 32s);
  EXPECT_TRUE(cluster.HasLease(0));
  EXPECT_TRUE(cluster.IsInStore(identity));
}

void SetStoreReachableByMonitors(MembershipTestCluster& cluster, bool is_reachable) {
  for (const auto& monitor : cluster.monitors)
    cluster.world.GetMetadataService().SetReachable(monitor.host, is_reachable);
}

// The first view of the restarted monitors has the new nodes.
void AddNodesBeforeMonitorsRegister(MembershipTestCluster& cluster) {
  SetStoreReachableByMonitors(cluster, false);
  CutOffMajority(cluster);
  RestartControlPlane(cluster);
  AddTwoNodes(cluster);
  SetStoreReachableByMonitors(cluster, true);
  cluster.RunFor(3s);
}

TEST(OutageLeaseTest, NodesThatRegisterBeforeRestartedMonitorsDoNotOutvoteTheLeaseHolders) {
  MembershipTestCluster cluster(3);
  AddNodesBeforeMonitorsRegister(cluster);
  EXPECT_TRUE(cluster.HasLease(4));
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
}

TEST(OutageLeaseTest, ViewThatShrankWhileMonitorsWereCutFromStoreKeepsItsCommittedSize) {
  MembershipTestCluster cluster(5);
  SetStoreReachableByMonitors(cluster, false);
  for (const size_t index : {3, 4}) {
    cluster.nodes[index].should_rejoin = false;
    cluster.nodes[index].agent->Deregister();
  }
  cluster.RunFor(31s);
  cluster.SetNodesIsolated({0, 1}, true);
  cluster.RunFor(1s);
  RestartControlPlane(cluster);
  AddTwoNodes(cluster);
  SetStoreReachableByMonitors(cluster, true);
  cluster.RunFor(3s);
  // `RunFor` checks the lease of each revoked node.
  EXPECT_FALSE(cluster.IsInStore(cluster.GetIdentity(0)));
  EXPECT_FALSE(cluster.HasLease(0));
}

// Half of the view is revoked, and the others are cut off with it before they learn that.
TEST(OutageLeaseTest, ReportsOfRevokedPeersDoNotSupportANodeThatNewNodesOutvote) {
  MembershipTestCluster cluster(4);
  const NodeIdentity identity = cluster.GetIdentity(0);
  for (const size_t index : {0, 1})
    cluster.world.GetMetadataService().SetReachable(cluster.nodes[index].host, false);
  cluster.SetNodesIsolated({2, 3}, true);
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.SumCounter("monitor_revocations") == 2; }, 1s));
  for (const size_t index : {0, 1}) {
    for (const size_t peer_index : {2, 3})
      cluster.world.GetNetwork().SetPartitioned(cluster.nodes[index].host, cluster.nodes[peer_index].host,
                                                false);
  }
  for (int count = 0; count < 2; ++count) cluster.nodes.push_back({cluster.world.AddHost()});
  cluster.SetNodesIsolated({0, 1, 2, 3}, true);
  for (const size_t index : {4, 5}) cluster.StartNode(index);
  cluster.RunFor(3s);
  EXPECT_FALSE(cluster.IsInStore(identity));
  EXPECT_FALSE(cluster.HasLease(0));
}

TEST(OutageLeaseTest, KnownIssueReplacementsOfFailedMajorityRevokeNobody) {
  MembershipTestCluster cluster(3);
  const NodeIdentity identity = cluster.GetIdentity(0);
  for (const size_t index : {0, 1}) cluster.CrashProcess(cluster.nodes[index]);
  for (int count = 0; count < 3; ++count) {
    cluster.nodes.push_back({cluster.world.AddHost()});
    cluster.StartNode(cluster.nodes.size() - 1);
  }
  cluster.RunFor(10s);
  ASSERT_TRUE(cluster.HasLease(5));
  ExpectKnownIssue("FIX-12", !cluster.IsInStore(identity));
}

TEST(OutageLeaseTest, KnownIssueOnlyNodeKeepsItsLeaseWithoutMonitors) {
  MembershipTestCluster cluster(1);
  const NodeIdentity identity = cluster.GetIdentity(0);
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(10s);
  ASSERT_TRUE(cluster.IsInStore(identity));
  ExpectKnownIssue("OPEN-47", cluster.HasLease(0));
}

TEST(OutageLeaseTest, KeepsBothSidesRunningWhenMostNodesAreCutFromMonitors) {
  MembershipTestCluster cluster(5);
  cluster.SetNodesIsolated({0, 1, 2}, true);
  cluster.RunFor(5s);
  cluster.SetNodesIsolated({0, 1, 2}, false);
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

// Revoked nodes shrink the monitors' view, but not the stale view of the nodes that join them later.
TEST(OutageLeaseTest, DoesNotApplyToMajorityThatIsPartlyRevoked) {
  for (TimeDelta interval = 0ms; interval <= 1s; interval += 25ms) {
    SCOPED_TRACE(ToMilliseconds(interval));
    MembershipTestCluster cluster(5, interval.count());
    std::set<size_t> isolated;
    for (const size_t index : {0, 1, 2}) {
      cluster.SetNodesIsolated(isolated, false);
      isolated.insert(index);
      cluster.SetNodesIsolated(isolated, true);
      cluster.RunFor(interval);
    }
    cluster.RunFor(2s);
    EXPECT_TRUE(cluster.HasLease(3));
  }
}

TEST(OutageLeaseTest, DoesNotApplyToNodeThatWasRevokedBeforeOutage) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  // No node learns of the revocation.
  for (const auto& node : cluster.nodes) cluster.world.GetMetadataService().SetReachable(node.host, false);
  cluster.nodes[0].host.Pause();
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 1s));
  cluster.SetControlPlaneRunning(false);
  cluster.nodes[0].host.Resume();
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.HasLease(0); }, 3s));
  EXPECT_TRUE(cluster.HasLease(1));
}

}  // namespace
}  // namespace ronde
