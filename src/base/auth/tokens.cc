#include "base/auth/tokens.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/base64.h"
#include "base/auth/cluster_keys.h"
#include "base/tenant.h"

namespace ronde {
namespace {

namespace json = boost::json;

constexpr size_t kMaxJoinTokenSize = 8192;
constexpr double kMaxUnixSeconds = 253'402'300'799;  // The end of the year 9999.
// Tolerates an issuer whose clock is ahead when it sets "nbf" to its current time.
constexpr TimeDelta kNotBeforeLeeway = 60s;
// 66 bits. A key file can have thousands of scoped keys, and a cutoff lists them all in one record.
constexpr size_t kScopedKeyFingerprintSize = 11;
constexpr std::string_view kAudience = "ronde";
// Takes the position of the JWT header, and is not valid as one.
constexpr std::string_view kResumeTokenHeader = "resume1";

Error MakeTokenError(std::string_view problem) {
  return Error{ErrorCode::kUnauthenticated, fmt::format("invalid token: {}", problem)};
}

std::string ComputeSignature(std::string_view signed_text, std::string_view key) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  RONDE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), AsBytes(signed_text).data(),
                   signed_text.size(), digest.data(), nullptr));
  return EncodeBase64Url(AsText(digest));
}

std::string SignToken(std::string_view encoded_header, std::string_view payload, std::string_view key) {
  const std::string signed_text = fmt::format("{}.{}", encoded_header, EncodeBase64Url(payload));
  return fmt::format("{}.{}", signed_text, ComputeSignature(signed_text, key));
}

// Returns the decoded payload of "header.payload.signature".
Result<std::string> VerifySignature(std::string_view token, const KeyRing& keys,
                                    std::string_view key_description = "the cluster's token_key") {
  if (std::ranges::count(token, '.') != 2) return MakeTokenError("expected three parts separated by '.'");
  const std::string_view signed_text = token.substr(0, token.rfind('.'));
  const auto is_signed_with = [&](std::string_view key) {
    return AreSecretsEqual(token.substr(signed_text.size() + 1), ComputeSignature(signed_text, key));
  };
  if (!keys.VerifyWithAnyKey(is_signed_with))
    return MakeTokenError(fmt::format("the signature does not match {}", key_description));
  std::optional<std::string> payload = DecodeBase64Url(signed_text.substr(signed_text.find('.') + 1));
  if (!payload) return MakeTokenError("the payload is not base64url");
  return std::move(*payload);
}

Status CheckExpiry(WallTime expiry_time, WallTime now) {
  if (now < expiry_time) return kOk;
  return MakeTokenError(fmt::format("it expired {:.0f} s ago", ToSeconds(now - expiry_time)));
}

// The text has no '.', so its signature is that of no token.
std::string ComputeTokenKeyFingerprint(std::string_view key) {
  return ComputeSignature("key fingerprint", key);
}

bool IsIssueTimeAfterCutoff(std::optional<WallTime> issue_time, const TokenCutoff& cutoff) {
  const auto cutoff_time = std::chrono::floor<std::chrono::seconds>(cutoff.time);
  return issue_time && *issue_time >= cutoff_time;
}

// `token` has a valid signature, which is that of `scoped_key` unless that is null.
Status CheckCutoff(std::string_view token, std::optional<WallTime> issue_time, const KeyRing& token_key,
                   const ScopedKey* scoped_key, const TokenCutoff& cutoff) {
  const auto is_later = [&](std::string_view key) {
    return IsIssuedAfterCutoff(issue_time, key, cutoff) && VerifySignature(token, key);
  };
  std::string remedy;
  if (scoped_key == nullptr) {
    if (token_key.VerifyWithAnyKey(is_later)) return kOk;
    remedy = ", or rotate the cluster's token_key";
  } else if (cutoff.covers_all_credentials && !issue_time) {
    if (is_later(scoped_key->secret)) return kOk;
    remedy = fmt::format(", or replace the key with name={} by a new one", scoped_key->name);
  } else if (IsIssueTimeAfterCutoff(issue_time, cutoff)) {
    return kOk;
  }
  return MakeTokenError(fmt::format("tokens issued before Unix time {} are revoked, and {}",
                                    cutoff.time.time_since_epoch() / 1s,
                                    issue_time ? "so is this one: issue a new token"
                                               : R"(this one has no numeric claim "iat": add it)" + remedy));
}

