#pragma once

#include "rtc/sip/sip_transport.h"

namespace ronde {

// The state of a dialog (RFC 3261, section 12). Any process that has it can continue the dialog.
struct SipDialog {
  // `invite` must have a Contact.
  static SipDialog CreateForCallee(const SipMessage& invite, const SipPeer& peer, std::string local_tag);
  // `response` is a 2xx to `invite`, which was sent to `peer`.
  static SipDialog CreateForCaller(const SipMessage& invite, const SipMessage& response, const SipPeer& peer);

  // Takes the next sequence number.
  SipMessage CreateRequest(std::string_view method);
  // Returns the ACK of the 2xx that has created a caller's dialog.
  SipMessage CreateAck(const SipMessage& invite) const;
  // Applies the Contact of an INVITE or UPDATE, or of its 2xx, that came from `peer`.
  void RefreshTarget(const SipMessage& message, const SipPeer& peer);
  // Applies the Contact of the 2xx to a re-INVITE of this side.
  void HandleRefreshResponse(const SipMessage& response);
  // Returns true if the Contact is in a private network that does not have `media_address`.
  bool IsBehindNat(const SocketAddress& media_address) const;
  // Sends later requests on the path of a message that came from `peer`.
  void SetNextHop(const SipPeer& peer);

  std::string call_id;
  SipParty local;
  SipParty remote;
  uint32_t local_sequence_number = 0;
  uint32_t remote_sequence_number = 0;
  SipUri remote_target;
  std::vector<SipUri> routes;  // Nearest first.
  // At the IP address that the peer's messages came from, unless that is a proxy that has left the path. The
  // first route or the Contact then replaces it if `HaveSameScope`: it may be behind a NAT.
  SipPeer next_hop;
  bool is_secure = false;  // The Contact of this side must be a "sips" URI.
  bool is_caller = false;

  RONDE_SERIALIZE(call_id, local, remote, local_sequence_number, remote_sequence_number, remote_target,
                  routes, next_hop, is_secure, is_caller)
};

}  // namespace ronde
