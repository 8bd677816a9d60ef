// Dial-out.

#include <boost/json/serialize.hpp>

#include "call/protocol/controller_link.h"
#include "server/node/node_incarnation.h"
#include "tests/integration/calls/host_controls_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SipDialTest : public ApiTest {
 protected:
  explicit SipDialTest(uint64_t seed = 1) : ApiTest(seed) {
    ChangePolicy([](DialPolicy& policy) { policy.destinations = {*DialPattern::Parse("room*@0.0.0.0/0")}; });
  }

  void ChangePolicy(const std::function<void(DialPolicy&)>& change) {
    for (int index = 0; index < kNodeCount; ++index) change(cluster_.GetRoomNetwork(index).dial_policy);
  }
  // Another node's BYE may precede the ACK, and a room may ignore that one.
  void ObserveByeAfterAck() {
    room_.edit_dialog_response = [this](const SipMessage& request, SipMessage&) {
      has_bye_after_ack_ |= request.method == "BYE" && room_.ack_count > 0;
    };
  }
  bool has_bye_after_ack_ = false;

  // A call that only rings has no description that names it.
  int SelectCallController() {
    int node_index = 0;
    while (cluster_.FindIncarnation(node_index) == nullptr) ++node_index;
    return static_cast<int>(
        SelectController(cluster_.FindIncarnation(node_index)->GetEdge().GetContext().membership, "call").id);
  }
  static std::string GetUri(const ScriptedRoom& room, std::string_view user = "room") {
    return fmt::format("sip:{}@{}", user, room.host.GetAddress(0).FormatIp());
  }
  json::value PostDial(const std::string& uri, json::object fields = {}, int expected_status = 200) {
    fields["uri"] = uri;
    return RequestJson("POST", "/v1/calls/call/sip/dial", json::serialize(fields), expected_status);
  }
  void StartDial(json::object fields = {}) {
    dial_path_ = "/v1/calls/call/sip/dials/" +
                 json::serialize(PostDial(GetUri(room_), std::move(fields)).at("dial_id"));
  }
  json::value WaitForState(const char* state, TimeDelta timeout = 5s) {
    const Timestamp deadline = world_.GetNow() + timeout;
    json::value dial;
    do {
      world_.RunFor(50ms);
      dial = RequestJson("GET", dial_path_);
    } while (dial.at("state") != state && world_.GetNow() < deadline);
    EXPECT_EQ(dial.at("state"), state) << dial;
    return dial;
  }
  // Returns the dialling node.
  int StartRinging(json::object fields = {}) {
    StartDial(std::move(fields));
    const int node_index = WaitForState("ringing").at("node_id").to_number<int>();
    while (api_node_index_ == node_index || api_node_index_ == SelectCallController()) ++api_node_index_;
    return node_index;
  }
  // Returns the states of dials and the types of the participants' events.
  std::vector<std::string> ListEvents() {
    world_.RunFor(3s);
    std::vector<std::string> names;
    for (const json::value& event : events_) {
      const std::string type(event.at("type").as_string());
      if (type == "dial.updated") names.emplace_back(event.at("dial").at("state").as_string());
      if (type.starts_with("participant.")) names.push_back(type);
    }
    return names;
  }
  size_t CountCalls() const {
    return std::ranges::count_if(room_.requests, [](const SipMessage& request) {
      return request.method == "INVITE" && request.to.tag.empty();
    });
  }
  bool WaitForVideo() {
    room_.frames.clear();
    return world_.RunUntil([&] { return room_.CountKeyframes() > 0; }, 5s);
  }
  bool IsReceivingVideo() {
    room_.frames.clear();
    world_.RunFor(1s);
    return std::ranges::count(room_.frames, Codec::kH264,
                              [](const ReceivedFrame& received) { return received.frame->codec; }) >= 10;
  }

  ScriptedRoom room_{world_, cluster_, CreateSdp()};
  std::string dial_path_;
};

