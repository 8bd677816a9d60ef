// Which of a call ID's meetings a recording holds.

#include <fmt/format.h>

#include "base/auth/tokens.h"
#include "recording/catalog/catalog_format.h"
#include "testing/known_issue.h"
#include "tests/integration/api_test_support.h"
#include "tests/integration/scripted_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

constexpr std::string_view kRoomSdp =
    "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\nm=video {video} RTP/AVP 97\na=rtpmap:97 H264/90000\n"
    "a=fmtp:97 profile-level-id=42e01f;packetization-mode=1\n";

// An empty call. The API's node has no role in it.
class RecordedMeetingTest : public ApiTest {
 protected:
  RecordedMeetingTest() {
    ScriptedParticipant& probe = Join("probe", 0);
    controller_index_ = FindController();
    api_node_index_ = (controller_index_ + 1) % kNodeCount;
    edge_index_ = (controller_index_ + 2) % kNodeCount;
    Leave(probe);
    world_.RunFor(15s);
  }

  std::string StartRecording() {
    const json::value summary = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    return "/v1/recordings/" + std::string(summary.at("recording_id").as_string());
  }
  json::value GetField(const std::string& path, std::string_view name) {
    return RequestJson("GET", path).at(name);
  }
  size_t CountSegments(const std::string& path) { return GetField(path, "segments").as_array().size(); }
  void Leave(ScriptedParticipant& participant, TimeDelta duration = 500ms) {
    participant.SendMessage(R"({"type": "leave"})");
    world_.RunFor(duration);
  }
  ScriptedParticipant& JoinAsHost() {
    ScriptedParticipant& host =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "host");
    host.join_token = CreateJoinToken({.call_id = "call",
                                       .identity = "host",
                                       .expiry_time = client_host_.GetWallTime() + 1h,
                                       .can_record = true},
                                      cluster_.GetEndpoints().keys.token_key);
    host.Connect(edge_index_);
    world_.RunFor(1s);
    return host;
  }
  static void SetRecording(ScriptedParticipant& participant, bool is_enabled) {
    participant.SendMessage(fmt::format(R"({{"type": "recording", "enabled": {}}})", is_enabled));
  }
  // Does not wait for the response.
  void SendEndRequest(int node_index) {
    client_host_.SendHttpRequest(
        cluster_.GetEndpoints().http_addresses.at(node_index),
        {"POST", "/v1/calls/call/end", "Bearer " + cluster_.GetEndpoints().keys.api_key}, 20s,
        [](const auto&) {});
    world_.RunFor(150ms);
  }
  ptrdiff_t CountEvents(std::string_view identity) const {
    return std::ranges::count_if(events_, [&](const json::value& event) {
      return event.as_object().contains("identity") && event.at("identity").as_string() == identity;
    });
  }
  size_t CountActiveRecordings() { return GetMetadata().ReadRange({"active-recordings/", true}).size(); }
  bool IsToldOfRecording(const ScriptedParticipant& participant) {
    return participant.FindLastMessage("call").at("recording").as_bool();
  }
  // The clients see their nodes fail, and do not resume by themselves.
  void RestartNodes(TimeDelta downtime) {
    for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
    world_.RunFor(downtime);
    GetMetadata().SetAvailable(true);
    for (int index = 0; index < kNodeCount; ++index)
      ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    ASSERT_TRUE(cluster_.WaitUntilReady());
  }
  // Does what a start request does in etcd, without its notice and without waiting for any node.
  std::string InsertRecording() {
    const WallTime start_time = client_host_.GetWallTime();
    const RecordingId id = CreateRecordingId("call", start_time, 1);
    EXPECT_TRUE(GetMetadata().ApplyTransaction(
        {.writes = {{GetRecordKey(id), EncodeRecord({.start_time = start_time, .armed_time = start_time})},
                    {"active-recordings/call", id}}}));
    return "/v1/recordings/" + id;
  }
  // Returns when the end is stored, before its node does anything else.
  void StoreEnd() {
    const auto read_revision = [this] {
      const std::vector<MetadataEntry> entries = GetMetadata().ReadRange({"call-settings/call"});
      return entries.empty() ? 0 : entries.front().revision;
    };
    const Revision revision = read_revision();
    client_host_.SendHttpRequest(
        cluster_.GetEndpoints().http_addresses.at(edge_index_),
        {"POST", "/v1/calls/call/end", "Bearer " + cluster_.GetEndpoints().keys.api_key}, 1s,
        [](const auto&) {});
    ASSERT_TRUE(world_.RunUntil([&] { return read_revision() != revision; }, 1s));
  }
  void StoreEndAndCrash() {
    StoreEnd();
    cluster_.KillNode(edge_index_);
  }
  simulation::SimulatedMetadataService& GetMetadata() { return world_.GetMetadataService(); }

  int controller_index_ = 0;
  int edge_index_ = 0;
};

TEST_F(RecordedMeetingTest, StartRightAfterLastLeaveGivesNewRecording) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  const std::string first_path = StartRecording();
  world_.RunFor(5s);
  EXPECT_EQ(StartRecording(), first_path);
  Leave(alice, 20ms);
  const std::string second_path = StartRecording();
  EXPECT_NE(second_path, first_path);
  world_.RunFor(25s);
  EXPECT_EQ(GetField(first_path, "stop_reason"), "participants_left");
  const size_t segment_count = CountSegments(first_path);
  Join("bob", edge_index_);
  world_.RunFor(6s);
  EXPECT_EQ(CountSegments(first_path), segment_count);
  EXPECT_GT(CountSegments(second_path), 0);
}

TEST_F(RecordedMeetingTest, RemovalOfLastParticipantCountsAsLeave) {
  const std::string path = StartRecording();
  Join("guest", edge_index_);
  world_.RunFor(3s);
  RequestJson("POST", "/v1/calls/call/participants/guest/remove");
  world_.RunFor(2s);
  const ScriptedParticipant& speaker = Join("speaker", edge_index_);
  world_.RunFor(3s);
  EXPECT_TRUE(IsToldOfRecording(speaker));
  RequestJson("POST", "/v1/calls/call/participants/speaker/remove");
  world_.RunFor(12s);
  EXPECT_EQ(GetField(path, "stop_reason"), "participants_left");
}

