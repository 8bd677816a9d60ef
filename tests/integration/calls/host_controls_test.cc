#include <boost/json/value_to.hpp>

#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

const json::object kData{{"type", "data"}, {"payload", "text"}};
const json::object kRoster{{"type", "roster"}};

json::object CreateModeration(std::string_view action, std::string_view identity,
                              std::string_view body = "{}") {
  return {{"type", "moderate"}, {"action", action}, {"identity", identity}, {"body", json::parse(body)}};
}

size_t CountSources(const ScriptedParticipant& viewer) {
  return viewer.FindLastMessage("call").at("sources").as_array().size();
}

size_t CountVideoFrames(const ScriptedRoom& room) {
  return std::ranges::count_if(
      room.frames, [](const ReceivedFrame& received) { return !IsAudioCodec(received.frame->codec); });
}

class HostControlsTest : public HostControlsFixture<ApiTest> {
 protected:
  void Patch(const std::string& identity, const std::string& body, int expected_status = 200) {
    RequestJson("PATCH", "/v1/calls/call" + (identity.empty() ? "" : "/participants/" + identity), body,
                expected_status);
    world_.RunFor(500ms);
  }
  void Move(const std::string& identity, const CallId& source, const CallId& destination,
            int expected_status = 200) {
    RequestJson("POST", fmt::format("/v1/calls/{}/participants/{}/move", source, identity),
                fmt::format(R"({{"call_id": "{}"}})", destination), expected_status);
    world_.RunFor(500ms);
  }
  // Also moves the API's requests to a node that stays.
  void KillNode(int index) {
    cluster_.KillNode(index);
    if (api_node_index_ == index) api_node_index_ = (index + 1) % kNodeCount;
  }
};

TEST_F(HostControlsTest, PromotionAndDemotionHoldThroughResumeReloadAndTakeover) {
  const int controller = (Join("first", 0), FindController());
  const auto get_node = [&](int offset) { return (controller + offset) % kNodeCount; };
  participants_.back().SendMessage(R"({"type": "leave"})");
  ScriptedParticipant& audience = JoinAs(Role::kViewer, "audience", get_node(1));
  ScriptedParticipant& viewer = JoinAs(Role::kViewer, "viewer", get_node(2));
  Patch("viewer", R"({"can_publish": true, "can_publish_screen": false})");
  EXPECT_EQ(GetAccess(viewer), (json::object{{"can_publish_screen", false}}));
  viewer.SendMessage(R"({"type": "source", "kind": "camera", "enabled": true})");
  world_.RunFor(500ms);
  EXPECT_EQ(CountSources(audience), 1);
  viewer.are_sources_enabled = true;
  Reconnect(viewer, get_node(3), /*uses_join_token=*/true);
  EXPECT_EQ(CountSources(audience), 1);

  ScriptedParticipant& speaker = JoinAs(Role::kGuest, "speaker", get_node(2));
  ASSERT_EQ(CountSources(audience), 2);
  Patch("speaker", R"({"can_publish": false, "can_publish_data": false})");
  KillNode(controller);
  for (const bool uses_join_token : {false, true}) {
    world_.RunFor(2s);
    Reconnect(speaker, get_node(4), uses_join_token);
    ASSERT_TRUE(speaker.IsInCall());
    EXPECT_EQ(CountSources(audience), 1);
    EXPECT_EQ(SendAndWait(speaker, kData), "permission_denied");
  }
  EXPECT_THAT(audience.data_payloads, IsEmpty());
  EXPECT_THAT(ListEvents("speaker"), ElementsAre("call participant.joined", "call participant.updated",
                                                 "call replaced", "call participant.joined"));
}

TEST_F(HostControlsTest, HiddenParticipantIsInNoListOfTheClients) {
  ScriptedParticipant& alice = Join("alice", 0);
  ScriptedParticipant& bot = Join("bot", 1);
  Patch("bot", R"({"is_hidden": true})");
  EXPECT_EQ(alice.FindLastMessage("call").at("participant_count"), 1);
  EXPECT_EQ(CountSources(alice), 1);
  EXPECT_EQ(SendAndWait(alice, kRoster), "done");
  EXPECT_THAT(alice.FindLastMessage("roster").at("participants").as_array(), SizeIs(1));
  EXPECT_EQ(SendAndWait(alice, kData), "done");
  EXPECT_THAT(ListIdentities("call"), ElementsAre("alice", "bot"));
  world_.RunFor(500ms);
  EXPECT_THAT(bot.data_payloads, SizeIs(1));
}