TEST_F(SipDialTest, AnsweredRoomJoinsAndSurvivesACrashAndADrain) {
  const int owner = StartRinging({{"identity", "boardroom"}, {"name", "Board"}});
  world_.RunFor(40s);
  RequestJson("GET", "/v1/calls/call", "", 404);
  room_.RespondToCall(200);
  room_.StartCamera();
  const json::value dial = WaitForState("answered");
  ASSERT_TRUE(WaitForVideo());
  const json::value participant = RequestJson("GET", "/v1/calls/call/participants").at("participants").at(0);
  EXPECT_EQ(participant.at("participant_id"), dial.at("dial_id"));
  EXPECT_EQ(participant.at("name"), "Board");
  RequestJson("POST", dial_path_ + "/cancel", "", 409);

  cluster_.KillNode(owner);
  ASSERT_TRUE(world_.RunUntil([&] { return room_.CountRequests("INVITE") == 2; }, 5s));
  EXPECT_TRUE(WaitForVideo());
  cluster_.DrainNode(std::stoi(std::string(room_.requests.back().FindHeader(kNodeIdHeader))));
  ASSERT_TRUE(world_.RunUntil([&] { return room_.CountRequests("INVITE") == 3; }, 5s));
  EXPECT_TRUE(WaitForVideo());
  // The drained node has relayed the re-INVITE.
  const SipUri& contact = room_.dialog.remote_target;
  room_.dialog.next_hop.address = *SocketAddress::FromIp(contact.host, contact.port);
  EXPECT_EQ(room_.SendRequest(room_.CreateRequest("BYE")).status, 200);
  EXPECT_THAT(ListEvents(), ElementsAre("queued", "dialling", "ringing", "answered", "participant.joined",
                                        "participant.left"));
  EXPECT_EQ(CountCalls(), 1);
}

TEST_F(SipDialTest, RefusesUnlistedAndMalformedDestinations) {
  const auto get_refusal = [&](const std::string& uri, int status, json::object fields = {}) {
    return json::serialize(PostDial(uri, std::move(fields), status));
  };
  EXPECT_THAT(get_refusal(GetUri(room_, "other"), 403), HasSubstr("sip_dial_destinations"));
  EXPECT_THAT(get_refusal(GetUri(room_) + ";maddr=10.0.0.1", 400), HasSubstr("only the parameters"));
  EXPECT_THAT(get_refusal("room@example.com", 400), HasSubstr("must start with sip:"));
  EXPECT_THAT(get_refusal(GetUri(room_), 400, {{"ring_timeout_s", 0}}), HasSubstr("from 5 to 180"));
  ChangePolicy([](DialPolicy& policy) { policy.destinations = {*DialPattern::Parse("*@example.com")}; });
  EXPECT_THAT(get_refusal("sip:room@example.com", 400), HasSubstr("needs a sip_outbound_proxy"));
  ChangePolicy([](DialPolicy& policy) { policy = {}; });
  get_refusal(GetUri(room_), 403);
  RequestJson("GET", "/v1/calls/call/sip/dials/7", "", 404);
  RequestJson("POST", "/v1/calls/call/sip/dials/7/cancel", "", 404);
  EXPECT_TRUE(ListEvents().empty());
  EXPECT_TRUE(room_.requests.empty());
}

TEST_F(SipDialTest, RepeatedRequestRingsOnceAlsoAfterItsEnd) {
  const json::object fields = {{"idempotency_key", "key"}};
  StartRinging(fields);
  const std::string first_path = dial_path_;
  StartDial(fields);
  EXPECT_THAT(json::serialize(PostDial(GetUri(room_), {}, 409)), HasSubstr("already calling"));
  EXPECT_THAT(json::serialize(PostDial(GetUri(room_, "room2"), fields, 409)), HasSubstr("other fields"));
  room_.RespondToCall(486);
  EXPECT_EQ(WaitForState("busy").at("sip_status"), 486);
  cluster_.KillNode(SelectCallController());
  world_.RunFor(3min);
  StartDial(fields);
  EXPECT_EQ(dial_path_, first_path);
  EXPECT_THAT(ListEvents(), ElementsAre("queued", "dialling", "ringing", "busy"));
  EXPECT_EQ(CountCalls(), 1);
}

TEST_F(SipDialTest, CancellationTimeoutAndEndOfTheCallStopTheRinging) {
  StartRinging();
  EXPECT_EQ(RequestJson("POST", dial_path_ + "/cancel").at("state"), "cancelled");
  world_.RunFor(100ms);
  EXPECT_EQ(room_.CountRequests("CANCEL"), 1);
  StartRinging({{"ring_timeout_s", 5}});
  WaitForState("no_answer", 6s);
  EXPECT_EQ(room_.CountRequests("CANCEL"), 2);
  StartRinging();
  RequestJson("POST", "/v1/calls/call/end");
  EXPECT_EQ(WaitForState("cancelled").at("reason"), "the call has ended");
  EXPECT_EQ(room_.CountRequests("CANCEL"), 3);
  PostDial(GetUri(room_), {}, 409);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/sip/dials").at("dials").as_array().size(), 3);
}

