// Who is in the meeting that a recording and a live stream cover, and when it ends.

#include "rtc/sip/sip_credentials.h"
#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/calls/rtmp_server_test_support.h"
#include "tests/integration/recording/recorded_meeting_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class MeetingRulesTest : public HostControlsFixture<RecordedMeetingTest> {
 protected:
  void StartRecordingAndStream() {
    recording_path_ = StartRecording();
    const json::value stream =
        RequestJson("POST", "/v1/calls/call/streams", R"({"url": "rtmp://stream.test/live/key"})");
    stream_path_ = "/v1/calls/call/streams/" + json::serialize(stream.at("stream_id"));
    world_.RunFor(3s);
  }
  void EnableWaitingRoom() {
    RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": true})");
  }
  void SetWaiting(const std::string& identity, bool is_waiting) {
    RequestJson("PATCH", "/v1/calls/call/participants/" + identity,
                json::serialize(json::object{{"is_waiting", is_waiting}}));
  }
  void Move(const std::string& identity, const CallId& source, const CallId& destination) {
    RequestJson("POST", fmt::format("/v1/calls/{}/participants/{}/move", source, identity),
                json::serialize(json::object{{"call_id", destination}}));
    world_.RunFor(1s);
  }
  void ExpectRecordedAndStreamed(const ScriptedParticipant& participant) {
    world_.RunFor(2s);
    const size_t segment_count = CountSegments(recording_path_);
    const size_t packet_count = channel_.packets.size();
    world_.RunFor(5s);
    ASSERT_TRUE(participant.IsInCall());
    EXPECT_TRUE(IsToldOfRecording(participant));
    EXPECT_GT(CountSegments(recording_path_), segment_count);
    EXPECT_EQ(GetField(stream_path_, "state"), "live");
    EXPECT_GT(channel_.packets.size(), packet_count);
  }
  void ExpectNeitherRecordedNorStreamed(const ScriptedParticipant& participant) {
    EXPECT_EQ(channel_.publisher_count, 0);
    world_.RunFor(3s);
    ASSERT_TRUE(participant.IsInCall());
    EXPECT_FALSE(IsToldOfRecording(participant));
    EXPECT_EQ(GetField(stream_path_, "reason"), "meeting_ended");
    EXPECT_EQ(channel_.publisher_count, 0);
  }
  // Drops the packets between the node and the other nodes. It keeps its lease.
  void SetNodeSeparated(int node_index, bool is_separated) {
    for (int index = 0; index < kNodeCount; ++index) {
      if (index != node_index)
        world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(node_index), cluster_.GetNodeHost(index),
                                           is_separated);
    }
  }

  SimulatedRtmpServer server_{cluster_, kNodeCount, client_host_};
  SimulatedRtmpServer::Channel& channel_ = server_.channels["key"];
  std::string recording_path_;
  std::string stream_path_;
};

TEST_F(MeetingRulesTest, NewcomerAfterALossIsNotCovered) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndStream();
  alice.CloseConnection();
  world_.RunFor(7s);
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(MeetingRulesTest, LostIdentityContinuesTheMeetingWithinItsTimeout) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndStream();
  alice.CloseConnection();
  world_.RunFor(8s);
  ExpectRecordedAndStreamed(Join("alice", edge_index_));
}

TEST_F(MeetingRulesTest, StreamThatIsStartedAfterALossWaitsForTheNextMeeting) {
  Join("alice", edge_index_).CloseConnection();
  world_.RunFor(8s);
  StartRecordingAndStream();
  EXPECT_EQ(GetField(stream_path_, "state"), "waiting");
  ExpectRecordedAndStreamed(Join("bob", edge_index_));
}

TEST_F(MeetingRulesTest, RemovalOfALostParticipantProlongsNothing) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndStream();
  alice.CloseConnection();
  world_.RunFor(15s);
  RequestJson("POST", "/v1/calls/call/participants/alice/remove");
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(MeetingRulesTest, NewcomerWhoPrecedesAResumeAfterAFailoverEndsNothing) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  StartRecordingAndStream();
  cluster_.KillNode(controller_index_);
  const ScriptedParticipant& bob = StartJoining("bob", edge_index_);
  world_.RunFor(3s);
  Reconnect(alice, edge_index_);
  ExpectRecordedAndStreamed(bob);
}

