#include <fmt/format.h>

#include "base/auth/tokens.h"
#include "recording/catalog/catalog_format.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

class ClockStepTest : public ApiTest {
 protected:
  explicit ClockStepTest(std::optional<TimeDelta> retention = {})
      : ApiTest(WorkloadCluster{.node_count = kNodeCount, .recording_retention = retention}) {}

  // Each monitor restarts with its step, one at a time. The control hosts have the addresses 10.0.0.2
  // to 10.0.0.6.
  void StepControlHostClocks(TimeDelta step, int host_count = 5) {
    for (int index = 0; index < host_count; ++index) {
      cluster_.KillControlHost(index);
      world_.FindHost(*SocketAddress::Parse(fmt::format("10.0.0.{}:1", index + 2)))->StepWallClock(step);
      ASSERT_TRUE(cluster_.RestartControlHost(index));
      world_.RunFor(1s);
    }
  }
  ScriptedParticipant& JoinWithLifetime(TimeDelta token_lifetime) {
    ScriptedParticipant& host =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "host");
    JoinClaims claims{
        .call_id = "call", .identity = "host", .expiry_time = client_host_.GetWallTime() + token_lifetime};
    claims.can_record = true;
    host.join_token = CreateJoinToken(claims, cluster_.GetEndpoints().keys.token_key);
    host.Connect(1);
    world_.RunFor(1s);
    return host;
  }
  bool IsNextMeetingRecorded(TimeDelta step) {
    ScriptedParticipant& alice = Join("alice", 0);
    RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    world_.RunFor(3s);
    StepControlHostClocks(step);
    alice.SendMessage(R"({"type": "leave"})");
    world_.RunFor(20s);
    const ScriptedParticipant& stranger = Join("stranger", 1);
    world_.RunFor(3s);
    return stranger.FindLastMessage("call").at("recording").as_bool();
  }
  // Records a call for `duration`, kills the writer, and returns the length of the resulting gap.
  TimeDelta MeasureFailoverGap(TimeDelta duration) {
    constexpr int kWriterIndex = 2;
    ScriptedParticipant& alice =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
    alice.join_token = CreateJoinToken({.call_id = "call",
                                        .identity = "alice",
                                        .encoder_node = NodeId(kWriterIndex),
                                        .expiry_time = client_host_.GetWallTime() + 1h},
                                       cluster_.GetEndpoints().keys.token_key);
    alice.Connect(0);
    const boost::json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    const std::string path = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
    world_.RunFor(duration);
    cluster_.KillNode(kWriterIndex);
    world_.RunFor(8s);
    const boost::json::value gap = RequestJson("GET", path).at("gaps").at(0);
    EXPECT_EQ(gap.at("reason"), "writer_failed");
    return TimeDelta(gap.at("end_us").as_int64() - gap.at("start_us").as_int64());
  }
};

TEST_F(ClockStepTest, DoesNotRecordTheNextMeeting) { EXPECT_FALSE(IsNextMeetingRecorded(-60s)); }

TEST_F(ClockStepTest, DoesNotRecordTheNextMeetingAfterALargeStep) {
  EXPECT_FALSE(IsNextMeetingRecorded(-1h));
}

TEST_F(ClockStepTest, RestartedNodeKeepsASessionFromBeforeTheReadmissionRemoved) {
  ScriptedParticipant& alice = Join("alice", 1);
  StepControlHostClocks(-60s);
  cluster_.KillNode(api_node_index_);
  ASSERT_TRUE(cluster_.RestartNode(api_node_index_, EventDisk::kKept));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(3s);
  RequestJson("POST", "/v1/calls/call/participants/alice/remove");
  EXPECT_EQ(WaitForEviction(alice), "removed");
  RequestJson("POST", "/v1/calls/call/participants/alice/readmit");
  alice.Connect(2);
  EXPECT_EQ(WaitForEviction(alice), "removed");
}

TEST_F(ClockStepTest, NewJoinReplacesTheOldOne) {
  ScriptedParticipant& alice = Join("alice", 0);
  StepControlHostClocks(-60s);
  const ScriptedParticipant& rejoin = Join("alice", 1);
  WaitForEviction(alice);
  EXPECT_TRUE(rejoin.IsInCall());
}

TEST_F(ClockStepTest, ParticipantsStartRecordsTheCurrentMeeting) {
  ScriptedParticipant& host = JoinWithLifetime(1h);
  StepControlHostClocks(-60s);
  host.SendMessage(R"({"type": "recording", "enabled": true})");
  world_.RunFor(5s);
  EXPECT_EQ(host.FindLastMessage("call").at("recording"), true);
}

TEST_F(ClockStepTest, TokensExpireByTheCorrectedClocks) {
  StepControlHostClocks(-60s);
  EXPECT_TRUE(JoinWithLifetime(-55s).IsInCall());
  EXPECT_FALSE(JoinWithLifetime(-62s).IsInCall());
}

