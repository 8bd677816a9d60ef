#include "base/auth/scoped_keys.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/auth/cluster_keys.h"
#include "base/auth/tokens.h"

namespace ronde {
namespace {

using ::testing::HasSubstr;

constexpr WallTime kNow(1'800'000'000s);
constexpr std::string_view kSecret = "0123456789abcdef0123456789abcdef";

class ScopedKeyTest : public testing::Test {
 protected:
  Result<ClusterKeys> ParseWith(std::string_view tables) const {
    return ParseClusterKeys(FormatClusterKeys(keys_) + std::string(tables), "keys.toml");
  }
  // Returns the token's call ID, or the error's message.
  std::string VerifyToken(JoinClaims claims, std::string_view secret, std::string_view key_name,
                          const TokenCutoff* cutoff = nullptr) const {
    claims.identity = "alice";
    claims.expiry_time = kNow + 1h;
    const Result<JoinClaims> verified = VerifyJoinToken(CreateJoinToken(claims, secret, key_name),
                                                        ClusterKeyRings(keys_).token_key, kNow, cutoff);
    return verified ? verified->call_id : verified.GetError().message;
  }

  ClusterKeys keys_ = GenerateClusterKeys();
};

TEST_F(ScopedKeyTest, KeyFileKeepsScopedKeysThroughARotation) {
  Result<ClusterKeys> keys = ParseWith(fmt::format(
      "[[keys]]\r\nname = 'app'\r\nsecret = '{}'\r\ntenant = 'acme'\r\nscopes = ['Tokens', 'calls:read']\r\n",
      kSecret));
  ASSERT_TRUE(keys) << keys.GetError().message;
  ASSERT_TRUE(RotateKey(*keys, "api_key", RotationStep::kStage));
  const Result<ClusterKeys> parsed = ParseClusterKeys(FormatClusterKeys(*keys), "keys.toml");
  ASSERT_TRUE(parsed) << parsed.GetError().message;
  EXPECT_EQ(*parsed, *keys);
  const ScopedKey expected{"app", std::string(kSecret), "acme", {Scope::kCallsRead, Scope::kTokens}};
  EXPECT_THAT(parsed->scoped_keys.FindBySecret(kSecret), testing::Pointee(expected));
  EXPECT_EQ(parsed->scoped_keys.FindBySecret(kSecret.substr(1)), nullptr);
}

TEST_F(ScopedKeyTest, KeyFileErrorsNameTheCauseAndNoSecret) {
  const std::string head = fmt::format("[[keys]]\nname = 'app'\nsecret = '{}'\n", kSecret);
  const std::string valid = head + "scopes = ['sip']\n";
  for (const auto& [tables, expected_problem] : std::vector<std::pair<std::string, std::string>>{
           {head, "at least one scope"},
           {head + "scopes = ['call:read']", "must be one of metrics"},
           {valid + "tenant = ''", "tenant: expected a name"},
           {valid + "tenant = 'Acme'", "lowercase"},
           {valid + "tennant = 'acme'", "tennant"},
           {head + "tenant = 'acme'\nscopes = ['metrics']", "covers all tenants"},
           {valid + valid, "another key has that name"},
           {valid + fmt::format("[[keys]]\nname = 'b'\nsecret = '{}'\nscopes = ['sip']", kSecret),
            "same secret"},
           {"[[keys]]\nname = 'b'\nsecret = 'short'\nscopes = ['sip']", "at least 32"},
           {fmt::format("[[keys]]\nname = 'b'\nsecret = '{}'\nscopes = ['sip']", keys_.api_key),
            "administrator"}}) {
    const Result<ClusterKeys> keys = ParseWith(tables);
    ASSERT_FALSE(keys) << tables;
    EXPECT_THAT(keys.GetError().message, HasSubstr(expected_problem));
    EXPECT_THAT(keys.GetError().message, testing::Not(HasSubstr(kSecret)));
  }
}

TEST_F(ScopedKeyTest, TokenStaysWithinItsKeysTenantAndScopes) {
  ASSERT_TRUE(AddScopedKey(keys_, {"app", std::string(kSecret), "acme", {Scope::kTokens}}));
  const std::string reader_secret(32, 'r');
  ASSERT_TRUE(AddScopedKey(keys_, {"reader", reader_secret, "", {Scope::kCallsRead}}));

  EXPECT_EQ(VerifyToken({"standup"}, kSecret, "app"), "acme~standup");
  EXPECT_EQ(VerifyToken({"acme~standup"}, kSecret, "app"), "acme~standup");
  EXPECT_THAT(VerifyToken({"beta~standup"}, kSecret, "app"), HasSubstr("belongs to tenant=acme"));
  for (const char* call_id : {"", "~standup", "acme~", "acme~beta~x", "acme~.x"})
    EXPECT_THAT(VerifyToken({call_id}, kSecret, "app"), HasSubstr("invalid token: call_id")) << call_id;
  EXPECT_THAT(VerifyToken({.call_id = "a", .can_record = true}, kSecret, "app"),
              HasSubstr("recordings:write"));
  EXPECT_THAT(VerifyToken({.call_id = "a", .encoder_node = NodeId{1}}, kSecret, "app"),
              HasSubstr("cluster:write"));
  EXPECT_THAT(VerifyToken({"standup"}, reader_secret, "reader"), HasSubstr("scope=tokens"));
  EXPECT_THAT(VerifyToken({"standup"}, reader_secret, "app"),
              HasSubstr("does not match the key with name=app"));
  EXPECT_THAT(VerifyToken({"standup"}, kSecret, ""), HasSubstr("does not match the cluster's token_key"));
}

TEST_F(ScopedKeyTest, TokenKeyAcceptsAnUnknownKidAndEveryTenant) {
  EXPECT_EQ(VerifyToken({"standup"}, keys_.token_key, "set-by-a-library"), "standup");
  EXPECT_EQ(VerifyToken({"acme~standup"}, keys_.token_key, ""), "acme~standup");
}

TEST_F(ScopedKeyTest, CutoffRevokesAScopedKeysTokens) {
  ASSERT_TRUE(AddScopedKey(keys_, {"app", std::string(kSecret), "", {Scope::kTokens}}));
  const TokenCutoff cutoff{kNow - 1min, ListKeyFingerprints(keys_.token_key)};
  EXPECT_THAT(VerifyToken({"a"}, kSecret, "app", &cutoff), HasSubstr("revoked"));
  EXPECT_THAT(VerifyToken({.call_id = "a", .issue_time = kNow - 2min}, kSecret, "app", &cutoff),
              HasSubstr("revoked"));
  EXPECT_EQ(VerifyToken({.call_id = "a", .issue_time = kNow}, kSecret, "app", &cutoff), "a");
}

TEST_F(ScopedKeyTest, KeyFromAfterTheCutoffNeedsNoIssueTime) {
  ASSERT_TRUE(AddScopedKey(keys_, {"old", std::string(kSecret), "", {Scope::kTokens}}));
  TokenCutoff cutoff{kNow - 1min, ListKeyFingerprints(ClusterKeyRings(keys_).token_key),
                     /*covers_all_credentials=*/true};
  const std::string new_secret(32, 'n');
  ASSERT_TRUE(AddScopedKey(keys_, {"new", new_secret, "", {Scope::kTokens}}));
  keys_.token_key = std::string(32, 't');
  EXPECT_EQ(VerifyToken({"a"}, new_secret, "new", &cutoff), "a");
  // The node that wrote the cutoff may have had an outdated key file.
  EXPECT_THAT(VerifyToken({.call_id = "a", .issue_time = kNow - 2min}, new_secret, "new", &cutoff),
              HasSubstr("revoked"));
  EXPECT_THAT(VerifyToken({"a"}, kSecret, "old", &cutoff), HasSubstr("replace the key with name=old"));
  // Such a cutoff does not show which scoped keys are older.
  cutoff.covers_all_credentials = false;
  EXPECT_THAT(VerifyToken({"a"}, new_secret, "new", &cutoff), HasSubstr("revoked"));
}

}  // namespace
}  // namespace ronde
