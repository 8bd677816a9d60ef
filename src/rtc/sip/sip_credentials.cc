#include "rtc/sip/sip_credentials.h"

#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "base/auth/base64.h"
#include "base/auth/cluster_keys.h"
#include "base/crypto/hmac.h"
#include "rtc/sdp/sdp_document.h"

namespace ronde {
namespace {

constexpr std::string_view kRealm = "ronde";
// In both directions, because the node that verifies a nonce may have another clock than its issuer.
constexpr int64_t kNonceLifetimeSeconds = 60;
constexpr size_t kSecretSize = 15;
// A PIN is its last day, counted from 2020-01-01, and 12 digits of a MAC. SipRequestLimiter bounds the
// rate of guesses.
constexpr std::chrono::sys_days kFirstPinDay = std::chrono::year(2020) / 1 / 1;
constexpr size_t kPinDayDigitCount = 4;
constexpr int64_t kMaxPinDay = 9999;
constexpr uint64_t kPinMacModulus = 1'000'000'000'000;

int64_t GetUnixSeconds(WallTime time) { return time.time_since_epoch() / 1s; }

int64_t GetPinDay(WallTime time) {
  return (std::chrono::floor<std::chrono::days>(time) - kFirstPinDay).count();
}

// The signed text of a JSON Web Token has no space, so no result is also a token's signature.
std::array<uint8_t, 32> ComputeMac(std::string_view token_key, std::string_view text) {
  return ComputeHmacSha256(AsBytes(token_key), AsBytes(fmt::format("sip {}", text)));
}

std::string DeriveSecret(std::string_view token_key, std::string_view text) {
  return EncodeBase64Url(AsText(ComputeMac(token_key, text)).substr(0, kSecretSize));
}

std::string DerivePassword(std::string_view call_id, std::string_view username, std::string_view token_key) {
  return DeriveSecret(token_key, fmt::format("password {} {}", call_id, username));
}

std::string DerivePin(const CallId& call_id, int64_t day, std::string_view token_key) {
  const auto mac = ComputeMac(token_key, fmt::format("pin {} {}", call_id, day));
  return fmt::format("{:04}{:012}", day, LoadBigEndian<uint64_t>(mac.data()) % kPinMacModulus);
}

std::string DeriveNonce(const SipMessage& invite, const SocketAddress& source, std::string_view token_key,
                        int64_t issue_seconds) {
  return fmt::format("{}.{}", issue_seconds,
                     DeriveSecret(token_key, fmt::format("nonce {} {} {}", issue_seconds, source.FormatIp(),
                                                         invite.call_id)));
}

bool IsSessionAlgorithm(std::string_view name) {
  return EqualsIgnoringCase(name.substr(name.rfind('-') + 1), "sess");
}

// The algorithms of RFC 8760. Returns null for another.
const EVP_MD* FindDigestAlgorithm(std::string_view name) {
  if (IsSessionAlgorithm(name)) name = name.substr(0, name.rfind('-'));
  if (name.empty() || EqualsIgnoringCase(name, "MD5")) return EVP_md5();
  if (EqualsIgnoringCase(name, "SHA-256")) return EVP_sha256();
  return EqualsIgnoringCase(name, "SHA-512-256") ? EVP_sha512_256() : nullptr;
}

// RFC 7616, sections 3.4.1 to 3.4.3.
std::string ComputeDigest(const EVP_MD* algorithm, const SipMessage& request, std::string_view realm,
                          DigestParameters& digest, std::string_view password) {
  const auto hash = [algorithm](std::string_view text) {
    std::array<uint8_t, EVP_MAX_MD_SIZE> bytes{};
    unsigned size = 0;
    RONDE_CHECK(EVP_Digest(text.data(), text.size(), bytes.data(), &size, algorithm, nullptr) == 1);
    return fmt::format("{:02x}", fmt::join(std::span(bytes).first(size), ""));
  };
  const std::string nonces = digest["qop"].empty() ? digest["nonce"]
                                                   : fmt::format("{}:{}:{}:{}", digest["nonce"], digest["nc"],
                                                                 digest["cnonce"], digest["qop"]);
  std::string secret = hash(fmt::format("{}:{}:{}", digest["username"], realm, password));
  if (IsSessionAlgorithm(digest["algorithm"]))
    secret = hash(fmt::format("{}:{}:{}", secret, digest["nonce"], digest["cnonce"]));
  std::string content = fmt::format("{}:{}", request.method, digest["uri"]);
  if (digest["qop"] == "auth-int") content += ":" + hash(request.body);
  return hash(fmt::format("{}:{}:{}", secret, nonces, hash(content)));
}

std::string QuoteText(std::string_view text) {
  std::string quoted = "\"";
  for (const char character : text) {
    if (character == '"' || character == '\\') quoted += '\\';
    quoted += character;
  }
  return quoted + '"';
}

// Only an authentic username's claims are used, so this need not reject every malformed one.
JoinClaims ParseUsername(std::string_view username, const CallId& call_id) {
  const auto [options, identity] = SplitSdpPair(username, ".");
  const std::string_view expiry = options.substr(0, options.find_first_of("asn"));
  JoinClaims claims{.call_id = options.find('a') == std::string_view::npos ? call_id : CallId(kAnyCallId),
                    .identity = std::string(identity),
                    .layout = options.find('s') == std::string_view::npos ? "grid" : "speaker",
                    .expiry_time = WallTime(ParseSdpInteger<uint32_t>(expiry).value_or(0) * 1s)};
  const auto [node_text, issue_text] =
      SplitSdpPair(SplitSdpPair(SplitSdpPair(options, "k").first, "n").second, "i");
  if (const auto node_id = ParseSdpInteger<uint32_t>(node_text)) claims.encoder_node = NodeId{*node_id};
  if (const auto seconds = ParseSdpInteger<uint32_t>(issue_text)) claims.issue_time = WallTime(*seconds * 1s);
  return claims;
}

uint32_t ParseIssuerId(std::string_view username) {
  return ParseSdpInteger<uint32_t>(SplitSdpPair(SplitSdpPair(username, ".").first, "k").second).value_or(0);
}

bool IsRevoked(std::optional<WallTime> issue_time, std::string_view key, const TokenCutoff* cutoff) {
  return cutoff != nullptr && cutoff->covers_all_credentials &&
         !IsIssuedAfterCutoff(issue_time, key, *cutoff);
}

Result<JoinClaims> VerifyPin(const CallId& call_id, std::string_view pin, const KeyRing& token_key,
                             WallTime now, const TokenCutoff* cutoff) {
  const int64_t day = ParseSdpInteger<uint16_t>(pin.substr(0, kPinDayDigitCount)).value_or(0);
  const std::vector<std::string>& keys = token_key.GetAcceptedKeys();
  const auto signing_key = std::ranges::find_if(
      keys, [&](std::string_view key) { return AreSecretsEqual(pin, DerivePin(call_id, day, key)); });
  if (signing_key == keys.end())
    return Error{ErrorCode::kPermissionDenied, fmt::format("wrong PIN for call_id={}", call_id)};
  if (day < GetPinDay(now)) return Error{ErrorCode::kPermissionDenied, "the PIN has expired"};
  // A long PIN has no issue time.
  if (IsRevoked(std::nullopt, *signing_key, cutoff)) {
    return Error{ErrorCode::kPermissionDenied,
                 "a restore of etcd has revoked the long PINs: rotate token_key, and issue a new one"};
  }
  return JoinClaims{.call_id = call_id, .expiry_time = kFirstPinDay + std::chrono::days(day + 1)};
}

Result<JoinClaims> VerifyDigest(const CallId& call_id, DigestParameters digest, const KeyRing& token_key,
                                WallTime now, const TokenCutoff* cutoff) {
  JoinClaims claims = ParseUsername(digest["username"], call_id);
  const auto is_derived_from = [&](std::string_view key) {
    return AreSecretsEqual(boost::to_lower_copy(digest["response"], std::locale::classic()),
                           ComputeDigest(EVP_md5(), {.method = "INVITE"}, kRealm, digest,
                                         DerivePassword(claims.call_id, digest["username"], key)));
  };
  const std::vector<std::string>& keys = token_key.GetAcceptedKeys();
  const auto signing_key = std::ranges::find_if(keys, is_derived_from);
  if (signing_key == keys.end())
    return Error{ErrorCode::kPermissionDenied,
                 fmt::format("wrong username or password for call_id={}", call_id)};
  if (claims.expiry_time <= now) return Error{ErrorCode::kPermissionDenied, "the credentials have expired"};
  if (IsRevoked(claims.issue_time, *signing_key, cutoff))
    return Error{ErrorCode::kPermissionDenied,
                 "a restore of etcd has revoked the credentials: issue new ones"};
  if (IsIssuerRemoved(ParseIssuerId(digest["username"]), token_key.GetScopedKeys()))
    return Error{ErrorCode::kPermissionDenied, "the key that has issued the credentials was removed"};
  claims.call_id = call_id;
  return claims;
}

}  // namespace

Result<SipCredentials> CreateSipCredentials(const JoinClaims& claims, std::string_view token_key,
                                            uint32_t issuer_id) {
  if (!ValidateCallId(claims.identity)) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("identity={:?} of a SIP room must have 1 to 128 letters, digits, '_', '-' or '.'",
                    claims.identity)};
  }
  std::string suffix = claims.encoder_node ? fmt::to_string(ToInteger(*claims.encoder_node)) : "";
  if (claims.issue_time) suffix += fmt::format("i{}", GetUnixSeconds(*claims.issue_time));
  if (issuer_id != 0) suffix += fmt::format("k{}", issuer_id);
  const std::string username =
      fmt::format("{}{}{}{}.{}", std::min<int64_t>(GetUnixSeconds(claims.expiry_time), UINT32_MAX),
                  claims.call_id == kAnyCallId ? "a" : "", claims.layout == "speaker" ? "s" : "",
                  suffix.empty() ? "" : "n" + suffix, claims.identity);
  return SipCredentials{username, DerivePassword(claims.call_id, username, token_key)};
}