TEST_F(SipDialTest, AnswerThatCrossesACancellationGetsABye) {
  StartRinging();
  room_.ignores_cancel = true;
  RequestJson("POST", dial_path_ + "/cancel");
  room_.RespondToCall(200);
  EXPECT_THAT(ListEvents(), ElementsAre("queued", "dialling", "ringing", "cancelled"));
  EXPECT_EQ(room_.CountRequests("BYE"), 1);
}

TEST_F(SipDialTest, SecondDeviceThatAnswersGetsABye) {
  StartRinging();
  room_.RespondToCall(200);
  world_.RunFor(100ms);
  room_.RespondToCall(200, [](SipMessage& response) { response.to.tag = "second"; });
  EXPECT_THAT(ListEvents(), ElementsAre("queued", "dialling", "ringing", "answered", "participant.joined"));
  ASSERT_EQ(room_.CountRequests("BYE"), 1);
  EXPECT_EQ(std::ranges::find(room_.requests, "BYE", &SipMessage::method)->to.tag, "second");
}

TEST_F(SipDialTest, FollowsARedirectOnlyToAListedDestination) {
  ScriptedRoom other(world_, cluster_, CreateSdp());
  StartRinging();
  room_.RespondToCall(302, [&](SipMessage& response) { response.contact = {GetUri(other, "unlisted")}; });
  EXPECT_THAT(json::serialize(WaitForState("failed").at("reason")), HasSubstr("sip_dial_destinations"));
  EXPECT_TRUE(other.requests.empty());
  StartRinging();
  room_.RespondToCall(302, [&](SipMessage& response) { response.contact = {GetUri(other)}; });
  ASSERT_TRUE(world_.RunUntil([&] { return !other.requests.empty(); }, 1s));
  other.RespondToCall(200);
  WaitForState("answered");
}

TEST_F(SipDialTest, AnswersOnlyAChallengeOfItsRealmFromATrunkAndOnlyOnce) {
  ChangePolicy([](DialPolicy& policy) {
    policy.realm = "trunk";
    policy.credentials = {"ronde", "secret"};
  });
  const auto send_challenge = [&](std::string_view realm) {
    room_.RespondToCall(401, [&](SipMessage& response) {
      response.AddHeader("WWW-Authenticate", fmt::format(R"(Digest realm="{}", nonce="1")", realm));
    });
    world_.RunFor(100ms);
  };
  StartRinging();
  send_challenge("other");
  EXPECT_THAT(json::serialize(WaitForState("failed").at("reason")), HasSubstr("not sip_dial_realm"));
  EXPECT_EQ(CountCalls(), 1);
  StartRinging();
  send_challenge("trunk");
  EXPECT_THAT(json::serialize(WaitForState("failed").at("reason")), HasSubstr("nor in sip_trunk_addresses"));
  EXPECT_EQ(CountCalls(), 2);
  ChangePolicy([&](DialPolicy& policy) { policy.authorized_peers = {{room_.host.GetAddress(0)}}; });
  StartRinging();
  send_challenge("trunk");
  EXPECT_EQ(room_.requests.back().digests.at(0).at("username"), "ronde");
  send_challenge("trunk");
  EXPECT_THAT(json::serialize(WaitForState("failed").at("reason")), HasSubstr("refused sip_dial_username"));
  EXPECT_EQ(CountCalls(), 4);
}

TEST_F(SipDialTest, ReportsADestinationThatDoesNotRespond) {
  room_.admitted_node = SocketAddress();
  StartDial();
  const json::value dial = WaitForState("failed", 35s);
  EXPECT_EQ(dial.at("reason"), "the destination or the proxy did not respond");
  EXPECT_EQ(dial.at("sip_status"), nullptr);
}