TEST_F(HostControlsTest, WaitingParticipantGetsNothingUntilItIsAdmitted) {
  Patch("", R"({"has_waiting_room": true})");
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  const int controller = FindController();
  Reconnect(host, (controller + 1) % kNodeCount);
  EXPECT_TRUE(JoinAs(Role::kMember, "member", host.node_index).IsInCall());
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", host.node_index);
  const auto expect_waiting = [&] {
    EXPECT_TRUE(IsWaiting(guest));
    EXPECT_EQ(SendAndWait(host, kData), "done");
    EXPECT_EQ(SendAndWait(guest, kRoster), "permission_denied");
    EXPECT_EQ(SendAndWait(guest, kData), "permission_denied");
    for (const char* type : {"call", "participants", "slots", "data", "moderation"})
      EXPECT_TRUE(guest.FindLastMessage(type).is_null()) << type;
    EXPECT_EQ(CountSources(host), 2);
    EXPECT_EQ(host.FindLastMessage("moderation").at_pointer("/participants/0/identity"), "guest");
  };
  expect_waiting();
  KillNode(controller);
  guest.Connect((controller + 2) % kNodeCount);
  world_.RunFor(3s);
  expect_waiting();
  guest.SendMessage(R"({"type": "leave"})");
  Reconnect(guest, (controller + 3) % kNodeCount, /*uses_join_token=*/true);
  expect_waiting();

  EXPECT_EQ(SendAndWait(host, CreateModeration("admit", "guest")), "done");
  world_.RunFor(500ms);
  EXPECT_TRUE(guest.IsInCall());
  EXPECT_EQ(CountSources(host), 3);
  EXPECT_EQ(host.FindLastMessage("moderation").at("waiting_count"), 0);
  EXPECT_EQ(ListEvents("guest").back(), "call participant.admitted");
}

TEST_F(HostControlsTest, AdmissionOfAllOutlastsAReloadAndSparesLaterGuests) {
  Patch("", R"({"has_waiting_room": true})");
  ScriptedParticipant& early = JoinAs(Role::kGuest, "early", 1);
  RequestJson("POST", "/v1/calls/call/admit");
  ScriptedParticipant& late = JoinAs(Role::kGuest, "late", 1);
  EXPECT_TRUE(early.IsInCall());
  early.SendMessage(R"({"type": "leave"})");
  world_.RunFor(5s);
  Reconnect(early, 2, /*uses_join_token=*/true);
  EXPECT_TRUE(early.IsInCall());
  EXPECT_TRUE(IsWaiting(late));
  Patch("early", R"({"is_waiting": true})");
  EXPECT_TRUE(IsWaiting(early));
  Patch("", R"({"has_waiting_room": false})");
  EXPECT_FALSE(IsWaiting(early));
  EXPECT_TRUE(late.IsInCall());
}

TEST_F(HostControlsTest, WaitingGuestNeitherStartsNorProlongsARecordedMeeting) {
  Patch("", R"({"has_waiting_room": true})");
  ScriptedParticipant& early = JoinAs(Role::kGuest, "early", 1);
  const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  const auto is_stopped_after = [&](TimeDelta duration) {
    world_.RunFor(duration);
    return RequestJson("GET", "/v1/recordings/" + json::value_to<std::string>(recording.at("recording_id")))
               .at("state") == "stopped";
  };
  JoinAs(Role::kGuest, "brief", 2).SendMessage(R"({"type": "leave"})");
  early.SendMessage(R"({"type": "leave"})");
  ASSERT_FALSE(is_stopped_after(20s));

  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 2);
  JoinAs(Role::kGuest, "forgotten", 3);
  Patch("guest", R"({"is_waiting": false})");
  EXPECT_EQ(guest.FindLastMessage("call").at("recording"), true);
  ASSERT_FALSE(is_stopped_after(20s));
  guest.SendMessage(R"({"type": "leave"})");
  EXPECT_TRUE(is_stopped_after(15s));
}

