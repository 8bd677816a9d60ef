#include "gateway/api/playback_link.h"

#include <fmt/format.h>

#include <charconv>

#include "base/auth/scoped_keys.h"
#include "base/crypto/hmac.h"

namespace ronde {
namespace {

// The first word separates it from everything else that the key signs.
std::string SignToken(const RecordingId& recording_id, int64_t expiry_s, uint32_t issuer_id,
                      const std::string& key) {
  const std::string claims =
      issuer_id == 0 ? fmt::to_string(expiry_s) : fmt::format("{}k{}", expiry_s, issuer_id);
  const auto digest =
      ComputeHmacSha256(AsBytes(key), AsBytes(fmt::format("playback {} {}", claims, recording_id)));
  return fmt::format("{}.{:02x}", claims, fmt::join(digest, ""));
}

}  // namespace

std::string CreatePlaybackToken(const RecordingId& recording_id, WallTime expiry_time, const KeyRing& key,
                                uint32_t issuer_id) {
  return SignToken(recording_id, expiry_time.time_since_epoch() / 1s, issuer_id, key.GetCurrentKey());
}

Status VerifyPlaybackToken(std::string_view token, const RecordingId& recording_id, WallTime now,
                           const KeyRing& key) {
  int64_t expiry_s = 0;
  uint32_t issuer_id = 0;
  const char* const end = token.data() + token.size();
  if (const char* rest = std::from_chars(token.data(), token.data() + token.size(), expiry_s).ptr;
      rest != end && *rest == 'k')
    std::from_chars(rest + 1, end, issuer_id);
  const bool is_authentic = key.VerifyWithAnyKey([&](const std::string& candidate) {
    return AreEqualInConstantTime(AsBytes(token),
                                  AsBytes(SignToken(recording_id, expiry_s, issuer_id, candidate)));
  });
  if (!is_authentic) return Error{ErrorCode::kUnauthenticated, "the playback link is not valid"};
  if (now.time_since_epoch() / 1s >= expiry_s)
    return Error{ErrorCode::kUnauthenticated, "the playback link has expired"};
  if (IsIssuerRemoved(issuer_id, key.GetScopedKeys()))
    return Error{ErrorCode::kUnauthenticated, "the key that has issued the playback link was removed"};
  return kOk;
}

}  // namespace ronde
