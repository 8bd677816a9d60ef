#include "call/state/call_keys.h"
#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::IsEmpty;

const CallId kMain = "call";
const CallId kFirst = "call.breakout-1";
const CallId kSecond = "call.breakout-2";

template <typename Base>
class BreakoutsFixture : public HostControlsFixture<Base> {
 protected:
  using HostControlsFixture<Base>::HostControlsFixture;

  // Lets no time pass after the answer.
  void Post(const CallId& call_id, const std::string& suffix, const std::string& body = "",
            int status = 200) {
    this->RequestJson("POST", "/v1/calls/" + call_id + suffix, body, status);
  }
  void Patch(const CallId& call_id, const std::string& identity, const std::string& body) {
    this->RequestJson("PATCH", "/v1/calls/" + call_id + (identity.empty() ? "" : "/participants/" + identity),
                      body);
  }
  void Move(const std::string& identity, const CallId& source, const CallId& destination) {
    Post(source, "/participants/" + identity + "/move", fmt::format(R"({{"call_id": "{}"}})", destination));
    this->world_.RunFor(1s);
  }
  void Reload(ScriptedParticipant& participant) {
    participant.SendMessage(R"({"type": "leave"})");
    this->world_.RunFor(500ms);
    this->Reconnect(participant, participant.node_index, /*uses_join_token=*/true);
  }
  std::string MoveAsModerator(ScriptedParticipant& moderator, const std::string& identity,
                              const CallId& destination, const CallId& source = "") {
    json::object request{
        {"type", "moderate"},
        {"action", "move"},
        {"body", {{"moves", json::array{{{"identity", identity}, {"call_id", destination}}}}}}};
    if (!source.empty()) request["call_id"] = source;
    return this->SendAndWait(moderator, request);
  }
  std::vector<CallId> ListCalls(const std::string& identity) {
    std::vector<CallId> call_ids;
    for (const CallId& call_id : {kMain, kFirst, kSecond}) {
      if (std::ranges::count(this->ListIdentities(call_id), identity) > 0) call_ids.push_back(call_id);
    }
    return call_ids;
  }
  bool IsModerator(const ScriptedParticipant& participant) {
    return this->GetAccess(participant).contains("is_moderator");
  }
};

using BreakoutsTest = BreakoutsFixture<ApiTest>;

TEST_F(BreakoutsTest, ResumeTokenFromBeforeAMoveEndsWithTheLeave) {
  ScriptedParticipant& gus = Join("gus", 1);
  const std::string first_token = gus.GetResumeToken();
  const auto expect_refusal = [&](const std::string& token) {
    gus.SendMessage(R"({"type": "leave"})");
    world_.RunFor(15s);
    gus.SetResumeToken(token);
    Reconnect(gus, 2);
    EXPECT_FALSE(gus.is_open);
    EXPECT_THAT(ListCalls("gus"), IsEmpty());
    Reconnect(gus, 2, /*uses_join_token=*/true);
    EXPECT_TRUE(gus.IsInCall());
  };
  Move("gus", kMain, kFirst);
  expect_refusal(first_token);
  const std::string breakout_token = gus.GetResumeToken();
  Move("gus", kFirst, kMain);
  expect_refusal(breakout_token);
  // Neither does a later session with a join token revive it.
  expect_refusal(breakout_token);
}

TEST_F(BreakoutsTest, RemovalFromTheMainCallFollowsFurtherMoves) {
  ScriptedParticipant& eve = Join("eve", 1);
  const std::string first_token = eve.GetResumeToken();
  Move("eve", kMain, kFirst);
  Move("eve", kFirst, kSecond);
  const std::string last_token = eve.GetResumeToken();
  Post(kMain, "/participants/eve/remove");
  EXPECT_THAT(ListCalls("eve"), IsEmpty());
  EXPECT_EQ(WaitForEviction(eve), "removed");

  Post(kMain, "/participants/eve/readmit");
  for (const std::string& token : {first_token, last_token}) {
    eve.SetResumeToken(token);
    eve.Connect(2);
    EXPECT_EQ(WaitForEviction(eve), "removed");
  }
  Reconnect(eve, 2, /*uses_join_token=*/true);
  Move("eve", kMain, kSecond);
  EXPECT_THAT(ListCalls("eve"), ElementsAre(kSecond));
}

