#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/serialization.h"
#include "call/state/call_state_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

using enum CallEventType;
using testing::ElementsAre;

// A call whose commands are committed at once.
struct TestCall {
  Result<CommandResult> Execute(const CallCommand& command) {
    Result<CallChanges> changes = ApplyCommand(record, command, now);
    if (!changes) return changes.GetError();
    changes->ApplyTo(record);
    events.insert(events.end(), changes->events.begin(), changes->events.end());
    std::ranges::copy(changes->closed_meters, std::back_inserter(closed_meters));
    for (const RecordingEdit& edit : changes->recording_edits) edit.ApplyTo(recordings[edit.recording_id]);
    if (record.head.end_sequence != 0) std::ignore = Execute({CloseEndedSession()});
    return changes->result;
  }
  void Apply(const CallCommand& command) { ASSERT_TRUE(Execute(command)); }
  void Change(SettingsAction action, std::string identity = {}) {
    Apply({ChangeSettings{action, std::move(identity), 24h}});
  }
  std::vector<CallEventType> TakeEventTypes() {
    std::vector<CallEventType> types;
    for (const CallEvent& event : std::exchange(events, {})) types.push_back(event.type);
    return types;
  }

  CallRecord record;
  WallTime now{1000h};
  std::vector<CallEvent> events;
  std::vector<UsageMeter> closed_meters;
  std::map<RecordingId, RecordingRecord> recordings;
};

class ApplyCommandTest : public testing::Test, protected TestCall {};

TEST_F(ApplyCommandTest, RepeatedJoinReturnsItsSessionAndChangesNothing) {
  const uint64_t session_number = Execute({CreateJoin(1, "alice")})->session_number;
  const CallHead head = record.head;
  EXPECT_EQ(Execute({CreateJoin(1, "alice")})->session_number, session_number);
  EXPECT_EQ(record.head, head);
  EXPECT_THAT(TakeEventTypes(), ElementsAre(kCallStarted, kParticipantJoined));
}

TEST_F(ApplyCommandTest, LateJoinOfAClientDoesNotReplaceItsNextOne) {
  JoinCall join = CreateJoin(2, "alice");
  join.participant.join_sequence = {7, 2};
  Apply({join});
  join = CreateJoin(1, "alice");
  join.participant.join_sequence = {7, 1};
  EXPECT_EQ(Execute({join}).GetError().code, ErrorCode::kConflict);
  EXPECT_EQ(record.FindSession("alice")->id, ParticipantId{2});
}

TEST_F(ApplyCommandTest, RemembersEachCommandWhileItCanBeRepeated) {
  const CallCommand end{ChangeSettings{SettingsAction::kEnd, "", 24h}, 1};
  Apply(end);
  const ChangeSettings create{SettingsAction::kCreate, "", 24h};
  for (uint64_t id = 2; id <= 3000; ++id) Apply({create, id});
  now += kResultRetention;
  Apply(end);
  EXPECT_FALSE(Execute({CreateJoin(1, "alice")})->eviction);
  now += 1ms;
  Apply({create, UINT64_MAX});
  EXPECT_EQ(record.head.recent_results.size(), 1);
}

TEST_F(ApplyCommandTest, RepeatedCommandDoesNotUndoALaterOne) {
  Apply({CreateJoin(1, "alice")});
  const CallCommand removal{ChangeSettings{SettingsAction::kRemove, "alice", 24h}, 5};
  Apply(removal);
  Change(SettingsAction::kReadmit, "alice");
  EXPECT_TRUE(Execute(removal)->was_connected);
  EXPECT_FALSE(Execute({CreateJoin(2, "alice")})->eviction);
}

TEST_F(ApplyCommandTest, JoinWritesOneSessionInACallOfAnySize) {
  for (uint64_t id = 1; id <= 5000; ++id) Apply({CreateJoin(id, std::to_string(id))});
  const Result<CallChanges> changes = ApplyCommand(record, {CreateJoin(5001, "last")}, now);
  EXPECT_EQ(changes->sessions.size(), 1);
  EXPECT_FALSE(changes->settings);
  EXPECT_LT(Serialize(changes->head).size(), 100);
}

TEST_F(ApplyCommandTest, DelayedStartAndStopDoNotUndoALaterRequest) {
  const WallTime request_time = now;
  now += 1s;
  Change(SettingsAction::kEnd);
  EXPECT_EQ(Execute({BeginRecording{"first", request_time}}).GetError().code, ErrorCode::kConflict);
  Apply({BeginRecording{"second", now}});
  EXPECT_EQ(Execute({EndRecording{.time = request_time}}).GetError().code, ErrorCode::kConflict);
  Apply({EndRecording{.recording_id = "first", .time = now}});
  EXPECT_EQ(record.head.recording.value().id, "second");
}

TEST_F(ApplyCommandTest, RecordingWaitsAgainIfItsOnlyJoinWasRefused) {
  Apply({BeginRecording{"recording", now}});
  Apply({CreateJoin(1, "alice")});
  ASSERT_TRUE(record.head.recording->IsBound());
  Apply({LeaveCall{ParticipantId{1}, now, /*is_unadmitted=*/true}});
  EXPECT_FALSE(record.head.recording->IsBound());
  EXPECT_FALSE(recordings.at("recording").meeting_time);
}

