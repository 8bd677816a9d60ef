// What a recording saves and reports while etcd or its controller is down.

#include "base/auth/tokens.h"
#include "media/model/recording_sink.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// A waiting recording. The call's controller, edge and encoder are on three nodes.
class RecordingOutageTest : public ApiTest {
 protected:
  RecordingOutageTest() {
    ScriptedParticipant& probe = Join("probe", 0);
    controller_index_ = FindController();
    edge_index_ = (controller_index_ + 1) % kNodeCount;
    encoder_index_ = (controller_index_ + 2) % kNodeCount;
    api_node_index_ = edge_index_;
    probe.SendMessage(R"({"type": "leave"})");
    world_.RunFor(15s);
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    path_ = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  }

  // Returns in the instant in which the participant is admitted.
  ScriptedParticipant& AdmitWithoutSources() {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
    participant.join_token = CreateJoinToken({.call_id = "call",
                                              .identity = "alice",
                                              .encoder_node = NodeId(encoder_index_),
                                              .expiry_time = client_host_.GetWallTime() + 1h},
                                             cluster_.GetEndpoints().keys.token_key);
    participant.are_sources_enabled = false;
    participant.Connect(edge_index_);
    EXPECT_TRUE(world_.RunUntil([&] { return !participant.FindLastMessage("joined").is_null(); }, 1s));
    return participant;
  }
  ScriptedParticipant& JoinWithoutCamera(bool has_microphone) {
    ScriptedParticipant& participant = AdmitWithoutSources();
    world_.RunFor(2s);
    if (has_microphone)
      participant.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
    world_.RunFor(4s);
    return participant;
  }
  void SetMetadataAvailable(bool is_available) { world_.GetMetadataService().SetAvailable(is_available); }

  int controller_index_ = 0;
  int edge_index_ = 0;
  int encoder_index_ = 0;
  std::string path_;
};

TEST_F(RecordingOutageTest, MarksTheStartOfMeetingWithoutCameras) {
  // The composite needs a further transaction.
  world_.GetMetadataService().SetLatency(20ms);
  ScriptedParticipant& alice = AdmitWithoutSources();
  SetMetadataAvailable(false);
  world_.RunFor(2s);
  alice.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  world_.RunFor(10s);
  SetMetadataAvailable(true);
  world_.RunFor(10s);
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at("health"), "incomplete");
  ASSERT_EQ(recording.at("gaps").as_array().size(), 1) << recording;
  EXPECT_EQ(recording.at_pointer("/gaps/0/reason"), "no_encoder");
  EXPECT_GE(
      recording.at_pointer("/gaps/0/end_us").as_int64() - recording.at_pointer("/gaps/0/start_us").as_int64(),
      10'000'000);
}

TEST_F(RecordingOutageTest, TellsCallWithoutCamerasOfItsFailedWriter) {
  const ScriptedParticipant& alice = JoinWithoutCamera(/*has_microphone=*/true);
  SetMetadataAvailable(false);
  cluster_.KillNode(encoder_index_);
  world_.RunFor(5s);
  EXPECT_TRUE(alice.FindLastMessage("call").as_object()["recording_fault"].is_string());
}

TEST_F(RecordingOutageTest, HealthHasTheFaultThatFullEtcdCannotStore) {
  ScriptedParticipant& alice = JoinWithoutCamera(/*has_microphone=*/true);
  alice.CloseConnection();
  world_.RunFor(15s);
  world_.GetMetadataService().SetFull(true);
  alice.Connect(edge_index_);
  world_.RunFor(8s);
  EXPECT_EQ(RequestJson("GET", "/v1/recordings?health=not_saving").at("recordings").as_array().size(), 1);
  EXPECT_EQ(RequestJson("GET", path_).at("health"), "not_saving");
}

TEST_F(RecordingOutageTest, ReportsWriterThatHasLostItsLease) {
  const ScriptedParticipant& alice = JoinWithoutCamera(/*has_microphone=*/true);
  // The store fails after the monitors have probed it, so they vote and cannot withdraw their votes.
  cluster_.SetNodePaused(encoder_index_, true);
  world_.RunFor(490ms);
  SetMetadataAvailable(false);
  world_.RunFor(1010ms);
  cluster_.SetNodePaused(encoder_index_, false);
  world_.RunFor(2500ms);
  for (int second = 5; second < 15; ++second) {
    world_.RunFor(1s);
    EXPECT_TRUE(alice.FindLastMessage("call").as_object()["recording_fault"].is_string()) << second;
  }
  SetMetadataAvailable(true);
  world_.RunFor(10s);
  EXPECT_EQ(RequestJson("GET", path_).at("health"), "incomplete");
}