TEST_F(BreakoutsTest, RemovalFromABreakoutHoldsInTheMainCallUntilEitherReadmits) {
  ScriptedParticipant& eve = Join("eve", 1);
  for (const CallId& readmitting_id : {kMain, kFirst}) {
    Move("eve", kMain, kFirst);
    ASSERT_THAT(ListCalls("eve"), ElementsAre(kFirst));
    Post(kFirst, "/participants/eve/remove");
    EXPECT_EQ(WaitForEviction(eve), "removed");
    eve.Connect(2, /*uses_join_token=*/true);
    EXPECT_EQ(WaitForEviction(eve), "removed");
    Post(readmitting_id, "/participants/eve/readmit");
    Reconnect(eve, 2, /*uses_join_token=*/true);
    ASSERT_THAT(ListCalls("eve"), ElementsAre(kMain));
  }
}

TEST_F(BreakoutsTest, DelayedAttemptInABreakoutDoesNotUndoALaterRemoval) {
  ScriptedParticipant& eve = Join("eve", 1);
  Move("eve", kMain, kFirst);
  HttpRequest readmission{"POST", "/v1/calls/" + kFirst + "/participants/eve/readmit",
                          "Bearer " + cluster_.GetEndpoints().keys.api_key};
  readmission.request_id = 7;
  EXPECT_EQ(SendRequest(readmission).status, 200);
  Post(kMain, "/participants/eve/remove");
  EXPECT_EQ(SendRequest(readmission).status, 200);
  eve.Connect(2, /*uses_join_token=*/true);
  EXPECT_EQ(WaitForEviction(eve), "removed");
}

TEST_F(BreakoutsTest, EndOfTheMainCallStopsTheRecordingOfABreakout) {
  Join("gus", 1);
  Move("gus", kMain, kFirst);
  const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call.breakout-1"})");
  world_.RunFor(3s);
  Post(kMain, "/end");
  EXPECT_EQ(
      RequestJson("GET", fmt::format("/v1/recordings/{}", recording.at("recording_id").as_string().c_str()))
          .at("stop_reason"),
      "call_ended");
}

TEST_F(BreakoutsTest, PreparedModeratorHasNoPowerInTheMainCall) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  ScriptedParticipant& mia = Join("mia", 1);
  Patch(kFirst, "mia", R"({"is_moderator": true})");
  for (const char* identity : {"host", "mia"}) Move(identity, kMain, kFirst);
  Move("host", kMain, kMain);
  EXPECT_EQ(SendAndWait(mia, {{"type", "moderate"}, {"action", "remove"}, {"identity", "host"}}), "done");
  EXPECT_TRUE(host.IsInCall());
  Move("mia", kFirst, kMain);
  EXPECT_FALSE(IsModerator(mia));

  Move("mia", kMain, kSecond);
  Move("mia", kMain, kMain);
  Patch(kMain, "mia", R"({"is_moderator": false})");
  Move("mia", kMain, kFirst);
  EXPECT_THAT(ListCalls("mia"), ElementsAre(kFirst));
  EXPECT_FALSE(IsModerator(mia));
}

TEST_F(BreakoutsTest, GrantOfAModeratorThatTheMainCallHasDemotedHoldsOnlyInTheBreakout) {
  ScriptedParticipant& mia = Join("mia", 1);
  ScriptedParticipant& vera = Join("vera", 2);
  Patch(kMain, "mia", R"({"is_moderator": false})");
  Patch(kFirst, "mia", R"({"is_moderator": true})");
  for (const char* identity : {"mia", "vera"}) Move(identity, kMain, kFirst);
  EXPECT_EQ(SendAndWait(mia, {{"type", "moderate"},
                              {"action", "update_participant"},
                              {"identity", "vera"},
                              {"body", {{"is_moderator", true}}}}),
            "done");
  EXPECT_TRUE(IsModerator(vera));
  Move("vera", kMain, kMain);
  EXPECT_FALSE(IsModerator(vera));
}

