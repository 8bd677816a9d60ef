#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

// The example's media flows until 20 s, whatever the request says.
RunReport CheckRequest(WorkloadEvent event, ClientIndex client_index, std::optional<RunTime> success_time) {
  RunHistory history = CreateExampleHistory();
  history.plan.events.push_back({std::move(event), {client_index}});
  history.moderations.push_back({0, client_index, success_time, "status=503"});
  return CreateRunReport(history);
}

TEST(ModerationCheckTest, RejectsMediaToAndFromRemovedParticipant) {
  const WorkloadEvent removal{.time = 10s, .action = EventAction::kRemoveParticipant};
  // The phone gets a camera and speech, and two browsers and two composites show it.
  EXPECT_EQ(GetFigure(CheckRequest(removal, kPhone, 10'100ms), "/violations/moderation"), 6);
  // A room gets three tiles and speech.
  EXPECT_EQ(GetFigure(CheckRequest(removal, kFirstRoom, 10'100ms), "/violations/moderation"), 4);
}

TEST(ModerationCheckTest, RejectsOnlyTheMutedSource) {
  const WorkloadEvent mute{.time = 10s, .action = EventAction::kMuteParticipant};
  EXPECT_EQ(GetFigure(CheckRequest(mute, kSilentBrowser, 10'100ms), "/violations/moderation"), 0);
  EXPECT_EQ(GetFigure(CheckRequest(mute, kSpeakingBrowser, 10'100ms), "/violations/moderation"), 4);
}

TEST(ModerationCheckTest, RejectsRecordingOfEndedCall) {
  EXPECT_THAT(CheckRequest({.time = 19s, .action = EventAction::kEndCall}, kPhone, 20s).summary,
              HasSubstr("moderation=0"));
  const RunReport report = CheckRequest({.time = 10s, .action = EventAction::kEndCall}, kPhone, 10'100ms);
  // 4 for each room, 2 for the speaker and the phone each, 3 for the other browser, and the recording.
  EXPECT_EQ(GetFigure(report, "/violations/moderation"), 16);
}

TEST(ModerationCheckTest, RejectsRecordedTileOfRemovedOrMutedCamera) {
  const auto count_violations = [](WorkloadEvent event, ClientIndex shown_index, RunTime capture_time) {
    RunHistory history = CreateExampleHistory();
    history.plan.events.push_back({std::move(event), {kPhone}});
    // No client receives anything that was captured later.
    history.moderations.push_back({0, kPhone, 20s});
    history.recordings.front().newest_tile_times[GetExampleCamera(shown_index)] = capture_time;
    return GetFigure(CreateRunReport(history), "/violations/moderation");
  };
  const WorkloadEvent removal{.time = 19s, .action = EventAction::kRemoveParticipant};
  WorkloadEvent mute{.time = 19s, .action = EventAction::kMuteParticipant};
  EXPECT_EQ(count_violations(removal, kPhone, 20s), 0);
  EXPECT_EQ(count_violations(removal, kPhone, 20'001ms), 1);
  EXPECT_EQ(count_violations(removal, kSilentBrowser, 20'001ms), 0);
  EXPECT_EQ(count_violations(mute, kPhone, 20'001ms), 0);
  mute.muted_source = SourceKind::kCamera;
  EXPECT_EQ(count_violations(mute, kPhone, 20'001ms), 1);
}

TEST(ModerationCheckTest, RejectsRequestThatFailsWithoutFault) {
  EXPECT_THAT(CheckRequest({.time = 10s, .action = EventAction::kEndCall}, kPhone, std::nullopt).summary,
              HasSubstr("end_call had no success for 10000 ms"));
}

TEST(ModerationCheckTest, RejectsRecordingThatOutlastsItsCallOrEndsBeforeIt) {
  RunHistory history = CreateExampleHistory();
  history.recordings.front().stopped_time = 15s;
  EXPECT_THAT(CreateRunReport(history).summary,
              HasSubstr("stopped at 15.000 s, and the call ended at 20.000 s"));
  history.plan.calls.front().end_time = 10s;
  EXPECT_THAT(CreateRunReport(history).summary, HasSubstr("shows video from after the call's end"));
}

}  // namespace
}  // namespace ronde::tools