TEST_F(HostControlsTest, RoomWaitsWithoutMediaAlsoAfterATakeover) {
  ScriptedRoom& inside = DialRoom(0);
  Patch("", R"({"has_waiting_room": true})");
  const std::string inside_identity = ListIdentities("call").at(0);
  ScriptedRoom& room = DialRoom(1);
  KillNode(1);
  world_.RunFor(5s);
  EXPECT_EQ(room.CountRequests("INVITE"), 1);
  EXPECT_EQ(CountVideoFrames(room), 0);
  // The room hears nothing but the prompt.
  const SampleView prompt = VoicePrompts::GetDefaults()->GetSamples(VoicePrompt::kWaiting, 8000);
  for (size_t offset = 0; offset < prompt.size(); offset += 160) {
    const Bytes payload = CreateAudioEncoder(Codec::kPcmu, 8000)->EncodePacket(prompt.subspan(offset, 160));
    std::erase_if(room.frames,
                  [&](const ReceivedFrame& received) { return received.frame->payload == payload; });
  }
  EXPECT_EQ(room.CountAudiblePackets(), 0);
  EXPECT_EQ(inside.CountAudiblePackets(), 0);
  RequestJson("POST", "/v1/calls/call/admit");
  world_.RunFor(2s);
  EXPECT_GT(CountVideoFrames(room), 15);
  EXPECT_GT(room.CountAudiblePackets(), 50);
  EXPECT_GT(inside.CountAudiblePackets(), 50);

  Patch(inside_identity, R"({"can_subscribe": false})");
  inside.frames.clear();
  world_.RunFor(2s);
  EXPECT_EQ(CountVideoFrames(inside) + inside.CountAudiblePackets(), 0);
}

TEST_F(HostControlsTest, WhipClientIsAnsweredWhileItWaits) {
  Patch("", R"({"has_waiting_room": true})");
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  const ScriptedParticipant camera(client_host_, cluster_.GetEndpoints(), "call", "camera");
  EXPECT_EQ(SendRequest({"POST", "/v1/whip", "Bearer " + camera.join_token, CreatePublisherSdp(client_host_),
                         "application/sdp"})
                .status,
            201);
  world_.RunFor(500ms);
  EXPECT_EQ(CountSources(host), 1);
  Patch("camera", R"({"is_waiting": false})");
  EXPECT_EQ(CountSources(host), 2);
  Move("camera", "call", "other");
  EXPECT_EQ(CountSources(host), 1);
  EXPECT_THAT(ListIdentities("other"), ElementsAre("camera"));
}

TEST_F(HostControlsTest, LockAndLimitRefuseOnlyNewParticipants) {
  ScriptedParticipant& alice = Join("alice", 0);
  Patch("", R"({"is_locked": true})");
  EXPECT_EQ(WaitForEviction(JoinAs(Role::kMember, "bob", 1)), "call_locked");
  ScriptedRoom room(world_, cluster_, CreateSdp());
  EXPECT_EQ(room.Dial(2, "call").status, 403);
  Reconnect(alice, 2);
  EXPECT_TRUE(alice.IsInCall());
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  Reconnect(alice, 3, /*uses_join_token=*/true);
  EXPECT_TRUE(alice.IsInCall());

  Patch("", R"({"is_locked": false, "max_participants": 3})");
  std::vector<ScriptedParticipant*> rivals;
  for (int index = 0; index < kNodeCount; ++index) {
    rivals.push_back(
        &participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", std::to_string(index)));
    rivals.back()->Connect(index);
  }
  world_.RunFor(2s);
  EXPECT_EQ(std::ranges::count_if(rivals, &ScriptedParticipant::IsInCall), 2);
  EXPECT_EQ(WaitForEviction(JoinAs(Role::kGuest, "bob", 1)), "call_full");
  EXPECT_TRUE(JoinAs(Role::kModerator, "host", 1).IsInCall());
}

TEST_F(HostControlsTest, OnlyAModeratorModeratesAndCannotUndoItsDemotion) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 1);
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest/1", 2);
  EXPECT_EQ(SendAndWait(guest, CreateModeration("remove", "host")), "permission_denied");
  EXPECT_EQ(SendAndWait(host, CreateModeration("mute", "guest/1", R"({"kind": "camera"})")), "done");
  EXPECT_EQ(SendAndWait(host, CreateModeration("update_participant", "guest/1", R"({"x": 1})")),
            "invalid_argument");
  EXPECT_EQ(CountSources(host), 1);
  const auto move = [&](std::string_view call_id) {
    return SendAndWait(
        host, CreateModeration(
                  "move", "",
                  fmt::format(R"({{"moves": [{{"identity": "guest/1", "call_id": "{}"}}]}})", call_id)));
  };
  EXPECT_EQ(move("board"), "permission_denied");
  EXPECT_EQ(move("call.breakout-1"), "done");

  Patch("host", R"({"is_moderator": false})");
  EXPECT_EQ(SendAndWait(host, CreateModeration("end", "")), "permission_denied");
  // As a request that its edge had passed on before the demotion.
  Patch("host",
        json::serialize(json::object{{"is_moderator", true},
                                     {"moderator_id", host.FindLastMessage("joined").at("participant_id")}}),
        403);
}

