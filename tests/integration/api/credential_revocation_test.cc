// How long removals, removed keys and restores keep credentials out.

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/tokens.h"
#include "call/state/call_keys.h"
#include "rtc/sip/sip_credentials.h"
#include "testing/known_issue.h"
#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

constexpr TimeDelta kDay = 24h;
// Covers one sweep of the heads.
constexpr TimeDelta kSweepDuration = 11min;

class CredentialRevocationTest : public ApiTest {
 protected:
  std::string CreateToken(TimeDelta lifetime) {
    return CreateJoinToken(
        {.call_id = "call", .identity = "guest", .expiry_time = client_host_.GetWallTime() + lifetime},
        cluster_.GetEndpoints().keys.token_key);
  }
  // Leaves again. Returns the error message, or an empty string after an admission.
  std::string VisitCall(const std::string& token) {
    ScriptedParticipant& guest =
        participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "");
    guest.join_token = token;
    guest.Connect(1);
    world_.RunFor(2s);
    if (!guest.IsInCall()) return json::serialize(guest.FindLastMessage("error"));
    guest.SendMessage(R"({"type": "leave"})");
    world_.RunFor(2 * kHeadRetention);
    return "";
  }
  void StepClocks(TimeDelta offset) {
    for (int index = 0; index < kNodeCount; ++index) {
      cluster_.GetControlHost(index).StepWallClock(offset);
      cluster_.GetNodeHost(index).StepWallClock(offset);
    }
    client_host_.StepWallClock(offset);
    world_.RunFor(kSweepDuration);
  }
  bool HasHead() {
    return !world_.GetMetadataService().ReadRange({GetCallKey(kCallHeadPrefix, "call")}).empty();
  }
  // Returns whether the removal, `delay` after the meeting, refuses the token that was used beyond its ttl_s.
  bool IsUsedTokenRefused(TimeDelta lifetime, TimeDelta delay) {
    const std::string token = CreateToken(lifetime);
    EXPECT_EQ(VisitCall(token), "");
    StepClocks(delay);
    RequestJson("POST", "/v1/calls/call/participants/guest/remove");
    StepClocks(25h);
    return VisitCall(token).find("removed") != std::string::npos;
  }

  void SetScopedKeys(const std::vector<ScopedKey>& scoped_keys) {
    ClusterKeys keys = cluster_.GetEndpoints().keys;
    keys.scoped_keys = {};
    for (const ScopedKey& key : scoped_keys) ASSERT_TRUE(AddScopedKey(keys, key));
    cluster_.ReplaceKeys(keys);
  }
  json::value PostWithKey(const ScopedKey& key, const std::string& target, const std::string& body = "") {
    const HttpResponse response = SendRequest({"POST", target, "Bearer " + key.secret, body});
    EXPECT_EQ(response.status, 200) << response.body;
    return json::parse(response.body);
  }
  bool IsPinAdmitted(const json::value& pin) {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
    const auto count_participants = [&] {
      return RequestJson("GET", "/v1/calls/call/participants").at("participants").as_array().size();
    };
    const size_t previous_count = count_participants();
    room.Dial(1, "call", [&](SipMessage& invite) {
      invite.request_uri.text = fmt::format("sip:*{}@node", pin.at("pin").as_string().subview());
    });
    world_.RunFor(1s);
    return count_participants() > previous_count;
  }
  int DialWithCredentials(const json::value& credentials) {
    ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
    SipMessage invite = room.CreateInvite(1, "call");
    invite.request_uri.text = "sip:call@node";
    const SipMessage challenge = room.SendRequest(invite);
    ++invite.sequence_number;
    invite.AddHeader("Authorization",
                     CreateDigestResponse(invite, challenge.digests.at(0),
                                          {std::string(credentials.at("username").as_string()),
                                           std::string(credentials.at("password").as_string())}));
    return room.SendRequest(invite).status;
  }

  std::deque<ScriptedRoom> rooms_;
};