TEST_F(RecordedMeetingTest, StartAfterLossOfAllNodesGivesNewRecording) {
  Join("alice", edge_index_);
  const std::string first_path = StartRecording();
  world_.RunFor(5s);
  RestartNodes(20s);
  EXPECT_NE(StartRecording(), first_path);
  EXPECT_EQ(GetField(first_path, "stop_reason"), "participants_lost");
}

TEST_F(RecordedMeetingTest, RepeatedStartDuringFailoverKeepsRecording) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  const std::string path = StartRecording();
  world_.RunFor(5s);
  cluster_.KillNode(controller_index_);
  client_host_.ScheduleTask(client_host_.GetNow() + 2s, [&] { alice.Connect(edge_index_); });
  EXPECT_EQ(StartRecording(), path);
}

TEST_F(RecordedMeetingTest, StoredEndStopsRunningRecording) {
  Join("alice", controller_index_);
  const std::string path = StartRecording();
  world_.RunFor(5s);
  StoreEndAndCrash();
  world_.RunFor(3s);
  EXPECT_EQ(GetField(path, "stop_reason"), "call_ended");
}

TEST_F(RecordedMeetingTest, StoredEndStopsWaitingRecordingAlsoIfCallHadEnded) {
  RequestJson("POST", "/v1/calls/call/end");
  const std::string path = StartRecording();
  world_.RunFor(3s);
  EXPECT_EQ(GetField(path, "state"), "recording");
  StoreEndAndCrash();
  world_.RunFor(3s);
  EXPECT_EQ(GetField(path, "stop_reason"), "call_ended");
}

TEST_F(RecordedMeetingTest, StartAfterStoredEndGivesNewRecording) {
  const std::string first_path = StartRecording();
  world_.RunFor(1s);
  StoreEndAndCrash();
  const std::string second_path = StartRecording();
  EXPECT_EQ(GetField(first_path, "stop_reason"), "call_ended");
  world_.RunFor(3s);
  RequestJson("POST", "/v1/calls", R"({"call_id": "call"})");
  Join("bob", api_node_index_);
  world_.RunFor(6s);
  EXPECT_GT(CountSegments(second_path), 0);
}

TEST_F(RecordedMeetingTest, DelayedStartHasNoEffectAfterStop) {
  // The transactions of a start that fails are applied up to seconds later.
  for (int round = 0; round < 40; ++round) {
    const auto is_done = std::make_shared<bool>();
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(edge_index_),
                                 {"POST", "/v1/recordings", "Bearer " + cluster_.GetEndpoints().keys.api_key,
                                  R"({"call_id": "call"})"},
                                 20s, [is_done](const auto&) { *is_done = true; });
    GetMetadata().SetUnknownOutcomeProbability(0.5);
    ASSERT_TRUE(world_.RunUntil([&] { return *is_done; }, 21s));
    GetMetadata().SetUnknownOutcomeProbability(0);
    RequestJson("POST", StartRecording() + "/stop");
    world_.RunFor(5s);
    ASSERT_EQ(GetMetadata().ReadRange({"active-recordings/", true}).size(), 0) << "round=" << round;
  }
}

TEST_F(RecordedMeetingTest, StartThatWaitsForTheControllerHasNoEffectAfterStopOrEnd) {
  Join("alice", edge_index_);
  for (const bool is_end : {false, true}) {
    const std::string path = StartRecording();
    world_.RunFor(3s);
    const auto send_request = [&](int node_index, const std::string& target, const std::string& body) {
      client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(node_index),
                                   {"POST", target, "Bearer " + cluster_.GetEndpoints().keys.api_key, body},
                                   20s, [](const auto&) {});
      world_.RunFor(150ms);
    };
    cluster_.SetNodePaused(controller_index_, true);
    send_request(edge_index_, "/v1/recordings", R"({"call_id": "call"})");
    send_request(api_node_index_, is_end ? "/v1/calls/call/end" : path + "/stop", "");
    cluster_.SetNodePaused(controller_index_, false);
    world_.RunFor(15s);
    EXPECT_EQ(CountActiveRecordings(), 0) << "is_end=" << is_end;
  }
}

TEST_F(RecordedMeetingTest, DelayedStartOfParticipantHasNoEffectAfterStop) {
  ScriptedParticipant& host = JoinAsHost();
  const std::string path = StartRecording();
  cluster_.SetNodePaused(controller_index_, true);
  SetRecording(host, true);
  world_.RunFor(200ms);
  RequestJson("POST", path + "/stop");
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(5s);
  EXPECT_EQ(CountActiveRecordings(), 0);
}

TEST_F(RecordedMeetingTest, DelayedStopOfParticipantDoesNotStopLaterRecording) {
  ScriptedParticipant& host = JoinAsHost();
  cluster_.SetNodePaused(controller_index_, true);
  SetRecording(host, false);
  world_.RunFor(200ms);
  const std::string path = InsertRecording();
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(5s);
  EXPECT_EQ(GetField(path, "state"), "recording");
}

TEST_F(RecordedMeetingTest, DelayedStopOfParticipantStopsRecordingOfItsDelayedStart) {
  ScriptedParticipant& host = JoinAsHost();
  cluster_.SetNodePaused(controller_index_, true);
  SetRecording(host, true);
  SetRecording(host, false);
  world_.RunFor(200ms);
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(5s);
  EXPECT_EQ(CountActiveRecordings(), 0);
}

TEST_F(RecordedMeetingTest, DelayedStopOfEndDoesNotStopLaterRecording) {
  StoreEnd();
  cluster_.SetNodePaused(edge_index_, true);
  world_.RunFor(200ms);
  const std::string path = InsertRecording();
  cluster_.SetNodePaused(edge_index_, false);
  world_.RunFor(5s);
  EXPECT_EQ(GetField(path, "state"), "recording");
}