TEST_F(SipDialTest, CrashOfTheDiallingNodeIsUnknownAndAnotherNodeStopsTheRinging) {
  cluster_.KillNode(StartRinging());
  WaitForState("unknown");
  world_.RunFor(20s);
  ASSERT_EQ(room_.CountRequests("CANCEL"), 1);
  EXPECT_EQ(std::ranges::find(room_.requests, "CANCEL", &SipMessage::method)->branch,
            room_.requests.front().branch);
  EXPECT_EQ(CountCalls(), 1);
}

TEST_F(SipDialTest, RoomThatAnswersWhileTheDiallingNodeIsPausedGetsABye) {
  ObserveByeAfterAck();
  room_.ignores_cancel = true;
  const int owner = StartRinging();
  cluster_.SetNodePaused(owner, true);
  room_.RespondToCall(200);
  WaitForState("unknown");
  cluster_.SetNodePaused(owner, false);
  EXPECT_TRUE(world_.RunUntil([&] { return has_bye_after_ack_; }, 10s));
  EXPECT_THAT(ListEvents(), ElementsAre("queued", "dialling", "ringing", "unknown"));
}

TEST_F(SipDialTest, RepeatsTheInviteWithTheIntervalOfA422) {
  const auto refuse_interval = [&](const char* seconds) {
    room_.RespondToCall(422, [&](SipMessage& response) { response.AddHeader("Min-SE", seconds); });
    world_.RunFor(100ms);
  };
  StartRinging();
  refuse_interval("600");
  refuse_interval("600");
  EXPECT_EQ(WaitForState("failed").at("sip_status"), 422);
  EXPECT_EQ(CountCalls(), 2);

  const int owner = StartRinging();
  refuse_interval("600");
  refuse_interval("1800");
  EXPECT_EQ(room_.requests.back().min_session_seconds, 1800);
  EXPECT_EQ(room_.requests.back().session_expires.value().seconds, 1800);
  room_.RespondToCall(200);
  room_.StartCamera();
  WaitForState("answered");

  // The re-INVITE of a takeover may pass another proxy.
  room_.min_session_seconds = 3600;
  cluster_.KillNode(owner);
  world_.RunFor(15s);
  EXPECT_TRUE(IsReceivingVideo());
  EXPECT_EQ(room_.CountRequests("INVITE") - CountCalls(), 2);
  EXPECT_EQ(room_.CountRequests("BYE"), 0);
}

TEST_F(SipDialTest, TakesTheAnswerFromA183OfTheDialogThatIsConfirmed) {
  for (const char* early_tag : {"other-device", "room-tag"}) {
    StartRinging();
    room_.RespondToCall(183, [&](SipMessage& response) {
      response.to.tag = early_tag;
      response.SetBody(kSdpContentType, room_.FormatSdp());
    });
    world_.RunFor(100ms);
    room_.RespondToCall(200, [](SipMessage& response) { response.content_type = response.body = ""; });
    WaitForState(early_tag == std::string_view("room-tag") ? "answered" : "failed");
  }
  room_.StartCamera();
  EXPECT_TRUE(WaitForVideo());
  EXPECT_EQ(room_.CountRequests("BYE"), 1);
}

TEST_F(SipDialTest, AnswersTheRequestsOfAnEarlyDialog) {
  StartRinging();
  const SipMessage& invite = room_.requests.front();
  const SipPeer node{SipProtocol::kUdp, *SocketAddress::FromIp(invite.contact->host, invite.contact->port)};
  room_.dialog = SipDialog::CreateForCallee(invite, node, "room-tag");
  const SipMessage response = room_.SendRequest(room_.CreateRequest("UPDATE"));
  EXPECT_EQ(response.status, 200);
  EXPECT_TRUE(response.contact);
  SipMessage offer = room_.CreateRequest("UPDATE");
  offer.SetBody(kSdpContentType, room_.FormatSdp());
  EXPECT_EQ(room_.SendRequest(offer).status, 491);
  for (const auto& [method, expected_status] : {std::pair("INFO", 200), {"OPTIONS", 200}, {"NOTIFY", 405}})
    EXPECT_EQ(room_.SendRequest(room_.CreateRequest(method)).status, expected_status) << method;
  room_.dialog.remote.tag = "unknown";
  EXPECT_EQ(room_.SendRequest(room_.CreateRequest("UPDATE")).status, 481);
  room_.RespondToCall(200);
  WaitForState("answered");
}

