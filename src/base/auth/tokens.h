#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/auth/permissions.h"
#include "base/auth/token_cutoff.h"
#include "base/bytes.h"
#include "base/crypto/key_ring.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"

namespace ronde {

// Of an identity or a name, in bytes.
inline constexpr size_t kMaxNameSize = 256;

// The claims of a join token (docs/integrate/protocol.md).
struct JoinClaims {
  CallId call_id;
  std::string identity;
  std::string name;             // Empty if the token has none.
  std::string layout = "grid";  // Or "speaker".
  std::optional<NodeId> encoder_node;
  WallTime expiry_time;  // Stored in whole seconds.
  bool can_record = false;
  Permissions permissions = kDefaultPermissions;
  std::optional<WallTime> issue_time;           // Stored in whole seconds.
  EntryRight entry_right = EntryRight::kGuest;  // No token has kInvited.

  bool operator==(const JoinClaims&) const = default;
};

// Checks the call ID, the layout and the lengths of `identity` and `name`.
Status ValidateJoinClaims(const JoinClaims& claims);

// Returns an HS256 JSON Web Token (RFC 7519). `key_name` is that of a scoped key, whose secret is
// `token_key`.
std::string CreateJoinToken(const JoinClaims& claims, std::string_view token_key,
                            std::string_view key_name = {});

// Fails with kUnauthenticated and a message that names the cause. The returned claims are valid, and their
// call ID has its full form. A "kid" that names a scoped key selects it; any other is ignored.
Result<JoinClaims> VerifyJoinToken(std::string_view token, const KeyRing& token_key, WallTime now,
                                   const TokenCutoff* cutoff = nullptr);

// Returns `TokenCutoff::key_fingerprints` for all accepted keys and all scoped keys.
std::vector<std::string> ListKeyFingerprints(const KeyRing& token_key);

// Whether a credential was issued after `cutoff`. `signing_key` is the value of `token_key` or the secret of
// the scoped key that has signed it.
bool IsIssuedAfterCutoff(std::optional<WallTime> issue_time, std::string_view signing_key,
                         const TokenCutoff& cutoff);

// Signs, but does not encrypt, an opaque payload. Neither kind of token verifies as the other.
std::string CreateResumeToken(ByteView payload, WallTime expiry_time, std::string_view token_key);

// Returns the payload, or fails with kUnauthenticated. Sets `expiry_time` unless it is null.
Result<Bytes> VerifyResumeToken(std::string_view token, const KeyRing& token_key, WallTime now,
                                WallTime* expiry_time = nullptr);

}  // namespace ronde