TEST_F(HostControlsTest, RefusesBadFields) {
  for (const char* body : {R"({"can_publish": 1})", R"({"metadata": 5})", R"({"is_locked": true})"})
    Patch("a", body, 400);
  Patch("a", fmt::format(R"({{"metadata": "{}"}})", std::string(1025, 'x')), 400);
  for (const char* body :
       {R"({"max_participants": -1})", R"({"max_participants": 1.5})", R"({"is_locked": "yes"})"})
    Patch("", body, 400);
  Move("a", "call", "a b", 400);
  Move("a", "call", "acme~call", 403);
  Move("a", "acme~call", "other~call", 403);
  Move("a", "acme~call", "breakout");
  EXPECT_EQ(RequestJson("GET", "/v1/calls/acme~call").at_pointer("/moves/0/call_id"), "acme~breakout");
}

TEST_F(HostControlsTest, MoveKeepsTheConnectionAndForwardsTheOldTokens) {
  ScriptedParticipant& alice = Join("alice", 0);
  ScriptedParticipant& bob = Join("bob", 1);
  const std::string first_resume_token = bob.GetResumeToken();
  RequestJson("PATCH", "/v1/calls/breakout", R"({"is_locked": true, "has_waiting_room": true})");
  Patch("bob", R"({"can_publish_data": false})");
  Move("bob", "call", "breakout");
  Move("bob", "call", "breakout");
  Move("bob", "call", "other", 409);
  EXPECT_EQ(bob.FindLastMessage("moved").at("call_id"), "breakout");
  EXPECT_EQ(SendAndWait(bob, kData), "permission_denied");
  EXPECT_EQ(SendAndWait(alice, kData), "done");
  EXPECT_THAT(ListEvents("bob"), UnorderedElementsAre("call participant.joined", "call participant.updated",
                                                      "call moved", "breakout participant.joined"));
  EXPECT_THAT(bob.data_payloads, IsEmpty());
  const auto expect_location = [&](const CallId& expected_call_id) {
    EXPECT_TRUE(bob.IsInCall()) << bob.FindLastMessage("error");
    for (const char* call_id : {"call", "breakout", "other"})
      EXPECT_EQ(std::ranges::count(ListIdentities(call_id), "bob"), call_id == expected_call_id ? 1 : 0)
          << call_id;
  };
  expect_location("breakout");
  Reconnect(bob, 2);
  expect_location("breakout");
  Move("bob", "breakout", "other");
  Move("bob", "other", "call");
  expect_location("call");
  // A client that has missed all three moves.
  bob.SetResumeToken(first_resume_token);
  Reconnect(bob, 3);
  expect_location("call");
  Move("bob", "call", "breakout");
  Reconnect(bob, 4, /*uses_join_token=*/true);
  EXPECT_EQ(bob.FindLastMessage("joined").at("call_id"), "breakout");
  expect_location("breakout");
}

TEST_F(HostControlsTest, ConcurrentMovesThatFormACycleLeaveTheIdentityInOneCall) {
  // Both requests read their destination before either commits.
  int success_count = 0;
  for (const auto& [source, destination] : {std::pair("call", "breakout"), {"breakout", "call"}}) {
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(0),
                                 {"POST", fmt::format("/v1/calls/{}/participants/bob/move", source),
                                  "Bearer " + cluster_.GetEndpoints().keys.api_key,
                                  fmt::format(R"({{"call_id": "{}"}})", destination)},
                                 5s, [&](const Result<HttpResponse>& response) {
                                   success_count += response && response->status == 200;
                                 });
  }
  ASSERT_TRUE(world_.RunUntil([&] { return success_count == 2; }, 5s));
  EXPECT_TRUE(JoinAs(Role::kGuest, "bob", 1).IsInCall());
  EXPECT_EQ(ListIdentities("call").size() + ListIdentities("breakout").size(), 1);
}

