// A speaker sends numbered packets. Each is in the speaker's track, or inside a speech gap.

#include <fmt/format.h>

#include "rtc/ice/datagram_kind.h"
#include "testing/known_issue.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/scripted_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::IsEmpty;

class DiscardedSpeechTest : public ApiTest {
 protected:
  DiscardedSpeechTest() = default;
  explicit DiscardedSpeechTest(const WorkloadCluster& config) : ApiTest(config) {}

  static std::string FormatPayload(size_t index) { return fmt::format("\xf8packet{:06}", index); }

  void StartRecording() {
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    path_ = "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
    start_time_ = client_host_.GetWallTime();
  }
  // The speaker's edge hears of the stop and the next start 0.5 s late.
  void RestartRecordingInACut(const std::function<void(bool is_cut)>& set_cut) {
    StartRecording();
    world_.RunFor(3s);
    set_cut(true);
    const ClusterEndpoints& endpoints = cluster_.GetEndpoints();
    client_host_.SendHttpRequest(endpoints.http_addresses[0],
                                 {"POST", path_ + "/stop", "Bearer " + endpoints.keys.api_key}, 10s,
                                 [](const Result<HttpResponse>&) {});
    world_.RunFor(200ms);
    const std::string first_path = path_;
    StartRecording();
    ASSERT_NE(path_, first_path);
    world_.RunFor(500ms);
    set_cut(false);
    world_.RunFor(5s);
  }
  void StartSpeaker(int node_index) {
    speaker_ = &Join("speaker", node_index);
    timer_.StartPeriodic(20ms);
    world_.RunFor(3s);
  }
  std::string ReadTrack() {
    const HttpResponse response =
        SendRequest({"GET", path_ + "/tracks/speaker", "Bearer " + cluster_.GetEndpoints().keys.api_key});
    EXPECT_EQ(response.status, 200) << response.body;
    return response.body;
  }

  // Returns the speech gaps.
  json::array StopAndExpectCoverage() {
    timer_.Stop();
    world_.RunFor(3s);
    RequestJson("POST", path_ + "/stop");
    world_.RunFor(3s);
    const json::value recording = RequestJson("GET", path_);
    const json::array& gaps = recording.at("speech_gaps").as_array();
    const std::string track = ReadTrack();
    std::vector<int64_t> lost_times_ms;
    for (size_t index = 0; index < send_times_.size(); ++index) {
      const WallTime time = send_times_[index];
      const bool is_saved = track.find(FormatPayload(index)) != std::string::npos;
      EXPECT_FALSE(is_saved && time < start_time_ - 300ms) << "index=" << index << " precedes the start";
      const bool is_marked = std::ranges::any_of(gaps, [time](const json::value& gap) {
        // A remote edge's speech is placed by its arrival in the home.
        return TimeDelta(gap.at("start_us").to_number<int64_t>()) - 100ms <= time.time_since_epoch() &&
               time.time_since_epoch() < TimeDelta(gap.at("end_us").to_number<int64_t>());
      });
      if (time > start_time_ && !is_saved && !is_marked) lost_times_ms.push_back((time - start_time_) / 1ms);
    }
    EXPECT_GT(send_times_.size(), 200);
    EXPECT_THAT(lost_times_ms, IsEmpty()) << gaps;
    return gaps;
  }

  ScriptedParticipant* speaker_ = nullptr;
  ScriptedParticipant* second_connection_ = nullptr;  // Also sends each packet.
  std::string path_;
  Timer timer_{client_host_, [this] { SendPacket(); }};
  std::vector<WallTime> send_times_;

 private:
  void SendPacket() {
    const std::string payload = FormatPayload(send_times_.size());
    if (second_connection_ != nullptr) {
      second_connection_->SendAudioPacket(Bytes(payload.begin(), payload.end()), /*audio_level=*/20,
                                          client_host_.GetNow().time_since_epoch());
    }
    if (speaker_->SendAudioPacket(Bytes(payload.begin(), payload.end()), /*audio_level=*/20,
                                  client_host_.GetNow().time_since_epoch()))
      send_times_.push_back(client_host_.GetWallTime());
  }

  WallTime start_time_;
};

