#pragma once

#include "rtc/sip/dial_target.h"
#include "rtc/sip/sip_credentials.h"

namespace ronde {

// Whom a node may dial, and how.
struct DialPolicy {
  std::vector<DialPattern> destinations;
  std::optional<SipPeer> proxy;  // Gets every INVITE, and resolves names.
  std::string from_uri;          // Empty for one with the node's address.
  // Only a challenge of this realm is answered, because a callee could guess the password from a digest.
  std::string realm;
  SipCredentials credentials;
  // Besides `proxy`, only these get a digest, because any callee can name the realm.
  std::vector<IpNetwork> authorized_peers;

  // Returns where the INVITE goes. Fails with kPermissionDenied if `destinations` lacks the target, and with
  // kInvalidArgument if `listeners` cannot reach it.
  Result<SipPeer> SelectNextHop(const DialTarget& target, const SipTransport::Listeners& listeners) const;
  // Returns the challenge of a 401 or 407 that the credentials answer. Fails if there is none, or if `peer`
  // is no trunk.
  Result<DigestParameters> SelectChallenge(const SipMessage& response, const SocketAddress& peer) const;
  // Returns true if `request` has passed only `proxy` and `authorized_peers`, from its origin to `source`.
  bool IsSentByTrunk(const SipMessage& request, const SocketAddress& source) const;
};

}  // namespace ronde
