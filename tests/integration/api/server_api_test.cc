#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <regex>

#include "recording/playback/playlist.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/scripted_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;

constexpr std::string_view kRoomSdp =
    "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\nm=video {video} RTP/AVP 97\na=rtpmap:97 H264/90000\n"
    "a=fmtp:97 profile-level-id=42e01f;packetization-mode=1\na=rtcp-fb:* nack pli\n";

std::vector<std::string> ListField(const json::value& objects, std::string_view name) {
  std::vector<std::string> values;
  for (const json::value& object : objects.as_array()) values.emplace_back(object.at(name).as_string());
  return values;
}

class ServerApiTest : public ApiTest {
 protected:
  explicit ServerApiTest(int encoder_slots = 24) : ApiTest(1, encoder_slots) {}

  std::vector<std::string> ListIdentities() {
    return ListField(RequestJson("GET", "/v1/calls/call/participants").at("participants"), "identity");
  }
  std::vector<std::string> ListTimeline() {
    return ListField(RequestJson("GET", "/v1/calls/call/explain").at("timeline"), "type");
  }
  HttpResponse StartWhipSession(const ScriptedParticipant& participant) {
    return SendRequest({"POST", "/v1/whip", "Bearer " + participant.join_token,
                        CreatePublisherSdp(client_host_), "Application/SDP; charset=utf-8"});
  }
  // On every node, with both kinds of token, and without learning anything about the call.
  void ExpectRefusal(ScriptedParticipant& participant, std::string_view reason) {
    participant.pipelined_message = R"({"type": "roster", "offset": 0})";
    for (int index = 0; index < 2 * kNodeCount; ++index) {
      participant.Connect(index % kNodeCount, index >= kNodeCount);
      EXPECT_EQ(WaitForEviction(participant), reason) << index;
      for (const char* type : {"call", "roster"})
        EXPECT_EQ(participant.FindLastMessage(type), nullptr) << index;
    }
    EXPECT_EQ(StartWhipSession(participant).status, 403);
  }
  ScriptedRoom& DialRoom(int node_index) {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, std::string(kRoomSdp));
    EXPECT_EQ(room.Dial(node_index, "call").status, 200);
    room.StartCamera();
    world_.RunFor(1s);
    return room;
  }

  std::deque<ScriptedRoom> rooms_;
};

TEST_F(ServerApiTest, RefusesAWhipOfferOfAnotherContentType) {
  const std::string authorization = "Bearer " + Join("alice", 1).join_token;
  for (const char* content_type : {"", "application/json"})
    EXPECT_EQ(SendRequest({"POST", "/v1/whip", authorization, CreatePublisherSdp(client_host_), content_type})
                  .status,
              415);
}

TEST_F(ServerApiTest, RefusesAWhepOfferThatCanPlayNoneOfTheVideo) {
  DialRoom(0);
  const DtlsContext dtls_context;
  for (const auto& [codec, expected_status] :
       {std::pair(Codec::kAv1, 400), {Codec::kVp8, 201}, {Codec::kH264, 201}, {Codec::kVp9, 400}}) {
    const ClientOffer offer(client_host_, dtls_context,
                            {{MediaKind::kVideo, TrackDirection::kReceive, {codec}}});
    const std::string token = CreateJoinToken(
        {.call_id = "call", .identity = "player", .expiry_time = client_host_.GetWallTime() + 1h},
        cluster_.GetEndpoints().keys.token_key);
    EXPECT_EQ(SendRequest({"POST", "/v1/whep", "Bearer " + token, offer.GetSdp(), "application/sdp"}).status,
              expected_status);
  }
  // The last refusal has left the session of the same identity.
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("participant_count"), 2);
}

