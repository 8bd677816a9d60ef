#include "rtc/sip/dial_policy.h"

#include <fmt/format.h>

namespace ronde {
namespace {

bool IsTrunk(const DialPolicy& policy, const SocketAddress& peer) {
  return (policy.proxy && policy.proxy->address.ip == peer.ip) ||
         std::ranges::any_of(policy.authorized_peers,
                             [&](const IpNetwork& trunk) { return trunk.Contains(peer); });
}

}  // namespace

Result<SipPeer> DialPolicy::SelectNextHop(const DialTarget& target,
                                          const SipTransport::Listeners& listeners) const {
  const auto refuse = [&](std::string_view cause, ErrorCode code = ErrorCode::kInvalidArgument) {
    return Error{code, fmt::format("uri={:?} {}", target.text, cause)};
  };
  if (std::ranges::none_of(destinations, [&](const DialPattern& pattern) { return pattern.Matches(target); }))
    return refuse("matches no entry of the operator's sip_dial_destinations", ErrorCode::kPermissionDenied);
  const std::optional<SipPeer> peer = proxy ? proxy : target.FindPeer();
  if (!peer) return refuse("has no IP address, so it needs a sip_outbound_proxy");
  if (target.is_secure && peer->protocol != SipProtocol::kTls)
    return refuse("needs a sip_outbound_proxy with transport=tls");
  if (peer->protocol == SipProtocol::kTls && listeners.tls == nullptr)
    return refuse("needs a sip_tls_address");
  if (peer->address.IsIpv4() != listeners.address.IsIpv4())
    return refuse("has another IP version than sip_address");
  return *peer;
}

Result<DigestParameters> DialPolicy::SelectChallenge(const SipMessage& response,
                                                     const SocketAddress& peer) const {
  std::string cause = "the response has no digest challenge";
  // The peer lists its preferred algorithm first (RFC 8760, section 2.3).
  for (DigestParameters challenge : response.digests) {
    if (realm.empty() || challenge["realm"] != realm) {
      cause = fmt::format("the peer asks for credentials of realm={:?}, which is not sip_dial_realm",
                          challenge["realm"].substr(0, 64));
      continue;
    }
    if (!IsTrunk(*this, peer)) {
      return Error{ErrorCode::kPermissionDenied,
                   fmt::format("the peer at address={} asks for the credentials of sip_dial_realm, but is "
                               "neither sip_outbound_proxy nor in sip_trunk_addresses",
                               peer.FormatIp())};
    }
    if (!CreateDigestResponse({}, challenge, credentials).empty()) return challenge;
    cause = "the peer asks for a digest algorithm or qop that is not supported";
  }
  return Error{ErrorCode::kPermissionDenied, cause};
}

// Each proxy records the true source in the Via header below its own (RFC 3261, section 18.2.1).
bool DialPolicy::IsSentByTrunk(const SipMessage& request, const SocketAddress& source) const {
  if (!IsTrunk(*this, source)) return false;
  return request.vias.size() == 1 ||
         (request.via_addresses.size() == request.vias.size() &&
          std::ranges::all_of(request.via_addresses,
                              [this](const SocketAddress& hop) { return IsTrunk(*this, hop); }));
}

}  // namespace ronde
