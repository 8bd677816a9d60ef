#include "cluster/membership/stored_quorum_size.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(StoredQuorumSizeTest, MonitorsThatWereDownWhileTheClusterGrewRevokeAFailedMinority) {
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

TEST(StoredQuorumSizeTest, KnownIssueRestartedMonitorsThatCouldNotStoreTheGrownSizeRevokeAFailedMinority) {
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

// Returns the size that the monitor with `own_index` assumes. `sizes` is in the order of the writes.
std::optional<uint32_t> ReadSize(const std::vector<uint32_t>& sizes, uint16_t own_index) {
  simulation::SimulatedWorld world(1);
  simulation::SimulatedHost& host = world.AddHost();
  StoredQuorumSize stored_size(host.GetAddress(own_index), host, host.GetMetadataStore());
  std::vector<MetadataEntry> entries;
  for (uint16_t index = 0; const uint32_t size : sizes) {
    entries.push_back(
        {"/ronde/quorum-sizes/" + host.GetAddress(index).ToString(), std::to_string(size), index + 1});
    ++index;
  }
  stored_size.HandleRead(entries);
  return stored_size.GetSize();
}

TEST(StoredQuorumSizeTest, OnlyTheLastWrittenMajorityRaisesTheSize) {
  EXPECT_EQ(ReadSize({3, 3, 5, 7, 7}, 0), 5);
  EXPECT_EQ(ReadSize({3, 3, 3, 5, 5}, 0), 3);
  EXPECT_EQ(ReadSize({5, 5, 5, 5, 3}, 4), 3);
  EXPECT_EQ(ReadSize({3, 3, 3, 5, 5}, 4), 5);
}

}  // namespace
}  // namespace ronde