TEST_F(BreakoutsTest, EndAndReadmissionReachTheBreakoutOfAnEarlierRound) {
  Join("gus", 1);
  Move("gus", kMain, kFirst);
  ScriptedRoom& room = DialRoom(2, kFirst);
  Move("gus", kMain, kMain);
  Move("gus", kMain, kSecond);
  Post(kFirst, "/participants/gus/remove");
  Post(kMain, "/participants/gus/readmit");
  EXPECT_THAT(RequestJson("GET", "/v1/calls/" + kFirst).at("removed_identities").as_array(), IsEmpty());
  Post(kMain, "/end");
  world_.RunFor(1s);
  EXPECT_EQ(room.CountRequests("BYE"), 1);
}

TEST_F(BreakoutsTest, ChangeOfAnIdentityOfTheLastMeetingEndsNoBreakoutOfThisOne) {
  Move("absent", kMain, kFirst);
  Post(kMain, "/end");
  RequestJson("POST", "/v1/calls", R"({"call_id": "call"})");
  Join("gus", 1);
  Move("gus", kMain, kSecond);
  for (const char* action : {"remove", "readmit"})
    Post(kSecond, fmt::format("/participants/absent/{}", action));
  EXPECT_THAT(ListCalls("gus"), ElementsAre(kSecond));
}

TEST_F(BreakoutsTest, ChangeOfABreakoutWithoutAMoveLeavesTheMainCallAlone) {
  ScriptedParticipant& eve = Join("eve", 1);
  Patch(kFirst, "eve", R"({"is_moderator": true})");
  Post(kSecond, "/participants/eve/remove");
  EXPECT_TRUE(eve.IsInCall());
  EXPECT_FALSE(IsModerator(eve));
  Move("eve", kMain, kFirst);
  EXPECT_TRUE(IsModerator(eve));
}

TEST_F(BreakoutsTest, EndOfTheMainCallDisconnectsItsBreakoutsAndLeavesThemUsable) {
  ScriptedParticipant& gus = Join("gus", 1);
  ScriptedParticipant& offline = Join("offline", 2);
  ScriptedRoom& moved_room = DialRoom(3);
  ScriptedRoom& direct_room = DialRoom(4, kSecond);
  offline.CloseConnection();
  for (const std::string& identity : ListIdentities(kMain)) Move(identity, kMain, kFirst);
  Move("gus", kFirst, kSecond);
  Post(kMain, "/end");
  EXPECT_THAT(ListIdentities(kFirst), IsEmpty());
  EXPECT_THAT(ListIdentities(kSecond), IsEmpty());
  EXPECT_EQ(WaitForEviction(gus), "call_ended");
  world_.RunFor(1s);
  EXPECT_EQ(moved_room.CountRequests("BYE"), 1);
  EXPECT_EQ(direct_room.CountRequests("BYE"), 1);

  RequestJson("POST", "/v1/calls", R"({"call_id": "call"})");
  offline.Connect(2);
  EXPECT_EQ(WaitForEviction(offline), "call_ended");
  Reconnect(gus, 1, /*uses_join_token=*/true);
  Move("gus", kMain, kFirst);
  EXPECT_THAT(ListCalls("gus"), ElementsAre(kFirst));
}