TEST_F(SipDialTest, CallerWaitsLongerThanACalleeAfterGlare) {
  StartRinging();
  room_.RespondToCall(200, [](SipMessage& response) { response.session_expires = {90, "uac"}; });
  room_.StartCamera();
  room_.reinvite_status = 491;
  ASSERT_TRUE(world_.RunUntil([&] { return room_.CountRequests("INVITE") == 2; }, 50s));
  world_.RunFor(2100ms);
  EXPECT_EQ(room_.CountRequests("INVITE"), 2);
  world_.RunFor(1900ms);
  EXPECT_EQ(room_.CountRequests("INVITE"), 3);
}

TEST_F(SipDialTest, DrainEndsADialThatKeepsRinging) {
  cluster_.DrainNode(StartRinging());
  EXPECT_EQ(WaitForState("failed", 12s).at("reason"), "the node is stopping");
  EXPECT_EQ(room_.CountRequests("CANCEL"), 1);
}

TEST_F(SipDialTest, RestoreDoesNotRepeatADialOfTheBackup) {
  std::optional<simulation::SimulatedMetadataService::Snapshot> backup;
  Timer timer(client_host_, [&] {
    if (!backup && !world_.GetMetadataService().ReadRange({GetDialPrefix("call"), true}).empty())
      backup = world_.GetMetadataService().TakeSnapshot();
  });
  timer.StartPeriodic(100us);
  StartRinging();
  timer.Stop();
  room_.RespondToCall(603);
  WaitForState("declined");
  RestoreBackup(backup.value());
  EXPECT_EQ(WaitForState("unknown", 15s).at("node_id"), nullptr);
  EXPECT_EQ(CountCalls(), 1);
}

TEST_F(SipDialTest, RoomPassesTheLockAndReturnsFromABreakout) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": true, "is_locked": true})");
  StartRinging({{"identity", "room"}});
  room_.RespondToCall(200);
  room_.StartCamera();
  ASSERT_TRUE(WaitForVideo());
  for (const auto& [source, destination] :
       {std::pair("call", "call.breakout-1"), {"call.breakout-1", "call"}}) {
    RequestJson("POST", fmt::format("/v1/calls/{}/moves", source),
                fmt::format(R"({{"moves": [{{"identity": "room", "call_id": "{}"}}]}})", destination));
    world_.RunFor(2s);
    EXPECT_EQ(RequestJson("GET", fmt::format("/v1/calls/{}", destination)).at("participant_count"), 1);
  }
  EXPECT_EQ(room_.CountRequests("BYE"), 0);
}

using SipModeratorDialTest = HostControlsFixture<SipDialTest>;

TEST_F(SipModeratorDialTest, OnlyAModeratorDialsAndCancels) {
  ScriptedParticipant& host = JoinAs(Role::kModerator, "host", 1);
  ScriptedParticipant& guest = JoinAs(Role::kGuest, "guest", 2);
  const auto send_action = [&](ScriptedParticipant& sender, const char* action, const json::object& body) {
    return SendAndWait(sender, {{"type", "moderate"}, {"action", action}, {"body", body}});
  };
  EXPECT_EQ(send_action(guest, "dial", {{"uri", GetUri(room_)}}), "permission_denied");
  EXPECT_EQ(send_action(host, "dial", {{"uri", GetUri(room_, "unlisted")}}), "permission_denied");
  EXPECT_EQ(send_action(host, "dial", {{"uri", GetUri(room_)}, {"identity", "guest"}}), "permission_denied");
  EXPECT_EQ(send_action(host, "get_dial", {{"dial_id", "../../.."}}), "invalid_argument");
  ASSERT_EQ(send_action(host, "dial", {{"uri", GetUri(room_)}}), "done");
  const json::object dial = {{"dial_id", host.FindLastMessage("done").at("result").at("dial_id")}};
  world_.RunFor(1s);
  ASSERT_EQ(send_action(host, "get_dial", dial), "done");
  EXPECT_EQ(host.FindLastMessage("done").at("result").at("state"), "ringing");
  EXPECT_EQ(send_action(guest, "cancel_dial", dial), "permission_denied");
  EXPECT_EQ(send_action(host, "cancel_dial", dial), "done");
  world_.RunFor(1s);
  EXPECT_EQ(CountCalls(), 1);
  EXPECT_EQ(room_.CountRequests("CANCEL"), 1);
}