json::object ParseObjectOrEmpty(std::string_view text) {
  json::error_code error;
  json::value value = json::parse(text, error);
  return value.is_object() ? std::move(value.get_object()) : json::object();
}

// A token of a release without scoped keys may have any "kid", so an unknown one selects `token_key`.
const ScopedKey* FindSigningKey(const json::value& key_name, const KeyRing& token_key) {
  const ScopedKeys* keys = token_key.GetScopedKeys();
  return keys != nullptr && key_name.is_string() ? keys->FindByName(key_name.get_string()) : nullptr;
}

Result<std::string> VerifyJoinSignature(std::string_view token, const json::value& key_name,
                                        const KeyRing& token_key) {
  if (const ScopedKey* key = FindSigningKey(key_name, token_key))
    return VerifySignature(token, key->secret, fmt::format("the key with name={}", key->name));
  if (!key_name.is_string()) return VerifySignature(token, token_key);
  return VerifySignature(token, token_key,
                         fmt::format("the cluster's token_key, and the cluster has no key with name={:?}",
                                     std::string_view(key_name.get_string()).substr(0, kMaxNameSize)));
}

// A token grants nothing that its key may not do.
Status RestrictClaims(const ScopedKey& key, JoinClaims& claims) {
  const auto refuse = [&](std::string_view action, Scope scope) {
    return MakeTokenError(
        fmt::format("the key with name={} needs scope={} to {}", key.name, GetName(scope), action));
  };
  if (!key.scopes.contains(Scope::kTokens)) return refuse("sign tokens", Scope::kTokens);
  if (claims.can_record && !key.scopes.contains(Scope::kRecordingsWrite))
    return refuse(R"(grant "can_record")", Scope::kRecordingsWrite);
  if (claims.permissions.Contains(Permission::kModerator) && !key.scopes.contains(Scope::kCallsWrite))
    return refuse(R"(grant "is_moderator")", Scope::kCallsWrite);
  if (claims.encoder_node && !key.scopes.contains(Scope::kClusterWrite))
    return refuse(R"(set "encoder_node")", Scope::kClusterWrite);
  Result<std::string> call_id = QualifyId(key.tenant, claims.call_id);
  if (!call_id) return MakeTokenError(call_id.GetError().message);
  claims.call_id = *std::move(call_id);
  return kOk;
}

// Reads claims and keeps the first problem. A null claim counts as absent.
class ClaimReader {
 public:
  explicit ClaimReader(json::object claims) : claims_(std::move(claims)) {}

  std::optional<std::string> ReadString(std::string_view name, bool is_required) {
    const json::value& value = claims_[name];
    if (value.is_string()) return std::string(value.get_string());
    if (is_required || !value.is_null()) ReportProblem(name, "a string");
    return std::nullopt;
  }

  std::optional<double> ReadNumber(std::string_view name, double maximum, bool is_required) {
    const json::value& value = claims_[name];
    const double number = value.is_number() ? value.to_number<double>() : -1;
    if (number >= 0 && number <= maximum) return number;
    if (is_required || !value.is_null()) ReportProblem(name, fmt::format("a number from 0 to {}", maximum));
    return std::nullopt;
  }

  // Never a problem: only a cutoff needs this claim.
  std::optional<WallTime> ReadIssueTime() {
    const json::value& value = claims_["iat"];
    const double seconds = value.is_number() ? value.to_number<double>() : -1;
    if (seconds < 0 || seconds > kMaxUnixSeconds) return std::nullopt;
    return WallTime(std::chrono::seconds(static_cast<int64_t>(seconds)));
  }

  bool ReadFlag(std::string_view name, bool default_value) {
    const json::value& value = claims_[name];
    if (!value.is_bool() && !value.is_null()) ReportProblem(name, "true or false");
    return value.is_bool() ? value.get_bool() : default_value;
  }

