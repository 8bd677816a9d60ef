// A recording is complete only if each edge that could have had speech has confirmed it.

#include <boost/json/parse.hpp>

#include "testing/known_issue.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// An active recording whose only participant so far has no sources, and is on the API's node.
class SpeechCoverageTest : public ApiTest {
 protected:
  SpeechCoverageTest() {
    ScriptedParticipant& probe = Join("probe", 0);
    controller_index_ = FindController();
    edge_index_ = (controller_index_ + 1) % kNodeCount;
    spare_index_ = (controller_index_ + 2) % kNodeCount;
    api_node_index_ = (controller_index_ + 3) % kNodeCount;
    probe.SendMessage(R"({"type": "leave"})");
    world_.RunFor(15s);
  }

  ScriptedParticipant& JoinWith(const std::string& identity, int node_index, bool has_sources,
                                bool is_enabled) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", identity);
    participant.has_sources = has_sources;
    participant.are_sources_enabled = is_enabled;
    participant.Connect(node_index);
    EXPECT_TRUE(world_.RunUntil([&] { return participant.IsInCall(); }, 3s));
    return participant;
  }
  ScriptedParticipant& JoinMuted(int node_index) { return JoinWith("bob", node_index, true, false); }
  void Unmute(ScriptedParticipant& participant) {
    participant.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  }

  void StartRecording() {
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    path_ = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
    world_.RunFor(8s);
  }
  json::value RepeatUntilAccepted(const std::string& target) {
    for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
      const HttpResponse response =
          SendRequest({"POST", target, "Bearer " + cluster_.GetEndpoints().keys.api_key});
      if (response.status == 200) return json::parse(response.body);
      world_.RunFor(10ms);
    }
    ADD_FAILURE() << target << " was never accepted";
    return {};
  }
  void SetMetadataAvailable(bool is_available) { world_.GetMetadataService().SetAvailable(is_available); }

  void Speak(ScriptedParticipant& speaker, TimeDelta duration) {
    speech_start_time_ = client_host_.GetWallTime();
    for (int64_t count = duration / 20ms; count > 0; --count) {
      speaker.SendAudioPacket();
      world_.RunFor(20ms);
    }
    speech_end_time_ = client_host_.GetWallTime();
  }

  bool IsSpeechMarked(const json::value& recording) const {
    return std::ranges::any_of(recording.at("speech_gaps").as_array(), [&](const json::value& gap) {
      return WallTime(TimeDelta(gap.at("start_us").as_int64())) <= speech_start_time_ &&
             WallTime(TimeDelta(gap.at("end_us").as_int64())) >= speech_end_time_;
    });
  }
  void ExpectMarkedSpeech() {
    const json::value recording = RequestJson("GET", path_);
    EXPECT_NE(recording.at("health"), "ok");
    EXPECT_TRUE(IsSpeechMarked(recording)) << recording;
  }
  void ExpectStopWithoutSpeechGap() {
    EXPECT_EQ(RequestJson("POST", path_ + "/stop").at("state"), "stopped");
    world_.RunFor(15s);
    EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
  }

  int controller_index_ = 0;
  int edge_index_ = 0;
  int spare_index_ = 0;
  std::string path_;
  WallTime speech_start_time_;
  WallTime speech_end_time_;
};

// The call's only node gets its first speech while etcd is down, and then fails.
class LostFirstSpeechTest : public SpeechCoverageTest {
 protected:
  LostFirstSpeechTest() {
    StartRecording();
    SetMetadataAvailable(false);
    Speak(alice_, 6s);
    cluster_.KillNode(controller_index_);
  }

  ScriptedParticipant& alice_ = Join("alice", controller_index_);
};

TEST_F(LostFirstSpeechTest, IsMarkedInTheFirstAnswerToAStop) {
  SetMetadataAvailable(true);
  EXPECT_NE(RepeatUntilAccepted(path_ + "/stop").at("health"), "ok");
  ExpectMarkedSpeech();
}

TEST_F(LostFirstSpeechTest, IsMarkedAfterTheEndOfTheCall) {
  SetMetadataAvailable(true);
  RepeatUntilAccepted("/v1/calls/call/end");
  world_.RunFor(1s);
  ExpectMarkedSpeech();
}

TEST_F(LostFirstSpeechTest, IsMarkedAfterAReload) {
  SetMetadataAvailable(true);
  while (!alice_.IsInCall() || alice_.node_index != spare_index_) {
    alice_.Connect(spare_index_, /*uses_join_token=*/true);
    world_.RunFor(100ms);
  }
  world_.RunFor(5s);
  ExpectMarkedSpeech();
}

TEST_F(LostFirstSpeechTest, IsMarkedAfterAResumeAndALeave) {
  alice_.Connect(spare_index_);
  world_.RunFor(1s);
  alice_.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  SetMetadataAvailable(true);
  world_.RunFor(8s);
  ExpectMarkedSpeech();
}

