#pragma once

// A playback link's token is "<expiry in Unix seconds>[k<issuer ID>].<HMAC-SHA256 in hexadecimal>". It is in
// the path, so that the relative URIs of a playlist carry it too.

#include "base/crypto/key_ring.h"
#include "base/result.h"
#include "recording/model/recording_id.h"

namespace ronde {

// `expiry_time` is a whole second. See `ComputeIssuerId` for `issuer_id`.
std::string CreatePlaybackToken(const RecordingId& recording_id, WallTime expiry_time, const KeyRing& key,
                                uint32_t issuer_id = 0);
Status VerifyPlaybackToken(std::string_view token, const RecordingId& recording_id, WallTime now,
                           const KeyRing& key);

}  // namespace ronde
