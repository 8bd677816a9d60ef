#include "call/protocol/call_history.h"

#include <gtest/gtest.h>

#include "testing/fake_cluster/fake_cluster.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

TEST(CallHistoryCapacityTest, RollingRestartKeepsHistoryThatFillsHalfOfTheLogs) {
  constexpr size_t kNodeCount = 6;
  simulation::SimulatedWorld world(1);
  simulation::FakeCluster cluster(world, kNodeCount);
  std::array<std::optional<CallHistory>, kNodeCount> histories;
  const auto start_history = [&](size_t index) {
    simulation::FakeNode& node = cluster.GetNode(index);
    histories.at(index).emplace(node.host, *node.messenger, *node.membership, node.host.GetDisk(),
                                [] { return std::vector<CallId>(); });
  };
  const auto count_oldest_events = [&] {
    CallRecords records;
    for (const auto& history : histories) records.Merge(history->FindRecords({"call-0"}));
    return records.events.size();
  };
  for (size_t index = 0; index < kNodeCount; ++index) start_history(index);
  // Each event has two copies.
  for (size_t call_index = 0; call_index < CallHistory::kCapacity / 4; ++call_index) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      world.RunFor(1ms);
      histories.at(index)->AddEvent("call-" + std::to_string(call_index),
                                    {.time = cluster.GetNode(index).host.GetWallTime()});
    }
  }
  world.RunFor(3s);
  ASSERT_EQ(count_oldest_events(), kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) {
    histories.at(index).reset();
    cluster.CrashNode(index);
    cluster.RevokeNode(index);
    world.RunFor(3s);
    cluster.RestartNode(index);
    start_history(index);
    world.RunFor(15s);
  }
  ExpectKnownIssue("FIX-35", count_oldest_events() == kNodeCount);
}

}  // namespace
}  // namespace ronde
