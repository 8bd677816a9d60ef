#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

constexpr ParticipantId kStranger{999};

// Adds a later meeting under the example's call ID, with one member and a recording.
RunHistory CreateHistoryOfTwoMeetings() {
  RunHistory history = CreateExampleHistory();
  RunPlan& plan = history.plan;
  plan.workload.groups.push_back({.name = "later", .repeated_group_index = 0});
  plan.calls.push_back({.call_id = plan.calls.front().call_id,
                        .group_index = 1,
                        .is_recorded = true,
                        .start_time = 19s,
                        .end_time = 20s});
  plan.calls.back().client_indexes = {static_cast<ClientIndex>(plan.clients.size())};
  PlannedClient& client = plan.clients.emplace_back();
  client.call_index = 1;
  client.join_time = 19s;
  client.leave_time = 20s;
  ConnectionRecord& connection = history.clients.emplace_back().connections.emplace_back();
  connection.joined_time = 19s;
  connection.participant_id = kStranger;
  history.recordings.push_back({.call_index = 1, .recording_id = "later"});
  return history;
}

int64_t CountViolations(const RunHistory& history) {
  return GetFigure(CreateRunReport(history), "/violations/recording");
}

TEST(RecordedMeetingCheckTest, RejectsTileOfAnotherMeetingWhateverItsTime) {
  RunHistory history = CreateHistoryOfTwoMeetings();
  history.recordings.front().newest_tile_times[GetExampleCamera(kPhone)] = 10s;
  history.recordings.back().newest_tile_times[{kStranger, SourceKind::kCamera}] = 19s;
  EXPECT_EQ(CountViolations(history), 0);
  history.recordings.front().newest_tile_times[{kStranger, SourceKind::kCamera}] = 19s;
  EXPECT_EQ(CountViolations(history), 1);
  history.recordings.back().newest_tile_times[GetExampleCamera(kPhone)] = 10s;
  EXPECT_EQ(CountViolations(history), 2);
}

TEST(RecordedMeetingCheckTest, RejectsOneRecordingForTwoMeetings) {
  RunHistory history = CreateHistoryOfTwoMeetings();
  history.recordings.back().recording_id = history.recordings.front().recording_id;
  EXPECT_THAT(CreateRunReport(history).summary, HasSubstr("the starts of two meetings returned it"));
}

}  // namespace
}  // namespace ronde::tools
