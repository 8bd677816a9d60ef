// What a stop waits for, and how many ledgers a recording gets.

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "recording/catalog/catalog_format.h"
#include "testing/known_issue.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class RecordingStopTest : public ApiTest {
 protected:
  RecordingStopTest() = default;
  explicit RecordingStopTest(const WorkloadCluster& config) : ApiTest(config) {}

  void StartRecording() {
    recording_id_ =
        RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id").as_string();
    path_ = "/v1/recordings/" + recording_id_;
  }
  HttpResponse Send(const std::string& method, const std::string& suffix) {
    return SendRequest({method, path_ + suffix, "Bearer " + cluster_.GetEndpoints().keys.api_key});
  }
  json::value RepeatStop() {
    HttpResponse response = Send("POST", "/stop");
    for (int count = 0; count < 100 && response.status != 200; ++count) response = Send("POST", "/stop");
    return json::parse(response.body);
  }
  // Sends numbered packets.
  void Speak(ScriptedParticipant& speaker, TimeDelta duration) {
    for (int64_t count = duration / 20ms; count > 0; --count) {
      const std::string payload = FormatPayload(packet_count_);
      if (speaker.SendAudioPacket(Bytes(payload.begin(), payload.end()), /*audio_level=*/20,
                                  client_host_.GetNow().time_since_epoch()))
        ++packet_count_;
      world_.RunFor(20ms);
    }
  }
  int CountMissingPackets(const std::string& identity) {
    const std::string track = Send("GET", "/tracks/" + identity).body;
    int missing_count = 0;
    for (int index = 0; index < packet_count_; ++index)
      missing_count += track.find(FormatPayload(index)) == std::string::npos ? 1 : 0;
    return missing_count;
  }
  RecordingRecord ReadRecord() {
    return DecodeEntry(world_.GetMetadataService().ReadRange({GetRecordKey(recording_id_)}).at(0))->record;
  }

  std::string recording_id_;
  std::string path_;
  int packet_count_ = 0;

 private:
  static std::string FormatPayload(int index) { return fmt::format("\xf8packet{:06}", index); }
};

// The composite runs for a viewer. Its node loses etcd before the start, so its writer has no ledger.
class UncommittedCompositeTest : public RecordingStopTest {
 protected:
  UncommittedCompositeTest() {
    Join("alice", 0);
    Join("viewer", 0).SendMessage(R"({"type": "view", "view": {"layout": "composite"}})");
    world_.RunFor(3s);
    encoder_index_ = RequestJson("GET", "/v1/calls/call").at("composite_node").to_number<int>();
    api_node_index_ = FindController();
    EXPECT_NE(encoder_index_, api_node_index_);
    world_.GetMetadataService().SetLatency(20ms);
    StartRecording();
    world_.GetMetadataService().SetFull(true);
    world_.RunFor(6s);
    world_.GetMetadataService().SetFull(false);
    EXPECT_EQ(ReadRecord().FindLastCompositeLedger(), nullptr);
  }

  int encoder_index_ = 0;
};

TEST_F(UncommittedCompositeTest, IsSavedBeforeTheStopAnswers) {
  const json::value summary = RepeatStop();
  EXPECT_EQ(summary.at("state"), "stopped");
  int64_t frame_count = 0;
  const json::value recording = RequestJson("GET", path_);
  for (const json::value& segment : recording.at("segments").as_array())
    frame_count += segment.at("frame_count").as_int64();
  EXPECT_GE(frame_count, 170) << recording;
}

TEST_F(UncommittedCompositeTest, IsMarkedIfItsNodeFailsAfterTheLastLeave) {
  world_.GetMetadataService().SetFull(true);
  for (ScriptedParticipant& participant : participants_) participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(200ms);
  cluster_.SetNodePaused(encoder_index_, true);
  world_.GetMetadataService().SetFull(false);
  EXPECT_EQ(RepeatStop().at("state"), "stopped");
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at_pointer("/gaps/0/reason"), "writer_failed") << recording;
}

TEST_F(UncommittedCompositeTest, StaysStoppedIfTheCompositeEndedBeforeTheStop) {
  world_.GetMetadataService().SetFull(true);
  for (ScriptedParticipant& participant : participants_) participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(200ms);
  world_.GetMetadataService().SetFull(false);
  ASSERT_EQ(RepeatStop().at("state"), "stopped");
  EXPECT_NE(ReadRecord().FindLastCompositeLedger(), nullptr);
  EXPECT_FALSE(world_.RunUntil([&] { return ReadRecord().GetState() != RecordingState::kStopped; }, 3s));
}

TEST_F(UncommittedCompositeTest, KnownIssueIsMarkedIfTheControllerAlsoFailsAfterTheLastLeave) {
  world_.GetMetadataService().SetFull(true);
  for (ScriptedParticipant& participant : participants_) participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(200ms);
  cluster_.SetNodePaused(encoder_index_, true);
  cluster_.SetNodePaused(api_node_index_, true);
  const int controller_index = api_node_index_;
  while (api_node_index_ == controller_index || api_node_index_ == encoder_index_)
    api_node_index_ = (api_node_index_ + 1) % kNodeCount;
  world_.GetMetadataService().SetFull(false);
  ASSERT_EQ(RepeatStop().at("state"), "stopped");
  ExpectKnownIssue("STOP-2", RequestJson("GET", path_).at_pointer("/gaps/0/reason") == "writer_failed");
}