TEST_F(HostControlsTest, MovesOfABackupForwardNoJoinAfterARestore) {
  Join("bob", 1);
  Move("bob", "call", "breakout");
  const auto backup = world_.GetMetadataService().TakeSnapshot();
  Move("bob", "breakout", "call");
  RestoreBackup(backup);
  world_.RunFor(3s);
  Join("bob", 1);
  EXPECT_THAT(ListIdentities("call"), ElementsAre("bob"));
  EXPECT_THAT(ListIdentities("breakout"), IsEmpty());
}

TEST_F(HostControlsTest, ParticipantReturnsIfTheDestinationHasEnded) {
  ScriptedParticipant& bob = Join("bob", 1);
  RequestJson("POST", "/v1/calls/breakout/end");
  Move("bob", "call", "breakout");
  EXPECT_EQ(bob.FindLastMessage("moved").at("call_id"), "call");
  EXPECT_THAT(ListIdentities("call"), ElementsAre("bob"));
  EXPECT_THAT(RequestJson("GET", "/v1/calls/call").at("moves").as_array(), IsEmpty());
}

TEST_F(HostControlsTest, WaitingGuestWhomItsDestinationRefusesWaitsAgain) {
  Patch("", R"({"has_waiting_room": true})");
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 1);
  ScriptedParticipant& member = JoinAs(Role::kMember, "member", 1);
  Patch("", R"({"is_locked": true})");
  RequestJson("POST", "/v1/calls/breakout/end");
  Move("guest", "call", "breakout");
  Move("member", "call", "breakout");
  EXPECT_TRUE(IsWaiting(guest));
  EXPECT_FALSE(guest.IsInCall());
  EXPECT_TRUE(member.is_open && !IsWaiting(member));
}

TEST_F(HostControlsTest, ParticipantThatWasSentToWaitStillWaitsAfterARefusedMoveAndAReload) {
  RequestJson("POST", "/v1/calls/breakout/end");
  for (const auto& [role, identity] : {std::pair{Role::kMember, "member"}, {Role::kModerator, "host"}}) {
    ScriptedParticipant& participant = JoinAs(role, identity, 1);
    Patch(identity, R"({"is_waiting": true})");
    Move(identity, "call", "breakout");
    EXPECT_TRUE(IsWaiting(participant));
    Reconnect(participant, 2, /*uses_join_token=*/true);
    EXPECT_TRUE(IsWaiting(participant));
    RequestJson("POST", "/v1/calls/call/admit");
    EXPECT_TRUE(participant.IsInCall());
  }
}

TEST_F(HostControlsTest, DemotionFollowsAMoveAfterTheEndOfTheFirstCall) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 1);
  Patch("host", R"({"is_moderator": false})");
  host.CloseConnection();
  Move("host", "call", "breakout");
  RequestJson("POST", "/v1/calls/call/end");
  Reconnect(host, 2);
  EXPECT_EQ(host.FindLastMessage("moved").at("call_id"), "breakout");
  EXPECT_FALSE(GetAccess(host).contains("is_moderator"));
}

TEST_F(HostControlsTest, ResumeTokenOfABreakoutPassesNoBarrierAfterALeave) {
  ScriptedParticipant& bob = Join("bob", 1);
  Move("bob", "call", "breakout");
  const std::string breakout_token = bob.GetResumeToken();
  Move("bob", "breakout", "call");
  bob.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  Patch("", R"({"has_waiting_room": true})");
  bob.SetResumeToken(breakout_token);
  Reconnect(bob, 2);
  EXPECT_FALSE(bob.is_open);
  EXPECT_THAT(ListIdentities("call"), IsEmpty());

  for (const char* call_id : {"call", "breakout"})
    RequestJson("POST", fmt::format("/v1/calls/{}/end", call_id));
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": false})");
  bob.SetResumeToken(breakout_token);
  bob.Connect(3);
  EXPECT_EQ(WaitForEviction(bob), "call_ended");
}