TEST_F(BreakoutsTest, PermissionsAreTheSameInTheMainCallAndItsBreakouts) {
  ScriptedParticipant& mallory = JoinAs(Role::kModerator, "mallory", 1);
  const auto expect_rights = [&](bool is_moderator) {
    world_.RunFor(200ms);
    EXPECT_EQ(IsModerator(mallory), is_moderator);
    Reload(mallory);
    EXPECT_EQ(IsModerator(mallory), is_moderator);
  };
  Move("mallory", kMain, kFirst);
  Patch(kFirst, "mallory", R"({"is_moderator": false})");
  Move("mallory", kFirst, kMain);
  expect_rights(false);

  Move("mallory", kMain, kFirst);
  Patch(kFirst, "mallory", R"({"is_moderator": true})");
  Move("mallory", kMain, kMain);
  expect_rights(true);
  Patch(kMain, "mallory", R"({"is_moderator": false})");
  Move("mallory", kMain, kFirst);
  expect_rights(false);

  Move("mallory", kFirst, kSecond);
  for (const bool is_moderator : {true, false}) {
    Patch(kMain, "mallory", json::serialize(json::object{{"is_moderator", is_moderator}}));
    expect_rights(is_moderator);
  }
  EXPECT_THAT(ListCalls("mallory"), ElementsAre(kSecond));
}

TEST_F(BreakoutsTest, ParticipantWhoIsSentToWaitInABreakoutWaitsInTheMainCall) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  ScriptedParticipant& gus = Join("gus", 1);
  Move("gus", kMain, kFirst);
  Patch(kFirst, "gus", R"({"is_waiting": true})");
  Move("gus", kMain, kMain);
  EXPECT_TRUE(IsWaiting(gus));
  EXPECT_EQ(host.FindLastMessage("moderation").at("waiting_count"), 1);
}

TEST_F(BreakoutsTest, SecondReturnOfAnOfflineParticipantHolds) {
  for (const CallId& source : {kMain, kFirst}) {
    const std::string identity = source == kMain ? "recalled" : "moved";
    ScriptedParticipant& gus = Join(identity, 1);
    Move(identity, kMain, kFirst);
    Move(identity, source, kMain);
    gus.CloseConnection();
    Move(identity, kMain, kFirst);
    Move(identity, source, kMain);
    Reconnect(gus, 2);
    EXPECT_THAT(ListCalls(identity), ElementsAre(kMain));
  }
}

TEST_F(BreakoutsTest, ReloadDuringARecallPassesTheLockAndTheWaitingRoom) {
  ScriptedParticipant& gus = Join("gus", 1);
  Patch(kMain, "", R"({"is_locked": true, "has_waiting_room": true})");
  Move("gus", kMain, kFirst);
  gus.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  Move("gus", kMain, kMain);
  Reconnect(gus, 2, /*uses_join_token=*/true);
  EXPECT_TRUE(gus.IsInCall());
  EXPECT_THAT(ListCalls("gus"), ElementsAre(kMain));
}

TEST_F(BreakoutsTest, ModeratorLearnsThatTheDestinationWouldRefuse) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  ScriptedParticipant& gus = Join("gus", 1);
  Post(kFirst, "/end");
  Post(kSecond, "/participants/gus/remove");
  for (const CallId& destination : {kFirst, kSecond})
    EXPECT_EQ(MoveAsModerator(host, "gus", destination), "conflict");
  EXPECT_TRUE(gus.FindLastMessage("moved").is_null());
}

TEST_F(BreakoutsTest, RequestOfAnEarlierCallIsRefused) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  ScriptedParticipant& gus = Join("gus", 1);
  Move("host", kMain, kFirst);
  Move("host", kFirst, kMain);
  for (json::object request : {json::object{{"type", "data"}, {"payload", "text"}},
                               json::object{{"type", "moderate"}, {"action", "end"}}}) {
    request["expected_call_id"] = kFirst;
    EXPECT_EQ(SendAndWait(host, request), "conflict");
  }
  world_.RunFor(1s);
  EXPECT_TRUE(gus.IsInCall());
  EXPECT_THAT(gus.data_payloads, IsEmpty());
}

TEST_F(BreakoutsTest, ModeratorWhoEndsTheCallGetsTheAnswerBeforeItsEviction) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 0);
  Join("gus", 1);
  Move("gus", kMain, kFirst);
  host.SendMessage(R"({"type": "moderate", "action": "end", "request_id": 7})");
  EXPECT_EQ(WaitForEviction(host), "call_ended");
  EXPECT_EQ(host.FindLastMessage("done").at("request_id"), 7);
  EXPECT_THAT(ListCalls("gus"), IsEmpty());
}