TEST_F(ServerApiTest, DocumentDescribesEveryRouteAndResponse) {
  std::set<std::string> routes;
  for (const std::string& route : cluster_.GetNode(0).ListRoutes()) {
    // Without the routes that WHIP and WHEP have only for CORS.
    if (!route.starts_with("OPTIONS ") && route != "GET /v1/whip" && route != "GET /v1/whep")
      routes.insert(route);
  }
  EXPECT_EQ(checker_.ListOperations(), routes);

  RequestJson("GET", "/v1/usage?tenant=acme&from=2100-01-01&to=2100-01-31");
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "ttl_s": 20000})");
  const std::string recording =
      "/v1/recordings/" +
      json::value_to<std::string>(
          RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id"));
  DialRoom(0);
  ScriptedParticipant& bob = Join("bob", 2);
  EXPECT_EQ(StartWhipSession(Join("alice", 1)).status, 201);
  world_.RunFor(1s);
  bob.SendAudioPacket();
  world_.RunFor(3s);
  for (const std::string& target :
       std::vector<std::string>{"/readyz", "/v1/cells", "/v1/node", "/v1/nodes", "/v1/cluster", "/v1/calls",
                                "/v1/calls/call", "/v1/calls/call/participants", "/v1/calls/call/explain",
                                "/v1/calls/call/audio", "/v1/recordings", recording})
    RequestJson("GET", target);
  RequestJson("POST", "/v1/calls/call/data", R"({"payload": "text"})");
  RequestJson("PATCH", "/v1/calls/call", R"({"max_participants": 9})");
  RequestJson("PATCH", "/v1/calls/call/participants/bob", R"({"metadata": "text"})");
  RequestJson("POST", "/v1/calls/call/participants/b/move", R"({"call_id": "other"})");
  RequestJson("POST", "/v1/calls/call/moves", R"({"moves": [{"identity": "c", "call_id": "other"}]})");
  for (const char* action : {"placement", "layout", "participants/a/mute", "participants/a/remove",
                             "participants/a/readmit", "participants/a/admit", "admit", "end"})
    RequestJson("POST", fmt::format("/v1/calls/call/{}", action));
  EXPECT_EQ(RequestJson("GET", recording).at("state"), "stopped");
  const auto download = [&](const std::string& suffix) {
    return SendRequest({"GET", recording + suffix, "Bearer " + cluster_.GetEndpoints().keys.api_key}).body;
  };
  for (const char* target : {"/healthz", "/metrics"})
    SendRequest({"GET", target, "Bearer " + cluster_.GetEndpoints().keys.api_key});
  for (const std::string& uri : ListPlaylistUris(download("/hls/snapshot.m3u8"))) download("/hls/" + uri);
  for (const char* suffix : {"/segments/0", "/tracks", "/tracks/bob", "/hls/live.m3u8", "/hls/init.mp4",
                             "/hls/gaps/1000000/0/0/9000/media.m4s", "/hls/gaps/g-1000-0-0-1/media.m4s",
                             "/hls/segments/s-0-0-0-90/media.m4s", "/hls/segments/0/0/0/90/media.m4s"})
    download(suffix);
  const std::string link(RequestJson("POST", recording + "/links").at("path").as_string());
  std::vector<std::string> uris = ListPlaylistUris(SendRequest({"GET", link}).body);
  uris.insert(uris.end(), {"snapshot.m3u8", "gaps/1000000/0/0/30/media.m4s", "gaps/g-1000-0-0-1/media.m4s",
                           "segments/s-0-0-0-90/media.m4s", "segments/0/0/0/90/media.m4s"});
  for (const std::string& uri : uris) SendRequest({"GET", link.substr(0, link.rfind('/') + 1) + uri});
  RequestJson("POST", recording + "/stop");
  RequestJson("POST", recording + "/verify");
  RequestJson("DELETE", recording);
  const json::value pin = RequestJson("POST", "/v1/sip/pins", R"({"call_id": "call", "digit_count": 6})");
  const std::string pin_path = "/v1/sip/pins/" + json::value_to<std::string>(pin.at("pin"));
  RequestJson("POST", pin_path + "/confirm", R"({"call_id": "call"})");
  RequestJson("POST", "/v1/sip/confirm-pins");
  RequestJson("DELETE", pin_path);
  RequestJson("POST", "/v1/sip/credentials",
              R"({"call_id": "*", "identity": "boardroom", "lifetime_s": 60})");
  cluster_.GetRoomNetwork(0).dial_policy.destinations = {*DialPattern::Parse("*@192.0.2.1")};
  const json::value dial =
      RequestJson("POST", "/v1/calls/other/sip/dial", R"({"uri": "sip:room@192.0.2.1"})");
  const std::string dial_path = "/v1/calls/other/sip/dials/" + json::serialize(dial.at("dial_id"));
  RequestJson("GET", "/v1/calls/other/sip/dials");
  RequestJson("GET", dial_path);
  RequestJson("POST", dial_path + "/cancel");
  cluster_.GetLiveStreamNetwork(0).allowed_servers = {*RtmpServerPattern::Parse("rtmp://192.0.2.1")};
  const json::value stream =
      RequestJson("POST", "/v1/calls/other/streams", R"({"url": "rtmp://192.0.2.1/live/key"})");
  const std::string stream_path = "/v1/calls/other/streams/" + json::serialize(stream.at("stream_id"));
  RequestJson("GET", "/v1/calls/other/streams");
  RequestJson("GET", stream_path);
  RequestJson("DELETE", stream_path);
  RestoreBackup(world_.GetMetadataService().TakeSnapshot());
  CompleteCatalog();
  RequestJson("POST", "/v1/nodes/3/drain");
  RequestJson("POST", "/v1/nodes/4/decommission");
  RequestJson("GET", "/v1/nodes/4/maintenance");
  RequestJson("DELETE", "/v1/nodes/9");

  // The suite `network` has sessions of these with real clients.
  for (const char* route : {"POST /v1/whep", "DELETE /v1/whep/{id}", "DELETE /v1/whip/{id}",
                            "GET /v1/whep/{id}", "GET /v1/whip/{id}"})
    routes.erase(route);
  // CellApiTest checks these in a deployment.
  std::erase_if(routes, [](const std::string& route) { return route.starts_with("POST /v1/cells/"); });
  EXPECT_EQ(checker_.GetSuccessfulOperations(), routes);
}

TEST_F(ServerApiTest, RefusesUnknownQueryParametersAndFields) {
  // Players, WHIP clients and monitoring systems may add parameters of their own.
  const std::regex exempt_pattern("/v1/wh|/v1/playback/|/hls/| /[a-z]+$");
  for (const std::string& operation : checker_.ListOperations()) {
    if (std::regex_search(operation, exempt_pattern)) continue;
    SCOPED_TRACE(operation);
    const std::string method = operation.substr(0, operation.find(' '));
    const std::string path =
        std::regex_replace(operation.substr(method.size() + 1), std::regex(R"(\{\w+\})"), "99");
    const auto expect_refusal = [&](const std::string& target, const std::string& body) {
      EXPECT_THAT(json::serialize(RequestJson(method, target, body, 400)),
                  testing::HasSubstr(body.empty() ? "query parameter" : "field"));
    };
    expect_refusal(path + "?colour=1", "");
    if (method == "GET") continue;
    expect_refusal(path + "?dry_run", "");
    expect_refusal(path, R"({"colour": 1})");
  }
}

TEST_F(ServerApiTest, RefusesBadInputWithStableCodes) {
  const auto get_code = [](const json::value& body) { return body.at_pointer("/error/code"); };
  for (const char* body :
       {"[]", "{", R"({"call_id": "a/b"})", R"({"call_id": 7})", R"({"ttl_s": 60})", R"({"kind": "camera"})"})
    EXPECT_EQ(get_code(RequestJson("POST", "/v1/calls", body, 400)), "invalid_argument");
  for (const char* body : {R"({"kind": "composite"})", R"({"muted": "yes"})"})
    RequestJson("POST", "/v1/calls/call/participants/a/mute", body, 400);
  for (const std::string& identity : {std::string(257, 'a'), std::string("%FF")})
    RequestJson("POST", fmt::format("/v1/calls/call/participants/{}/remove", identity), "", 400);
  for (const char* target : {"/v1/calls?limit=0", "/v1/calls?limit=1001", "/v1/calls?page=2",
                             "/v1/calls?start_after=%2F", "/v1/nodes?start_after=x", "/v1/calls/a%20b"})
    RequestJson("GET", target, "", 400);
  for (const char* target : {"/v1/calls/call", "/v1/calls/call/participants", "/v1/calls/call/explain"})
    EXPECT_EQ(get_code(RequestJson("GET", target, "", 404)), "not_found");
  for (const std::string& operation : checker_.ListOperations()) {
    if (operation.find("/v1/wh") != std::string::npos || operation.ends_with("/readyz") ||
        operation.ends_with("/healthz"))
      continue;
    std::string target = operation.substr(operation.find(' ') + 1);
    std::erase_if(target, [](char character) { return character == '{' || character == '}'; });
    EXPECT_EQ(SendRequest({operation.substr(0, operation.find(' ')), target, "Bearer wrong"}).status, 401)
        << operation;
  }
  world_.GetMetadataService().SetAvailable(false);
  EXPECT_EQ(get_code(RequestJson("POST", "/v1/calls/call/end", "", 503)), "unavailable");
  EXPECT_EQ(RequestJson("GET", "/v1/calls").at("is_complete"), false);
}

TEST_F(ServerApiTest, PagesThroughActiveAndCreatedCallsAndParticipants) {
  for (const char* call_id : {"a", "b", "d", "ended"})
    RequestJson("POST", "/v1/calls", fmt::format(R"({{"call_id": "{}"}})", call_id));
  RequestJson("POST", "/v1/calls/ended/end");
  Join("x", 1, "b");
  for (const char* identity : {"zoë/<b>", "bob", "alice"}) Join(identity, 2);
  world_.RunFor(100ms);
  const json::value first_page = RequestJson("GET", "/v1/calls?limit=2");
  EXPECT_THAT(ListField(first_page.at("calls"), "state"), ElementsAre("created", "active"));
  EXPECT_EQ(first_page.at("next_start_after"), "b");
  const json::value last_page = RequestJson("GET", "/v1/calls?limit=2&start_after=b");
  EXPECT_THAT(ListField(last_page.at("calls"), "call_id"), ElementsAre("call", "d"));
  EXPECT_EQ(last_page.at("next_start_after"), nullptr);
  EXPECT_THAT(ListField(RequestJson("GET", "/v1/calls?search=A").at("calls"), "call_id"),
              ElementsAre("a", "call"));

  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/participants?limit=2").at("next_start_after"), "bob");
  EXPECT_THAT(ListField(RequestJson("GET", "/v1/calls/call/participants?start_after=bob").at("participants"),
                        "identity"),
              ElementsAre("zoë/<b>"));
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/participants/zo%C3%AB%2F%3Cb%3E/remove").at("was_connected"),
            true);
  EXPECT_EQ(RequestJson("GET", "/v1/nodes?limit=2&start_after=1").at("next_start_after"), "3");
  EXPECT_EQ(RequestJson("GET", "/v1/cluster").at_pointer("/load/call_count"), 2);
}