TEST_F(RecordedMeetingTest, StartOfLeavingParticipantDoesNotWaitForNextMeeting) {
  ScriptedParticipant& host = JoinAsHost();
  cluster_.SetNodePaused(controller_index_, true);
  SetRecording(host, true);
  Leave(host, 300ms);
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(20s);
  EXPECT_EQ(CountActiveRecordings(), 0);
  EXPECT_FALSE(IsToldOfRecording(Join("stranger", edge_index_)));
}

TEST_F(RecordedMeetingTest, StartOfParticipantRecordsMeetingThatFollowsLostMeeting) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecording();
  world_.RunFor(5s);
  alice.CloseConnection();
  world_.RunFor(7s);
  Join("bob", edge_index_);
  ScriptedParticipant& host = JoinAsHost();
  ASSERT_FALSE(IsToldOfRecording(host));
  SetRecording(host, true);
  world_.RunFor(5s);
  EXPECT_TRUE(IsToldOfRecording(host));
}

TEST_F(RecordedMeetingTest, StartOfParticipantHasNoEffectBetweenEndAndEviction) {
  ScriptedParticipant& host = JoinAsHost();
  host.Connect(controller_index_);
  world_.RunFor(3s);
  // The edge reads the start after the end is stored, and before its notice.
  cluster_.SetNodePaused(controller_index_, true);
  SetRecording(host, true);
  world_.RunFor(100ms);
  SendEndRequest(edge_index_);
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(2s);
  EXPECT_EQ(CountActiveRecordings(), 0);
}

// A recorded call whose writer's node is paused, so that a stop waits for the last frames.
class PausedWriterTest : public RecordedMeetingTest {
 protected:
  void SetUp() override {
    Join("alice", edge_index_);
    const std::string path = StartRecording();
    world_.RunFor(5s);
    writer_index_ = GetField(path, "writer_node").to_number<int>();
    ASSERT_NE(writer_index_, controller_index_);
    api_node_index_ = edge_index_ = controller_index_;
    host_ = &JoinAsHost();
    cluster_.SetNodePaused(writer_index_, true);
  }
  void ResumeWriter() {
    cluster_.SetNodePaused(writer_index_, false);
    world_.RunFor(2s);
  }

  int writer_index_ = 0;
  ScriptedParticipant* host_ = nullptr;
};

TEST_F(PausedWriterTest, StartThatFollowsStopHasNoEffectAfterEnd) {
  SetRecording(*host_, false);
  SetRecording(*host_, true);
  world_.RunFor(150ms);
  SendEndRequest(controller_index_);
  ResumeWriter();
  EXPECT_EQ(CountActiveRecordings(), 0);
}

TEST_F(PausedWriterTest, RepeatedStopDoesNotStopLaterRecording) {
  SetRecording(*host_, false);
  SetRecording(*host_, false);
  world_.RunFor(150ms);
  const std::string path = StartRecording();
  ResumeWriter();
  EXPECT_EQ(GetField(path, "state"), "recording");
}

TEST_F(RecordedMeetingTest, LastRequestOfParticipantDecides) {
  ScriptedParticipant& host = JoinAsHost();
  for (const bool is_enabled : {false, true, true, false}) {
    SetRecording(host, !is_enabled);
    SetRecording(host, is_enabled);
    world_.RunFor(15s);
    EXPECT_EQ(CountActiveRecordings(), is_enabled ? 1 : 0);
    EXPECT_EQ(IsToldOfRecording(host), is_enabled);
  }
}

TEST_F(RecordedMeetingTest, ReloadAfterEarlierLossContinuesMeetingUnderSuccessor) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  ScriptedParticipant& guest = Join("guest", edge_index_);
  StartRecording();
  world_.RunFor(3s);
  guest.CloseConnection();
  world_.RunFor(8s);
  Leave(alice, 1s);
  cluster_.KillNode(controller_index_);
  world_.RunFor(4s);
  const ScriptedParticipant& reloaded = Join("alice", edge_index_);
  world_.RunFor(3s);
  EXPECT_TRUE(IsToldOfRecording(reloaded));
}

TEST_F(RecordedMeetingTest, DeadlineOfOutdatedPendingStopDoesNotApplyToLaterLoss) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  const std::string path = StartRecording();
  world_.RunFor(3s);
  Leave(alice, 1s);
  GetMetadata().SetAvailable(false);
  ScriptedParticipant& reloaded = Join("alice", edge_index_);
  world_.RunFor(3s);
  reloaded.CloseConnection();
  world_.RunFor(8s);
  GetMetadata().SetAvailable(true);
  world_.RunFor(15s);
  EXPECT_EQ(GetField(path, "state"), "recording");
  world_.RunFor(110s);
  EXPECT_EQ(GetField(path, "stop_reason"), "participants_lost");
}

TEST_F(RecordedMeetingTest, LossInEarlierMeetingDoesNotDelayStop) {
  for (const bool is_ended : {true, false}) {
    ScriptedParticipant& guest = Join("guest", edge_index_);
    ScriptedParticipant* alice = is_ended ? &Join("alice", edge_index_) : nullptr;
    StartRecording();
    world_.RunFor(3s);
    guest.CloseConnection();
    world_.RunFor(7s);
    if (is_ended) {
      Leave(*alice);
      RequestJson("POST", "/v1/calls/call/end");
      RequestJson("POST", "/v1/calls", R"({"call_id": "call"})");
    }
    world_.RunFor(3s);
    const std::string path = StartRecording();
    world_.RunFor(1s);
    ScriptedParticipant& bob = Join("bob", edge_index_);
    world_.RunFor(3s);
    Leave(bob, 12s);
    EXPECT_EQ(GetField(path, "stop_reason"), "participants_left") << "is_ended=" << is_ended;
  }
}