TEST_F(CredentialRevocationTest, RemovalDaysAfterTheMeetingOutlastsAUsedToken) {
  EXPECT_TRUE(IsUsedTokenRefused(7 * kDay, 3 * kDay));
  StepClocks(3 * kDay);
  world_.RunFor(kSweepDuration);
  EXPECT_FALSE(HasHead());
}

TEST_F(CredentialRevocationTest, KnownIssueRemovalAMonthAfterTheMeetingOutlastsAUsedToken) {
  ExpectKnownIssue("CORE-103", IsUsedTokenRefused(365 * kDay, 31 * kDay));
}

TEST_F(CredentialRevocationTest, TokenThatAnyRemovalOutlastsKeepsNoHead) {
  ASSERT_EQ(VisitCall(CreateToken(3h)), "");
  EXPECT_FALSE(HasHead());
}

TEST_F(CredentialRevocationTest, RemovalOfAKeyRevokesWhatItHasIssued) {
  Join("alice", 0);
  const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
  world_.RunFor(3s);
  const std::string link_route =
      fmt::format("/v1/recordings/{}/links", recording.at("recording_id").as_string().subview());
  const std::string pin_body = R"({"call_id": "call", "idempotency_key": "a"})";
  const ScopedKey key{"app", std::string(32, 's'), "", {Scope::kSip, Scope::kRecordingsRead}};
  SetScopedKeys({key});
  const json::value pin = PostWithKey(key, "/v1/sip/pins", pin_body);
  const json::value credentials =
      PostWithKey(key, "/v1/sip/credentials", R"({"call_id": "call", "identity": "room"})");
  const std::string link(PostWithKey(key, link_route).at("path").as_string());

  // A rotation leaves the key without scopes.
  SetScopedKeys({{key.name, key.secret}});
  EXPECT_EQ(SendRequest({"POST", link_route, "Bearer " + key.secret}).status, 403);
  EXPECT_TRUE(IsPinAdmitted(pin));
  EXPECT_EQ(DialWithCredentials(credentials), 200);
  EXPECT_EQ(SendRequest({"GET", link}).status, 200);

  const ScopedKey successor{key.name, std::string(32, 'n'), "", key.scopes};
  SetScopedKeys({successor});
  EXPECT_FALSE(IsPinAdmitted(pin));
  EXPECT_EQ(DialWithCredentials(credentials), 403);
  EXPECT_THAT(SendRequest({"GET", link}).body, HasSubstr("was removed"));
  const std::string link_without_issuer = link.substr(0, link.rfind('k', link.rfind("/live"))) +
                                          link.substr(link.rfind('.', link.rfind("/live")));
  EXPECT_THAT(SendRequest({"GET", link_without_issuer}).body, HasSubstr("is not valid"));
  EXPECT_TRUE(IsPinAdmitted(PostWithKey(successor, "/v1/sip/pins", pin_body)));
}

TEST_F(CredentialRevocationTest, RestoreRevokesTheTokensOfAKeyThatWasAddedWhileTheNodesWaited) {
  const auto backup = world_.GetMetadataService().TakeSnapshot();
  const auto set_partitioned = [&](bool is_partitioned) {
    for (int index = 0; index < kNodeCount; ++index)
      ASSERT_TRUE(cluster_.SetNodeMetadataPartition(index, is_partitioned));
  };
  for (int index = 0; index < kNodeCount; ++index) cluster_.KillNode(index);
  for (int index = 0; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
  set_partitioned(true);
  world_.RunFor(2s);
  const ScopedKey key{"app", std::string(32, 's'), "", {Scope::kTokens}};
  SetScopedKeys({key});
  // Without "iat", only the list of keys shows that it precedes the restore.
  const std::string token = CreateJoinToken(
      {.call_id = "call", .identity = "guest", .expiry_time = client_host_.GetWallTime() + 1h}, key.secret,
      key.name);
  RestoreBackup(backup);
  set_partitioned(false);
  ASSERT_TRUE(cluster_.WaitUntilReady());
  EXPECT_THAT(VisitCall(token), HasSubstr("revoked"));
}

}  // namespace
}  // namespace ronde::tools