TEST_F(DiscardedSpeechTest, PlaysTheSpeechBetweenTheStartAndTheFirstFrame) {
  StartSpeaker(0);
  StartRecording();
  world_.RunFor(3s);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at_pointer("/segments/0/start_us"), recording.at("started_at_us"));
  EXPECT_LT(recording.at_pointer("/segments/0/time_offset_us").as_int64(), 0);
  EXPECT_EQ(recording.at_pointer("/segments/0/is_frame_rate_reduced"), false);
  EXPECT_EQ(recording.at("gaps"), json::array());
}

TEST_F(DiscardedSpeechTest, IsCompleteIfTheStartDirectlyFollowsAStop) {
  Join("host", 0);
  const int controller_index = RequestJson("GET", "/v1/calls/call").at("controller_node").to_number<int>();
  const int edge_index = controller_index == 1 ? 2 : 1;
  StartSpeaker(edge_index);
  RestartRecordingInACut([&](bool is_cut) {
    world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(controller_index),
                                       cluster_.GetNodeHost(edge_index), is_cut);
  });
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(DiscardedSpeechTest, KeepsTheSpeechThatOvertakesTheSwitchToAStandby) {
  StartSpeaker(0);
  StartRecording();
  const ScriptedParticipant& previous = *speaker_;
  ScriptedParticipant& standby =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
  standby.CopyResumeToken(previous, 2);
  standby.is_standby = true;
  standby.Connect(1);
  world_.RunFor(2s);
  speaker_ = &standby;
  world_.RunFor(300ms);
  standby.SendMessage(FormatSwitchMessage({previous.GetResumeToken()}));
  world_.RunFor(2s);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(DiscardedSpeechTest, OmitsWhatAStallDeliversFromTheTimeOfAHostMute) {
  const std::string mute_path = "/v1/calls/call/participants/speaker/mute";
  StartSpeaker(0);
  StartRecording();
  RequestJson("POST", mute_path, R"({"kind": "microphone", "muted": true})");
  world_.RunFor(1s);
  timer_.Stop();
  const Timestamp stall_time = client_host_.GetNow();
  world_.RunFor(3s);
  RequestJson("POST", mute_path, R"({"kind": "microphone", "muted": false})");
  const Timestamp unmute_time = client_host_.GetNow();
  world_.RunFor(200ms);
  for (Timestamp time = stall_time + 20ms; time < client_host_.GetNow(); time += 20ms) {
    const std::string_view payload = time < stall_time + 2900ms ? "\xf8muted"
                                     : time < unmute_time       ? "\xf8"
                                                                : "\xf8unmuted";
    speaker_->SendAudioPacket(Bytes(payload.begin(), payload.end()), /*audio_level=*/20,
                              time.time_since_epoch());
  }
  world_.RunFor(3s);
  RequestJson("POST", path_ + "/stop");
  const std::string track = ReadTrack();
  EXPECT_EQ(track.find("\xf8muted"), std::string::npos);
  EXPECT_NE(track.find("\xf8unmuted"), std::string::npos);
}

// One loss does not start the delay of `RepairBuffer`, so the edge conceals it before the retransmission.
TEST_F(DiscardedSpeechTest, SavesARetransmissionThatFollowsItsConcealment) {
  StartSpeaker(0);
  StartRecording();
  world_.RunFor(2s);
  int packet_count = 0;
  world_.GetNetwork().SetDatagramFilter(
      [&](const SocketAddress& source, const SocketAddress&, ByteView datagram) {
        return world_.FindHost(source) != &client_host_ || ClassifyDatagram(datagram) != DatagramKind::kRtp ||
               ++packet_count % 51 != 1;
      });
  world_.RunFor(2500ms);
  world_.GetNetwork().SetDatagramFilter({});
  EXPECT_EQ(cluster_.GetNodeCounters(0).GetValues().at("audio_concealed_packets"), 3);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

// The first three packets that reach a node in a stall are lost, as when its socket drops them.
class LongInputQueueTest : public DiscardedSpeechTest {
 protected:
  void LoseInputInStall(TimeDelta stall_duration) {
    StartSpeaker(0);
    StartRecording();
    world_.RunFor(3s);
    cluster_.SetNodePaused(0, true);
    world_.RunFor(stall_duration);
    // The filter runs when the node reads its socket.
    world_.GetNetwork().SetDatagramFilter(
        [this](const SocketAddress& source, const SocketAddress&, ByteView datagram) {
          return world_.FindHost(source) != &client_host_ ||
                 ClassifyDatagram(datagram) != DatagramKind::kRtp || ++packet_count_ > 3;
        });
    cluster_.SetNodePaused(0, false);
    world_.RunFor(2s);
    world_.GetNetwork().SetDatagramFilter({});
  }

  int packet_count_ = 0;
};

TEST_F(LongInputQueueTest, MarksTheSpeechThatIsMissingFromIt) {
  LoseInputInStall(360ms);
  EXPECT_THAT(StopAndExpectCoverage(), testing::SizeIs(1));
}

TEST_F(LongInputQueueTest, LossBeforeAShortQueueIsTheNetworks) {
  LoseInputInStall(200ms);
  RequestJson("POST", path_ + "/stop");
  world_.RunFor(3s);
  EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
}

// After a pause, the node reads the speaker's last message before most of its media socket's queue.
class OvertakenSpeechTest : public DiscardedSpeechTest {
 protected:
  void ExpectAllSpeechAfter(const std::function<void()>& end_speech) {
    Join("listener", 1);
    StartSpeaker(0);
    StartRecording();
    simulation::SimulatedHost& host = cluster_.GetNodeHost(0);
    host.LimitResources({.peer_port = SimulatedControlPlane::kPeerPort, .media_thread_count = 0});
    world_.RunFor(4s);
    host.GetResources()->SetSlowdown(300);
    host.Pause();
    world_.RunFor(210ms);
    timer_.Stop();
    world_.RunFor(5ms);
    end_speech();
    world_.RunFor(20ms);
    host.Resume();
    world_.RunFor(50ms);
    host.GetResources()->SetSlowdown(1);
    EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
  }
};

TEST_F(OvertakenSpeechTest, KeepsTheSpeechBeforeAMute) {
  ExpectAllSpeechAfter(
      [&] { speaker_->SendMessage(R"({"type": "source", "kind": "microphone", "enabled": false})"); });
}

TEST_F(OvertakenSpeechTest, OmitsTheSpeechAfterAMute) {
  StartSpeaker(0);
  StartRecording();
  simulation::SimulatedHost& host = cluster_.GetNodeHost(0);
  host.LimitResources({.peer_port = SimulatedControlPlane::kPeerPort, .media_thread_count = 0});
  world_.RunFor(4s);
  host.Pause();
  world_.RunFor(30ms);
  timer_.Stop();
  speaker_->SendMessage(R"({"type": "source", "kind": "microphone", "enabled": false})");
  const std::string_view payload = "\xf8muted";
  for (int index = 0; index < 10; ++index) {
    world_.RunFor(20ms);
    speaker_->SendAudioPacket(Bytes(payload.begin(), payload.end()), /*audio_level=*/20,
                              client_host_.GetNow().time_since_epoch());
  }
  host.Resume();
  world_.RunFor(3s);
  RequestJson("POST", path_ + "/stop");
  ExpectKnownIssue("MEDIA-1", ReadTrack().find(payload) == std::string::npos);
}

TEST_F(OvertakenSpeechTest, KeepsTheSpeechBeforeALeave) {
  ExpectAllSpeechAfter([&] { speaker_->SendMessage(R"({"type": "leave"})"); });
}

TEST_F(OvertakenSpeechTest, KeepsTheSpeechBeforeTheEndOfTheConnection) {
  ExpectAllSpeechAfter([&] { speaker_->CloseConnection(); });
}

// The speaker sends nothing for the last 3 s before the stop.
class StalledUplinkTest : public DiscardedSpeechTest {
 protected:
  StalledUplinkTest() {
    StartSpeaker(0);
    StartRecording();
    world_.RunFor(3s);
    timer_.Stop();
    world_.RunFor(3s);
    first_answer_ = RequestJson("POST", path_ + "/stop");
    world_.RunFor(1s);
  }

  // Sends the speech of the last `duration` at once.
  json::value SendBurstAndGetRecording(TimeDelta duration) {
    for (TimeDelta age = duration; age > 0us; age -= 20ms)
      speaker_->SendAudioPacket({0xf8, 1, 2}, /*audio_level=*/20,
                                client_host_.GetNow().time_since_epoch() - age);
    world_.RunFor(1s);
    return RequestJson("GET", path_);
  }

  json::value first_answer_;
};

TEST_F(StalledUplinkTest, MarksTheSpeechThatArrivesAfterTheStop) {
  const WallTime stall_time = client_host_.GetWallTime() - 3900ms;
  const json::value recording = SendBurstAndGetRecording(3900ms);
  EXPECT_EQ(recording.at("health"), "incomplete");
  ASSERT_EQ(recording.at("speech_gaps").as_array().size(), 1);
  const json::value& gap = recording.at("speech_gaps").at(0);
  EXPECT_EQ(gap.at("reason"), "not_saved");
  EXPECT_LE(WallTime(TimeDelta(gap.at("start_us").as_int64())), stall_time);
  EXPECT_EQ(gap.at("end_us"), recording.at("stopped_at_us"));
}

TEST_F(StalledUplinkTest, SpeechFromAfterTheStopLeavesNoGap) {
  EXPECT_EQ(SendBurstAndGetRecording(800ms).at("speech_gaps"), json::array());
}

TEST_F(StalledUplinkTest, KnownIssueTheAnswerToTheStopReportsTheStall) {
  ASSERT_EQ(SendBurstAndGetRecording(3900ms).at("health"), "incomplete");
  ExpectKnownIssue("CORE-105", first_answer_.at("state") != "stopped" || first_answer_.at("health") != "ok");
}

class SecondConnectionSpeechTest : public DiscardedSpeechTest {
 protected:
  SecondConnectionSpeechTest() {
    Join("host", 2);
    StartSpeaker(0);
    StartRecording();
  }

  // The speaker sends on both connections for 3 s.
  void OpenSecondConnection(bool is_handover) {
    second_connection_ = &participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
    second_connection_->CopyResumeToken(*speaker_, 2);
    second_connection_->is_handover = is_handover;
    second_connection_->is_standby = !is_handover;
    // A node with only a standby knows no recording.
    second_connection_->Connect(is_handover ? 1 : 2);
    world_.RunFor(3s);
  }
  void CommitHandover(TimeDelta commit_delay) {
    speaker_->CloseConnection();
    speaker_ = std::exchange(second_connection_, nullptr);
    world_.RunFor(commit_delay);
    speaker_->SendMessage(FormatCommitMessage({}));
    world_.RunFor(2s);
  }
  json::value StopAndGetSpeechGaps() {
    RequestJson("POST", path_ + "/stop");
    world_.RunFor(3s);
    return RequestJson("GET", path_).at("speech_gaps");
  }
};

TEST_F(SecondConnectionSpeechTest, PromptCommitLeavesNoGap) {
  OpenSecondConnection(/*is_handover=*/true);
  CommitHandover({});
  EXPECT_EQ(StopAndGetSpeechGaps(), json::array());
}

TEST_F(SecondConnectionSpeechTest, MarksTheSpeechThatOvertakesTheCommit) {
  OpenSecondConnection(/*is_handover=*/true);
  CommitHandover(600ms);
  StopAndExpectCoverage();
}

TEST_F(SecondConnectionSpeechTest, KnownIssueKeepsTheFewPacketsThatOvertakeTheCommit) {
  OpenSecondConnection(/*is_handover=*/true);
  const size_t index = send_times_.size() + 1;
  CommitHandover(70ms);
  const bool is_marked = StopAndGetSpeechGaps() != json::array();
  ExpectKnownIssue("SPEECH-1b", is_marked || ReadTrack().find(FormatPayload(index)) != std::string::npos);
}

TEST_F(SecondConnectionSpeechTest, KeepsTheFirstPacketsOfAClientThatSendsOnOneConnectionAtATime) {
  timer_.Stop();
  OpenSecondConnection(/*is_handover=*/true);
  timer_.StartPeriodic(20ms);
  CommitHandover(70ms);
  world_.RunFor(2s);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(SecondConnectionSpeechTest, MarksTheSpeechOfAHandoverThatEndsWithoutItsCommit) {
  OpenSecondConnection(/*is_handover=*/true);
  speaker_->CloseConnection();
  speaker_ = std::exchange(second_connection_, nullptr);
  world_.RunFor(2s);
  timer_.Stop();
  world_.RunFor(100ms);
  speaker_->CloseConnection();
  StopAndExpectCoverage();
}

TEST_F(SecondConnectionSpeechTest, AbandonedHandoverLeavesNoGap) {
  OpenSecondConnection(/*is_handover=*/true);
  std::exchange(second_connection_, nullptr)->CloseConnection();
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(SecondConnectionSpeechTest, DisabledMicrophoneLeavesNoGapThroughAStandby) {
  speaker_->SendMessage(R"({"type": "source", "kind": "microphone", "enabled": false})");
  OpenSecondConnection(/*is_handover=*/false);
  EXPECT_EQ(StopAndGetSpeechGaps(), json::array());
}

TEST_F(SecondConnectionSpeechTest, HostMuteLeavesNoGapThroughAStandby) {
  RequestJson("POST", "/v1/calls/call/participants/speaker/mute", R"({"kind": "microphone"})");
  OpenSecondConnection(/*is_handover=*/false);
  EXPECT_EQ(StopAndGetSpeechGaps(), json::array());
}

class UnadmittedSpeechTest : public DiscardedSpeechTest {
 protected:
  // The speaker resumes on a node that is new to the call, while the controller cannot admit it.
  void ResumeWhileControllerIsPaused(TimeDelta duration) {
    ScriptedParticipant& probe = Join("probe", 0);
    const int controller = FindController();
    probe.SendMessage(R"({"type": "leave"})");
    api_node_index_ = (controller + 1) % kNodeCount;
    StartSpeaker(api_node_index_);
    StartRecording();
    world_.RunFor(2s);
    speaker_->Connect((controller + 2) % kNodeCount);
    cluster_.SetNodePaused(controller, true);
    world_.RunFor(duration);
    cluster_.SetNodePaused(controller, false);
    world_.RunFor(4s);
  }
};

TEST_F(UnadmittedSpeechTest, IsSavedAfterAPromptAdmission) {
  ResumeWhileControllerIsPaused(150ms);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(UnadmittedSpeechTest, IsSavedOrMarkedAfterTheFailureOfTheController) {
  ResumeWhileControllerIsPaused(3s);
  StopAndExpectCoverage();
}

TEST_F(DiscardedSpeechTest, DrainKeepsTheSpeechOfARoomUntilItAnswersItsNextOwner) {
  Join("host", 1);
  const int owner = (FindController() + 1) % kNodeCount;
  api_node_index_ = (owner + 1) % kNodeCount;
  ScriptedRoom room(world_, cluster_, "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n");
  ASSERT_EQ(room.Dial(owner, "call").status, 200);
  room.StartMicrophone();
  StartRecording();
  world_.RunFor(3s);
  const auto count_packets = [&] {
    return cluster_.GetNodeCounters(owner).GetValues().at("recording_audio_packets");
  };
  const uint64_t packet_count = count_packets();
  // The room drops the re-INVITE and its first two repetitions.
  room.admitted_node = room.sip_socket->GetLocalAddress();
  cluster_.DrainNode(owner);
  world_.RunFor(3s);
  ASSERT_EQ(room.CountRequests("INVITE"), 0);
  EXPECT_NEAR(count_packets() - packet_count, 150, 2);
}

class RemoteSpeechTest : public DiscardedSpeechTest {
 protected:
  static constexpr int kRemoteRegion = 1;

  RemoteSpeechTest()
      : DiscardedSpeechTest(CreateRegionalCluster({{"eu", 1, 5}, {"us", 1, 5}, {"asia", 1, 5}}, 80ms)) {
    world_.RunFor(3s);
    Join("host", 0);
    StartSpeaker(5);
  }
};

TEST_F(RemoteSpeechTest, IsCompleteFromTheStartWithoutAFault) {
  StartRecording();
  world_.RunFor(3s);
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(RemoteSpeechTest, IsSavedOrMarkedIfACutDelaysTheNoticeOfTheStart) {
  cluster_.SetRegionPartitioned(kRemoteRegion, true);
  StartRecording();
  world_.RunFor(1500ms);
  cluster_.SetRegionPartitioned(kRemoteRegion, false);
  world_.RunFor(5s);
  StopAndExpectCoverage();
}

TEST_F(RemoteSpeechTest, IsCompleteIfTheStartDirectlyFollowsAStop) {
  RestartRecordingInACut([this](bool is_cut) { cluster_.SetRegionPartitioned(kRemoteRegion, is_cut); });
  EXPECT_THAT(StopAndExpectCoverage(), IsEmpty());
}

TEST_F(RemoteSpeechTest, IsMarkedThroughoutALongCut) {
  StartRecording();
  world_.RunFor(3s);
  cluster_.SetRegionPartitioned(kRemoteRegion, true);
  world_.RunFor(15s);
  cluster_.SetRegionPartitioned(kRemoteRegion, false);
  world_.RunFor(5s);
  StopAndExpectCoverage();
}

}  // namespace
}  // namespace ronde::tools