TEST_F(ServerApiTest, RemovalSurvivesFailoverAndRestartOfEveryNode) {
  ScriptedParticipant& bob = Join("bob", 0);
  const int controller_index = FindController();
  api_node_index_ = (controller_index + 1) % kNodeCount;
  ScriptedParticipant& alice = Join("alice", api_node_index_);
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/participants/bob/remove").at("was_connected"), true);
  EXPECT_EQ(WaitForEviction(bob), "removed");
  ExpectRefusal(bob, "removed");

  EXPECT_TRUE(cluster_.RestartNode(controller_index, EventDisk::kEmpty));
  EXPECT_TRUE(cluster_.WaitUntilReady());
  ExpectRefusal(bob, "removed");
  EXPECT_TRUE(alice.IsInCall());
  EXPECT_THAT(ListIdentities(), ElementsAre("alice"));

  RestartAllNodes();
  events_.clear();
  ExpectRefusal(bob, "removed");
  world_.RunFor(1s);
  // Alice's session has outlasted the nodes.
  EXPECT_THAT(ListField(json::array(events_.begin(), events_.end()), "type"), ElementsAre("call.recovered"));
  RequestJson("POST", "/v1/calls/call/participants/bob/readmit");
  Join("bob", api_node_index_);
}

TEST_F(ServerApiTest, EndedCallStaysEndedUntilItIsCreatedAgain) {
  ScriptedParticipant& alice = Join("alice", 1);
  ScriptedRoom& room = DialRoom(2);
  EXPECT_EQ(RequestJson("POST", "/v1/calls/call/end").at("state"), "ended");
  EXPECT_EQ(WaitForEviction(alice), "call_ended");
  world_.RunFor(100ms);
  EXPECT_EQ(room.CountRequests("BYE"), 1);

  RestartAllNodes();
  ScriptedParticipant& late =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "late");
  ExpectRefusal(late, "call_ended");
  EXPECT_EQ(room.Dial(3, "call").status, 403);
  EXPECT_THAT(RequestJson("GET", "/v1/calls").at("calls").as_array(), IsEmpty());

  RequestJson("POST", "/v1/calls", R"({"call_id": "call"})");
  Join("late", 3);
  alice.Connect(4);
  EXPECT_EQ(WaitForEviction(alice), "call_ended");
}

