// Replaces each value of each request by unusual ones, through to the handlers. No node may abort, and
// another call must not notice.

#include "tests/integration/calls/host_controls_test_support.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

std::vector<std::string> ListUnusualValues() {
  return {"1e999", "-1e999", "0e999", "1e300", "-1", "0", "0.5", "4294967296", "9223372036854775807",
          "18446744073709551615", "null", "true", "[]", "{}", "[[1]]", R"("")", R"("\u0000")", R"("a\r\nb")",
          R"("%ff/../{}")", R"("\ud83d")", R"("0:camera")", R"("sip-0")", R"("a~b~c")",
          // Whichever length an error message cuts at, one of these is cut inside a character.
          fmt::format(R"("{}")", fmt::join(std::vector<std::string>(700, "é"), "")),
          fmt::format(R"("a{}")", fmt::join(std::vector<std::string>(700, "é"), ""))};
}

void ListPointers(const json::value& value, const std::string& pointer, std::vector<std::string>& pointers) {
  if (!pointer.empty() && pointer != "/type") pointers.push_back(pointer);
  if (const json::object* object = value.if_object()) {
    for (const auto& [name, field] : *object)
      ListPointers(field, pointer + "/" + std::string(name), pointers);
  } else if (value.is_array() && !value.get_array().empty()) {
    ListPointers(value.at(0), pointer + "/0", pointers);
  }
}

std::vector<std::string> ListVariants(std::string_view text) {
  constexpr std::string_view kPlaceholder = R"("placeholder")";
  std::vector<std::string> pointers;
  ListPointers(json::parse(text), "", pointers);
  std::vector<std::string> variants;
  for (const std::string& pointer : pointers) {
    json::value document = json::parse(text);
    document.at_pointer(pointer) = json::parse(kPlaceholder);
    for (const std::string& value : ListUnusualValues()) {
      std::string& variant = variants.emplace_back(json::serialize(document));
      variant.replace(variant.find(kPlaceholder), kPlaceholder.size(), value);
    }
  }
  return variants;
}

using UnusualMessageTest = HostControlsFixture<ApiTest>;

TEST_F(UnusualMessageTest, ModeratorHarmsNoOtherCall) {
  const ScriptedParticipant& bystander = Join("bystander", 1, "other");
  Join("bob", 2);
  ScriptedParticipant& moderator = JoinAs(Role::kModerator, "host", 1);
  for (
      const char* message : {
          R"({"type": "moderate", "action": "update_call", "body": {"max_participants": 9, "is_locked": false}})",
          R"({"type": "moderate", "action": "mute", "identity": "bob", "body": {"kind": "camera"}, "request_id": 1})",
          R"({"type": "moderate", "action": "update_participant", "identity": "bob", "body": {"metadata": "a"}})",
          R"({"type": "moderate", "action": "layout", "body": {"layout": "grid", "pinned_identities": ["bob"]}})",
          R"({"type": "moderate", "action": "move", "call_id": "call", "body": {"moves": [{"identity": "eve", "call_id": "call.breakout-1"}]}})",
          R"({"type": "moderate", "action": "dial", "body": {"uri": "sip:a@10.0.0.1", "name": "a", "ring_timeout_s": 9}})",
          R"({"type": "moderate", "action": "get_dial", "body": {"dial_id": 1}})",
          R"({"type": "data", "topic": "chat", "payload": "text", "recipients": [{"identity": "bob"}]})",
          R"({"type": "view", "view": {"layout": "manual", "subscriptions": [{"source": "composite", "height": 360, "frame_rate": 30}]}})",
          R"({"type": "positions", "positions": [{"source": "17:camera", "generation": 1, "capture_time_us": 1}]})",
          R"({"type": "source", "kind": "camera", "enabled": true})",
          R"({"type": "roster", "offset": 0})",
      }) {
    for (const std::string& variant : ListVariants(message)) {
      if (!moderator.is_open) Reconnect(moderator, 1, /*uses_join_token=*/true);
      ASSERT_TRUE(moderator.IsInCall()) << variant;
      moderator.SendMessage(variant);
      world_.RunFor(30ms);
    }
  }
  EXPECT_TRUE(bystander.IsInCall());
}