TEST_F(BreakoutsTest, WaitingGuestIsToldOfARecordingThatWaitsForItsMeeting) {
  Patch(kMain, "", R"({"has_waiting_room": true})");
  ScriptedParticipant& gus = JoinAs(Role::kGuest, "gus", 1);
  EXPECT_EQ(gus.FindLastMessage("notices").at("recording"), false);
  const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(500ms);
  EXPECT_EQ(gus.FindLastMessage("notices").at("recording"), true);
  RequestJson("POST",
              fmt::format("/v1/recordings/{}/stop", recording.at("recording_id").as_string().c_str()));
  world_.RunFor(500ms);
  EXPECT_EQ(gus.FindLastMessage("notices").at("recording"), false);
  EXPECT_TRUE(gus.FindLastMessage("call").is_null());
}

TEST_F(BreakoutsTest, MoveBetweenBreakoutsPrecedesTheRemovalOfItsModerator) {
  Join("hana", 0);
  const int main_node = FindController(kMain);
  ScriptedParticipant& mallory = JoinAs(Role::kModerator, "mallory", main_node);
  ScriptedParticipant& gus = Join("gus", main_node);
  api_node_index_ = main_node;
  CallId source = kMain;
  for (int index = 3; FindController(source) == main_node; ++index) {
    const CallId destination = fmt::format("call.breakout-{}", index);
    Move("gus", std::exchange(source, destination), destination);
  }
  world_.RunFor(10s);
  const int breakout_node = FindController(source);
  cluster_.SetNodePaused(breakout_node, true);
  Timer resume_timer(client_host_, [&] { cluster_.SetNodePaused(breakout_node, false); });
  resume_timer.StartAfter(300ms);
  mallory.SendMessage(fmt::format(
      R"({{"type": "moderate", "action": "move", "call_id": "{}", "body": {{"moves": [{{"identity": "gus", "call_id": "{}"}}]}}}})",
      source, kSecond));
  world_.RunFor(50ms);
  Post(kMain, "/participants/mallory/remove");
  // Gus learns of a committed move a moment later.
  const auto is_move_stored = [&] {
    const auto entries = world_.GetMetadataService().ReadRange({GetCallKey(kCallSettingsPrefix, source)});
    return !entries.empty() &&
           CallSettingsFormat::Decode(entries[0].value, entries[0].key)->moves.contains("gus");
  };
  const bool was_moved = is_move_stored();
  world_.RunFor(2s);
  EXPECT_EQ(is_move_stored(), was_moved);
  EXPECT_EQ(gus.FindLastMessage("moved").at("call_id"), json::value(was_moved ? kSecond : source));
}

TEST_F(BreakoutsTest, RemovalReachesATokenOfABreakout) {
  ScriptedParticipant& eve = JoinAs(Role::kGuest, "eve", 1, kFirst);
  const ScriptedParticipant& gus = JoinAs(Role::kGuest, "gus", 2, kFirst);
  Post(kMain, "/participants/eve/remove");
  EXPECT_THAT(ListCalls("eve"), IsEmpty());
  EXPECT_EQ(WaitForEviction(eve), "removed");
  EXPECT_TRUE(gus.IsInCall());
  EXPECT_EQ(WaitForEviction(JoinAs(Role::kGuest, "eve", 3, kSecond)), "removed");
  Post(kMain, "/participants/eve/readmit");
  for (const CallId& call_id : {kFirst, kSecond}) {
    const ScriptedParticipant& readmitted = JoinAs(Role::kGuest, "eve", 1, call_id);
    EXPECT_TRUE(readmitted.IsInCall()) << call_id << readmitted.FindLastMessage("error");
  }
}

TEST_F(BreakoutsTest, RemovalFollowsAMoveOfATokenOfABreakout) {
  ScriptedParticipant& eve = JoinAs(Role::kGuest, "eve", 1, kFirst);
  Move("eve", kFirst, kSecond);
  Post(kMain, "/participants/eve/remove");
  EXPECT_THAT(ListCalls("eve"), IsEmpty());
  EXPECT_EQ(WaitForEviction(eve), "removed");
}