TEST_F(RecordedMeetingTest, RestartOfControllerInGracePeriodDoesNotExtendMeeting) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  StartRecording();
  world_.RunFor(5s);
  alice.CloseConnection();
  world_.RunFor(3500ms);
  cluster_.DrainNode(controller_index_);
  world_.RunFor(2s);
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  world_.RunFor(8s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  world_.RunFor(3s);
  EXPECT_FALSE(IsToldOfRecording(stranger));
}

// The controller's node is not revoked, and processes the input of the pause when it continues.
class PausedControllerTest : public RecordedMeetingTest {
 protected:
  ScriptedParticipant& JoinAndPause(int node_index) {
    ScriptedParticipant& alice = Join("alice", node_index);
    StartRecording();
    world_.RunFor(3s);
    GetMetadata().SetAvailable(false);
    cluster_.SetNodePaused(controller_index_, true);
    world_.RunFor(3s);
    return alice;
  }
  const ScriptedParticipant& JoinNewcomerAndResume() {
    world_.RunFor(24s);
    ScriptedParticipant& newcomer =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "newcomer");
    newcomer.Connect(api_node_index_);
    world_.RunFor(3s);
    cluster_.SetNodePaused(controller_index_, false);
    world_.RunFor(500ms);
    GetMetadata().SetAvailable(true);
    world_.RunFor(10s);
    return newcomer;
  }
};

TEST_F(PausedControllerTest, NewcomerContinuesMeetingOfRemainingParticipant) {
  JoinAndPause(controller_index_);
  EXPECT_TRUE(IsToldOfRecording(JoinNewcomerAndResume()));
}

TEST_F(PausedControllerTest, BufferedReportsDoNotExtendMeeting) {
  // The simulated network buffers a datagram for at most 5 s.
  Leave(JoinAndPause(edge_index_), 3s);
  cluster_.SetNodePaused(controller_index_, false);
  world_.RunFor(2s);
  GetMetadata().SetAvailable(true);
  world_.RunFor(6500ms);
  const ScriptedParticipant& newcomer = Join("newcomer", edge_index_);
  world_.RunFor(3s);
  EXPECT_FALSE(IsToldOfRecording(newcomer));
}

TEST_F(PausedControllerTest, BufferedConnectionLossDoesNotExtendMeeting) {
  JoinAndPause(controller_index_).CloseConnection();
  EXPECT_FALSE(IsToldOfRecording(JoinNewcomerAndResume()));
}

TEST_F(PausedControllerTest, BufferedLeaveDoesNotExtendMeeting) {
  Leave(JoinAndPause(controller_index_));
  EXPECT_FALSE(IsToldOfRecording(JoinNewcomerAndResume()));
}

// etcd is down, so the node of the recorded meeting's only participant is not revoked.
class PausedEdgeTest : public RecordedMeetingTest {
 protected:
  void StartRecordingAndPause() {
    path_ = StartRecording();
    world_.RunFor(3s);
    GetMetadata().SetAvailable(false);
    cluster_.SetNodePaused(edge_index_, true);
  }
  void ResumeEdge() {
    cluster_.SetNodePaused(edge_index_, false);
    world_.RunFor(3s);
    GetMetadata().SetAvailable(true);
    world_.RunFor(5s);
  }
  bool IsNewcomerRecordedAfterPause() {
    ResumeEdge();
    const ScriptedParticipant& newcomer = Join("newcomer", api_node_index_);
    world_.RunFor(3s);
    return IsToldOfRecording(newcomer);
  }
  bool IsRejoinRecorded() {
    world_.RunFor(4s);
    const ScriptedParticipant& rejoined = Join("alice", api_node_index_);
    ResumeEdge();
    return IsToldOfRecording(rejoined);
  }
  void SendByeDuringPause(TimeDelta send_delay, TimeDelta pause_duration) {
    ScriptedRoom room(world_, cluster_, std::string(kRoomSdp));
    ASSERT_EQ(room.Dial(edge_index_, "call").status, 200);
    StartRecordingAndPause();
    resume_timer_.StartAfter(pause_duration);
    world_.RunFor(send_delay);
    ASSERT_EQ(room.SendRequest(room.CreateRequest("BYE")).status, 200);
  }
  void SendWhipDeleteDuringPause(TimeDelta send_delay, TimeDelta pause_duration) {
    const std::string token = CreateJoinToken(
        {.call_id = "call", .identity = "alice", .expiry_time = client_host_.GetWallTime() + 1h},
        cluster_.GetEndpoints().keys.token_key);
    const int other_index = std::exchange(api_node_index_, edge_index_);
    const HttpResponse answer = SendRequest(
        {"POST", "/v1/whip", "Bearer " + token, CreatePublisherSdp(client_host_), "application/sdp"});
    ASSERT_EQ(answer.status, 201);
    const auto& [header_name, url] = answer.headers.at(0);
    ASSERT_EQ(header_name, "Location");
    StartRecordingAndPause();
    resume_timer_.StartAfter(pause_duration);
    world_.RunFor(send_delay);
    ASSERT_EQ(SendRequest({"DELETE", url.substr(url.find("/v1/whip"))}).status, 200);
    api_node_index_ = other_index;
  }

  std::string path_;
  Timer resume_timer_{client_host_, [this] { cluster_.SetNodePaused(edge_index_, false); }};
};

TEST_F(PausedEdgeTest, LeaveDuringShortPauseDoesNotExtendMeeting) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndPause();
  ASSERT_TRUE(IsToldOfRecording(alice));
  Leave(alice, 3500ms);
  EXPECT_FALSE(IsNewcomerRecordedAfterPause());
}

TEST_F(PausedEdgeTest, ByeDuringShortPauseDoesNotExtendMeeting) {
  SendByeDuringPause(0s, 3500ms);
  EXPECT_FALSE(IsNewcomerRecordedAfterPause());
}

TEST_F(PausedEdgeTest, ByeDuringLongPauseDoesNotExtendMeeting) {
  // The simulated socket drops a datagram that is unread for 5 s.
  SendByeDuringPause(3200ms, 8s);
  world_.RunFor(2s);
  EXPECT_FALSE(IsRejoinRecorded());
}