TEST_F(ServerApiTest, RoomThatIsRemovedWhileItsNodeIsDownIsHungUpByItsStandby) {
  ScriptedRoom& room = DialRoom(2);
  const std::string identity = ListIdentities().at(0);
  cluster_.KillNode(2);
  RequestJson("POST", fmt::format("/v1/calls/call/participants/{}/remove", identity));
  const size_t frame_count = room.frames.size();
  world_.RunFor(5s);
  EXPECT_EQ(room.CountRequests("BYE"), 1);
  EXPECT_EQ(room.frames.size(), frame_count);
  EXPECT_THAT(ListIdentities(), IsEmpty());
}

TEST_F(ServerApiTest, RemovalFailsAndNamesEdgeThatHasNotAppliedIt) {
  Join("alice", 0);
  api_node_index_ = FindController();
  const int edge_index = (api_node_index_ + 1) % kNodeCount;
  ScriptedParticipant& bob = Join("bob", edge_index);
  world_.RunFor(100ms);
  // Without the monitors, the edge is not revoked.
  for (int index = 0; index < 5; ++index) cluster_.SetControlHostPaused(index, true);
  world_.GetMetadataService().SetAvailable(true);
  cluster_.SetNodePaused(edge_index, true);
  EXPECT_THAT(json::serialize(RequestJson("POST", "/v1/calls/call/participants/bob/remove", "", 503)),
              HasSubstr(fmt::format("node_ids=[{}]", edge_index)));
  cluster_.SetNodePaused(edge_index, false);
  EXPECT_EQ(WaitForEviction(bob), "removed");
}