TEST_F(UnusualMessageTest, InfiniteNumberIsAnErrorOfItsRequest) {
  ScriptedParticipant& moderator = JoinAs(Role::kModerator, "host", 1);
  moderator.SendMessage(
      R"({"type": "moderate", "request_id": 7, "action": "update_call", "body": {"max_participants": 1e999}})");
  world_.RunFor(100ms);
  EXPECT_EQ(moderator.FindLastMessage("error").at("code"), "invalid_argument");
  EXPECT_EQ(moderator.FindLastMessage("error").at("request_id"), 7);
  EXPECT_TRUE(moderator.IsInCall());
}

TEST_F(UnusualMessageTest, ModeratorCreatesABoundedNumberOfBreakouts) {
  ScriptedParticipant& moderator = JoinAs(Role::kModerator, "host", 1);
  const json::value body =
      json::parse(R"({"moves": [{"identity": "absent", "call_id": "call.breakout-target"}]})");
  const auto move_from = [&](int index) {
    return SendAndWait(moderator, {{"type", "moderate"},
                                   {"action", "move"},
                                   {"call_id", fmt::format("call.breakout-{}", index)},
                                   {"body", body}});
  };
  const Timestamp start_time = world_.GetNow();
  int done_count = 0;
  while (done_count < 400 && move_from(done_count) == "done") ++done_count;
  EXPECT_GE(done_count, 200);
  EXPECT_LE(done_count, 201 + (world_.GetNow() - start_time) / 500ms);
  EXPECT_EQ(moderator.FindLastMessage("error").at("code"), "resource_exhausted");
}

class UnusualRequestTest : public CellTest {
 protected:
  // OpenApiChecker accepts only requests that it can parse.
  void ExpectValidAnswer(const std::string& method, const std::string& target, const std::string& body) {
    std::optional<Result<HttpResponse>> response;
    client_host_.SendHttpRequest(cluster_.GetEndpoints().http_addresses.at(0),
                                 {method, target, "Bearer " + cluster_.GetEndpoints().keys.api_key, body},
                                 30s, [&](Result<HttpResponse> result) { response = std::move(result); });
    ASSERT_TRUE(world_.RunUntil([&] { return response.has_value(); }, 31s) && *response);
    json::error_code error;
    json::parse((*response)->body, error);
    EXPECT_TRUE(!error && (*response)->status < 500) << target << " " << body << ": " << (*response)->body;
  }
};

TEST_F(UnusualRequestTest, EachGetsValidJsonAndNoServerError) {
  const ScriptedParticipant& bystander = Join("bystander", 0, "other");
  Join("bob", 1);
  for (const auto& [method, target, body] : std::vector<std::tuple<std::string, std::string, std::string>>{
           {"POST", "/v1/calls",
            R"({"call_id": "new", "ttl_s": 20000, "max_participants": 2, "home_region": "eu"})"},
           {"PATCH", "/v1/calls/call/participants/bob", R"({"metadata": "a", "can_publish": true})"},
           {"POST", "/v1/calls/call/moves", R"({"moves": [{"identity": "eve", "call_id": "next"}]})"},
           {"POST", "/v1/calls/call/data", R"({"topic": "a", "payload": "b", "idempotency_key": "c"})"},
           {"POST", "/v1/calls/call/streams", R"({"url": "rtmp://stream.test/live", "stream_key": "a"})"},
           {"POST", "/v1/sip/pins",
            R"({"call_id": "call", "digit_count": 6, "lifetime_s": 60, "role": "guest"})"},
           {"POST", "/v1/sip/credentials", R"({"call_id": "call", "identity": "a", "lifetime_s": 60})"},
           {"POST", "/v1/recordings", R"({"call_id": "new"})"},
       }) {
    for (const std::string& variant : ListVariants(body)) ExpectValidAnswer(method, target, variant);
  }
  for (const char* pattern :
       {"/v1/calls/{}", "/v1/calls?search={}", "/v1/calls?start_after={}", "/v1/calls?{}=1",
        "/v1/calls/call/explain?identity={}", "/v1/calls/call/participants?start_after={}",
        "/v1/calls/call/sip/dials/{}", "/v1/calls/call/streams/{}", "/v1/recordings/{}",
        "/v1/recordings?call_id={}", "/v1/recordings?limit={}", "/v1/nodes?start_after={}",
        "/v1/usage?tenant={}", "/v1/usage?tenant=a&from={}"}) {
    for (const char* value : {"%ff", "%00", "%0d%0a", "%c3", "-1", "99999999999999999999", "9999-99-99"})
      ExpectValidAnswer("GET", fmt::format(fmt::runtime(pattern), value), "");
  }
  EXPECT_TRUE(bystander.IsInCall());
}

}  // namespace
}  // namespace ronde::tools
