// What a client can do before it joins, and without the grant to publish.

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

class LobbyTest : public ApiTest {
 protected:
  std::string CreateToken(const std::string& identity, bool can_publish = true) {
    return CreateJoinToken(
        {.call_id = "call",
         .identity = identity,
         .name = "Name",
         .expiry_time = client_host_.GetWallTime() + 1h,
         .permissions = can_publish ? kDefaultPermissions : kDefaultPermissions - kPublishPermissions},
        cluster_.GetEndpoints().keys.token_key);
  }

  // Returns the only message before the node closes the connection.
  json::value FetchPreview(const std::string& token) {
    std::unique_ptr<WebSocket> web_socket;
    json::array messages;
    bool is_closed = false;
    client_host_.ConnectWebSocket(
        cluster_.GetEndpoints().http_addresses.at(3), "/v1/signal", 500ms,
        [&](Result<std::unique_ptr<WebSocket>> result) {
          web_socket = *std::move(result);
          web_socket->SetCallbacks({[&](std::string_view text) { messages.push_back(json::parse(text)); },
                                    [&] { is_closed = true; }});
          web_socket->SendMessage(json::serialize(json::object{{"type", "preview"}, {"token", token}}));
        });
    EXPECT_TRUE(world_.RunUntil([&] { return is_closed; }, 2s));
    EXPECT_EQ(messages.size(), 1);
    return messages.at(0);
  }
};

TEST_F(LobbyTest, PreviewOfAnEmptyCallReportsItsAudioFeed) {
  std::unique_ptr<WebSocket> feed;
  client_host_.ConnectWebSocket(cluster_.GetEndpoints().http_addresses.at(1), "/v1/calls/call/audio", 500ms,
                                [&](Result<std::unique_ptr<WebSocket>> result) {
                                  feed = *std::move(result);
                                  feed->SetCallbacks({[](std::string_view) {}, [] {}});
                                  feed->SendMessage(json::serialize(json::object{
                                      {"type", "start"}, {"key", cluster_.GetEndpoints().keys.api_key}}));
                                });
  world_.RunFor(2s);
  ASSERT_EQ(RequestJson("GET", "/v1/calls/call/audio").at("is_running"), true);
  EXPECT_TRUE(FetchPreview(CreateToken("bob", true)).as_object().contains("audio_feed"));
}

TEST_F(LobbyTest, PreviewDescribesTokenAndCallWithoutJoining) {
  json::object empty_preview = FetchPreview(CreateToken("bob", false)).as_object();
  EXPECT_FALSE(empty_preview.at("standbys").as_array().empty());
  empty_preview.erase("standbys");
  EXPECT_EQ(json::value(empty_preview), json::parse(R"({"type": "preview", "identity": "bob", "name": "Name",
      "can_publish": false, "can_record": false, "participant_count": 0, "recording": false,
      "is_complete": true, "join_url": "",
      "access": {"can_publish_microphone": false, "can_publish_camera": false, "can_publish_screen": false}})"));
  Join("alice", 0);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(1s);
  const json::value preview = FetchPreview(CreateToken("bob"));
  EXPECT_EQ(preview.at("participant_count"), 1);
  EXPECT_EQ(preview.at("recording"), true);
}

TEST_F(LobbyTest, PreviewRefusesTruncatedTokenAndRemovedIdentity) {
  const std::string token = CreateToken("bob");
  EXPECT_EQ(FetchPreview(token.substr(0, token.size() - 4)).at("code"), "unauthenticated");
  Join("alice", 0);
  Join("bob", 1);
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  EXPECT_EQ(FetchPreview(token).at("reason"), "removed");
}

TEST_F(LobbyTest, PreviewOfEmptyCallReportsRecordingRemovalAndEnd) {
  const std::string token = CreateToken("bob");
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  EXPECT_EQ(FetchPreview(token).at("recording"), true);
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  EXPECT_EQ(FetchPreview(token).at("reason"), "removed");
  RequestJson("POST", "/v1/calls/call/end");
  EXPECT_EQ(FetchPreview(CreateToken("alice")).at("reason"), "call_ended");
}

TEST_F(LobbyTest, PreviewCountsNoWaitingGuest) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "has_waiting_room": true})");
  participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "bob").Connect(0);
  world_.RunFor(1s);
  RequestJson("POST", "/v1/calls/call/participants/alice/admit");
  EXPECT_EQ(FetchPreview(CreateToken("alice")).at("participant_count"), 0);
  RequestJson("POST", "/v1/calls/call/admit");
  EXPECT_EQ(FetchPreview(CreateToken("alice")).at("participant_count"), 1);
}

