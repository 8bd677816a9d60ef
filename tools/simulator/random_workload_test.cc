#include "tools/simulator/random_workload.h"

#include <gtest/gtest.h>

#include <set>
#include <sstream>

#include "tools/history/history_file.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

std::string SimulateSeed(uint64_t seed) {
  std::ostringstream output;
  const RunHistory history =
      *RunSimulation(*CreateRunPlan(*ParseWorkload(GenerateRandomWorkload(seed), "random")));
  EXPECT_TRUE(WriteHistory(history, output));
  return output.str();
}

TEST(RandomWorkloadTest, DrawsEachActionAndUndoesItBeforeTheRecoveryDeadline) {
  std::set<EventAction> actions;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const Result<Workload> workload = ParseWorkload(GenerateRandomWorkload(seed), "random");
    ASSERT_TRUE(workload) << workload.GetError().message;
    for (const WorkloadEvent& event : workload->events) {
      actions.insert(event.action);
      EXPECT_NE(event.duration.has_value(), IsModeration(event.action));
      EXPECT_LT(event.time + event.duration.value_or(0s), workload->recovery_deadline);
    }
  }
  for (size_t index = 0; index < kEventActionNames.size(); ++index) {
    const auto action = static_cast<EventAction>(index);
    EXPECT_EQ(actions.contains(action), IsDrawnAtRandom(action)) << GetName(action);
  }
}

TEST(RandomWorkloadTest, DrawsEachActionOfADeploymentWithRegions) {
  std::set<EventAction> actions;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    const Result<Workload> workload =
        ParseWorkload(GenerateRandomWorkload(seed, RandomDeployment::kRegions), "random");
    ASSERT_TRUE(workload) << workload.GetError().message;
    EXPECT_GT(workload->cluster.CountCells(), 1);
    for (const WorkloadEvent& event : workload->events) actions.insert(event.action);
  }
  EXPECT_EQ(actions.size(), kEventActionNames.size() - 1);
  EXPECT_FALSE(actions.contains(EventAction::kSlowNode));
}

TEST(RandomWorkloadTest, DrawsRecordedBackToBackMeetingsOfOneCallId) {
  int pair_count = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    const RunPlan plan = *CreateRunPlan(*ParseWorkload(GenerateRandomWorkload(seed), "random"));
    const auto is_back_to_back = [](const PlannedCall& previous, const PlannedCall& next) {
      return previous.call_id == next.call_id && previous.is_recorded && next.is_recorded &&
             next.start_time - previous.end_time <= 2s;
    };
    if (std::ranges::adjacent_find(plan.calls, is_back_to_back) != plan.calls.end()) ++pair_count;
  }
  EXPECT_GE(pair_count, 10);
}

TEST(RandomWorkloadTest, SeedDeterminesHistoryByteForByte) {
  std::set<std::string> histories;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const std::string history = SimulateSeed(seed);
    EXPECT_TRUE(history == SimulateSeed(seed)) << "seed=" << seed;
    EXPECT_TRUE(histories.insert(history).second);
  }
}

}  // namespace
}  // namespace ronde::tools
