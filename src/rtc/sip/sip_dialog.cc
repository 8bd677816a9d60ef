#include "rtc/sip/sip_dialog.h"

#include <fmt/format.h>

#include "rtc/sip/address_scope.h"

namespace ronde {
namespace {

// Returns where RFC 3261, section 12.2.1.1 sends a request. Names are not resolved.
std::optional<SipPeer> FindRoutedHop(const SipDialog& dialog) {
  const SipUri& uri = dialog.routes.empty() ? dialog.remote_target : dialog.routes.front();
  const SipProtocol protocol = uri.IsSecure() || uri.HasTransport("tls") ? SipProtocol::kTls
                               : uri.HasTransport("tcp")                 ? SipProtocol::kTcp
                                                                         : SipProtocol::kUdp;
  const uint16_t port = uri.port != 0 ? uri.port : GetDefaultPort(protocol);
  const Result<SocketAddress> address = SocketAddress::FromIp(uri.host, port);
  return address ? std::optional(SipPeer{protocol, *address, port}) : std::nullopt;
}

// Keeps an open connection to the same host, and neither starts nor ends the use of TLS.
void UseRoutedHop(SipDialog& dialog) {
  const std::optional<SipPeer> hop = FindRoutedHop(dialog);
  const SipPeer& current = dialog.next_hop;
  if (!hop || !HaveSameScope(hop->address, current.address) ||
      (hop->protocol == SipProtocol::kTls) != (current.protocol == SipProtocol::kTls) ||
      (hop->address.ip == current.address.ip && current.protocol != SipProtocol::kUdp))
    return;
  dialog.next_hop = *hop;
}

}  // namespace

SipDialog SipDialog::CreateForCallee(const SipMessage& invite, const SipPeer& peer, std::string local_tag) {
  SipDialog dialog{.call_id = invite.call_id,
                   .local = {invite.to.uri, std::move(local_tag)},
                   .remote = invite.from,
                   .remote_sequence_number = invite.sequence_number,
                   .routes = invite.record_routes};
  // RFC 3261, section 12.1.1.
  dialog.is_secure = invite.request_uri.IsSecure() ||
                     (dialog.routes.empty() ? *invite.contact : dialog.routes.front()).IsSecure();
  dialog.RefreshTarget(invite, peer);
  return dialog;
}

SipDialog SipDialog::CreateForCaller(const SipMessage& invite, const SipMessage& response,
                                     const SipPeer& peer) {
  SipDialog dialog{.call_id = invite.call_id,
                   .local = invite.from,
                   .remote = {invite.to.uri, response.to.tag},
                   .local_sequence_number = invite.sequence_number,
                   .remote_target = invite.request_uri,
                   .routes = {response.record_routes.rbegin(), response.record_routes.rend()},
                   .is_secure = invite.request_uri.IsSecure(),
                   .is_caller = true};
  dialog.RefreshTarget(response, peer);
  if (response.contact || !dialog.routes.empty()) UseRoutedHop(dialog);
  return dialog;
}

SipMessage SipDialog::CreateRequest(std::string_view method) {
  SipMessage request{.method = std::string(method),
                     .request_uri = remote_target,
                     .from = local,
                     .to = remote,
                     .call_id = call_id,
                     .sequence_number = ++local_sequence_number};
  std::vector<SipUri> route_set = routes;
  // A strict router expects itself in the Request-URI (RFC 3261, section 12.2.1.1).
  if (!routes.empty() && !routes.front().IsLooseRoute()) {
    request.is_strictly_routed = true;
    route_set.push_back(std::exchange(request.request_uri, routes.front()));
    route_set.erase(route_set.begin());
  }
  for (const SipUri& route : route_set) request.AddHeader("Route", fmt::format("<{}>", route.text));
  return request;
}

// RFC 3261, section 13.2.2.4.
SipMessage SipDialog::CreateAck(const SipMessage& invite) const {
  SipMessage ack = SipDialog(*this).CreateRequest("ACK");
  ack.sequence_number = invite.sequence_number;
  for (const auto& [name, value] : invite.extra_headers) {
    if (name.ends_with("Authorization")) ack.AddHeader(name, value);
  }
  return ack;
}

void SipDialog::RefreshTarget(const SipMessage& message, const SipPeer& peer) {
  if (message.contact) remote_target = *message.contact;
  SetNextHop(peer);
  // A Via header shows that the request has really passed that host.
  const std::optional<SipPeer> hop = FindRoutedHop(*this);
  if (message.IsRequest() && hop && hop->address.ip != peer.address.ip &&
      std::ranges::count(message.via_addresses, hop->address.ip, &SocketAddress::ip) > 0)
    UseRoutedHop(*this);
}

void SipDialog::HandleRefreshResponse(const SipMessage& response) {
  if (!response.contact) return;
  const SipUri previous = std::exchange(remote_target, *response.contact);
  if (!routes.empty() || (previous.host == remote_target.host && previous.port == remote_target.port)) return;
  SetNextHop(SipPeer(next_hop));
  UseRoutedHop(*this);
}

bool SipDialog::IsBehindNat(const SocketAddress& media_address) const {
  const Result<SocketAddress> address = SocketAddress::FromIp(remote_target.host, 0);
  return address && !IsPublicAddress(*address) && !HaveSameScope(*address, media_address);
}

void SipDialog::SetNextHop(const SipPeer& peer) {
  const SipUri& uri = routes.empty() ? remote_target : routes.front();
  next_hop = peer;
  next_hop.listening_port = uri.port != 0 ? uri.port : GetDefaultPort(peer.protocol);
  // Without a NAT, a peer may send from another UDP port than it listens on.
  const Result<SocketAddress> address = SocketAddress::FromIp(uri.host, next_hop.listening_port);
  if (peer.protocol == SipProtocol::kUdp && address && address->ip == peer.address.ip)
    next_hop.address = *address;
}

}  // namespace ronde