TEST_F(UncommittedCompositeTest, IsMarkedIfItsNodeFails) {
  cluster_.SetNodePaused(encoder_index_, true);
  EXPECT_EQ(RepeatStop().at("state"), "stopped");
  const json::value recording = RequestJson("GET", path_);
  EXPECT_EQ(recording.at_pointer("/gaps/0/reason"), "writer_failed") << recording;
}

TEST_F(RecordingStopTest, SpeakersWhoEnterAndLeaveShareFewLedgers) {
  Join("listener", 0);
  StartRecording();
  for (int count = 0; count < 60; ++count) {
    ScriptedParticipant& speaker = Join("speaker", 1);
    world_.RunFor(100ms);
    Speak(speaker, 100ms);
    speaker.SendMessage(R"({"type": "leave"})");
    world_.RunFor(1500ms);
  }
  EXPECT_LE(std::ranges::count(ReadRecord().ledgers, true, &Ledger::IsTrack), 5);
  const json::value summary = RepeatStop();
  EXPECT_EQ(summary.at("state"), "stopped");
  EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
  EXPECT_EQ(packet_count_, 300);
  EXPECT_EQ(CountMissingPackets("speaker"), 0);
}

TEST_F(RecordingStopTest, IdleLedgerDelaysNeitherADrainNorAnAutomaticStop) {
  ScriptedParticipant& listener = Join("listener", 0);
  StartRecording();
  for (int closed_count = 0; closed_count < 8; ++closed_count) {
    world_.RunFor(2s + 1s * (1 << std::max(0, closed_count - 3)));
    for (const int node_index : {1, 2}) {
      ScriptedParticipant& speaker = Join(fmt::format("speaker{}", node_index), node_index);
      world_.RunFor(100ms);
      Speak(speaker, 100ms);
      speaker.SendMessage(R"({"type": "leave"})");
    }
  }
  const auto count_open_ledgers = [this] {
    return std::ranges::count_if(ReadRecord().ledgers,
                                 [](const Ledger& ledger) { return ledger.IsTrack() && !ledger.IsClosed(); });
  };
  world_.RunFor(2s);
  ASSERT_EQ(count_open_ledgers(), 2);
  cluster_.DrainNode(1);
  world_.RunFor(3s);
  EXPECT_EQ(count_open_ledgers(), 1);
  listener.SendMessage(R"({"type": "leave"})");
  world_.RunFor(12s);
  EXPECT_EQ(ReadRecord().GetState(), RecordingState::kStopped);
  EXPECT_EQ(RequestJson("GET", path_).at("speech_gaps"), json::array());
}

TEST_F(RecordingStopTest, ReportsSpeechThatIsNotBeingSaved) {
  ScriptedParticipant& alice = Join("alice", 0);
  StartRecording();
  world_.RunFor(3s);
  world_.GetMetadataService().SetFull(true);
  Speak(alice, 5s);
  EXPECT_EQ(alice.FindLastMessage("call").at("recording_fault"), "metadata_unavailable");
  world_.GetMetadataService().SetFull(false);
  world_.RunFor(5s);
  EXPECT_EQ(RequestJson("GET", path_).at("health"), "ok");
}

TEST_F(RecordingStopTest, RefusesAStartWithTwoLiveNodes) {
  for (const int node_index : {2, 3, 4}) cluster_.DrainNode(node_index);
  world_.RunFor(10s);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})", 429);
}

class RemoteStopTest : public RecordingStopTest {
 protected:
  static constexpr int kRemoteRegion = 1;

  RemoteStopTest()
      : RecordingStopTest(CreateRegionalCluster({{"eu", 1, 5}, {"us", 1, 5}, {"asia", 1, 5}}, 80ms)) {
    world_.RunFor(3s);
    Join("host", 0);
    speaker_ = &Join("speaker", 5);
    StartRecording();
    world_.RunFor(2s);
    Speak(*speaker_, 3s);
  }

  ScriptedParticipant* speaker_ = nullptr;
};

TEST_F(RemoteStopTest, HasTheLastPacketsWithoutAGap) {
  EXPECT_EQ(RepeatStop().at("health"), "ok");
  // The last two reach the home after the stop.
  EXPECT_LE(CountMissingPackets("speaker"), 2);
}

TEST_F(RemoteStopTest, WaitsForSpeechThatAShortCutHasDelayed) {
  cluster_.SetRegionPartitioned(kRemoteRegion, true);
  Speak(*speaker_, 1500ms);
  world_.RunFor(100ms);
  Timer timer(client_host_, [this] { cluster_.SetRegionPartitioned(kRemoteRegion, false); });
  timer.StartAfter(300ms);
  const json::value summary = RepeatStop();
  EXPECT_EQ(summary.at("state"), "stopped");
  EXPECT_EQ(summary.at("health"), "ok");
  EXPECT_EQ(CountMissingPackets("speaker"), 0);
}

TEST_F(RemoteStopTest, MarksAnEdgeThatStaysCutOff) {
  cluster_.SetRegionPartitioned(kRemoteRegion, true);
  const WallTime cut_time = client_host_.GetWallTime();
  Speak(*speaker_, 1s);
  const json::value summary = RepeatStop();
  EXPECT_EQ(summary.at("state"), "stopped");
  EXPECT_EQ(summary.at("health"), "incomplete");
  const json::value recording = RequestJson("GET", path_);
  EXPECT_TRUE(std::ranges::any_of(recording.at("speech_gaps").as_array(), [&](const json::value& gap) {
    return WallTime(TimeDelta(gap.at("start_us").as_int64())) <= cut_time &&
           WallTime(TimeDelta(gap.at("end_us").as_int64())) >= cut_time + 1s;
  })) << recording;
}

}  // namespace
}  // namespace ronde::tools