TEST_F(HostControlsTest, AdmissionOfAllDoesNotCoverAGuestWhoHasTimedOut) {
  Patch("", R"({"has_waiting_room": true})");
  JoinAs(Role::kModerator, "host", 0);
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 1);
  for (const bool is_admitting : {false, true}) {
    guest.CloseConnection();
    world_.RunFor(25s);
    if (is_admitting) RequestJson("POST", "/v1/calls/call/admit");
    Reconnect(guest, 2);
    EXPECT_EQ(guest.is_open, !is_admitting);
    EXPECT_TRUE(guest.FindLastMessage("call").is_null());
  }
}

TEST_F(HostControlsTest, MovedRoomKeepsItsPinThroughATakeoverAndARemovalOfAnother) {
  ScriptedRoom& room = DialRoom(1);
  const std::string identity = ListIdentities("call").at(0);
  KillNode(1);
  world_.RunFor(4s);
  Move(identity, "call", "breakout");
  DialRoom(2);
  const std::string other_path = "/v1/calls/call/participants/" + ListIdentities("call").at(0);
  RequestJson("POST", other_path + "/remove");
  Move(identity, "breakout", "call");
  EXPECT_THAT(ListIdentities("call"), ElementsAre(identity));
  EXPECT_EQ(room.CountRequests("BYE"), 0);

  RequestJson("POST", other_path + "/readmit");
  RequestJson("POST", "/v1/calls/call/participants/" + identity + "/remove");
  ScriptedRoom new_participant(world_, cluster_, CreateSdp());
  EXPECT_EQ(new_participant.Dial(3, "call").status, 403);
}

TEST_F(HostControlsTest, OneRequestMovesManyIntoSeveralBreakouts) {
  json::array moves;
  for (int index = 0; index < 60; ++index) {
    Join(std::to_string(index), index % kNodeCount);
    moves.push_back({{"identity", std::to_string(index)}, {"call_id", fmt::format("room-{}", index % 12)}});
  }
  RequestJson("POST", "/v1/calls/call/moves", json::serialize(json::object{{"moves", moves}}));
  world_.RunFor(1s);
  EXPECT_THAT(ListIdentities("call"), IsEmpty());
  for (int index = 0; index < 12; ++index)
    EXPECT_THAT(ListIdentities(fmt::format("room-{}", index)), SizeIs(5));
}

// The parameter is the time from the move's request to the crash, in steps of 500 us. It covers each commit.
class MoveCrashTest : public HostControlsTest, public testing::WithParamInterface<int> {};

TEST_P(MoveCrashTest, RoomAndBrowserEndUpOnlyInTheDestination) {
  constexpr int kNode = 2;
  ScriptedRoom& room = DialRoom(kNode);
  ScriptedRoom& other_room = DialRoom(0, "breakout");
  const std::string identity = ListIdentities("call").at(0);
  ScriptedParticipant& bob = Join("bob", kNode);
  const std::string body = json::serialize(json::object{
      {"moves",
       {{{"identity", identity}, {"call_id", "breakout"}}, {{"identity", "bob"}, {"call_id", "breakout"}}}}});
  client_host_.SendHttpRequest(
      cluster_.GetEndpoints().http_addresses.at(0),
      {"POST", "/v1/calls/call/moves", "Bearer " + cluster_.GetEndpoints().keys.api_key, body}, 30s,
      [](const auto&) {});
  world_.RunFor(GetParam() * 500us);
  KillNode(kNode);
  bob.Connect(3);
  world_.RunFor(8s);
  room.frames.clear();
  other_room.frames.clear();
  world_.RunFor(2s);
  EXPECT_TRUE(bob.IsInCall());
  EXPECT_THAT(ListIdentities("call"), IsEmpty());
  EXPECT_THAT(ListIdentities("breakout"), SizeIs(3));
  EXPECT_EQ(room.CountRequests("BYE"), 0);
  EXPECT_EQ(room.CountRequests("INVITE"), 1);
  EXPECT_GT(CountVideoFrames(room), 30);
  EXPECT_GT(room.CountAudiblePackets(), 80);
  EXPECT_GT(other_room.CountAudiblePackets(), 80);
}

INSTANTIATE_TEST_SUITE_P(, MoveCrashTest, testing::Values(0, 3, 6, 9, 12, 15, 18, 21, 24, 28, 32, 40, 2000));

using RegionalHostControlsTest = HostControlsFixture<CellTest>;