TEST_F(ApplyCommandTest, RecordingPassesFromARefusedJoinToTheJoinThatItExcluded) {
  Apply({BeginRecording{"recording", now}});
  Apply({CreateJoin(1, "alice")});
  Apply({.action = CreateJoin(2, "bob"),
         .verdict = {Absence{now, now, now + kResumeTimeout, StopReason::kParticipantsLost}}});
  ASSERT_FALSE(record.head.recording->Includes(*record.FindSession("bob")));
  Apply({LeaveCall{ParticipantId{1}, now, /*is_unadmitted=*/true}});
  EXPECT_TRUE(record.head.recording->Includes(*record.FindSession("bob")));
  EXPECT_FALSE(record.head.recording->absence);
}

TEST_F(ApplyCommandTest, SettingsExpireOnlyAtTheirTime) {
  Change(SettingsAction::kRemove, "alice");
  now += 23h;
  Apply({ExpireSettings()});
  EXPECT_EQ(Execute({CreateJoin(1, "alice")})->eviction, DepartureReason::kRemoved);
  now += 1h;
  Apply({ExpireSettings()});
  EXPECT_FALSE(Execute({CreateJoin(1, "alice")})->eviction);
}

TEST_F(ApplyCommandTest, RemovalLastsUntilItsPinExpires) {
  JoinCall join = CreateJoin(1, "sip-1");
  join.credentials = {.pin_hashes = {7}, .pin_expiry_time = now + 100h};
  Apply({join});
  Change(SettingsAction::kRemove, "sip-1");
  JoinCall redial = CreateJoin(2, "sip-2");
  redial.credentials = join.credentials;
  now += 99h;
  Apply({ExpireSettings()});
  EXPECT_EQ(Execute({redial})->eviction, DepartureReason::kRemoved);
  now += 1h;
  Apply({ExpireSettings()});
  EXPECT_TRUE(record.settings.removals.empty());
}

TEST_F(ApplyCommandTest, RefusesMoreRemovalsThanItsLimit) {
  for (size_t index = 0; index < kMaxRestrictedIdentityCount; ++index)
    Change(SettingsAction::kRemove, std::to_string(index));
  EXPECT_EQ(Execute({ChangeSettings{SettingsAction::kRemove, "last", 24h}}).GetError().code,
            ErrorCode::kResourceExhausted);
}

TEST_F(ApplyCommandTest, MeterSplitsUsageAtMidnightAndStaysSmallInALongCall) {
  now = WallTime(100 * 24h - 1min);
  Apply({ClaimCall{.is_metered = true}});
  Apply({CreateJoin(1, "alice")});
  for (uint64_t id = 2; id < 50; ++id) {
    now += 24h;
    Apply({CreateJoin(id, "alice")});
    EXPECT_LE(record.head.meter.value().days.size(), 1U);
  }
  Change(SettingsAction::kEnd);
  EXPECT_FALSE(record.head.IsActive());
  std::map<int64_t, TimeDelta> times_by_day;
  std::set<uint64_t> meter_numbers;
  for (const UsageMeter& meter : closed_meters) {
    EXPECT_TRUE(meter_numbers.insert(meter.number).second);
    for (const auto& [day_number, amounts] : meter.days) times_by_day[day_number] += amounts.participant_time;
  }
  std::map<int64_t, TimeDelta> expected_times = {{99, 1min}, {147, 24h - 1min}};
  for (int64_t day_number = 100; day_number < 147; ++day_number) expected_times[day_number] = 24h;
  EXPECT_EQ(times_by_day, expected_times);
}

TEST_F(ApplyCommandTest, KnownIssueMeterCountsALateLeaveFromBeforeMidnightWithItsOwnTime) {
  const WallTime midnight(100 * 24h);
  now = midnight - 1min;
  Apply({ClaimCall{.is_metered = true}});
  Apply({CreateJoin(1, "alice")});
  Apply({CreateJoin(2, "bob")});
  now = midnight + 1min;
  Apply({LeaveCall{ParticipantId{2}, midnight + 30s}});
  Apply({LeaveCall{ParticipantId{1}, midnight - 30s}});
  Change(SettingsAction::kEnd);
  ASSERT_FALSE(record.head.meter);
  TimeDelta participant_time{};
  for (const UsageMeter& meter : closed_meters) {
    for (const auto& [day_number, amounts] : meter.days) participant_time += amounts.participant_time;
  }
  ASSERT_GE(participant_time, 30s + 90s);
  ExpectKnownIssue("OPS-4b", participant_time == 30s + 90s);
}