TEST_F(PausedEdgeTest, RejoinAfterByeAtEndOfPauseContinuesMeeting) {
  SendByeDuringPause(7700ms, 8s);
  EXPECT_TRUE(IsRejoinRecorded());
}

TEST_F(PausedEdgeTest, WhipDeleteDuringShortPauseDoesNotExtendMeeting) {
  SendWhipDeleteDuringPause(0s, 3500ms);
  ExpectKnownIssue("FIX-74", !IsNewcomerRecordedAfterPause());
}

TEST_F(PausedEdgeTest, RejoinAfterWhipDeleteAtEndOfPauseContinuesMeeting) {
  SendWhipDeleteDuringPause(7700ms, 8s);
  ExpectKnownIssue("FIX-102", IsRejoinRecorded());
}

TEST_F(PausedEdgeTest, ReloadAtEndOfPauseContinuesMeeting) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndPause();
  ASSERT_TRUE(IsToldOfRecording(alice));
  world_.RunFor(20s);
  Leave(alice);
  const ScriptedParticipant& reloaded = Join("alice", api_node_index_);
  ResumeEdge();
  EXPECT_TRUE(IsToldOfRecording(reloaded));
}

TEST_F(PausedEdgeTest, LeaveThatIsReportedDuringNextMeetingIsNoLoss) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndPause();
  ASSERT_TRUE(IsToldOfRecording(alice));
  Leave(alice, 20s);
  const ScriptedParticipant& newcomer = Join("newcomer", api_node_index_);
  ResumeEdge();
  world_.RunFor(8s);
  EXPECT_FALSE(IsToldOfRecording(newcomer));
  EXPECT_NE(GetField(path_, "health"), "not_saving");
  EXPECT_EQ(GetField(path_, "stop_reason"), "participants_left");
}

// Without a majority of monitors, the controller's node is not revoked. etcd stays available.
class MissingControllerTest : public RecordedMeetingTest {
 protected:
  json::value StartRecordingAndGetHealth() {
    world_.RunFor(3s);
    for (int index = 0; index < 3; ++index) cluster_.SetControlHostPaused(index, true);
    GetMetadata().SetAvailable(true);
    world_.RunFor(3s);
    cluster_.KillNode(controller_index_);
    const std::string path = StartRecording();
    world_.RunFor(4s);
    json::value health = GetField(path, "health");
    EXPECT_TRUE(GetField(path, "segments").as_array().empty());
    return health;
  }
};

TEST_F(MissingControllerTest, RecordingOfOccupiedCallIsNotSaving) {
  const ScriptedParticipant& alice = Join("alice", edge_index_);
  EXPECT_EQ(StartRecordingAndGetHealth(), "not_saving");
  ASSERT_TRUE(alice.IsInCall());
  const auto is_fault_event = [](const json::value& event) {
    return event.at("type") == "recording.not_saving";
  };
  ExpectKnownIssue("CORE-59", std::ranges::any_of(events_, is_fault_event));
}

TEST_F(MissingControllerTest, RecordingOfEmptyCallIsHealthy) {
  EXPECT_EQ(StartRecordingAndGetHealth(), "ok");
}

// Alice's edge survives, and cannot report until etcd returns.
class UnreportedLossTest : public RecordedMeetingTest {
 protected:
  void FailController(TimeDelta duration) {
    world_.RunFor(3s);
    GetMetadata().SetAvailable(false);
    cluster_.KillNode(controller_index_);
    world_.RunFor(duration);
  }
  void RestoreMetadataAfter(TimeDelta delay) {
    world_.RunFor(delay);
    GetMetadata().SetAvailable(true);
    world_.RunFor(30s);
  }

  ScriptedParticipant& alice_ = Join("alice", edge_index_);
};

TEST_F(UnreportedLossTest, StartBeforeLossDoesNotRecordNextMeeting) {
  // The call's state lists only publishers.
  alice_.has_sources = false;
  alice_.Connect(edge_index_);
  FailController(3s);
  InsertRecording();
  world_.RunFor(6s);
  alice_.CloseConnection();
  RestoreMetadataAfter(8s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  world_.RunFor(3s);
  EXPECT_FALSE(IsToldOfRecording(stranger));
}

TEST_F(UnreportedLossTest, StartAfterLossRecordsNextMeeting) {
  FailController(3s);
  alice_.CloseConnection();
  world_.RunFor(10s);
  InsertRecording();
  RestoreMetadataAfter(3s);
  const ScriptedParticipant& bob = Join("bob", edge_index_);
  world_.RunFor(3s);
  EXPECT_TRUE(IsToldOfRecording(bob));
}

TEST_F(UnreportedLossTest, JoinBeforeLossContinuesMeeting) {
  StartRecording();
  FailController(12s);
  const ScriptedParticipant& bob = Join("bob", edge_index_);
  world_.RunFor(3s);
  alice_.CloseConnection();
  RestoreMetadataAfter(8s);
  EXPECT_TRUE(IsToldOfRecording(bob));
}

TEST_F(UnreportedLossTest, JoinAfterGracePeriodBeginsNextMeeting) {
  FailController(3s);
  InsertRecording();
  world_.RunFor(6s);
  alice_.CloseConnection();
  world_.RunFor(12s);
  ScriptedParticipant& stranger =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "stranger");
  stranger.Connect(edge_index_);
  RestoreMetadataAfter(500ms);
  ASSERT_TRUE(stranger.IsInCall());
  EXPECT_FALSE(IsToldOfRecording(stranger));
}

TEST_F(UnreportedLossTest, StayHasWebhooks) {
  FailController(3s);
  Join("carol", edge_index_).CloseConnection();
  RestoreMetadataAfter(8s);
  EXPECT_EQ(CountEvents("carol"), 2);
}

