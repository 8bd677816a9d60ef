#include "cluster/membership/voter_count.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_keys.h"
#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(VoterCountTest, MonitorsThatWereDownWhileTheClusterGrewRevokeAFailedMinority) {
  for (const size_t first_failed_index : {0, 2, 3}) {
    MembershipTestCluster cluster(3);
    for (const size_t index : {0, 1}) cluster.CrashProcess(cluster.monitors[index]);
    for (const size_t index : {3, 4}) {
      cluster.nodes.push_back({cluster.world.AddHost()});
      cluster.StartNode(index);
    }
    cluster.RunFor(2s);
    cluster.CrashProcess(cluster.monitors[2]);
    for (const size_t offset : {0, 1}) cluster.CrashProcess(cluster.nodes[first_failed_index + offset]);
    cluster.RunFor(1min);
    for (const size_t index : {0, 1}) cluster.StartMonitor(index);
    cluster.RunFor(kGracePeriod + 500ms);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 2) << "first_failed_index=" << first_failed_index;
  }
}

TEST(VoterCountTest, KnownIssueRestartedMonitorsThatCouldNotStoreTheGrownSizeRevokeAFailedMinority) {
  for (const bool is_size_stored : {true, false}) {
    MembershipTestCluster cluster(3);
    cluster.RunFor(1s);
    const auto set_store_reachable = [&](bool is_reachable) {
      for (const auto& monitor : cluster.monitors)
        cluster.world.GetMetadataService().SetReachable(monitor.host, is_reachable);
    };
    const NodeIdentity identity = cluster.GetIdentity(0);
    set_store_reachable(is_size_stored);
    for (const size_t index : {3, 4}) {
      cluster.nodes.push_back({cluster.world.AddHost()});
      cluster.StartNode(index);
    }
    cluster.RunFor(2s);
    for (auto& monitor : cluster.monitors) cluster.CrashProcess(monitor);
    for (const size_t index : {0, 1}) cluster.CrashProcess(cluster.nodes[index]);
    set_store_reachable(true);
    for (size_t index = 0; index < cluster.monitors.size(); ++index) cluster.StartMonitor(index);
    cluster.RunFor(10s);
    ASSERT_TRUE(cluster.HasLease(4));
    if (is_size_stored) {
      EXPECT_FALSE(cluster.IsInStore(identity));
    } else {
      ExpectKnownIssue("FIX-12", !cluster.IsInStore(identity));
    }
  }
}

std::pair<uint32_t, uint32_t> ReadVoterCount(MembershipTestCluster& cluster, uint32_t generation = 0) {
  const VoterCount count =
      *DecodeVoterCount(cluster.world.GetMetadataService().ReadRange({GetVoterCountKey(generation)}).at(0));
  return {count.required, count.confirmed};
}

TEST(VoterCountTest, IsConfirmedOnlyOnceEachNodeHasSeenIt) {
  MembershipTestCluster cluster(3);
  cluster.nodes.push_back({cluster.world.AddHost()});
  cluster.StartNode(3);
  ASSERT_TRUE(cluster.RunUntil([&] { return ReadVoterCount(cluster).first == 4; }, 1s));
  cluster.nodes[0].host.Pause();
  cluster.RunFor(400ms);
  EXPECT_EQ(ReadVoterCount(cluster), std::pair(4U, 3U));
  cluster.nodes[0].host.Resume();
  cluster.RunFor(400ms);
  EXPECT_EQ(ReadVoterCount(cluster), std::pair(4U, 4U));
}

TEST(VoterCountTest, FollowsTheViewUnderARaisedGeneration) {
  MembershipTestCluster cluster(3);
  ASSERT_TRUE(cluster.world.GetMetadataService().ApplyTransaction(
      {.writes = {{std::string(kClusterGenerationKey), "1"}}}));
  cluster.nodes.push_back({cluster.world.AddHost()});
  cluster.StartNode(3);
  cluster.world.RunFor(2s);
  EXPECT_EQ(ReadVoterCount(cluster, 1), std::pair(4U, 4U));
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(2s);
  EXPECT_TRUE(cluster.HasLease(0));
}

TEST(VoterCountTest, ReachesNodeThatIsCutFromStoreAndRetainsAtMostTenVoters) {
  MembershipTestCluster cluster(12);
  cluster.world.GetMetadataService().SetReachable(cluster.nodes[0].host, false);
  for (size_t index = 8; index < 12; ++index) cluster.CrashProcess(cluster.nodes[index]);
  cluster.world.RunFor(3s);
  EXPECT_EQ(ReadVoterCount(cluster), std::pair(10U, 10U));
  cluster.world.RunFor(30s);
  EXPECT_EQ(ReadVoterCount(cluster), std::pair(8U, 8U));
}

}  // namespace
}  // namespace ronde