TEST_F(RecordingOutageTest, RecordsMicrophoneThatIsTurnedOnWithoutController) {
  ScriptedParticipant& alice = JoinWithoutCamera(/*has_microphone=*/false);
  SetMetadataAvailable(false);
  cluster_.KillNode(controller_index_);
  world_.RunFor(1s);
  alice.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  world_.RunFor(200ms);
  for (int index = 0; index < 100; ++index) {
    alice.SendAudioPacket();
    world_.RunFor(20ms);
  }
  world_.RunFor(200ms);
  EXPECT_EQ(cluster_.GetNodeCounters(alice.node_index).GetValues().at("recording_audio_packets"), 100);
}

TEST_F(RecordingOutageTest, LeavesDuringFailoverOfControllerAreNoLostConnections) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  ScriptedParticipant& bob = Join("bob", encoder_index_);
  ScriptedParticipant& carol = Join("carol", (controller_index_ + 3) % kNodeCount);
  world_.RunFor(3s);
  cluster_.KillNode(controller_index_);
  bob.SendMessage(R"({"type": "leave"})");
  carol.SendMessage(R"({"type": "leave"})");
  world_.RunFor(4s);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(13s);
  EXPECT_EQ(RequestJson("GET", path_).at("stop_reason"), "participants_left");
}

// The only participant is lost until its composite has stopped, resumes while etcd is down, and leaves 20 s
// later.
class ContinuedMeetingTest : public RecordingOutageTest {
 protected:
  void RunMeeting() {
    ScriptedParticipant& alice = Join("alice", edge_index_);
    world_.RunFor(5s);
    alice.CloseConnection();
    world_.RunFor(15s);
    SetMetadataAvailable(false);
    alice.Connect(edge_index_);
    world_.RunFor(20s);
    alice.SendMessage(R"({"type": "leave"})");
    leave_time_ = client_host_.GetWallTime();
    world_.RunFor(2s);
  }

  void ExpectGapUntilLeave() {
    world_.RunFor(140s);
    const json::value recording = RequestJson("GET", path_);
    EXPECT_EQ(recording.at("stop_reason"), "participants_left");
    EXPECT_EQ(recording.at("health"), "incomplete");
    ASSERT_EQ(recording.at("gaps").as_array().size(), 1) << recording;
    const WallTime end_time(TimeDelta(recording.at_pointer("/gaps/0/end_us").as_int64()));
    EXPECT_LT(std::chrono::abs(end_time - leave_time_), 500ms) << recording;
  }

  WallTime leave_time_;
};

TEST_F(ContinuedMeetingTest, GapOutlastsController) {
  RunMeeting();
  cluster_.KillNode(controller_index_);
  SetMetadataAvailable(true);
  ExpectGapUntilLeave();
}

TEST_F(ContinuedMeetingTest, GapIsCommittedWhenEtcdReturns) {
  RunMeeting();
  SetMetadataAvailable(true);
  ExpectGapUntilLeave();
}

TEST_F(ContinuedMeetingTest, GapOutlastsStartUnderSuccessor) {
  RunMeeting();
  cluster_.KillNode(controller_index_);
  SetMetadataAvailable(true);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  ExpectGapUntilLeave();
}

TEST_F(ContinuedMeetingTest, GapOutlastsStartUnderRestartedController) {
  RunMeeting();
  cluster_.KillNode(controller_index_);
  SetMetadataAvailable(true);
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  ExpectGapUntilLeave();
}

TEST_F(ContinuedMeetingTest, GapOutlastsCrashOfAllNodes) {
  RunMeeting();
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  SetMetadataAvailable(true);
  for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  world_.RunFor(140s);
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at("health"), "incomplete");
  ASSERT_EQ(recording.at("gaps").as_array().size(), 1) << recording;
  EXPECT_GE(WallTime(TimeDelta(recording.at_pointer("/gaps/0/end_us").as_int64())), leave_time_);
}

TEST_F(RecordingOutageTest, CrashOfTheControllerOfALostMeetingLeavesNoGap) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  world_.RunFor(5s);
  alice.CloseConnection();
  world_.RunFor(30s);
  cluster_.KillNode(controller_index_);
  world_.RunFor(140s);
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at("stop_reason"), "participants_lost");
  EXPECT_EQ(recording.at("gaps"), json::array());
}

// A participant first speaks while etcd is down, so its edge has no track ledger.
class UncommittedTrackTest : public RecordingOutageTest {
 protected:
  void SpeakWithoutEtcd(ScriptedParticipant& speaker) {
    SetMetadataAvailable(false);
    start_time_ = client_host_.GetWallTime();
    for (int count = 0; count < 200; ++count) {
      speaker.SendAudioPacket();
      world_.RunFor(20ms);
    }
    end_time_ = client_host_.GetWallTime();
    api_node_index_ = encoder_index_;
  }