TEST_F(RecordedMeetingTest, WebhookTimeoutStartsAtLoss) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  world_.RunFor(2s);
  alice.CloseConnection();
  world_.RunFor(19900ms);
  EXPECT_EQ(CountEvents("alice"), 1);
  world_.RunFor(2s);
  EXPECT_EQ(CountEvents("alice"), 2);
}

class LostMeetingTest : public RecordedMeetingTest {
 protected:
  // Kills the node with the controller and the only participant. The writer survives.
  void SetUp() override {
    ScriptedParticipant& alice = Join("alice", edge_index_);
    const std::string path = StartRecording();
    world_.RunFor(5s);
    writer_index_ = GetField(path, "writer_node").to_number<int>();
    ASSERT_NE(writer_index_, controller_index_);
    alice.Connect(controller_index_);
    world_.RunFor(3s);
    cluster_.KillNode(controller_index_);
  }
  bool IsNewcomerRecorded(int node_index) {
    const ScriptedParticipant& stranger = Join("stranger", node_index);
    world_.RunFor(3s);
    return IsToldOfRecording(stranger);
  }

  int writer_index_ = 0;
};

TEST_F(LostMeetingTest, NewcomerWithinRejoinTimeoutIsNotRecorded) {
  world_.RunFor(8s);
  EXPECT_FALSE(IsNewcomerRecorded(edge_index_));
}

TEST_F(LostMeetingTest, JoinWithinGracePeriodContinuesIt) {
  world_.RunFor(4500ms);
  EXPECT_TRUE(IsNewcomerRecorded(edge_index_));
}

TEST_F(RecordedMeetingTest, RejoinContinuesMeetingIfControllerFailsBeforeItStoresTheLeave) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecording();
  world_.RunFor(5s);
  GetMetadata().SetAvailable(false);
  Leave(alice, 2s);
  cluster_.KillNode(controller_index_);
  GetMetadata().SetAvailable(true);
  world_.RunFor(6500ms);
  const ScriptedParticipant& rejoined = Join("alice", edge_index_);
  world_.RunFor(3s);
  EXPECT_TRUE(IsToldOfRecording(rejoined));
}

// The recorded meeting's only participant is on the controller's node.
class LastLeaveTest : public RecordedMeetingTest {
 protected:
  ScriptedParticipant& JoinAndRecord() {
    ScriptedParticipant& alice = Join("alice", controller_index_);
    StartRecording();
    world_.RunFor(5s);
    return alice;
  }
  bool IsRejoinRecordedAfterCrash() {
    cluster_.KillNode(controller_index_);
    world_.RunFor(8s);
    const ScriptedParticipant& rejoined = Join("alice", edge_index_);
    world_.RunFor(3s);
    return IsToldOfRecording(rejoined);
  }
};

TEST_F(LastLeaveTest, RejoinContinuesMeetingIfControllerFailsJustAfterTheLeave) {
  Leave(JoinAndRecord(), 100ms);
  EXPECT_TRUE(IsRejoinRecordedAfterCrash());
}

TEST_F(LastLeaveTest, RejoinContinuesMeetingIfControllerFailsBeforeItReadsTheLeave) {
  ScriptedParticipant& alice = JoinAndRecord();
  cluster_.SetNodePaused(controller_index_, true);
  Leave(alice, 100ms);
  ExpectKnownIssue("FIX-101", IsRejoinRecordedAfterCrash());
}

TEST_F(LostMeetingTest, SecondTakeoverDoesNotExtendIt) {
  world_.RunFor(4s);
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  world_.RunFor(8500ms);
  EXPECT_FALSE(IsNewcomerRecorded(edge_index_));
}

TEST_F(LostMeetingTest, MetadataOutageDoesNotExtendIt) {
  GetMetadata().SetAvailable(false);
  world_.RunFor(10s);
  GetMetadata().SetAvailable(true);
  world_.RunFor(8s);
  EXPECT_FALSE(IsNewcomerRecorded(edge_index_));
  const Result<StoredRecording> stored =
      DecodeEntry(GetMetadata().ReadRange({std::string(kRecordingPrefix), true}).at(0));
  EXPECT_LE(stored->record.ledgers.back().last_activity_time.value(), client_host_.GetWallTime() - 17s);
}

TEST_F(LostMeetingTest, CrashOfTheWriterDoesNotExtendIt) {
  world_.RunFor(4s);
  ASSERT_TRUE(cluster_.RestartNode(controller_index_, EventDisk::kKept));
  world_.RunFor(3s);
  cluster_.KillNode(writer_index_);
  world_.RunFor(5500ms);
  EXPECT_FALSE(IsNewcomerRecorded(controller_index_));
}

TEST_F(RecordedMeetingTest, ResumeOfNextMeetingDoesNotContinueRecording) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  const std::string path = StartRecording();
  world_.RunFor(5s);
  const size_t max_segment_count = CountSegments(path) + 1;
  GetMetadata().SetAvailable(false);
  Leave(alice, 25s);
  ScriptedParticipant& stranger = Join("stranger", edge_index_);
  world_.RunFor(2s);
  RestartNodes(2s);
  stranger.Connect(edge_index_);
  world_.RunFor(10s);
  EXPECT_FALSE(IsToldOfRecording(stranger));
  EXPECT_LE(CountSegments(path), max_segment_count);
}

TEST_F(RecordedMeetingTest, ResumeOfLateParticipantContinuesRecordingWhoseSegmentsEndEarlier) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  const std::string path = StartRecording();
  world_.RunFor(5s);
  for (const int index : {0, 1, 2}) ASSERT_TRUE(cluster_.SetNodeDiskFull(index, true));
  world_.RunFor(30s);
  ScriptedParticipant& bob = Join("bob", controller_index_);
  Leave(alice, 2s);
  for (const int index : {0, 1, 2}) ASSERT_TRUE(cluster_.SetNodeDiskFull(index, false));
  RestartNodes(2s);
  bob.Connect(edge_index_);
  // No state in between denies the recording.
  ASSERT_TRUE(world_.RunUntil([&] { return bob.IsInCall(); }, 5s));
  EXPECT_FALSE(world_.RunUntil([&] { return !IsToldOfRecording(bob); }, 10s));
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("recording_id"), GetField(path, "recording_id"));
}