TEST_F(ServerApiTest, MuteIsEnforcedOnEveryNodeUntilItIsLifted) {
  ScriptedParticipant& alice = Join("alice", 1);
  DialRoom(2);
  const auto set_muted = [&](bool is_muted) {
    for (const std::string& identity : ListIdentities()) {
      for (const char* kind : {"microphone", "camera"})
        RequestJson("POST", fmt::format("/v1/calls/call/participants/{}/mute", identity),
                    fmt::format(R"({{"kind": "{}", "muted": {}}})", kind, is_muted));
    }
  };
  const auto count_sources = [&] {
    world_.RunFor(500ms);
    const json::value page = RequestJson("GET", "/v1/calls/call/participants");
    return page.at_pointer("/participants/0/sources").as_array().size() +
           page.at_pointer("/participants/1/sources").as_array().size();
  };
  set_muted(true);
  EXPECT_EQ(count_sources(), 0);
  alice.SendMessage(R"({"type": "source", "kind": "microphone", "enabled": true})");
  EXPECT_EQ(count_sources(), 0);
  alice.Connect(3);
  EXPECT_EQ(count_sources(), 0);
  EXPECT_EQ(alice.FindLastMessage("muted").at("kinds"), json::parse(R"(["microphone", "camera"])"));
  set_muted(false);
  EXPECT_EQ(count_sources(), 4);
  EXPECT_EQ(alice.FindLastMessage("muted").at("kinds"), json::array());
}

TEST_F(ServerApiTest, ExplainsDeliveryLateTilesAndFailover) {
  DialRoom(0);
  Join("silent", 1);
  world_.RunFor(2s);
  const json::value explanation = RequestJson("GET", "/v1/calls/call/explain");
  const json::value& encoder_node = explanation.at_pointer("/renditions/0/node_id");
  EXPECT_EQ(explanation.at_pointer("/subscribers/1/slots/0/mode"), "transcode") << explanation;
  EXPECT_EQ(explanation.at_pointer("/subscribers/1/slots/0/stream/origin_node"), encoder_node);
  EXPECT_EQ(explanation.at_pointer("/subscribers/0/slots/0/source_identity"),
            explanation.at_pointer("/subscribers/1/identity"));

  DialRoom(1).host.Pause();
  world_.RunFor(2s);
  EXPECT_THAT(ListTimeline(), Contains("tile_late"));

  api_node_index_ = (encoder_node.to_number<int>() + 2) % kNodeCount;
  cluster_.KillNode(encoder_node.to_number<int>());
  world_.RunFor(4s);
  EXPECT_THAT(ListTimeline(), IsSupersetOf({"node_failed", "rendition_moved"}));
}

