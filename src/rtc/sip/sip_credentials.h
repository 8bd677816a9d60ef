#pragma once

// Digest credentials and PINs. Both derive from the token key, so every node verifies them without state.

#include <set>

#include "base/auth/tokens.h"
#include "rtc/sip/sip_message.h"

namespace ronde {

// As `JoinClaims::call_id` of digest credentials: they admit their holder to every call.
inline constexpr std::string_view kAnyCallId = "*";

struct SipCredentials {
  std::string username;
  std::string password;
};

// The username carries the claims, other than the call ID and the name:
//
//   <expiry time>[a][s][n[<encoder node>][i<issue time>][k<issuer ID>]].<identity>
//   a: any call; s: speaker layout
//
// Times are in Unix seconds. Release 0.3.0 ignores what it cannot parse after the "n".
// Fails unless the identity has only the characters of a call ID.
Result<SipCredentials> CreateSipCredentials(const JoinClaims& claims, std::string_view token_key,
                                            uint32_t issuer_id = 0);

// Returns 16 digits, which are valid until the end of the UTC day of `expiry_time`.
std::string CreateSipPin(const CallId& call_id, WallTime expiry_time, std::string_view token_key);

// Returns one hash for each key, so that two uses of `pin` share a hash during a rotation too.
std::vector<uint64_t> ComputePinHashes(std::string_view pin, const KeyRing& token_key);
// Nobody without the key can test which caller has this hash.
uint64_t ComputeCallerHash(std::string_view caller, const KeyRing& token_key);

// Returns the value of a WWW-Authenticate header. The nonce is valid for one Call-ID and IP address.
std::string CreateDigestChallenge(const SipMessage& invite, const SocketAddress& source,
                                  std::string_view token_key, WallTime now);

// Returns the value of an Authorization header (RFC 3261, section 22.4), or an empty text if the challenge
// has an unsupported algorithm or qop. `nonce_count` numbers the requests that answer this challenge.
std::string CreateDigestResponse(const SipMessage& request, DigestParameters challenge,
                                 const SipCredentials& credentials, uint32_t nonce_count = 1);

// Returns the short PIN of sip:*PIN@host, and an empty one for the other addresses of the entry screen:
// sip:host, sip:*@host and a telephone number with "+". Returns nothing for any other Request-URI.
std::optional<std::string> ReadEntryAddress(const SipMessage& invite);

// Accepts the Request-URI sip:CALL@host with digest credentials, or sip:CALL*PIN@host. The identity of a
// PIN's holder is empty. Fails with kUnauthenticated if a challenge is due, with kPermissionDenied for a
// wrong or expired secret or one that `cutoff` revokes, and with kNotFound for an invalid call ID.
Result<JoinClaims> AuthenticateInvite(const SipMessage& invite, const SocketAddress& source,
                                      const KeyRing& token_key, WallTime now,
                                      const TokenCutoff* cutoff = nullptr);

}  // namespace ronde
