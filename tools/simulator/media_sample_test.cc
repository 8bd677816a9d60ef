#include "tools/simulator/media_sample.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json/parse.hpp>
#include <sstream>

#include "tools/checker/run_report.h"
#include "tools/history/history_file.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

constexpr std::string_view kWorkload = R"(
name = "test"
duration_s = 10
warmup_s = 4
[cluster]
nodes = 5
placement = "random"
[[calls]]
name = "hybrid"
count = 8
members = { browser = 2, room = 1 }
recorded_share = 1.0
join_spread_s = 1
)";

RunPlan CreatePlan(std::string_view events) {
  const Result<Workload> workload = ParseWorkload(std::string(kWorkload).append(events), "test.toml", {});
  if (!workload) throw std::invalid_argument(workload.GetError().message);
  return *CreateRunPlan(*workload);
}

boost::json::value SimulateSample(std::string_view events, double media_budget_bytes = kDefaultMediaBudget,
                                  double media_share = 0.125) {
  const RunReport report = CreateRunReport(*RunConfiguredSimulation(
      {.media_share = media_share, .media_budget_bytes = media_budget_bytes}, CreatePlan(events)));
  EXPECT_TRUE(report.is_successful) << report.summary;
  return boost::json::parse(FormatReportJson(report));
}

double GetFigure(const boost::json::value& metrics, std::string_view pointer) {
  return metrics.at_pointer(pointer).to_number<double>();
}

TEST(MediaSampleTest, GivesMediaToPartOfTheViewersOfACallThatIsTooLarge) {
  const boost::json::value metrics = SimulateSample(R"(
[[calls]]
name = "event"
members = { browser = 2, phone = 100 }
senders = { browser = 2 }
join_spread_s = 1
[[events]]
at_s = 6
action = "kill_node"
calls = "event"
target = "source"
)",
                                                    /*media_budget_bytes=*/20e6, /*media_share=*/0);
  EXPECT_GT(GetFigure(metrics, "/media_sampled_share"), 0.1);
  EXPECT_LT(GetFigure(metrics, "/media_sampled_share"), 0.5);
  EXPECT_GT(GetFigure(metrics, "/join_ms/count"), 15);
  EXPECT_GT(GetFigure(metrics, "/resume_ms/count"), 0);
  EXPECT_GT(GetFigure(metrics, "/served_share_by_group/event"), 0.5);
}

TEST(MediaSampleTest, RoundsShareUpAndKeepsCallsThatEventsSelect) {
  RunHistory history(CreatePlan(""), RunMode::kSimulate);
  EXPECT_THAT(SelectMediaSample(1, history).calls_without_media, testing::IsEmpty());
  EXPECT_THAT(SelectMediaSample(0.3, history).calls_without_media, testing::SizeIs(5));
  EXPECT_EQ(std::ranges::count_if(history.clients, &ClientHistory::has_media), 9);

  RunHistory faulty_history(CreatePlan("[[events]]\nat_s = 5\naction = \"drop_link\"\ncount = 1"),
                            RunMode::kSimulate);
  EXPECT_THAT(SelectMediaSample(0, faulty_history).calls_without_media, testing::SizeIs(7));
  EXPECT_TRUE(faulty_history.clients[faulty_history.plan.events[0].client_indexes[0]].has_media);
}

TEST(MediaSampleTest, CallsWithoutMediaJoinAndHoldEncoderSlots) {
  const boost::json::value metrics = SimulateSample("");
  EXPECT_EQ(GetFigure(metrics, "/media_sampled_share"), 0.125);
  EXPECT_EQ(GetFigure(metrics, "/participants"), 24);
  EXPECT_EQ(GetFigure(metrics, "/encoder/slots_mean"), 8);
  EXPECT_EQ(GetFigure(metrics, "/served_share"), 1);
  EXPECT_EQ(GetFigure(metrics, "/without_media/joined_ms/count"), 21);
  EXPECT_EQ(GetFigure(metrics, "/without_media/rejoins_without_fault"), 0);
}

TEST(MediaSampleTest, RenditionsWithoutMediaAreNotReportedAsOverloaded) {
  const boost::json::value metrics = SimulateSample(R"(
[[calls]]
name = "transcoded"
count = 8
members = { phone = 1, room = 1 }
join_spread_s = 1
)");
  EXPECT_GT(GetFigure(metrics, "/encoder/slots_mean"), 16);
  EXPECT_EQ(GetFigure(metrics, "/admission/clients_shed"), 0);
}

TEST(MediaSampleTest, ClientsWithoutMediaFailOver) {
  for (const std::string action : {"kill_node", "pause_node", "partition_node"}) {
    SCOPED_TRACE(action);
    const boost::json::value metrics = SimulateSample(
        "[[events]]\nat_s = 5\ntarget = \"most_participants\"\naction = \"" + action + "\"", 0);
    EXPECT_LT(GetFigure(metrics, "/media_sample/faulted_calls_with_media"),
              GetFigure(metrics, "/media_sample/faulted_calls"));
    EXPECT_GT(GetFigure(metrics, "/without_media/rejoined_ms/count"), 0);
    EXPECT_LT(GetFigure(metrics, "/without_media/rejoined_ms/max"), 3000);
    EXPECT_EQ(GetFigure(metrics, "/without_media/ended_unjoined"), 0);
    EXPECT_EQ(GetFigure(metrics, "/timeline/9/slots_used"), 8);
  }
}