TEST_F(BreakoutsTest, WithdrawalReachesATokenOfABreakoutUntilItIsLifted) {
  const ScriptedParticipant& eve = JoinAs(Role::kModerator, "eve", 1, kFirst);
  const ScriptedParticipant& gus = JoinAs(Role::kGuest, "gus", 1, kFirst);
  Patch(kMain, "eve", R"({"is_moderator": false})");
  world_.RunFor(50ms);
  EXPECT_FALSE(IsModerator(eve));
  for (const char* identity : {"eve", "gus"}) Patch(kMain, identity, R"({"is_moderator": true})");
  world_.RunFor(50ms);
  EXPECT_TRUE(IsModerator(eve));
  EXPECT_FALSE(IsModerator(gus));
}

TEST_F(BreakoutsTest, WithdrawalReachesABreakoutThatIsJoinedLater) {
  Patch(kMain, "eve", R"({"is_moderator": false, "can_subscribe": false})");
  const ScriptedParticipant& eve = JoinAs(Role::kModerator, "eve", 1, kFirst);
  ASSERT_TRUE(eve.IsInCall());
  EXPECT_FALSE(IsModerator(eve));
  Patch(kMain, "eve", R"({"is_moderator": true})");
  world_.RunFor(50ms);
  EXPECT_TRUE(IsModerator(eve));
}

TEST_F(BreakoutsTest, GrantInABreakoutOutlastsAnEarlierWithdrawal) {
  Patch(kMain, "eve", R"({"is_moderator": false})");
  Patch(kFirst, "eve", R"({"is_moderator": true})");
  EXPECT_TRUE(IsModerator(JoinAs(Role::kGuest, "eve", 1, kFirst)));
  EXPECT_FALSE(IsModerator(JoinAs(Role::kModerator, "eve", 2, kSecond)));
}

TEST_F(BreakoutsTest, LinkOutlastsTheEndOfTheMainCallAndDoesNotProlongIt) {
  Post(kMain, "/end", R"({"ttl_s": 10800})");
  const json::value expiry_time = RequestJson("GET", "/v1/calls/call").at("expires_at_us");
  JoinAs(Role::kGuest, "eve", 1, kFirst).SendMessage(R"({"type": "leave"})");
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("expires_at_us"), expiry_time);
  // Each step is followed by a sweep of the heads.
  for (int step = 0; step < 2; ++step) {
    for (int index = 0; index < kNodeCount; ++index) {
      cluster_.GetControlHost(index).StepWallClock(4h);
      cluster_.GetNodeHost(index).StepWallClock(4h);
    }
    client_host_.StepWallClock(4h);
    world_.RunFor(11min);
  }
  const std::string key = GetCallKey(kCallSettingsPrefix, kMain);
  const CallSettings settings =
      *CallSettingsFormat::Decode(world_.GetMetadataService().ReadRange({key}).at(0).value, key);
  EXPECT_FALSE(settings.end_time);
  EXPECT_TRUE(settings.breakout_links.contains(kFirst));
}

TEST_F(BreakoutsTest, WithdrawalEndsAGrantFromBeforeTheFirstVisit) {
  const ScriptedParticipant& eve = Join("eve", 1);
  Patch(kFirst, "eve", R"({"is_moderator": true})");
  Patch(kMain, "eve", R"({"is_moderator": false})");
  Move("eve", kMain, kFirst);
  EXPECT_THAT(ListCalls("eve"), ElementsAre(kFirst));
  EXPECT_FALSE(IsModerator(eve));
}

TEST_F(BreakoutsTest, RepeatedJoinOfABreakoutWritesNothingInTheMainCall) {
  const auto read_revision = [&] {
    return world_.GetMetadataService().ReadRange({GetCallKey(kCallHeadPrefix, kMain)}).at(0).revision;
  };
  JoinAs(Role::kGuest, "eve", 1, kFirst);
  const Revision revision = read_revision();
  EXPECT_TRUE(JoinAs(Role::kGuest, "eve", 2, kFirst).IsInCall());
  EXPECT_EQ(read_revision(), revision);
}