TEST_F(LostFirstSpeechTest, IsMarkedIfTheCallReturnsToTheRestartedNode) {
  alice_.Connect(spare_index_);
  SetMetadataAvailable(true);
  ASSERT_TRUE(world_.RunUntil([&] { return alice_.IsInCall(); }, 10s));
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  world_.RunFor(8s);
  ExpectMarkedSpeech();
}

TEST_F(SpeechCoverageTest, MarksAnUnmuteInAnOutageAfterTheLossOfAllEdges) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  ScriptedParticipant& bob = JoinMuted(edge_index_);
  StartRecording();
  Speak(alice, 1s);
  SetMetadataAvailable(false);
  Unmute(bob);
  Speak(bob, 8s);
  cluster_.KillNode(controller_index_);
  cluster_.KillNode(edge_index_);
  SetMetadataAvailable(true);
  world_.RunFor(12s);
  ExpectMarkedSpeech();
}

TEST_F(SpeechCoverageTest, MarksAnUnmuteThatNoReportHasAnnounced) {
  Join("alice", controller_index_);
  ScriptedParticipant& bob = JoinMuted(edge_index_);
  StartRecording();
  ASSERT_TRUE(cluster_.SetNodePartition(edge_index_, true, true));
  Unmute(bob);
  Speak(bob, 400ms);
  cluster_.KillNode(edge_index_);
  world_.RunFor(5s);
  ExpectMarkedSpeech();
  // The edge's last report narrows the gap.
  const json::value gap = RequestJson("GET", path_).at_pointer("/speech_gaps/0");
  EXPECT_GE(WallTime(TimeDelta(gap.at("start_us").as_int64())), speech_start_time_ - 6100ms);
}

TEST_F(SpeechCoverageTest, MarksAnEdgeThatOnlyTheHandedOverStateLists) {
  JoinWith("listener", spare_index_, false, false);
  ScriptedParticipant& alice = Join("alice", spare_index_);
  StartRecording();
  SetMetadataAvailable(false);
  alice.Connect(edge_index_);
  world_.RunFor(1s);
  Speak(alice, 8s);
  cluster_.KillNode(controller_index_);
  cluster_.KillNode(edge_index_);
  SetMetadataAvailable(true);
  RepeatUntilAccepted(path_ + "/stop");
  ExpectMarkedSpeech();
}

TEST_F(SpeechCoverageTest, StopWaitsForAnEdgeWhoseLedgerIsUncommitted) {
  Join("alice", controller_index_);
  ScriptedParticipant& bob = Join("bob", edge_index_);
  StartRecording();
  world_.GetMetadataService().SetFull(true);
  Speak(bob, 8s);
  world_.GetMetadataService().SetFull(false);
  const json::value summary = RepeatUntilAccepted(path_ + "/stop");
  EXPECT_EQ(summary.at("state"), "stopped");
  EXPECT_EQ(RequestJson("GET", path_ + "/tracks").at("tracks").as_array().size(), 1);
  EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
}