std::string CreateSipPin(const CallId& call_id, WallTime expiry_time, std::string_view token_key) {
  return DerivePin(call_id, std::clamp<int64_t>(GetPinDay(expiry_time), 0, kMaxPinDay), token_key);
}

uint64_t ComputeCallerHash(std::string_view caller, const KeyRing& token_key) {
  return LoadBigEndian<uint64_t>(
      ComputeMac(token_key.GetCurrentKey(), fmt::format("caller hash {}", caller)).data());
}

std::vector<uint64_t> ComputePinHashes(std::string_view pin, const KeyRing& token_key) {
  std::vector<uint64_t> hashes;
  token_key.VerifyWithAnyKey([&](std::string_view key) {
    hashes.push_back(LoadBigEndian<uint64_t>(ComputeMac(key, fmt::format("pin hash {}", pin)).data()));
    return false;
  });
  return hashes;
}

std::string CreateDigestChallenge(const SipMessage& invite, const SocketAddress& source,
                                  std::string_view token_key, WallTime now) {
  return fmt::format(R"(Digest realm="{}", nonce="{}", algorithm=MD5, qop="auth"{})", kRealm,
                     DeriveNonce(invite, source, token_key, GetUnixSeconds(now)),
                     invite.digests.empty() ? "" : ", stale=true");
}