TEST_F(RecordedMeetingTest, SecondMeetingDuringMetadataOutageIsNotRecorded) {
  StartRecording();
  GetMetadata().SetAvailable(false);
  ScriptedParticipant& alice = Join("alice", edge_index_);
  Leave(alice, 25s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  GetMetadata().SetAvailable(true);
  EXPECT_FALSE(world_.RunUntil([&] { return IsToldOfRecording(stranger); }, 10s));
}

TEST_F(RecordedMeetingTest, RoomThatDialsByShortPinIsNewcomerAndRecordingSaysSo) {
  const json::value pin = RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call"})").at("pin");
  ScriptedParticipant& alice = Join("alice", edge_index_);
  const std::string path = StartRecording();
  world_.RunFor(5s);
  RestartNodes(30s);
  const size_t segment_count = CountSegments(path);
  ScriptedRoom room(world_, cluster_, std::string(kRoomSdp));
  const auto use_pin = [&](SipMessage& invite) {
    invite.request_uri.text = fmt::format("sip:*{}@node", std::string_view(pin.as_string()));
  };
  ASSERT_EQ(room.Dial(edge_index_, "call", use_pin).status, 200);
  room.StartCamera();
  world_.RunFor(5s);
  ASSERT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 1);
  EXPECT_EQ(GetField(path, "health"), "not_saving");
  EXPECT_LE(CountSegments(path), segment_count + 1);

  alice.Connect(edge_index_);
  world_.RunFor(8s);
  EXPECT_GT(CountSegments(path), segment_count + 2);
  EXPECT_NE(GetField(path, "health"), "not_saving");
}

TEST_F(RecordedMeetingTest, RoomThatSendsNothingButAnswersIsPresent) {
  const std::string path = StartRecording();
  ScriptedRoom room(world_, cluster_, "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\n");
  ASSERT_EQ(room.Dial(edge_index_, "call").status, 200);
  world_.GetNetwork().SetDatagramFilter(
      [&host = room.host](const SocketAddress& source, const SocketAddress&, ByteView) {
        return source.port == ScriptedRoom::kSipPort || source != host.GetAddress(source.port);
      });
  world_.RunFor(22s);
  EXPECT_GT(room.CountRequests("OPTIONS"), 1);
  const ScriptedParticipant& bob = Join("bob", controller_index_);
  world_.RunFor(5s);
  EXPECT_TRUE(IsToldOfRecording(bob));
  EXPECT_GT(CountSegments(path), 0);
}

TEST_F(RecordedMeetingTest, WaitingRecordOfRelease010RecordsNextMeeting) {
  const WallTime start_time = client_host_.GetWallTime() - 48h;
  const RecordingId id = CreateRecordingId("call", start_time, 1);
  ASSERT_TRUE(
      GetMetadata().ApplyTransaction({.writes = {{GetRecordKey(id), EncodeRecord({.start_time = start_time})},
                                                 {"active-recordings/call", id}}}));
  world_.RunFor(150s);
  Join("alice", edge_index_);
  world_.RunFor(5s);
  EXPECT_GT(CountSegments("/v1/recordings/" + id), 0);
}

TEST_F(RecordedMeetingTest, MeetingCountsIfItsOnlyNodeCrashesRightAfterAdmission) {
  StartRecording();
  world_.RunFor(1s);
  GetMetadata().SetAvailable(false);
  ScriptedParticipant& alice =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  alice.Connect(controller_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 5s));
  cluster_.KillNode(controller_index_);
  GetMetadata().SetAvailable(true);
  world_.RunFor(15s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  EXPECT_FALSE(world_.RunUntil([&] { return IsToldOfRecording(stranger); }, 5s));
}

TEST_F(RecordedMeetingTest, MeetingCountsIfAllNodesLosePowerRightAfterAdmission) {
  StartRecording();
  world_.RunFor(1s);
  GetMetadata().SetFull(true);
  ScriptedParticipant& alice =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  for (int index = 0; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetLatency(400ms);
  alice.Connect(controller_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 10s));
  for (int index = 0; index < kNodeCount; ++index) cluster_.GetNodeHost(index).GetDisk().SetLatency(1ms);
  GetMetadata().SetFull(false);
  RestartNodes(15s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  EXPECT_FALSE(world_.RunUntil([&] { return IsToldOfRecording(stranger); }, 5s));
}

TEST_F(RecordedMeetingTest, MeetingCountsIfControllerThatHasNotReadRecordingCrashesRightAfterAdmission) {
  // The notice of this start is lost.
  InsertRecording();
  GetMetadata().SetAvailable(false);
  ScriptedParticipant& alice =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  alice.Connect(controller_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 5s));
  cluster_.KillNode(controller_index_);
  GetMetadata().SetAvailable(true);
  world_.RunFor(15s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  EXPECT_FALSE(world_.RunUntil([&] { return IsToldOfRecording(stranger); }, 5s));
}

TEST_F(RecordedMeetingTest, MeetingCountsAfterLossOfAllItsNotes) {
  StartRecording();
  world_.RunFor(1s);
  GetMetadata().SetAvailable(false);
  Join("alice", controller_index_);
  world_.RunFor(1s);
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  world_.RunFor(1s);
  GetMetadata().SetAvailable(true);
  for (int index = 0; index < kNodeCount; ++index)
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kEmpty));
  ASSERT_TRUE(cluster_.WaitUntilReady());
  world_.RunFor(15s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  world_.RunFor(2s);
  ExpectKnownIssue("2.1", !IsToldOfRecording(stranger));
}