  // Returns the time by which the gap precedes the speech, beyond the stall that its first packet can end.
  TimeDelta ExpectSpeechGap() {
    SetMetadataAvailable(true);
    world_.RunFor(30s);
    const json::value recording = RequestJson("GET", path_);
    EXPECT_EQ(recording.at("health"), "incomplete");
    EXPECT_EQ(recording.at("speech_gaps").as_array().size(), 1) << recording;
    const json::value& gap = recording.at("speech_gaps").at(0);
    const TimeDelta lead = start_time_.time_since_epoch() - TimeDelta(gap.at("start_us").as_int64());
    EXPECT_GT(lead, 1s);
    EXPECT_GE(WallTime(TimeDelta(gap.at("end_us").as_int64())), end_time_);
    return lead - kMaxAudioLateness;
  }

  WallTime start_time_;
  WallTime end_time_;
};

TEST_F(UncommittedTrackTest, MarksSpeechOfAFailedEdge) {
  SpeakWithoutEtcd(JoinWithoutCamera(/*has_microphone=*/true));
  cluster_.KillNode(edge_index_);
  EXPECT_LT(ExpectSpeechGap(), 20ms);
}

TEST_F(UncommittedTrackTest, MarksSpeechOfAParticipantWhoLeftBeforeTheFailure) {
  ScriptedParticipant& speaker = JoinWithoutCamera(/*has_microphone=*/true);
  SpeakWithoutEtcd(speaker);
  speaker.SendMessage(R"({"type": "leave"})");
  world_.RunFor(12s);
  cluster_.KillNode(edge_index_);
  EXPECT_LT(ExpectSpeechGap(), 20ms);
}

TEST_F(UncommittedTrackTest, MarksSpeechIfTheControllerFailsToo) {
  SpeakWithoutEtcd(JoinWithoutCamera(/*has_microphone=*/true));
  cluster_.KillNode(edge_index_);
  cluster_.KillNode(controller_index_);
  ExpectSpeechGap();
}

TEST_F(UncommittedTrackTest, MarksSpeechOfAParticipantWhoLeftIfTheControllerFailsToo) {
  ScriptedParticipant& speaker = JoinWithoutCamera(/*has_microphone=*/true);
  Join("listener", encoder_index_);
  world_.RunFor(2s);
  SpeakWithoutEtcd(speaker);
  speaker.SendMessage(R"({"type": "leave"})");
  world_.RunFor(2s);
  cluster_.KillNode(edge_index_);
  cluster_.KillNode(controller_index_);
  EXPECT_LT(ExpectSpeechGap(), 20ms);
}

TEST_F(UncommittedTrackTest, MarksSpeechThatBeganWithoutAController) {
  ScriptedParticipant& speaker = JoinWithoutCamera(/*has_microphone=*/false);
  Join("listener", encoder_index_);
  SetMetadataAvailable(false);
  cluster_.KillNode(controller_index_);
  speaker.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  SpeakWithoutEtcd(speaker);
  cluster_.KillNode(edge_index_);
  EXPECT_LT(ExpectSpeechGap(), 1600ms);
}

// The speaker's edge has not learnt of the second recording.
class UnnoticedStartTest : public UncommittedTrackTest {
 protected:
  UnnoticedStartTest() {
    api_node_index_ = encoder_index_;
    RequestJson("POST", path_ + "/stop");
    Join("listener", encoder_index_);
    timer_.StartPeriodic(20ms);
    world_.RunFor(3s);
  }
  void StartRecording() {
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    path_ = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  }

  ScriptedParticipant& speaker_ = JoinWithoutCamera(/*has_microphone=*/true);
  Timer timer_{client_host_, [this] { speaker_.SendAudioPacket(); }};
};

TEST_F(UnnoticedStartTest, MarksTheSpeechOfAnEdgeThatFails) {
  cluster_.SetNodePaused(edge_index_, true);
  StartRecording();
  world_.RunFor(10s);
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at("health"), "incomplete");
  ASSERT_EQ(recording.at("speech_gaps").as_array().size(), 1) << recording;
  EXPECT_EQ(recording.at_pointer("/speech_gaps/0/start_us"), recording.at("started_at_us"));
}

TEST_F(UnnoticedStartTest, SavesTheSpeechUntilTheNoticeArrives) {
  world_.GetNetwork().SetConditions(cluster_.GetNodeHost(controller_index_),
                                    cluster_.GetNodeHost(edge_index_),
                                    simulation::LinkConditions{.delay = 300ms});
  StartRecording();
  const WallTime start_time = client_host_.GetWallTime();
  world_.RunFor(200ms);
  timer_.Stop();
  ASSERT_LT(client_host_.GetWallTime() - start_time, 300ms);
  world_.RunFor(3s);
  RequestJson("POST", path_ + "/stop");
  EXPECT_EQ(RequestJson("GET", path_ + "/tracks").at("tracks").as_array().size(), 1);
}

}  // namespace
}  // namespace ronde::tools