TEST(MediaSampleTest, CallsThatFaultTouchesGetMediaBeforeIt) {
  const boost::json::value metrics =
      SimulateSample("[[events]]\nat_s = 6\ntarget = \"most_participants\"\naction = \"kill_node\"");
  EXPECT_GT(GetFigure(metrics, "/media_sample/late_calls"), 2);
  EXPECT_EQ(GetFigure(metrics, "/media_sample/faulted_calls_with_media"),
            GetFigure(metrics, "/media_sample/faulted_calls"));
  EXPECT_GT(GetFigure(metrics, "/resume_ms/count"), 5);
  EXPECT_EQ(GetFigure(metrics, "/participants"), 24);
  EXPECT_EQ(GetFigure(metrics, "/join_ms/count"), 3) << "only the first call has joined as users do";
}

TEST(MediaSampleTest, EventOnEveryCallStaysWithinMemoryBudget) {
  constexpr std::string_view kEvent = "[[events]]\nat_s = 8\naction = \"skew_clock\"\noffset_ms = 100";
  const double call_bytes = EstimateMediaBytes(CreatePlan(kEvent), 0);
  const boost::json::value metrics = SimulateSample(kEvent, 5 * call_bytes);
  EXPECT_THAT(GetFigure(metrics, "/media_sample/late_calls"), testing::AllOf(testing::Ge(3), testing::Le(4)));
  EXPECT_EQ(GetFigure(metrics, "/participants"), 24);
}

TEST(MediaSampleTest, LargeControlPlaneLeavesLessMemoryForMedia) {
  RunPlan plan = CreatePlan("");
  EXPECT_EQ(GetMaxMediaBudget(plan), kDefaultMediaBudget);
  plan.workload.cluster.node_count = 1200;
  plan.clients.resize(600'000, plan.clients.front());
  plan.workload.cluster.stored_recording_count = 200'000;
  EXPECT_LT(GetMaxMediaBudget(plan), 0.7 * kDefaultMediaBudget);
}

TEST(MediaSampleTest, StoredRecordingsGetTheirThirdCopyBackAfterNodeLoss) {
  std::string workload =
      boost::replace_first_copy(std::string(kWorkload), "nodes = 5", "nodes = 20\nstored_recordings = 400");
  workload += "[[events]]\nat_s = 2\naction = \"kill_node\"";
  const RunHistory history =
      *RunConfiguredSimulation({.media_share = 0}, *CreateRunPlan(*ParseWorkload(workload, "test.toml")));
  uint64_t repair_write_count = 0;
  for (const MetadataLoadRecord& load : history.simulation.metadata_loads) {
    EXPECT_GT(load.key_count, 400);
    if (load.time > 4s) repair_write_count += load.write_count;
  }
  EXPECT_GT(repair_write_count, 10);
}

// 20 nodes make the world sharded.
RunHistory SimulateLargeCluster(const SimulationOptions& options, std::string_view events = "") {
  std::string workload = boost::replace_first_copy(std::string(kWorkload), "nodes = 5", "nodes = 20");
  return *RunConfiguredSimulation(options,
                                  *CreateRunPlan(*ParseWorkload(workload.append(events), "test.toml")));
}

TEST(MediaSampleTest, HistoryDoesNotDependOnThreadCount) {
  const auto write_history = [](size_t thread_count) {
    std::ostringstream output;
    const RunHistory history =
        SimulateLargeCluster({.media_share = 0.125, .thread_count = thread_count},
                             "[[events]]\nat_s = 5\nfor_s = 2\naction = \"kill_node\"");
    EXPECT_TRUE(CreateRunReport(history).is_successful);
    EXPECT_TRUE(WriteHistory(history, output));
    return output.str();
  };
  EXPECT_TRUE(write_history(1) == write_history(3));
}

TEST(MediaSampleTest, EstimatedLoadOfCallsWithoutMediaMatchesTheirSimulatedLoad) {
  const auto simulate = [](double media_share) {
    return boost::json::parse(FormatReportJson(CreateRunReport(SimulateLargeCluster({media_share}))));
  };
  const boost::json::value estimated = simulate(0);
  const boost::json::value simulated = simulate(1);
  for (const std::string key : {"sent_mbps", "received_mbps", "main_thread_cores", "media_thread_cores"}) {
    const std::string pointer = "/node_load/" + key + "/mean";
    EXPECT_NEAR(GetFigure(estimated, pointer) / GetFigure(simulated, pointer), 1, 0.25) << key;
  }
}

}  // namespace
}  // namespace ronde::tools