TEST_F(MeetingRulesTest, ReloadAfterAFailoverContinuesTheMeeting) {
  Join("alice", controller_index_);
  StartRecordingAndStream();
  cluster_.KillNode(controller_index_);
  world_.RunFor(3s);
  ExpectRecordedAndStreamed(StartJoining("alice", edge_index_));
}

TEST_F(MeetingRulesTest, OutageAfterAPromptTakeoverDoesNotEndTheStream) {
  Join("alice", controller_index_);
  StartRecordingAndStream();
  world_.RunFor(15s);
  cluster_.KillNode(controller_index_);
  world_.RunFor(2s);
  world_.GetMetadataService().SetAvailable(false);
  world_.RunFor(5s);
  world_.GetMetadataService().SetAvailable(true);
  world_.RunFor(500ms);
  ExpectRecordedAndStreamed(StartJoining("alice", edge_index_));
}

TEST_F(MeetingRulesTest, GuestWhoWasSentBackProlongsNothing) {
  ScriptedParticipant& host = Join("host", edge_index_);
  Join("guest", edge_index_);
  StartRecordingAndStream();
  SetWaiting("guest", true);
  Leave(host, 12s);
  EXPECT_EQ(GetField(recording_path_, "stop_reason"), "participants_left");
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(MeetingRulesTest, GuestWhoWaitsByAnOverrideStartsNothingAndCausesNoFault) {
  SetWaiting("guest", true);
  StartRecordingAndStream();
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", edge_index_);
  world_.RunFor(8s);
  EXPECT_EQ(GetField(recording_path_, "health"), "ok");
  EXPECT_EQ(GetField(stream_path_, "state"), "waiting");
  Leave(guest, 13s);
  ExpectRecordedAndStreamed(Join("host", edge_index_));
}

TEST_F(MeetingRulesTest, AdmitAllPassesOverAnAbsentIdentity) {
  ScriptedParticipant& eve = Join("eve", edge_index_);
  const ScriptedParticipant& wes = Join("wes", edge_index_);
  SetWaiting("eve", true);
  SetWaiting("wes", true);
  Leave(eve);
  RequestJson("POST", "/v1/calls/call/admit");
  EXPECT_TRUE(IsWaiting(JoinAs(Role::kGuest, "eve", edge_index_)));
  EXPECT_FALSE(IsWaiting(wes));
}

TEST_F(MeetingRulesTest, DelayedEndSparesALaterRecording) {
  SetNodeSeparated(edge_index_, true);
  SendEndRequest(edge_index_);
  recording_path_ = StartRecording();
  SetNodeSeparated(edge_index_, false);
  world_.RunFor(3s);
  EXPECT_FALSE(GetField("/v1/calls/call", "ended_at_us").is_null());
  EXPECT_EQ(GetField(recording_path_, "state"), "recording");
}

TEST_F(MeetingRulesTest, RefusedJoinLeavesTheConnectionOfItsIdentity) {
  const ScriptedParticipant& alice = Join("alice", edge_index_);
  GetMetadata().SetLatency(480ms);
  ExpectRefusedJoin("alice", api_node_index_);
  GetMetadata().SetLatency(1ms);
  world_.RunFor(3s);
  EXPECT_TRUE(alice.IsInCall());
}

TEST_F(MeetingRulesTest, IdentityThatHasJustLeftOrTimedOutPassesTheLockAndTheLimit) {
  Join("host", edge_index_);
  ScriptedParticipant& reloading = Join("reloading", edge_index_);
  ScriptedParticipant& lost = Join("lost", edge_index_);
  RequestJson("PATCH", "/v1/calls/call", R"({"max_participants": 1})");
  Leave(reloading);
  EXPECT_TRUE(JoinAs(Role::kGuest, "reloading", edge_index_).IsInCall());
  EXPECT_FALSE(JoinAs(Role::kGuest, "stranger", edge_index_).IsInCall());
  RequestJson("PATCH", "/v1/calls/call", R"({"max_participants": 0, "is_locked": true})");
  lost.CloseConnection();
  world_.RunFor(23s);
  EXPECT_TRUE(JoinAs(Role::kGuest, "lost", edge_index_).IsInCall());
}

TEST_F(MeetingRulesTest, MemberWhoseMoveIsRefusedDoesNotWait) {
  EnableWaitingRoom();
  Move("mia", "call", "call.breakout-1");
  RequestJson("POST", "/v1/calls/call.breakout-1/end");
  EXPECT_TRUE(JoinAs(Role::kMember, "mia", edge_index_).IsInCall());
}

TEST_F(MeetingRulesTest, ReadOfExpiredSettingsHasWhatAJoinEnforces) {
  Leave(JoinAs(Role::kGuest, "alice", edge_index_));
  RequestJson("PATCH", "/v1/calls/call", R"({"is_locked": true})");
  world_.RunFor(70s);
  const std::string key = GetCallKey(kCallSettingsPrefix, "call");
  CallSettings settings = *CallSettingsFormat::Decode(GetMetadata().ReadRange({key}).at(0).value, key);
  settings.expiry_time = client_host_.GetWallTime() - 1s;
  ASSERT_TRUE(GetMetadata().ApplyTransaction({.writes = {{key, CallSettingsFormat::Encode(settings)}}}));
  EXPECT_EQ(GetField("/v1/calls/call", "is_locked"), true);
  EXPECT_FALSE(JoinAs(Role::kGuest, "stranger", edge_index_).IsInCall());
}

TEST_F(MeetingRulesTest, TimeoutDuringAnOutageKeepsItsTime) {
  ScriptedParticipant& lost = Join("lost", edge_index_);
  ScriptedParticipant& leaver = Join("leaver", edge_index_);
  GetMetadata().SetAvailable(false);
  lost.CloseConnection();
  const WallTime loss_time = client_host_.GetWallTime();
  world_.RunFor(50s);
  Leave(leaver);
  GetMetadata().SetAvailable(true);
  world_.RunFor(10s);
  const auto event = std::ranges::find_if(events_, [](const json::value& candidate) {
    return candidate.at("type") == "participant.left" && candidate.at("identity") == "lost";
  });
  ASSERT_NE(event, events_.end());
  EXPECT_LT(WallTime(TimeDelta(event->at("time_us").to_number<int64_t>())), loss_time + 22s);
}

TEST_F(MeetingRulesTest, StreamThatIsLiveBetweenItsFailuresDoesNotFail) {
  Join("alice", edge_index_);
  StartRecordingAndStream();
  RequestJson("POST", recording_path_ + "/stop");
  for (int count = 0; count < 32; ++count) {
    server_.CloseConnections();
    world_.RunFor(20s);
  }
  EXPECT_EQ(GetField(stream_path_, "state"), "live");
}

class AdmissionTest : public MeetingRulesTest, public testing::WithParamInterface<const char*> {
 protected:
  AdmissionTest() {
    EnableWaitingRoom();
    host_ = &JoinAs(Role::kModerator, "host", edge_index_);
    guest_ = &JoinAs(Role::kGuest, "guest", edge_index_);
    StartRecordingAndStream();
  }

  ScriptedParticipant* host_ = nullptr;
  ScriptedParticipant* guest_ = nullptr;
};

TEST_P(AdmissionTest, AfterALossDoesNotContinueTheMeeting) {
  host_->CloseConnection();
  world_.RunFor(8s);
  RequestJson("POST", GetParam());
  world_.RunFor(50ms);
  ExpectNeitherRecordedNorStreamed(*guest_);
  Reconnect(*host_, edge_index_);
  EXPECT_TRUE(IsToldOfRecording(*guest_));
}

TEST_P(AdmissionTest, MakesTheGuestAParticipantWhoseResumeContinuesTheRecording) {
  RequestJson("POST", GetParam());
  Leave(*host_, 12s);
  ExpectRecordedAndStreamed(*guest_);
  guest_->CloseConnection();
  const ScriptedParticipant& stranger = JoinAs(Role::kGuest, "stranger", edge_index_);
  world_.RunFor(8s);
  RequestJson("POST", "/v1/calls/call/admit");
  world_.RunFor(50ms);
  ExpectNeitherRecordedNorStreamed(stranger);
  Reconnect(*guest_, edge_index_);
  EXPECT_TRUE(IsToldOfRecording(*guest_));
}

INSTANTIATE_TEST_SUITE_P(ByNameOrAll, AdmissionTest,
                         testing::Values("/v1/calls/call/participants/guest/admit", "/v1/calls/call/admit"));

TEST_F(MeetingRulesTest, ReloadThatAnOutageRefusesContinuesTheMeeting) {
  ScriptedParticipant* alice = &Join("alice", edge_index_);
  StartRecordingAndStream();
  for (const bool sends_leave : {true, false}) {
    GetMetadata().SetAvailable(false);
    sends_leave ? Leave(*alice) : alice->CloseConnection();
    alice = &StartJoining("alice", edge_index_);
    world_.RunFor(30s);
    GetMetadata().SetAvailable(true);
    ASSERT_TRUE(world_.RunUntil([&] { return alice->IsInCall(); }, 5s));
    retry_timers_.clear();
    ExpectRecordedAndStreamed(*alice);
  }
}

TEST_F(MeetingRulesTest, RefusedJoinsOfAStrangerProlongNothing) {
  ScriptedParticipant& alice = Join("alice", edge_index_);
  StartRecordingAndStream();
  GetMetadata().SetAvailable(false);
  Leave(alice);
  const ScriptedParticipant& stranger = StartJoining("stranger", edge_index_);
  world_.RunFor(30s);
  GetMetadata().SetAvailable(true);
  ASSERT_TRUE(world_.RunUntil([&] { return stranger.IsInCall(); }, 5s));
  ExpectNeitherRecordedNorStreamed(stranger);
}

class BreakoutMeetingTest : public MeetingRulesTest {
 protected:
  BreakoutMeetingTest() {
    StartRecordingAndStream();
    Move("alice", "call", "call.breakout-1");
    world_.RunFor(30s);
  }

  ScriptedParticipant& alice_ = Join("alice", edge_index_);
};

TEST_F(BreakoutMeetingTest, GoesOnAcrossTwoBreakoutsAndAFailover) {
  Move("alice", "call.breakout-1", "call.breakout-2");
  world_.RunFor(150s);
  cluster_.KillNode(controller_index_);
  world_.RunFor(30s);
  Move("alice", "call.breakout-2", "call");
  ExpectRecordedAndStreamed(alice_);
}

TEST_F(BreakoutMeetingTest, CoversSomebodyWhoJoinsTheMainCallMeanwhile) {
  ExpectRecordedAndStreamed(Join("bob", edge_index_));
}

TEST_F(BreakoutMeetingTest, EndsWithTheLastLeaveOfABreakout) {
  Leave(alice_, 12s);
  EXPECT_EQ(GetField(recording_path_, "stop_reason"), "participants_left");
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(BreakoutMeetingTest, WaitsForAResumeInABreakout) {
  alice_.CloseConnection();
  world_.RunFor(18s);
  Reconnect(alice_, edge_index_);
  world_.RunFor(2s);
  Move("alice", "call.breakout-1", "call");
  ExpectRecordedAndStreamed(alice_);
}

TEST_F(BreakoutMeetingTest, WaitsForALostParticipantWhoWasRecalled) {
  alice_.CloseConnection();
  Move("alice", "call", "call");
  world_.RunFor(15s);
  Reconnect(alice_, edge_index_);
  ExpectRecordedAndStreamed(alice_);
}

TEST_F(BreakoutMeetingTest, IsNotContinuedByTheBreakoutsOfALaterMeeting) {
  alice_.CloseConnection();
  world_.RunFor(7s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  Join("other", edge_index_);
  Move("other", "call", "call.breakout-1");
  ExpectNeitherRecordedNorStreamed(stranger);
}

TEST_F(BreakoutMeetingTest, IsNotContinuedByALateJoinThatIsForwarded) {
  alice_.CloseConnection();
  world_.RunFor(20s);
  const ScriptedParticipant& stranger = Join("stranger", edge_index_);
  world_.RunFor(8s);
  Join("alice", edge_index_);
  ExpectNeitherRecordedNorStreamed(stranger);
}

TEST_F(BreakoutMeetingTest, DoesNotCoverANewcomerWhoFollowsALateJoin) {
  alice_.CloseConnection();
  world_.RunFor(13s);
  Join("alice", edge_index_);
  world_.RunFor(3s);
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(BreakoutMeetingTest, IsNotContinuedByALateJoinThatIsMovedOn) {
  ScriptedParticipant& bob = Join("bob", edge_index_);
  alice_.CloseConnection();
  bob.CloseConnection();
  world_.RunFor(13s);
  Join("alice", edge_index_);
  Move("alice", "call.breakout-1", "call.breakout-2");
  world_.RunFor(2s);
  ExpectNeitherRecordedNorStreamed(Join("stranger", edge_index_));
}

TEST_F(BreakoutMeetingTest, IsNotContinuedByALateJoinThatIsRecalled) {
  ScriptedParticipant& bob = Join("bob", edge_index_);
  alice_.CloseConnection();
  bob.CloseConnection();
  world_.RunFor(13s);
  const ScriptedParticipant& alice = Join("alice", edge_index_);
  Move("alice", "call", "call");
  ExpectNeitherRecordedNorStreamed(alice);
}

TEST_F(BreakoutMeetingTest, IsContinuedByAReloadAndByItsResume) {
  alice_.CloseConnection();
  world_.RunFor(8s);
  ScriptedParticipant& reloaded = Join("alice", edge_index_);
  world_.RunFor(15s);
  reloaded.CloseConnection();
  world_.RunFor(18s);
  Reconnect(reloaded, edge_index_);
  world_.RunFor(15s);
  ExpectRecordedAndStreamed(Join("bob", edge_index_));
}

TEST_F(BreakoutMeetingTest, RepeatedStartReturnsItsRecording) {
  EXPECT_EQ(StartRecording(), recording_path_);
  EXPECT_EQ(GetField("/v1/calls/call", "recording_id"), GetField(recording_path_, "recording_id"));
  Move("alice", "call", "call");
  ExpectRecordedAndStreamed(alice_);
}

TEST_F(BreakoutMeetingTest, RepeatedStartAfterAFailoverReturnsItsRecording) {
  cluster_.KillNode(controller_index_);
  EXPECT_EQ(StartRecording(), recording_path_);
}

TEST_F(BreakoutMeetingTest, StartAfterTheLastLeaveRecordsTheNextMeeting) {
  Leave(alice_, 50ms);
  EXPECT_NE(StartRecording(), recording_path_);
  world_.RunFor(15s);
  EXPECT_TRUE(IsToldOfRecording(Join("stranger", edge_index_)));
}

// The only participant is a room in a breakout. Its node fails, its firewall drops the takeover, and it dials
// again 20 s later.
class BreakoutRedialTest : public MeetingRulesTest {
 protected:
  bool IsRecordingContinued(bool has_credentials, const CallId& call_id = "call.breakout-1",
                            bool has_newcomer = false) {
    Dial(edge_index_, has_credentials);
    const std::string identity = ListIdentities("call").at(0);
    recording_path_ = StartRecording();
    world_.RunFor(3s);
    Move(identity, "call", call_id);
    world_.RunFor(15s);
    room_.admitted_node = room_.dialog.next_hop.address;
    cluster_.KillNode(edge_index_);
    api_node_index_ = controller_index_;
    world_.RunFor(15s);
    if (has_newcomer) {
      EXPECT_FALSE(IsToldOfRecording(Join("carol", controller_index_)));
    }
    world_.RunFor(5s);
    Dial(controller_index_, has_credentials);
    world_.RunFor(3s);
    return IsToldOfRecording(Join("bob", controller_index_));
  }

 private:
  void Dial(int node_index, bool has_credentials) {
    SipMessage invite = room_.CreateInvite(node_index, "call");
    if (has_credentials) {
      invite.request_uri.text = "sip:call@node";
      const SipMessage challenge = room_.SendRequest(invite);
      const SipCredentials credentials = *CreateSipCredentials(
          {.call_id = "call", .identity = "boardroom", .expiry_time = client_host_.GetWallTime() + 1h},
          cluster_.GetEndpoints().keys.token_key);
      ++invite.sequence_number;
      invite.AddHeader("Authorization", CreateDigestResponse(invite, challenge.digests.at(0), credentials));
    }
    EXPECT_EQ(room_.SendRequest(invite).status, 200);
    room_.StartMicrophone();
    world_.RunFor(1s);
  }

  ScriptedRoom room_{world_, cluster_, CreateSdp()};
};

TEST_F(BreakoutRedialTest, RoomWithCredentialsContinuesTheMeeting) {
  EXPECT_TRUE(IsRecordingContinued(/*has_credentials=*/true));
}

TEST_F(BreakoutRedialTest, RoomWithAPinContinuesTheMeetingOfTheMainCall) {
  EXPECT_TRUE(IsRecordingContinued(/*has_credentials=*/false, "call"));
}

TEST_F(BreakoutRedialTest, RoomWithAPinContinuesTheMeeting) {
  EXPECT_TRUE(IsRecordingContinued(/*has_credentials=*/false));
}

TEST_F(BreakoutRedialTest, RoomWithAPinContinuesTheMeetingAfterANewcomer) {
  EXPECT_TRUE(IsRecordingContinued(/*has_credentials=*/false, "call.breakout-1", /*has_newcomer=*/true));
}

TEST_F(MeetingRulesTest, EdgeThatIsCutOffFromTheControllerAdmitsNobodyIntoThePreviousRecording) {
  ScriptedParticipant& alice = Join("alice", controller_index_);
  StartRecording();
  EnableWaitingRoom();
  const ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", edge_index_);
  alice.CloseConnection();
  world_.RunFor(7s);
  while (api_node_index_ == edge_index_ || api_node_index_ == controller_index_) ++api_node_index_;
  // The edge misses the commit, and then gets the settings from the request's node.
  SetNodeSeparated(edge_index_, true);
  Timer timer(client_host_, [&] {
    SetNodeSeparated(edge_index_, false);
    SetNodeSeparated(controller_index_, true);
  });
  timer.StartAfter(50ms);
  bool was_recorded = false;
  Timer sampler(client_host_,
                [&] { was_recorded |= !IsWaiting(guest) && guest.IsInCall() && IsToldOfRecording(guest); });
  sampler.StartPeriodic(2ms);
  SendRequest({"POST", "/v1/calls/call/admit", "Bearer " + cluster_.GetEndpoints().keys.api_key});
  EXPECT_FALSE(was_recorded);
  SetNodeSeparated(controller_index_, false);
  world_.RunFor(3s);
  EXPECT_FALSE(IsWaiting(guest));
  EXPECT_FALSE(IsToldOfRecording(guest));
}

// The parameter is true if the monitors are unreachable too, and not only etcd.
class LateTakeoverTest : public MeetingRulesTest, public testing::WithParamInterface<bool> {};

TEST_P(LateTakeoverTest, JoinOfTheLostIdentityEndsTheStream) {
  Join("alice", controller_index_);
  StartRecordingAndStream();
  world_.RunFor(15s);
  // The successor cannot read the call before etcd returns.
  const auto set_etcd_partitioned = [&](bool is_partitioned) {
    if (!GetParam()) return world_.GetMetadataService().SetAvailable(!is_partitioned);
    for (int index = 0; index < kNodeCount; ++index) {
      for (int control_index = 0; control_index < kNodeCount; ++control_index)
        world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(index),
                                           cluster_.GetControlHost(control_index), is_partitioned);
    }
  };
  set_etcd_partitioned(true);
  cluster_.KillNode(controller_index_);
  world_.RunFor(60s);
  set_etcd_partitioned(false);
  world_.RunFor(4s);
  api_node_index_ = edge_index_;
  const ScriptedParticipant& alice = StartJoining("alice", edge_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 20s));
  world_.RunFor(3s);
  EXPECT_EQ(GetField(stream_path_, "reason"), "meeting_ended");
}

INSTANTIATE_TEST_SUITE_P(, LateTakeoverTest, testing::Bool());

TEST_F(MeetingRulesTest, WhipClientIsToldOfTheRecordingAndTheStream) {
  Join("alice", edge_index_);
  StartRecordingAndStream();
  const ScriptedParticipant camera(client_host_, cluster_.GetEndpoints(), "call", "camera");
  const HttpResponse answer = SendRequest({"POST", "/v1/whip", "Bearer " + camera.join_token,
                                           CreatePublisherSdp(client_host_), "application/sdp"});
  const auto find_header = [](const HttpResponse& response, std::string_view name) {
    const auto header =
        std::ranges::find(response.headers, name, [](const auto& entry) { return entry.first; });
    return header != response.headers.end() ? header->second : "";
  };
  EXPECT_EQ(find_header(answer, "Ronde-Notices"), "recording, streaming");
  RequestJson("DELETE", stream_path_);
  world_.RunFor(500ms);
  const std::string url = find_header(answer, "Location");
  EXPECT_EQ(find_header(SendRequest({"GET", url.substr(url.find("/v1/whip"))}), "Ronde-Notices"),
            "recording");
}

TEST_F(MeetingRulesTest, MoveToAnUnrelatedCallIsALeave) {
  Join("alice", edge_index_);
  StartRecordingAndStream();
  Move("alice", "call", "other");
  world_.RunFor(11s);
  EXPECT_EQ(GetField(recording_path_, "stop_reason"), "participants_left");
  EXPECT_EQ(GetField(stream_path_, "reason"), "meeting_ended");
}

class SeparatedWriterTest : public MeetingRulesTest {
 protected:
  SeparatedWriterTest() {
    // The writer's node follows from the stream's random ID.
    do {
      if (!stream_path_.empty()) RequestJson("DELETE", stream_path_);
      StartRecordingAndStream();
      writer_index_ = GetField(stream_path_, "node_id").to_number<int>();
    } while (writer_index_ == controller_index_);
    api_node_index_ = controller_index_;
  }

  ScriptedParticipant& alice_ = Join("alice", controller_index_);
  int writer_index_ = 0;
};

TEST_F(SeparatedWriterTest, HasDisconnectedWhenAStopIsConfirmed) {
  cluster_.SetNodePaused(writer_index_, true);
  bool is_paused = true;
  Timer timer(client_host_, [&] { cluster_.SetNodePaused(writer_index_, is_paused = false); });
  timer.StartAfter(200ms);
  RequestJson("DELETE", stream_path_);
  EXPECT_FALSE(is_paused);
  // The server reads the end of the connection.
  world_.RunFor(20ms);
  EXPECT_EQ(channel_.publisher_count, 0);
}

TEST_F(SeparatedWriterTest, HasDisconnectedWhenAGuestOfTheNextMeetingIsAdmitted) {
  EnableWaitingRoom();
  const ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", controller_index_);
  alice_.CloseConnection();
  world_.RunFor(5500ms);
  ASSERT_EQ(channel_.publisher_count, 1);
  SetNodeSeparated(writer_index_, true);
  int publisher_count = -1;
  Timer timer(client_host_, [&] {
    if (publisher_count < 0 && !IsWaiting(guest)) publisher_count = channel_.publisher_count;
  });
  timer.StartPeriodic(10ms);
  for (int attempt_index = 0; attempt_index < 5 && publisher_count < 0; ++attempt_index) {
    SendRequest({"POST", "/v1/calls/call/admit", "Bearer " + cluster_.GetEndpoints().keys.api_key});
    world_.RunFor(100ms);
  }
  EXPECT_EQ(publisher_count, 0);
}

TEST_F(SeparatedWriterTest, HasDisconnectedWhenTheNextMeetingBegins) {
  alice_.CloseConnection();
  world_.RunFor(5500ms);
  ASSERT_EQ(channel_.publisher_count, 1);
  SetNodeSeparated(writer_index_, true);
  const ScriptedParticipant& stranger = StartJoining("stranger", controller_index_);
  ASSERT_TRUE(world_.RunUntil([&] { return stranger.IsInCall(); }, 20s));
  EXPECT_EQ(channel_.publisher_count, 0);
}

}  // namespace
}  // namespace ronde::tools
