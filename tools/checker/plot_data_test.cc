#include "tools/checker/plot_data.h"

#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {
namespace {

TEST(PlotDataTest, AttributesADelayToItsSecond) {
  RunHistory history = CreateExampleHistory();
  for (ReceivedFrameRecord* frame :
       SelectFrames(history, kSilentBrowser, GetExampleCamera(kSpeakingBrowser), 7'200ms, 7'300ms))
    frame->exit_time += 20ms;
  const boost::json::value plot = CreateRunReport(history).plot;
  const boost::json::value& intervals = plot.at_pointer("/latencies/forward_delay_ms/intervals");
  EXPECT_EQ(intervals.at(3).at("count"), 0);  // In the warm-up.
  EXPECT_EQ(intervals.at(6).at("max"), 2.0);
  EXPECT_EQ(intervals.at(7).at("p50"), 2.0);
  EXPECT_EQ(intervals.at(7).at("max"), 22.0);
  EXPECT_EQ(intervals.at(8).at("max"), 2.0);
}

TEST(PlotDataTest, ListsTheFaultAndTheTimeOfItsViolations) {
  const boost::json::value plot = CreateRunReport(CreateExampleHistory(4s)).plot;
  EXPECT_EQ(plot.at_pointer("/events/0/action"), "kill_node");
  EXPECT_EQ(plot.at_pointer("/events/0/target"), "node 1");
  EXPECT_EQ(plot.at_pointer("/events/0/start_s"), ToSeconds(kExampleFaultTime));
  const boost::json::array& violations = plot.at("violations").as_array();
  ASSERT_FALSE(violations.empty());
  for (const boost::json::value& violation : violations) {
    EXPECT_THAT(violation.at("time_s").as_double(), testing::DoubleNear(12, 2.5));
  }
}

TEST(PlotDataTest, NamesTheRegionOrCellOfAFault) {
  RunHistory history = CreateExampleHistory(4s);
  history.plan.workload.cluster = CreateRegionalCluster({{"eu", 2, 10}, {"us", 1, 5}}, 80ms);
  WorkloadEvent& event = history.plan.events.at(0).definition;
  event.region_index = 0;
  event.cell_index = 1;
  event.peer_region_index = 1;
  for (const auto& [action, expected_target] : {std::pair(EventAction::kKillCell, "cell eu-1"),
                                                {EventAction::kPartitionRegion, "region eu"},
                                                {EventAction::kImpairRegionLink, "regions eu and us"},
                                                {EventAction::kKillDirectory, "directory"}}) {
    event.action = action;
    EXPECT_EQ(CreatePlotData(history, {}).at("events").at(0).at("target"), expected_target);
  }
}

}  // namespace
}  // namespace ronde::tools