TEST_F(ServerApiTest, ExplainsTheFailureOfANodeThatOnlyEncodes) {
  api_node_index_ = RequestJson("POST", "/v1/calls/call/placement").at("node_id").to_number<int>();
  const int encoder_index = (api_node_index_ + 1) % kNodeCount;
  ScriptedParticipant& alice = participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "");
  alice.join_token = CreateJoinToken({.call_id = "call",
                                      .identity = "alice",
                                      .encoder_node = NodeId(encoder_index),
                                      .expiry_time = client_host_.GetWallTime() + 1h},
                                     cluster_.GetEndpoints().keys.token_key);
  alice.Connect(api_node_index_);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(3s);
  ASSERT_EQ(FindController(), api_node_index_);
  ASSERT_EQ(RequestJson("GET", "/v1/calls/call").at("composite_node"), encoder_index);

  cluster_.KillNode(encoder_index);
  world_.RunFor(3s);
  EXPECT_THAT(ListTimeline(), IsSupersetOf({"node_failed", "rendition_moved"}));
}

class ServerApiWithoutSlotsTest : public ServerApiTest {
 protected:
  ServerApiWithoutSlotsTest() : ServerApiTest(0) {}
};

TEST_F(ServerApiWithoutSlotsTest, TimelineKeepsDowngradeAcrossControllerFailover) {
  Join("alice", 0);
  const int controller_index = FindController();
  api_node_index_ = (controller_index + 1) % kNodeCount;
  Join("carol", api_node_index_);
  Join("bob", api_node_index_).SendMessage(R"({"type": "view", "view": {"layout": "composite"}})");
  world_.RunFor(3s);
  EXPECT_THAT(json::serialize(RequestJson("GET", "/v1/calls/call/explain").at("timeline")),
              HasSubstr("encoder_budget_exhausted"));
  const json::value events = RequestJson("GET", "/v1/calls/call/explain").at("timeline");
  cluster_.KillNode(controller_index);
  EXPECT_EQ(RequestJson("GET", "/v1/nodes").at("unreachable_nodes"), json::array{controller_index});
  world_.RunFor(3s);
  const json::value later_events = RequestJson("GET", "/v1/calls/call/explain").at("timeline");
  EXPECT_THAT(ListField(later_events, "type"), Contains("controller_moved"));
  const auto downgrade = std::ranges::find_if(events.as_array(), [](const json::value& event) {
    return event.at("type") == "downgraded" && event.at("identity") == "bob" &&
           event.at("source") == "composite";
  });
  ASSERT_NE(downgrade, events.as_array().end());
  EXPECT_THAT(later_events.as_array(), Contains(*downgrade));
}

using CallHistoryTest = ApiTest;

TEST_F(CallHistoryTest, OutlastsCrashOfAllNodes) {
  ScriptedParticipant& alice = Join("alice", 0);
  alice.Connect(1);
  world_.RunFor(1s);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(15s);
  const boost::json::value explanation = RequestJson("GET", "/v1/calls/call/explain");
  ASSERT_FALSE(explanation.at("timeline").as_array().empty());
  RestartAllNodes(EventDisk::kKept);
  world_.RunFor(1s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/explain"), explanation);
}

TEST_F(CallHistoryTest, OutlastsReplacementOfEachDiskAfterCrashOfAllNodes) {
  ScriptedParticipant& alice = Join("alice", 0);
  alice.Connect(1);
  world_.RunFor(1s);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(15s);
  const boost::json::value explanation = RequestJson("GET", "/v1/calls/call/explain");
  ASSERT_FALSE(explanation.at("timeline").as_array().empty());
  RestartAllNodes(EventDisk::kKept);
  for (int index = 0; index < kNodeCount; ++index) {
    world_.RunFor(3s);
    cluster_.KillNode(index);
    world_.RunFor(3s);
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kEmpty));
  }
  world_.RunFor(3s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call/explain"), explanation);
}

}  // namespace
}  // namespace ronde::tools
