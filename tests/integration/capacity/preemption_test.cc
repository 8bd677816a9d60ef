#include <gmock/gmock.h>

#include "tools/checker/run_report.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

// Without a standby connection, a recording's sender resumes after the rooms have taken the free slots.
constexpr std::string_view kZoneLoss = R"(
duration_s = 9
warmup_s = 2
cluster = { nodes = 6, encoder_slots = 4 }
calls = [
  { count = 3, members = { phone = 1 }, recorded_share = 1.0, join_spread_s = 0 },
  { count = 15, members = { phone = 1, room = 1 }, senders = { phone = 1 }, join_spread_s = 0.5 },
]
events = [{ at_s = 4, action = "pause_node", target = "zone" }]
)";

// For each composite that started after the fault and then lost its slot: the time from its last frame to the
// viewer's notice.
std::vector<TimeDelta> ListNoticeDelays(const ClientHistory& client) {
  const auto is_denial = [](const SlotsMessageRecord& message) {
    return std::ranges::count(message.slots, "encoder_budget_exhausted", &SlotRecord::reason) > 0;
  };
  std::vector<TimeDelta> delays;
  bool was_denied = false;
  for (const SlotsMessageRecord& message : client.slots_messages) {
    if (std::exchange(was_denied, is_denial(message)) || !was_denied) continue;
    std::optional<RunTime> last_frame_time;
    for (const ReceivedFrameRecord& frame : client.received_frames) {
      if (frame.exit_time < message.time && client.streams.at(frame.stream_index).rendition)
        last_frame_time = frame.exit_time;
    }
    if (last_frame_time > RunTime(4500ms)) delays.push_back(message.time - *last_frame_time);
  }
  return delays;
}

TEST(PreemptionTest, ViewerOfAPreemptedCompositeIsNotifiedWithin200Milliseconds) {
  std::vector<int64_t> delays_ms;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Result<Workload> workload = ParseWorkload(kZoneLoss, "test.toml", {.seed = seed});
    workload->cluster.has_client_standby = false;
    const RunHistory history = *RunSimulation(*CreateRunPlan(*workload));
    const RunReport report = CreateRunReport(history);
    EXPECT_TRUE(report.is_successful) << "seed=" << seed << "\n" << report.summary;
    for (const ClientHistory& client : history.clients) {
      for (const TimeDelta delay : ListNoticeDelays(client)) delays_ms.push_back(delay / 1ms);
    }
  }
  EXPECT_THAT(delays_ms, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Le(200))));
}

}  // namespace
}  // namespace ronde::tools
