#include "gateway/api/playback_link.h"

#include <fmt/format.h>

#include <charconv>

#include "base/crypto/hmac.h"

namespace ronde {
namespace {

// The first word separates it from everything else that the key signs.
std::string SignToken(const RecordingId& recording_id, int64_t expiry_s, const std::string& key) {
  const auto digest =
      ComputeHmacSha256(AsBytes(key), AsBytes(fmt::format("playback {} {}", expiry_s, recording_id)));
  return fmt::format("{}.{:02x}", expiry_s, fmt::join(digest, ""));
}

}  // namespace

std::string CreatePlaybackToken(const RecordingId& recording_id, WallTime expiry_time, const KeyRing& key) {
  return SignToken(recording_id, expiry_time.time_since_epoch() / 1s, key.GetCurrentKey());
}

Status VerifyPlaybackToken(std::string_view token, const RecordingId& recording_id, WallTime now,
                           const KeyRing& key) {
  int64_t expiry_s = 0;
  std::from_chars(token.data(), token.data() + token.size(), expiry_s);
  const bool is_authentic = key.VerifyWithAnyKey([&](const std::string& candidate) {
    return AreEqualInConstantTime(AsBytes(token), AsBytes(SignToken(recording_id, expiry_s, candidate)));
  });
  if (!is_authentic) return Error{ErrorCode::kUnauthenticated, "the playback link is not valid"};
  if (now.time_since_epoch() / 1s >= expiry_s)
    return Error{ErrorCode::kUnauthenticated, "the playback link has expired"};
  return kOk;
}

}  // namespace ronde