  // A claim of one permission overrides the role. Many applications have a claim "role" of their own.
  void ReadGrant(JoinClaims& claims) {
    const std::optional<Role> role = ParseRole(ReadString("call_role", false).value_or("guest"));
    if (!role) ReportProblem("call_role", "guest, member, moderator or viewer");
    ApplyRole(role.value_or(Role::kGuest), claims);
    PermissionChange change;
    const auto read_claim = [&](std::string_view name) {
      if (!claims_[name].is_null()) change.SetByName(name, ReadFlag(name, false));
    };
    std::ranges::for_each(kPermissionNames, read_claim);
    read_claim("can_publish");
    claims.permissions = change.ApplyTo(claims.permissions);
  }

  // RFC 7519, section 4.1.3.
  void CheckAudience() {
    const json::value& value = claims_["aud"];
    const json::array names = value.is_array() ? value.get_array() : json::array({value});
    if (!value.is_null() && std::ranges::count(names, json::value(kAudience)) == 0)
      ReportProblem("aud", fmt::format("absent, {:?} or an array with it", kAudience));
  }

  const std::string& GetProblem() const { return problem_; }

 private:
  void ReportProblem(std::string_view name, std::string_view expected) {
    if (problem_.empty()) problem_ = fmt::format("the claim \"{}\" must be {}", name, expected);
  }

  json::object claims_;
  std::string problem_;
};

}  // namespace

Status ValidateJoinClaims(const JoinClaims& claims) {
  if (claims.identity.empty() || claims.identity.size() > kMaxNameSize) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("identity has {} bytes, expected 1 to {}",
                                                          claims.identity.size(), kMaxNameSize)};
  }
  if (claims.name.size() > kMaxNameSize) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("name has {} bytes, expected at most {}", claims.name.size(), kMaxNameSize)};
  }
  if (claims.layout != "grid" && claims.layout != "speaker") {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("layout={:?} must be grid or speaker", claims.layout)};
  }
  return ValidateCallId(claims.call_id);
}

std::string CreateJoinToken(const JoinClaims& claims, std::string_view token_key, std::string_view key_name) {
  json::object payload = {
      {"call", claims.call_id},
      {"sub", claims.identity},
      {"exp", std::chrono::floor<std::chrono::seconds>(claims.expiry_time).time_since_epoch().count()}};
  if (claims.issue_time)
    payload["iat"] = std::chrono::floor<std::chrono::seconds>(*claims.issue_time).time_since_epoch().count();
  if (!claims.name.empty()) payload["name"] = claims.name;
  if (claims.layout != JoinClaims().layout) payload["layout"] = claims.layout;
  if (claims.encoder_node) payload["encoder_node"] = ToInteger(*claims.encoder_node);
  if (claims.can_record) payload["can_record"] = true;
  if (claims.entry_right != EntryRight::kGuest) payload["call_role"] = GetName(Role::kMember);
  Permissions implied = kDefaultPermissions;
  if (!claims.permissions.ContainsAny(kPublishPermissions)) {
    payload["can_publish"] = false;
    implied = implied - kPublishPermissions;
  }
  for (size_t index = 0; index < kPermissionNames.size(); ++index) {
    const auto permission = static_cast<Permission>(index);
    if (claims.permissions.Contains(permission) != implied.Contains(permission))
      payload[kPermissionNames[index]] = claims.permissions.Contains(permission);
  }
  json::object header = {{"alg", "HS256"}, {"typ", "JWT"}};
  if (!key_name.empty()) header["kid"] = key_name;
  return SignToken(EncodeBase64Url(json::serialize(header)), json::serialize(payload), token_key);
}