TEST_F(ClockStepTest, FailoverGapHasItsLength) { EXPECT_GT(MeasureFailoverGap(5s), 400ms); }

TEST_F(ClockStepTest, FailoverGapHasItsLengthDuringASlew) {
  StepControlHostClocks(-60s);
  EXPECT_GT(MeasureFailoverGap(270s), 400ms);
}

TEST_F(ClockStepTest, VideoAndSpeechFollowASlewWithoutLoss) {
  constexpr int kTurnCount = 20;
  constexpr int kTurnPacketCount = 250;
  StepControlHostClocks(-60s);
  ScriptedParticipant& alice = Join("alice", 1);
  const boost::json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const std::string path = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  world_.RunFor(2s);
  for (int turn = 0; turn < kTurnCount; ++turn) {
    world_.RunFor(1s);
    for (int count = 0; count < kTurnPacketCount; ++count) {
      alice.SendAudioPacket();
      world_.RunFor(20ms);
    }
  }
  RequestJson("POST", path + "/stop");
  const boost::json::value recording = RequestJson("GET", path);
  EXPECT_EQ(recording.at("health"), "ok");
  const TimeDelta stop_time(recording.at("stopped_at_us").as_int64());
  const boost::json::array& segments = recording.at("segments").as_array();
  EXPECT_LT(std::chrono::abs(TimeDelta(segments.back().at("end_us").as_int64()) - stop_time), 100ms);
  for (const boost::json::value& segment : segments) {
    const int64_t first_frame_us =
        segment.at("start_us").as_int64() - segment.at("time_offset_us").as_int64();
    const TimeDelta duration(segment.at("end_us").as_int64() - first_frame_us);
    EXPECT_NEAR(segment.at("frame_count").as_int64(), ToSeconds(duration) * 30, 0.2);
  }
  const std::string recording_id(summary.at("recording_id").as_string());
  const Result<StoredRecording> stored =
      DecodeEntry(world_.GetMetadataService().ReadRange({GetRecordKey(recording_id)}).at(0));
  const Ledger& track = stored->record.ledgers.back();
  ASSERT_TRUE(track.IsTrack());
  EXPECT_LT(std::chrono::abs(track.end_time->time_since_epoch() - stop_time), 100ms);
}

// One recording, which has just stopped and is kept for 2 minutes.
class RetentionClockTest : public ClockStepTest {
 protected:
  RetentionClockTest() : ClockStepTest(2min) {}

  void CreateRecording() {
    Join("alice", 1);
    RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    world_.RunFor(3s);
    RequestJson("POST", "/v1/calls/call/end");
    stop_time_ = client_host_.GetNow();
  }
  void ExpectDeletionAfterRetention() {
    world_.RunFor(stop_time_ + 110s - client_host_.GetNow());
    EXPECT_EQ(CountRecordings(), 1);
    world_.RunFor(25s);
    EXPECT_EQ(CountRecordings(), 0);
  }
  size_t CountRecordings() { return RequestJson("GET", "/v1/recordings").at("recordings").as_array().size(); }

  Timestamp stop_time_;
};

TEST_F(RetentionClockTest, IgnoresAForwardStepAlsoAfterARestart) {
  CreateRecording();
  StepControlHostClocks(1000h, 3);
  world_.RunFor(15s);
  RestartAllNodes(EventDisk::kKept);
  ExpectDeletionAfterRetention();
}

TEST_F(RetentionClockTest, IgnoresAStepThatTheSweepingNodeHasNotStoredBeforeItsRestart) {
  CreateRecording();
  world_.GetMetadataService().SetAvailable(false);
  StepControlHostClocks(1000h, 3);
  cluster_.KillNode(0);
  world_.GetMetadataService().SetAvailable(true);
  ASSERT_TRUE(cluster_.RestartNode(0, EventDisk::kKept));
  ExpectDeletionAfterRetention();
}

TEST_F(RetentionClockTest, IgnoresAStepAndItsCorrection) {
  CreateRecording();
  StepControlHostClocks(1000h);
  world_.RunFor(15s);
  StepControlHostClocks(-1000h);
  ExpectDeletionAfterRetention();
}

TEST_F(RetentionClockTest, KeepsARecordingThatWrongClocksHaveDated) {
  StepControlHostClocks(-1000h, 3);
  CreateRecording();
  StepControlHostClocks(1000h, 3);
  ExpectDeletionAfterRetention();
}

TEST_F(RetentionClockTest, CountsTheTimeInWhichNoNodeRan) {
  CreateRecording();
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  world_.RunFor(60s);
  for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  ExpectDeletionAfterRetention();
}

}  // namespace
}  // namespace ronde::tools
