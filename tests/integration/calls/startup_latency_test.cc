// How soon synthetic clients see a new picture, in virtual time.

#include <gtest/gtest.h>

#include "tools/checker/run_analysis.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

RunAnalysis SimulateCall(std::string_view call_keys) {
  const std::string text =
      "name = 'test'\nduration_s = 16\nwarmup_s = 4\n[cluster]\nnodes = 3\n[[calls]]\nname = 'call'\n";
  return AnalyzeRun(
      *RunSimulation(*CreateRunPlan(*ParseWorkload(text + std::string(call_keys), "test.toml", {1}))));
}

// The speaker changes after 290 ms, and a keyframe that is requested only then arrives 580 ms later.
TEST(StartupLatencyTest, PhoneKeyframeIsRequestedAtSpeechOnset) {
  const RunAnalysis analysis =
      SimulateCall("members = { phone = 4 }\njoin_spread_s = 1\nspeaker_change_s = 3");
  EXPECT_EQ(analysis.CountViolations(), 0);
  EXPECT_GT(analysis.findings.switch_latency.histogram.GetPercentile(0.5), 300ms);
  EXPECT_LT(analysis.findings.switch_latency.histogram.GetPercentile(0.5), 700ms);
}

// Most joiners arrive while the keyframe of an earlier one is still cached.
size_t CountFramesFromBeforeTheJoin(std::string_view scripts) {
  constexpr TimeDelta kMaxUplinkDelay = 100ms;
  const std::string text =
      "name = 'test'\nduration_s = 10\nwarmup_s = 4\n[cluster]\nnodes = 3\n[[calls]]\nname = 'call'\n"
      "members = { browser = 9 }\nstart_s = 1\njoin_spread_s = 3\n" +
      std::string(scripts);
  const auto history = RunSimulation(*CreateRunPlan(*ParseWorkload(text, "test.toml", {1})));
  size_t frame_count = 0;
  size_t early_frame_count = 0;
  for (const ClientHistory& client : history->clients) {
    for (const ReceivedFrameRecord& frame : client.received_frames) {
      ++frame_count;
      if (frame.capture_time + kMaxUplinkDelay <= client.connections.at(0).join_send_time.value())
        ++early_frame_count;
    }
  }
  EXPECT_GT(frame_count, 1000);
  return early_frame_count;
}

TEST(StartupLatencyTest, JoinerOfACreatedCallGetsNoVideoFromBeforeItsJoin) {
  EXPECT_EQ(CountFramesFromBeforeTheJoin(
                "[[scripts]]\ncall_id = 'call-0'\nsteps = [{ at_s = 0.3, action = 'create' }]"),
            0);
}

TEST(StartupLatencyTest, JoinerOfAnOpenCallGetsNoVideoFromBeforeItsJoin) {
  EXPECT_EQ(CountFramesFromBeforeTheJoin(""), 0);
}

TEST(StartupLatencyTest, LowRateScreenLayerServesPhoneWithoutEncoder) {
  const RunAnalysis analysis = SimulateCall(
      "members = { browser = 2, phone = 1 }\njoin_spread_s = 1\nscreen_share = 1.0\nscreen_layers = 2");
  EXPECT_EQ(analysis.CountViolations(), 0);
  EXPECT_EQ(analysis.findings.served.GetShare(), 1);
  EXPECT_EQ(analysis.slots.peak_count, 0);
}

}  // namespace
}  // namespace ronde::tools