Result<JoinClaims> VerifyJoinToken(std::string_view token, const KeyRing& token_key, WallTime now,
                                   const TokenCutoff* cutoff) {
  if (token.size() > kMaxJoinTokenSize) {
    return MakeTokenError(fmt::format("it has {} bytes, the limit is {}", token.size(), kMaxJoinTokenSize));
  }
  json::object header = ParseObjectOrEmpty(DecodeBase64Url(token.substr(0, token.find('.'))).value_or(""));
  if (header["alg"] != "HS256" || header.contains("crit")) {
    return MakeTokenError(R"(expected a JWT whose header has "alg": "HS256" and no "crit")");
  }
  const Result<std::string> payload = VerifyJoinSignature(token, header["kid"], token_key);
  if (!payload) return payload.GetError();

  ClaimReader reader(ParseObjectOrEmpty(*payload));
  JoinClaims claims;
  claims.call_id = reader.ReadString("call", true).value_or("");
  claims.identity = reader.ReadString("sub", true).value_or("");
  claims.name = reader.ReadString("name", false).value_or("");
  claims.layout = reader.ReadString("layout", false).value_or(claims.layout);
  claims.expiry_time = WallTime(std::chrono::seconds(
      static_cast<int64_t>(reader.ReadNumber("exp", kMaxUnixSeconds, true).value_or(0))));
  if (const std::optional<double> node_id = reader.ReadNumber("encoder_node", UINT32_MAX, false)) {
    claims.encoder_node = NodeId{static_cast<uint32_t>(*node_id)};
  }
  claims.can_record = reader.ReadFlag("can_record", claims.can_record);
  reader.ReadGrant(claims);
  claims.issue_time = reader.ReadIssueTime();
  reader.CheckAudience();
  const WallTime start_time(FromSeconds(reader.ReadNumber("nbf", kMaxUnixSeconds, false).value_or(0)));
  if (!reader.GetProblem().empty()) return MakeTokenError(reader.GetProblem());
  const ScopedKey* const scoped_key = FindSigningKey(header["kid"], token_key);
  if (const Status status = scoped_key != nullptr ? RestrictClaims(*scoped_key, claims) : kOk; !status)
    return status.GetError();
  if (const Status status = ValidateJoinClaims(claims); !status)
    return MakeTokenError(status.GetError().message);
  if (const Status status = CheckExpiry(claims.expiry_time, now); !status) return status.GetError();
  if (now + kNotBeforeLeeway < start_time) {
    return MakeTokenError(fmt::format("it becomes valid in {:.0f} s", ToSeconds(start_time - now)));
  }
  if (const Status status =
          cutoff != nullptr ? CheckCutoff(token, claims.issue_time, token_key, scoped_key, *cutoff) : kOk;
      !status)
    return status.GetError();
  return claims;
}

std::vector<std::string> ListKeyFingerprints(const KeyRing& token_key) {
  std::vector<std::string> fingerprints;
  std::ranges::transform(token_key.GetAcceptedKeys(), std::back_inserter(fingerprints),
                         ComputeTokenKeyFingerprint);
  if (const ScopedKeys* scoped_keys = token_key.GetScopedKeys()) {
    for (const auto& [name, key] : scoped_keys->GetKeysByName())
      fingerprints.push_back(ComputeTokenKeyFingerprint(key.secret).substr(0, kScopedKeyFingerprintSize));
  }
  return fingerprints;
}

bool IsIssuedAfterCutoff(std::optional<WallTime> issue_time, std::string_view signing_key,
                         const TokenCutoff& cutoff) {
  if (IsIssueTimeAfterCutoff(issue_time, cutoff)) return true;
  const std::string fingerprint = ComputeTokenKeyFingerprint(signing_key);
  return std::ranges::none_of(cutoff.key_fingerprints,
                              [&](const std::string& prefix) { return fingerprint.starts_with(prefix); });
}

std::string CreateResumeToken(ByteView payload, WallTime expiry_time, std::string_view token_key) {
  Bytes content;
  AppendBigEndian(content, expiry_time.time_since_epoch().count());
  AppendBytes(content, payload);
  return SignToken(kResumeTokenHeader, AsText(content), token_key);
}

Result<Bytes> VerifyResumeToken(std::string_view token, const KeyRing& token_key, WallTime now,
                                WallTime* expiry_time) {
  if (token.substr(0, token.find('.')) != kResumeTokenHeader)
    return MakeTokenError("it is not a resume token");
  const Result<std::string> content = VerifySignature(token, token_key);
  if (!content) return content.GetError();
  ByteReader reader(AsBytes(*content));
  const WallTime token_expiry_time(TimeDelta(reader.ReadInteger<int64_t>()));
  if (const Status status = CheckExpiry(token_expiry_time, now); !status) return status.GetError();
  if (expiry_time != nullptr) *expiry_time = token_expiry_time;
  return Bytes(reader.GetRemaining().begin(), reader.GetRemaining().end());
}

}  // namespace ronde