TEST_F(SpeechCoverageTest, StopSavesTheSpeechOfAnEdgeThatHasNotSeenTheStart) {
  Join("alice", controller_index_);
  ScriptedParticipant& bob = Join("bob", edge_index_);
  world_.RunFor(2s);
  world_.GetNetwork().SetConditions(cluster_.GetNodeHost(controller_index_),
                                    cluster_.GetNodeHost(edge_index_),
                                    simulation::LinkConditions{.delay = 900ms});
  path_ = "/v1/recordings/" +
          std::string(
              RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id").as_string());
  Speak(bob, 400ms);
  EXPECT_EQ(RequestJson("POST", path_ + "/stop").at("state"), "stopped");
  EXPECT_EQ(RequestJson("GET", path_ + "/tracks").at("tracks").as_array().size(), 1);
}

TEST_F(SpeechCoverageTest, CrashOfAnEdgeWithoutMicrophonesLeavesNoGap) {
  Join("alice", controller_index_);
  JoinWith("viewer", edge_index_, false, false);
  StartRecording();
  cluster_.KillNode(edge_index_);
  world_.RunFor(10s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, CrashOfAnEdgeWhoseSpeakerHasLeftLeavesNoGap) {
  Join("alice", controller_index_);
  ScriptedParticipant& bob = Join("bob", edge_index_);
  StartRecording();
  bob.SendMessage(R"({"type": "leave"})");
  world_.RunFor(100ms);
  cluster_.KillNode(edge_index_);
  world_.RunFor(10s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, CrashOfAControllerThatIsNoEdgeLeavesNoGap) {
  Join("alice", spare_index_);
  JoinMuted(edge_index_);
  StartRecording();
  cluster_.KillNode(controller_index_);
  world_.RunFor(10s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, DrainsOfTheControllerAndAnEdgeLeaveNoGap) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  ScriptedParticipant& bob = JoinMuted(edge_index_);
  StartRecording();
  cluster_.DrainNode(controller_index_);
  cluster_.DrainNode(edge_index_);
  world_.RunFor(1500ms);
  // Each drain's last step is this client's, whose confirmation a slow etcd must not lose.
  world_.GetMetadataService().SetLatency(200ms);
  alice.Connect(spare_index_);
  bob.Connect(spare_index_);
  world_.RunFor(15s);
  world_.GetMetadataService().SetLatency(1ms);
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  ASSERT_TRUE(cluster_.RestartNode(edge_index_, EventDisk::kKept));
  world_.RunFor(3s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, ADrainThatAMutedClientOutlastsLeavesNoGap) {
  Join("alice", controller_index_);
  JoinMuted(edge_index_);
  StartRecording();
  cluster_.DrainNode(edge_index_);
  world_.RunFor(25s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, ADrainOfTheControllerThatAMutedSpeakerOutlastsLeavesNoGap) {
  Join("alice", edge_index_);
  ScriptedParticipant& bob = Join("bob", controller_index_);
  StartRecording();
  Speak(bob, 1s);
  bob.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": false})");
  cluster_.DrainNode(controller_index_);
  world_.RunFor(25s);
  ExpectStopWithoutSpeechGap();
}

TEST_F(SpeechCoverageTest, MarksAnUnmuteJustBeforeTheTimeoutOfADrain) {
  Join("alice", controller_index_);
  ScriptedParticipant& bob = JoinMuted(edge_index_);
  StartRecording();
  cluster_.DrainNode(edge_index_);
  world_.RunFor(19700ms);
  Unmute(bob);
  Speak(bob, 1s);
  world_.RunFor(10s);
  speech_start_time_ += 100ms;
  ExpectMarkedSpeech();
}

// No survivor can tell this run from one in which Bob has unmuted in the node's last moments.
TEST_F(SpeechCoverageTest, KnownIssueACrashOfAnEdgeWithOnlyMutedMicrophonesLeavesNoGap) {
  Join("alice", controller_index_);
  JoinMuted(edge_index_);
  StartRecording();
  cluster_.KillNode(edge_index_);
  world_.RunFor(10s);
  EXPECT_EQ(RequestJson("POST", path_ + "/stop").at("state"), "stopped");
  ExpectKnownIssue("OPEN-39", RequestJson("GET", path_).at("speech_gaps").as_array().empty());
}

// The only participant's connection is lost for so long that its composite has stopped.
class UnconfirmedResumeTest : public SpeechCoverageTest {
 protected:
  UnconfirmedResumeTest() { StartRecording(); }

  // The participant resumes on the controller's node without etcd, and speaks until that node fails.
  void ResumeInOutage(TimeDelta speech_duration) {
    alice_.CloseConnection();
    world_.RunFor(20s);
    SetMetadataAvailable(false);
    alice_.Connect(controller_index_);
    ASSERT_TRUE(world_.RunUntil([&] { return alice_.IsInCall(); }, 1s));
    world_.RunFor(100ms);
    Speak(alice_, speech_duration);
    cluster_.KillNode(controller_index_);
    SetMetadataAvailable(true);
    world_.RunFor(10s);
  }

  ScriptedParticipant& alice_ = Join("alice", edge_index_);
};

TEST_F(UnconfirmedResumeTest, MarksTheSpeechOfAResumeInALongOutage) {
  ResumeInOutage(6s);
  ExpectMarkedSpeech();
}

TEST_F(UnconfirmedResumeTest, MarksTheSpeechOfAResumeInAShortOutage) {
  ResumeInOutage(500ms);
  ExpectMarkedSpeech();
}

TEST_F(UnconfirmedResumeTest, CrashAfterACommittedResumeAndAnotherLossLeavesNoGap) {
  alice_.CloseConnection();
  world_.RunFor(20s);
  alice_.Connect(edge_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return alice_.IsInCall(); }, 1s));
  world_.RunFor(500ms);
  alice_.CloseConnection();
  world_.RunFor(7s);
  cluster_.KillNode(controller_index_);
  world_.RunFor(10s);
  EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
}

TEST_F(UnconfirmedResumeTest, KnownIssueSendsNotSavingDuringAnOutage) {
  SetMetadataAvailable(false);
  Speak(alice_, 10s);
  ASSERT_EQ(alice_.FindLastMessage("call").at("recording_fault"), "metadata_unavailable");
  ExpectKnownIssue("OPEN-32", std::ranges::any_of(events_, [](const json::value& event) {
                     return event.at("type") == "recording.not_saving";
                   }));
}

TEST_F(UnconfirmedResumeTest, KnownIssueEndsTheVideoWithTheMeetingWithoutAController) {
  SetMetadataAvailable(false);
  cluster_.KillNode(controller_index_);
  alice_.SendMessage(R"({"type": "leave"})");
  world_.RunFor(15s);
  SetMetadataAvailable(true);
  world_.RunFor(20s);
  const json::value recording = RequestJson("GET", path_);
  ASSERT_EQ(recording.at("state"), "stopped");
  const TimeDelta overrun(recording.at("segments").as_array().back().at("end_us").as_int64() -
                          recording.at("stopped_at_us").as_int64());
  ExpectKnownIssue("OPEN-34", overrun <= 3s);
}

}  // namespace
}  // namespace ronde::tools
