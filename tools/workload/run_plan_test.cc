#include "tools/workload/run_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/serialization.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

Result<RunPlan> PlanRun(const std::string& tables, const WorkloadOverrides& overrides = {}) {
  return CreateRunPlan(*ParseWorkload("duration_s = 120\ncluster.nodes = 5\n" + tables, "w.toml", overrides));
}

double GetShare(const RunPlan& plan, auto predicate) {
  return static_cast<double>(std::ranges::count_if(plan.clients, predicate)) / plan.clients.size();
}

TEST(RunPlanTest, SeedDeterminesThePlan) {
  const std::string tables = "[[calls]]\ncount = 20\nsize = { min = 2, max = 9 }\nchurn_per_minute = 0.5";
  EXPECT_EQ(Serialize(*PlanRun(tables)), Serialize(*PlanRun(tables)));
  EXPECT_NE(Serialize(PlanRun(tables)->clients), Serialize(PlanRun(tables, {.seed = 2})->clients));
}

TEST(RunPlanTest, DrawsSizesKindsAndCamerasFromTheirDistributions) {
  const RunPlan plan = *PlanRun(R"([[calls]]
count = 4000
size = { min = 2, max = 4, exponent = 2.0 }
mix = { browser = 0.8, phone = 0.2 }
camera_share = 0.7
recorded_share = 0.25)");
  std::map<size_t, double> size_shares;
  for (const PlannedCall& call : plan.calls) size_shares[call.client_indexes.size()] += 1.0 / 4000;
  EXPECT_EQ(size_shares.size(), 3);
  EXPECT_NEAR(size_shares[2], 36.0 / 61, 0.03);
  EXPECT_NEAR(size_shares[4], 9.0 / 61, 0.03);
  EXPECT_NEAR(GetShare(plan, [](const auto& client) { return client.kind == ClientKind::kPhone; }), 0.2,
              0.02);
  EXPECT_NEAR(GetShare(plan, &PlannedClient::has_camera), 0.7, 0.02);
  EXPECT_NEAR(std::ranges::count_if(plan.calls, &PlannedCall::is_recorded), 1000, 100);
}

TEST(RunPlanTest, OnlySendersShareAndSpeak) {
  const RunPlan plan = *PlanRun(R"([[calls]]
count = 50
members = { browser = 10, room = 2 }
senders = { browser = 2, room = 1 }
screen_share = 1.0)");
  EXPECT_EQ(GetShare(plan, &PlannedClient::has_camera), 0.25);
  EXPECT_EQ(std::ranges::count_if(plan.clients, &PlannedClient::has_screen), 50);
  for (const PlannedClient& client : plan.clients) {
    EXPECT_EQ(client.is_muted, !client.has_camera);
    EXPECT_TRUE(!client.has_screen || (client.has_camera && client.kind == ClientKind::kBrowser));
  }
  size_t turn_count = 0;
  for (const PlannedCall& call : plan.calls) {
    turn_count += call.speaker_turns.size();
    for (const SpeakerTurn& turn : call.speaker_turns) EXPECT_FALSE(plan.clients[turn.client_index].is_muted);
  }
  EXPECT_NEAR(turn_count, 50 * 120 / 8.0, 75);
}

TEST(RunPlanTest, ChurnKeepsTheCallSizeAndAPresentSpeaker) {
  const RunPlan plan =
      *PlanRun("[[calls]]\ncount = 100\nsize = 10\nchurn_per_minute = 0.5\njoin_spread_s = 0");
  EXPECT_NEAR(plan.clients.size(), 2000, 100);
  for (const RunTime time : {0s, 60s, 119s}) {
    const auto is_present = [&](const auto& client) {
      return client.join_time <= time && time < client.leave_time;
    };
    EXPECT_EQ(std::ranges::count_if(plan.clients, is_present), 1000);
  }
  for (const PlannedCall& call : plan.calls) {
    RunTime expected_start = call.start_time;
    for (const SpeakerTurn& turn : call.speaker_turns) {
      EXPECT_EQ(turn.start_time, std::exchange(expected_start, turn.end_time));
      EXPECT_GE(turn.start_time, plan.clients[turn.client_index].join_time);
      EXPECT_LE(turn.end_time, plan.clients[turn.client_index].leave_time);
    }
    EXPECT_EQ(expected_start, call.end_time);
  }
}

TEST(RunPlanTest, EventShareIsExactAndRoundedUp) {
  const std::string tables = R"([[calls]]
members = { browser = 5, phone = 100 }
[[events]]
at_s = 10
action = "drop_link"
kind = "phone"
)";
  EXPECT_EQ(PlanRun(tables + "share = 0.07")->events[0].client_indexes.size(), 7);
  const RunPlan plan = *PlanRun(tables + "share = 0.071");
  EXPECT_EQ(plan.events[0].client_indexes.size(), 8);
  for (const ClientIndex index : plan.events[0].client_indexes) {
    EXPECT_EQ(plan.clients[index].kind, ClientKind::kPhone);
  }
}

TEST(RunPlanTest, RejectsEventThatSelectsNothing) {
  const Result<RunPlan> plan =
      PlanRun("[[calls]]\nsize = 3\n[[events]]\nat_s = 10\naction = 'drop_link'\nkind = 'room'");
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.GetError().message, ::testing::StartsWith("w.toml:5:"));
}

TEST(RunPlanTest, AnyGroupNameGivesValidCallIds) {
  EXPECT_TRUE(ValidateCallId(PlanRun("[[calls]]\nname = 'All hands / Q3'\nsize = 2")->calls[0].call_id));
}

TEST(RunPlanTest, ExpandsEveryShippedWorkload) {
  const auto read_file = [](const std::string& path) {
    std::ifstream file(path);
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(RONDE_SOURCE_DIRECTORY "/workloads")) {
    if (entry.is_directory()) continue;
    const std::string path = entry.path();
    const Result<Workload> workload = ParseWorkload(read_file(path), path, {.load = 0.1}, read_file);
    ASSERT_TRUE(workload) << workload.GetError().message;
    const Result<RunPlan> plan = CreateRunPlan(*workload);
    ASSERT_TRUE(plan) << plan.GetError().message;
    EXPECT_FALSE(plan->clients.empty());
  }
}

}  // namespace
}  // namespace ronde::tools