TEST_F(LobbyTest, PreviewSaysThatAGuestWaitsOnlyIfItsJoinWould) {
  const auto is_waiting = [&](const std::string& identity) {
    const json::value preview = FetchPreview(CreateToken(identity));
    EXPECT_EQ(preview.at("is_complete"), true);
    return preview.at("access").as_object().contains("is_waiting");
  };
  ScriptedParticipant& early_guest = Join("early", 1);
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  ScriptedParticipant& bob = participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "bob");
  bob.Connect(0);
  world_.RunFor(1s);
  EXPECT_FALSE(is_waiting("early"));
  EXPECT_TRUE(is_waiting("bob"));
  RequestJson("POST", "/v1/calls/call/admit");
  EXPECT_FALSE(is_waiting("bob"));
  EXPECT_EQ(FetchPreview(CreateToken("bob")).at("participant_count"), 2);
  EXPECT_EQ(FetchPreview(CreateToken("newcomer")).at("participant_count"), 0);
  RequestJson("POST", "/v1/calls/call/participants/moved/move", R"({"call_id": "breakout"})");
  EXPECT_FALSE(is_waiting("moved"));

  for (ScriptedParticipant* guest : {&early_guest, &bob}) guest->SendMessage(R"({"type": "leave"})");
  world_.RunFor(20s);
  EXPECT_FALSE(is_waiting("bob"));
  world_.RunFor(20s);
  EXPECT_TRUE(is_waiting("bob"));
}

TEST_F(LobbyTest, PreviewDescribesTheCallThatAJoinWouldEnter) {
  const auto move = [&](const std::string& source, const std::string& destination) {
    RequestJson("POST", "/v1/calls/" + source + "/participants/bob/move",
                R"({"call_id": ")" + destination + "\"}");
  };
  Join("alice", 0);
  RequestJson("POST", "/v1/recordings", R"({"call_id": "second"})");
  move("call", "first");
  move("first", "second");
  const json::value preview = FetchPreview(CreateToken("bob"));
  EXPECT_EQ(preview.at("recording"), true);
  EXPECT_EQ(preview.at("participant_count"), 0);

  for (const std::string call_id : {"first", "second"})
    RequestJson("POST", "/v1/calls/" + call_id + "/participants/bob/remove");
  EXPECT_EQ(FetchPreview(CreateToken("bob")).at("participant_count"), 1);
}

TEST_F(LobbyTest, PreviewReportsALockAndALimitAsAJoinWould) {
  Join("alice", 0);
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true, "max_participants": 1})");
  EXPECT_EQ(FetchPreview(CreateToken("bob")).at("reason"), "call_full");
  RequestJson("PATCH", "/v1/calls/call", R"({"is_locked": true})");
  EXPECT_EQ(FetchPreview(CreateToken("bob")).at("reason"), "call_locked");
  EXPECT_EQ(FetchPreview(CreateToken("alice")).at("type"), "preview");
}

TEST_F(LobbyTest, PreviewWithoutEtcdIsIncompleteAndAssumesRecording) {
  RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.GetMetadataService().SetAvailable(false);
  const json::value preview = FetchPreview(CreateToken("bob"));
  ASSERT_EQ(preview.at("type"), "preview");
  EXPECT_EQ(preview.at("is_complete"), false);
  EXPECT_EQ(preview.at("recording"), true);
}

TEST_F(LobbyTest, ViewerJoinsWithDisabledSourcesAndCannotEnableThem) {
  ScriptedParticipant& viewer =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "viewer");
  viewer.join_token = CreateToken("viewer", false);
  viewer.are_sources_enabled = false;
  viewer.Connect(1);
  ASSERT_TRUE(world_.RunUntil([&] { return viewer.IsInCall(); }, 2s));
  EXPECT_EQ(viewer.FindLastMessage("joined").at("can_publish"), false);
  viewer.SendMessage(R"({"type": "source", "kind": "camera", "enabled": true})");
  world_.RunFor(1s);
  EXPECT_EQ(viewer.FindLastMessage("error").at("code"), "permission_denied");
  EXPECT_TRUE(viewer.FindLastMessage("call").at("sources").as_array().empty());
}

}  // namespace
}  // namespace ronde::tools