CallCommand GenerateCommand(uint64_t step, WallTime now) {
  const ParticipantId earlier_id{*rc::gen::inRange<uint64_t>(1, step + 1)};
  const std::string identity = *rc::gen::element<std::string>("a", "b", "c");
  const std::optional<Absence> absence =
      *rc::gen::arbitrary<bool>() ? std::optional(Absence{now, now, now + 10s}) : std::nullopt;
  const MeetingVerdict verdict{absence,
                               absence ? MeetingVerdict::Streams::kEnd : MeetingVerdict::Streams::kContinue};
  const LiveStreamId stream_id{step / 15};
  const NodeIdentity node{NodeId{*rc::gen::element(1U, 2U)}};
  switch (*rc::gen::resize(100, rc::gen::inRange(0, 16))) {
    case 0:
      return {LeaveCall{earlier_id, now, *rc::gen::arbitrary<bool>()}};
    case 1:
      return {TimeOutSession{earlier_id, now}};
    case 2:
      return {.action = ResumeSession{earlier_id}, .verdict = verdict};
    case 3:
      return {CloseMeeting()};
    case 4:
    case 5:
      return {ChangeSettings{*rc::gen::element(SettingsAction::kCreate, SettingsAction::kEnd,
                                               SettingsAction::kRemove, SettingsAction::kReadmit),
                             identity, 24h}};
    case 6:
      return {BeginRecording{.recording_id = std::to_string(step), .request_time = now, .absence = absence}};
    case 7:
      return {EndRecording{.time = now}};
    case 8:
      return {ContinueRecording()};
    case 9:
      return {BeginLiveStream{
          stream_id, {.destination_hash = identity}, "ciphertext", *rc::gen::arbitrary<bool>()}};
    case 10:
      return {ClaimLiveStream{stream_id, node}};
    case 11:
      return {UpdateLiveStream{stream_id,
                               node,
                               {*rc::gen::element(LiveStreamState::kLive, LiveStreamState::kFailed)},
                               *rc::gen::arbitrary<bool>()}};
    case 12:
      return {StopLiveStream{stream_id}};
    default:
      return {.action = JoinCall{CreateJoin(step, identity).participant, true}, .verdict = verdict};
  }
}

// The clock steps in both directions, so only sequence numbers can order the events.
RC_GTEST_PROP(ApplyCommandProperty, EventsPairUpAndAgreeWithTheState, ()) {
  TestCall call;
  call.Apply({ClaimCall{.is_metered = true}});
  for (uint64_t step = 1; step <= 60; ++step) {
    call.now += TimeDelta(*rc::gen::resize(100, rc::gen::inRange(-2'000'000, 2'000'000)));
    std::ignore = call.Execute(GenerateCommand(step, call.now));
    RC_ASSERT(call.record.head.meter.value_or(UsageMeter()).participants.count ==
              call.record.GetOpenSessionCount());
    for (const auto& [participant_id, session] : call.record.GetSessions())
      RC_ASSERT(!call.record.settings.FindEviction(
          {.identity = session.identity, .session_number = session.number}));
  }
  std::set<uint64_t> used_numbers;
  std::map<std::string, uint64_t> open_numbers;  // By identity.
  uint64_t meeting_number = 0;
  RecordingId recording_id;
  std::map<LiveStreamId, LiveStreamProgress> streams;
  for (const CallEvent& event : call.events) {
    if (event.type == kCallStarted) {
      RC_ASSERT(std::exchange(meeting_number, event.number) == 0U &&
                used_numbers.insert(event.number).second);
    } else if (event.type == kCallEnded) {
      RC_ASSERT(std::exchange(meeting_number, 0) == event.number && open_numbers.empty());
      for (const auto& [id, progress] : streams) RC_ASSERT(progress.IsFinal() || !event.departure_reason);
    } else if (event.type == kLiveStreamUpdated) {
      RC_ASSERT(!std::exchange(streams[event.live_stream->id], event.live_stream->progress).IsFinal());
      RC_ASSERT(event.live_stream->ciphertext.empty());
    } else if (event.type == kParticipantJoined) {
      RC_ASSERT(meeting_number != 0U && open_numbers.emplace(event.identity, event.number).second);
      RC_ASSERT(used_numbers.insert(event.number).second);
    } else if (event.type == kParticipantLeft) {
      RC_ASSERT(open_numbers.at(event.identity) == event.number);
      open_numbers.erase(event.identity);
    } else if (event.type == kRecordingStarted) {
      RC_ASSERT(std::exchange(recording_id, event.recording_id).empty());
    } else if (event.type == kRecordingStopped) {
      RC_ASSERT(std::exchange(recording_id, "") == event.recording_id);
    }
  }
  RC_ASSERT(open_numbers.size() == call.record.GetOpenSessionCount());
  uint32_t active_stream_count = 0;
  for (const auto& [id, stream] : call.record.live_streams) {
    RC_ASSERT(stream.progress == streams.at(id) && stream.progress.IsFinal() == stream.ciphertext.empty());
    if (!stream.progress.IsFinal()) ++active_stream_count;
  }
  RC_ASSERT(active_stream_count == call.record.head.active_stream_count.value_or(0));
  RC_ASSERT(meeting_number == call.record.head.meeting_number);
  for (const auto& [id, record] : call.recordings)
    RC_ASSERT(record.stop_time.has_value() == (id != recording_id));
  RC_ASSERT(recording_id == (call.record.head.recording ? call.record.head.recording->id : ""));
}

}  // namespace
}  // namespace ronde