std::string CreateDigestResponse(const SipMessage& request, DigestParameters challenge,
                                 const SipCredentials& credentials, uint32_t nonce_count) {
  const EVP_MD* algorithm = FindDigestAlgorithm(challenge["algorithm"]);
  std::string qop;
  for (const std::string_view option : SplitSdpFields(challenge["qop"], ", ")) {
    if (EqualsIgnoringCase(option, "auth")) qop = "auth";
    if (EqualsIgnoringCase(option, "auth-int") && qop.empty()) qop = "auth-int";
  }
  // A session algorithm needs the cnonce, which is only sent with a qop.
  if (algorithm == nullptr ||
      (qop.empty() && (!challenge["qop"].empty() || IsSessionAlgorithm(challenge["algorithm"]))))
    return "";
  DigestParameters digest = {{"username", credentials.username},
                             {"nonce", challenge["nonce"]},
                             {"uri", request.request_uri.text},
                             {"algorithm", challenge["algorithm"]},
                             {"qop", qop},
                             {"nc", fmt::format("{:08x}", nonce_count)},
                             {"cnonce", request.from.tag}};
  std::string text = fmt::format(
      R"(Digest username={}, realm={}, nonce={}, uri={}, response="{}")", QuoteText(credentials.username),
      QuoteText(challenge["realm"]), QuoteText(digest["nonce"]), QuoteText(digest["uri"]),
      ComputeDigest(algorithm, request, challenge["realm"], digest, credentials.password));
  if (!challenge["algorithm"].empty()) text += ", algorithm=" + challenge["algorithm"];
  if (!qop.empty())
    text += fmt::format(", qop={}, nc={}, cnonce={}", qop, digest["nc"], QuoteText(digest["cnonce"]));
  if (challenge.contains("opaque")) text += ", opaque=" + QuoteText(challenge["opaque"]);
  return text;
}

std::optional<std::string> ReadEntryAddress(const SipMessage& invite) {
  const std::string& user = invite.request_uri.user;
  if (user.empty() || user.starts_with('+')) return "";
  return user.starts_with('*') ? std::optional(user.substr(1)) : std::nullopt;
}

Result<JoinClaims> AuthenticateInvite(const SipMessage& invite, const SocketAddress& source,
                                      const KeyRing& token_key, WallTime now, const TokenCutoff* cutoff) {
  const auto [call_id, pin] = SplitSdpPair(invite.request_uri.user, "*");
  // The message must not repeat the user part, which may hold a mistyped PIN.
  if (!ValidateCallId(call_id))
    return Error{ErrorCode::kNotFound,
                 "expected sip:host, or sip:CALL@host or sip:CALL*PIN@host with a valid call ID"};
  if (!pin.empty()) return VerifyPin(CallId(call_id), pin, token_key, now, cutoff);
  for (DigestParameters digest : invite.digests) {
    const int64_t issue_seconds =
        ParseSdpInteger<uint32_t>(SplitSdpPair(digest["nonce"], ".").first).value_or(0);
    if (std::abs(GetUnixSeconds(now) - issue_seconds) <= kNonceLifetimeSeconds &&
        token_key.VerifyWithAnyKey([&](std::string_view key) {
          return AreSecretsEqual(digest["nonce"], DeriveNonce(invite, source, key, issue_seconds));
        })) {
      return VerifyDigest(CallId(call_id), std::move(digest), token_key, now, cutoff);
    }
  }
  return Error{ErrorCode::kUnauthenticated, "digest credentials or a PIN are required"};
}

}  // namespace ronde