// The parameter is the time from the request to the crash of its node, in steps of 500 us.
class BreakoutCrashTest : public BreakoutsTest, public testing::WithParamInterface<int> {};

TEST_P(BreakoutCrashTest, RemovalHoldsEverywhereOrNowhereWithoutARepeat) {
  constexpr int kNode = 2;
  ScriptedParticipant& eve = Join("eve", 1);
  Move("eve", kMain, kFirst);
  Move("eve", kFirst, kSecond);
  client_host_.SendHttpRequest(
      cluster_.GetEndpoints().http_addresses.at(kNode),
      {"POST", "/v1/calls/call/participants/eve/remove", "Bearer " + cluster_.GetEndpoints().keys.api_key},
      30s, [](const auto&) {});
  world_.RunFor(GetParam() * 500us);
  cluster_.KillNode(kNode);
  world_.RunFor(8s);
  const bool is_connected = eve.is_open;
  Reconnect(eve, 3, /*uses_join_token=*/true);
  EXPECT_EQ(eve.is_open, is_connected);
}

INSTANTIATE_TEST_SUITE_P(, BreakoutCrashTest, testing::Values(0, 6, 12, 18, 24, 32, 48));

using RegionalBreakoutsTest = BreakoutsFixture<CellTest>;

TEST_F(RegionalBreakoutsTest, RemovalReachesATokenOfABreakoutInAnotherCell) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu"})");
  ScriptedParticipant& eve = Join("eve", kUsNode, kFirst);
  Post(kMain, "/participants/eve/remove");
  EXPECT_THAT(ListIdentities(kFirst), IsEmpty());
  EXPECT_EQ(WaitForEviction(eve), "removed");
  EXPECT_EQ(WaitForEviction(JoinAs(Role::kGuest, "eve", kAsiaNode, kSecond)), "removed");
}

TEST_F(RegionalBreakoutsTest, ChangesCrossCells) {
  for (const auto& [call_id, region] : {std::pair(kMain, "eu"), {kFirst, "us"}})
    RequestJson("POST", "/v1/calls",
                fmt::format(R"({{"call_id": "{}", "home_region": "{}"}})", call_id, region));
  ScriptedParticipant& eve = JoinAs(Role::kGuest, "eve", kAsiaNode);
  ScriptedParticipant& gus = JoinAs(Role::kModerator, "gus", kUsNode);
  for (const char* identity : {"eve", "gus"}) Move(identity, kMain, kFirst);
  world_.RunFor(1s);
  Post(kFirst, "/participants/eve/remove");
  eve.Connect(0, /*uses_join_token=*/true);
  EXPECT_EQ(WaitForEviction(eve), "removed");
  Patch(kMain, "gus", R"({"is_moderator": false})");
  world_.RunFor(200ms);
  EXPECT_FALSE(IsModerator(gus));
  Post(kMain, "/end");
  EXPECT_THAT(ListIdentities(kFirst), IsEmpty());
  EXPECT_EQ(WaitForEviction(gus), "call_ended");
}

TEST_F(RegionalBreakoutsTest, RemovalIsNotConfirmedWhileTheCellOfTheBreakoutIsDown) {
  for (const auto& [call_id, region] : {std::pair(kMain, "eu"), {kFirst, "us"}})
    RequestJson("POST", "/v1/calls",
                fmt::format(R"({{"call_id": "{}", "home_region": "{}"}})", call_id, region));
  JoinAs(Role::kGuest, "eve", 0);
  JoinAs(Role::kGuest, "gus", 0);
  Move("eve", kMain, kFirst);
  cluster_.KillCell(kUsNode / 5);
  Post(kMain, "/participants/eve/remove", "", 503);
  Post(kMain, "/participants/gus/remove");
}

}  // namespace
}  // namespace ronde::tools
