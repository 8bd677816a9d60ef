#include "cluster/membership/outage_lease.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(PeerSampleTest, IsBalancedAndGivesNoMajorityToZoneOfAtMostHalfTheNodes) {
  EXPECT_TRUE(rc::check([] {
    const auto zone_count = *rc::gen::inRange(1, 5);
    std::vector<NodeRecord> nodes(*rc::gen::inRange(1, 80));
    for (uint32_t index = 0; index < nodes.size(); ++index) {
      nodes[index] = {{NodeId{index}}, std::to_string(*rc::gen::inRange(0, zone_count))};
    }
    std::map<NodeId, size_t> sample_counts;
    for (const NodeRecord& node : nodes) {
      const std::vector<NodeIdentity> sample = SelectPeerSample(nodes, node.identity.id);
      RC_ASSERT(sample.front() == node.identity);
      RC_ASSERT(std::set(sample.begin(), sample.end()).size() == std::min(kPeerSampleSize, nodes.size()));
      size_t same_zone_count = 0;
      for (const NodeIdentity& peer : sample) {
        ++sample_counts[peer.id];
        same_zone_count += nodes[ToInteger(peer.id)].zone == node.zone;
      }
      const size_t zone_size = std::ranges::count(nodes, node.zone, &NodeRecord::zone);
      RC_ASSERT(2 * zone_size > nodes.size() || 2 * same_zone_count <= sample.size());
    }
    for (const auto& [node_id, count] : sample_counts)
      RC_ASSERT(count == std::min(kPeerSampleSize, nodes.size()));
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

TEST(OutageLeaseTest, KnownIssueMinorityWithMostOfSampleKeepsLeaseAfterRevocation) {
  MembershipTestCluster cluster(14);
  cluster.should_check_leases = false;
  const NodeIdentity identity = cluster.GetIdentity(0);
  const auto sample = SelectPeerSample(cluster.nodes[0].agent->GetLiveNodes(), identity.id);
  std::set<size_t> isolated;
  for (size_t index = 0; index <= kPeerSampleSize / 2; ++index) isolated.insert(ToInteger(sample[index].id));
  cluster.SetNodesIsolated(isolated, true);
  cluster.RunFor(3s);
  ExpectKnownIssue("LEAK-15", cluster.IsInStore(identity) || !cluster.HasLease(0));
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