// The parameters are the time from the room's 200 to the fault, in milliseconds, and whether that is a pause.
class SipAnswerFaultTest : public SipDialTest, public ::testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(SipAnswerFaultTest, AcknowledgedRoomJoinsOrGetsABye) {
  const auto [delay, is_pause] = GetParam();
  ObserveByeAfterAck();
  room_.ignores_cancel = true;
  const int owner = StartRinging();
  world_.GetNetwork().SetDefaultConditions({.delay = 1ms});
  room_.RespondToCall(200);
  room_.StartCamera();
  world_.RunFor(delay * 1ms);
  is_pause ? cluster_.SetNodePaused(owner, true) : cluster_.KillNode(owner);
  world_.RunFor(3s);
  if (is_pause) cluster_.SetNodePaused(owner, false);
  world_.RunFor(10s);
  const json::value state = RequestJson("GET", dial_path_).at("state");
  RecordProperty("state", json::serialize(state));
  if (state == "answered") {
    EXPECT_GT(room_.ack_count, 0);
    EXPECT_EQ(room_.CountRequests("BYE"), 0);
    EXPECT_TRUE(IsReceivingVideo());
  } else {
    EXPECT_EQ(state, "unknown");
    EXPECT_EQ(room_.ack_count > 0, is_pause);
    EXPECT_EQ(has_bye_after_ack_, is_pause);
    EXPECT_GT(room_.CountRequests("BYE"), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, SipAnswerFaultTest,
                         ::testing::Combine(::testing::Range(0, 10), ::testing::Bool()));

class SipDialFaultTest : public SipDialTest, public ::testing::WithParamInterface<int> {
 protected:
  SipDialFaultTest() : SipDialTest(GetParam()) {}
};

// The application repeats its request, and the room answers after 300 ms, while two nodes fail.
TEST_P(SipDialFaultTest, RingsAtMostOnceAndReportsWhatTheRoomSaw) {
  const int controller = SelectCallController();
  api_node_index_ = (controller + 1) % kNodeCount;
  const bool is_pause = GetParam() % 2 == 0;
  const auto fail_node = [&](int node_index) {
    if (node_index == api_node_index_ || cluster_.FindIncarnation(node_index) == nullptr) return;
    if (!is_pause) return cluster_.KillNode(node_index);
    cluster_.SetNodePaused(node_index, true);
    client_host_.ScheduleTask(world_.GetNow() + 2s, [=, this] { cluster_.SetNodePaused(node_index, false); });
  };
  // Half of the faults fall among the first commits.
  const TimeDelta fault_delay(client_host_.GenerateRandom() % (GetParam() % 4 < 2 ? 20'000 : 400'000));
  client_host_.ScheduleTask(world_.GetNow() + fault_delay, [&] {
    fail_node(controller);
    if (GetParam() % 3 == 0) return;
    for (const MetadataEntry& entry : world_.GetMetadataService().ReadRange({GetDialPrefix("call"), true})) {
      const std::optional<NodeIdentity> owner = DialFormat::Decode(entry.value, entry.key)->owner;
      if (owner && owner->id != NodeId(controller)) fail_node(static_cast<int>(owner->id));
    }
  });
  Timer answer_timer(room_.host, [&] { room_.RespondToCall(200); });
  room_.select_status = [&](const SipMessage& request) {
    if (request.method == "CANCEL") answer_timer.Stop();
    if (request.method == "INVITE" && request.to.tag.empty()) answer_timer.StartAfter(300ms);
    return 200;
  };
  const json::object fields = {{"idempotency_key", "key"}};
  StartDial(fields);
  world_.RunFor(3s);
  StartDial(fields);
  world_.RunFor(15s);
  const json::value dials = RequestJson("GET", "/v1/calls/call/sip/dials").at("dials");
  ASSERT_EQ(dials.as_array().size(), 1);
  const json::value& state = dials.at(0).at("state");
  RecordProperty("state", json::serialize(state));
  const bool has_joined = std::ranges::count(ListEvents(), "participant.joined") == 1;
  EXPECT_LE(CountCalls(), 1);
  EXPECT_EQ(has_joined, state == "answered");
  if (state == "answered") {
    EXPECT_EQ(room_.CountRequests("BYE"), 0);
    room_.StartCamera();
    EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 1);
  } else {
    EXPECT_EQ(state, "unknown") << dials;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SipDialFaultTest, ::testing::Range(1, 13));

}  // namespace
}  // namespace ronde::tools