TEST_F(RecordedMeetingTest, NoteDatesRecordingFromBeginningOfItsMeeting) {
  const std::string path = StartRecording();
  world_.RunFor(5s);
  GetMetadata().SetAvailable(false);
  ScriptedParticipant& alice =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "alice");
  alice.are_sources_enabled = false;
  const WallTime join_time = client_host_.GetWallTime();
  alice.Connect(controller_index_);
  world_.RunFor(20s);
  cluster_.KillNode(controller_index_);
  GetMetadata().SetAvailable(true);
  world_.RunFor(8s);
  RequestJson("POST", path + "/stop");
  // The timeline's first gap starts at this time.
  const RecordingRecord record =
      DecodeEntry(GetMetadata().ReadRange({"recordings/call/", true}).at(0))->record;
  EXPECT_LT(std::chrono::abs(record.meeting_time.value() - join_time), 1s);
}

// A recording waits, and the identity "guest" is removed.
class RefusedJoinTest : public RecordedMeetingTest {
 protected:
  RefusedJoinTest() {
    RequestJson("POST", "/v1/calls/call/participants/guest/remove");
    StartRecording();
    world_.RunFor(15s);
  }

  void JoinAndLeave(const std::string& identity) {
    ScriptedParticipant& participant =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", identity);
    participant.pipelined_message = R"({"type": "leave"})";
    participant.Connect(edge_index_);
    ASSERT_TRUE(world_.RunUntil([&] { return !participant.FindLastMessage("joined").is_null(); }, 1s));
  }
  // The controller reads the settings for 0.8 s, and the edge crashes meanwhile.
  void JoinAndCrashEdge(const std::vector<std::string>& identities) {
    GetMetadata().SetAvailable(false);
    for (const std::string& identity : identities) {
      JoinAndLeave(identity);
      world_.RunFor(150ms);
    }
    cluster_.KillNode(edge_index_);
    world_.RunFor(2s);
    GetMetadata().SetAvailable(true);
    ASSERT_TRUE(cluster_.RestartNode(edge_index_, EventDisk::kKept));
  }
  bool IsNextMeetingRecorded() {
    world_.RunFor(30s);
    const ScriptedParticipant& host = Join("host", api_node_index_);
    return world_.RunUntil([&] { return IsToldOfRecording(host); }, 2s);
  }
};

TEST_F(RefusedJoinTest, LeaveBeforeRefusalIsNoMeeting) {
  events_.clear();
  JoinAndLeave("guest");
  world_.RunFor(2s);
  EXPECT_THAT(events_, testing::IsEmpty());
  EXPECT_TRUE(IsNextMeetingRecorded());
}

TEST_F(RefusedJoinTest, NoteOfCrashedEdgeIsNoMeeting) {
  JoinAndCrashEdge({"guest"});
  EXPECT_TRUE(IsNextMeetingRecorded());
}

TEST_F(RefusedJoinTest, NoteOfCrashedEdgeCountsWithAnotherIdentity) {
  JoinAndCrashEdge({"guest", "alice"});
  EXPECT_FALSE(IsNextMeetingRecorded());
}

// The only participant of a recorded call reloads while etcd is down, so its composite cannot start again.
// The parameter is the rest of the outage in seconds, which varies the order of the retries after it.
class ReloadWithoutEtcdTest : public RecordedMeetingTest, public testing::WithParamInterface<int> {
 protected:
  ReloadWithoutEtcdTest() {
    ScriptedParticipant& alice = Join("alice", edge_index_);
    path_ = StartRecording();
    world_.RunFor(5s);
    GetMetadata().SetAvailable(false);
    Leave(alice, 2s);
    Join("alice", edge_index_);
    world_.RunFor(GetParam() * 1s);
  }

  void ExpectMissingEncoder() {
    RequestJson("POST", path_ + "/stop");
    world_.RunFor(5s);
    const json::value recording = RequestJson("GET", path_);
    EXPECT_EQ(recording.at("health"), "incomplete");
    ASSERT_EQ(recording.at("gaps").as_array().size(), 1) << recording;
    EXPECT_EQ(recording.at_pointer("/gaps/0/reason"), "no_encoder");
  }

  std::string path_;
};

TEST_P(ReloadWithoutEtcdTest, GapHasItsCauseAfterCompositeHasStartedAgain) {
  GetMetadata().SetAvailable(true);
  world_.RunFor(10s);
  ExpectMissingEncoder();
}

TEST_P(ReloadWithoutEtcdTest, GapHasItsCauseAfterImmediateStop) {
  GetMetadata().SetAvailable(true);
  ExpectMissingEncoder();
}

TEST_P(ReloadWithoutEtcdTest, GapHasItsCauseAfterCrashOfController) {
  cluster_.KillNode(controller_index_);
  GetMetadata().SetAvailable(true);
  world_.RunFor(15s);
  RequestJson("POST", path_ + "/stop");
  EXPECT_THAT(
      GetField(path_, "gaps").as_array(),
      testing::Each(testing::Truly([](const json::value& gap) { return gap.at("reason") != "no_video"; })));
  EXPECT_NE(GetField(path_, "health"), "ok");
}

INSTANTIATE_TEST_SUITE_P(Outages, ReloadWithoutEtcdTest, testing::Values(4, 7, 12, 15));

TEST_F(RecordedMeetingTest, RecordingFlagStaysSetWhenEtcdReturnsAfterCrashOfController) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  const ScriptedParticipant& bob = Join("bob", edge_index_);
  StartRecording();
  world_.RunFor(5s);
  const auto is_flag_cleared = [&] {
    return !IsToldOfRecording(bob) || (alice.IsInCall() && !IsToldOfRecording(alice));
  };
  GetMetadata().SetAvailable(false);
  cluster_.KillNode(controller_index_);
  EXPECT_FALSE(world_.RunUntil(is_flag_cleared, 1s));
  alice.Connect(api_node_index_);
  EXPECT_FALSE(world_.RunUntil(is_flag_cleared, 15s));
  GetMetadata().SetAvailable(true);
  EXPECT_FALSE(world_.RunUntil(is_flag_cleared, 15s));
  EXPECT_TRUE(alice.IsInCall());
}

}  // namespace
}  // namespace ronde::tools
