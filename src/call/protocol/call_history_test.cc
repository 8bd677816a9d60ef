#include "call/protocol/call_history.h"

#include <gtest/gtest.h>

#include "testing/fake_cluster/fake_cluster.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// The history fills half of the logs.
class CallHistoryCapacityTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;
  // Each call has one event per node, and each event has two copies.
  static constexpr size_t kCallCount = CallHistory::kCapacity / 4;

  CallHistoryCapacityTest() {
    for (size_t index = 0; index < kNodeCount; ++index) StartHistory(index);
    for (size_t call_index = 0; call_index < kCallCount; ++call_index) {
      for (size_t index = 0; index < kNodeCount; ++index) {
        world.RunFor(1ms);
        histories.at(index)->AddEvent("call-" + std::to_string(call_index),
                                      {.time = cluster.GetNode(index).host.GetWallTime()});
      }
    }
    world.RunFor(3s);
    EXPECT_EQ(CountIncompleteCalls(), 0);
  }

  void StartHistory(size_t index) {
    simulation::FakeNode& node = cluster.GetNode(index);
    histories.at(index).emplace(node.host, *node.messenger, *node.membership, node.host.GetDisk(),
                                [] { return std::vector<CallId>(); });
  }
  void RestartEachNode(bool should_wipe_disk) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      histories.at(index).reset();
      cluster.CrashNode(index);
      cluster.RevokeNode(index);
      if (should_wipe_disk) cluster.GetNode(index).host.GetDisk().Wipe();
      world.RunFor(3s);
      cluster.RestartNode(index);
      StartHistory(index);
      world.RunFor(15s);
    }
  }
  // Of every hundredth call, from the oldest.
  size_t CountIncompleteCalls() const {
    size_t call_count = 0;
    for (size_t call_index = 0; call_index < kCallCount; call_index += 100) {
      CallRecords records;
      for (const auto& history : histories)
        records.Merge(history->FindRecords({"call-" + std::to_string(call_index)}));
      call_count += records.events.size() == kNodeCount ? 0 : 1;
    }
    return call_count;
  }

  simulation::SimulatedWorld world{1};
  simulation::FakeCluster cluster{world, kNodeCount};
  std::array<std::optional<CallHistory>, kNodeCount> histories;
};

TEST_F(CallHistoryCapacityTest, RollingRestartsKeepHistory) {
  for (int round = 0; round < 2; ++round) {
    RestartEachNode(false);
    EXPECT_EQ(CountIncompleteCalls(), 0) << "round=" << round;
  }
}

TEST_F(CallHistoryCapacityTest, ReplacementOfAllDisksAndRollingRestartKeepHistory) {
  RestartEachNode(true);
  EXPECT_EQ(CountIncompleteCalls(), 0);
  RestartEachNode(false);
  EXPECT_EQ(CountIncompleteCalls(), 0);
}

}  // namespace
}  // namespace ronde