TEST_F(RegionalHostControlsTest, ParticipantReturnsIfTheDestinationNamesAnUnknownRegion) {
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", kUsNode);
  RequestJson("POST", "/v1/calls/call/participants/guest/move", R"({"call_id": "region-unknown.breakout"})");
  world_.RunFor(2s);
  EXPECT_TRUE(guest.is_open);
  EXPECT_THAT(ListIdentities("call"), ElementsAre("guest"));
}

TEST_F(RegionalHostControlsTest, MoveToACallWhoseCellIsDownIsRefusedWithoutEffect) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu"})");
  RequestJson("POST", "/v1/calls", R"({"call_id": "breakout", "home_region": "us"})");
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 0);
  cluster_.KillCell(kUsNode / 5);
  for (const char* destination : {"breakout", "region-us.breakout"}) {
    RequestJson("POST", "/v1/calls/call/participants/guest/move",
                fmt::format(R"({{"call_id": "{}"}})", destination), 503);
  }
  world_.RunFor(2s);
  EXPECT_TRUE(guest.IsInCall());
  EXPECT_THAT(ListIdentities("call"), ElementsAre("guest"));
}

TEST_F(RegionalHostControlsTest, ParticipantLearnsThatTheCellOfItsDestinationHasFailed) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu"})");
  RequestJson("POST", "/v1/calls", R"({"call_id": "breakout", "home_region": "us"})");
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 0);
  RequestJson("POST", "/v1/calls/call/participants/guest/move", R"({"call_id": "breakout"})");
  cluster_.KillCell(kUsNode / 5);
  world_.RunFor(4s);
  EXPECT_FALSE(guest.FindLastMessage("interrupted").is_null());
  EXPECT_TRUE(world_.RunUntil([&] { return !guest.is_open; }, 66s));
}

TEST_F(RegionalHostControlsTest, MovesOfAnAbsentIdentityAreOrderedAcrossCells) {
  for (const auto& [call_id, region] : {std::pair("call", "eu"), {"first", "us"}, {"second", "eu"}})
    RequestJson("POST", "/v1/calls",
                fmt::format(R"({{"call_id": "{}", "home_region": "{}"}})", call_id, region));
  const auto move = [&](const char* identity, const char* source, const char* destination) {
    RequestJson("POST", fmt::format("/v1/calls/{}/participants/{}/move", source, identity),
                fmt::format(R"({{"call_id": "{}"}})", destination));
  };
  move("forwarded", "call", "first");
  move("forwarded", "first", "second");
  move("staying", "first", "second");
  move("staying", "call", "first");
  for (const char* identity : {"forwarded", "staying"}) JoinAs(Role::kGuest, identity, kAsiaNode);
  world_.RunFor(3s);
  EXPECT_THAT(ListIdentities("first"), ElementsAre("staying"));
  EXPECT_THAT(ListIdentities("second"), ElementsAre("forwarded"));
}

TEST_F(RegionalHostControlsTest, ModeratorOnARemoteEdgeAdmitsAndMovesAcrossCells) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu", "has_waiting_room": true})");
  RequestJson("POST", "/v1/calls", R"({"call_id": "call.breakout-1", "home_region": "us"})");
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", kUsNode);
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", kAsiaNode);
  world_.RunFor(1s);
  EXPECT_TRUE(IsWaiting(guest));
  EXPECT_FALSE(guest.IsInCall());
  EXPECT_EQ(SendAndWait(host, CreateModeration("admit", "guest")), "done");
  EXPECT_TRUE(guest.IsInCall());
  EXPECT_EQ(SendAndWait(
                host, CreateModeration(
                          "move", "", R"({"moves": [{"identity": "guest", "call_id": "call.breakout-1"}]})")),
            "done");
  world_.RunFor(2s);
  EXPECT_THAT(ListIdentities("call.breakout-1"), ElementsAre("guest"));
  EXPECT_THAT(ListIdentities("call"), ElementsAre("host"));
  json::object recall =
      CreateModeration("move", "", R"({"moves": [{"identity": "guest", "call_id": "call"}]})");
  recall["call_id"] = "call.breakout-1";
  EXPECT_EQ(SendAndWait(host, recall), "done");
  world_.RunFor(2s);
  EXPECT_THAT(ListIdentities("call.breakout-1"), IsEmpty());
  EXPECT_THAT(ListIdentities("call"), ElementsAre("guest", "host"));
}

}  // namespace
}  // namespace ronde::tools
