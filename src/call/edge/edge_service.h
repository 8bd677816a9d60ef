#pragma once

#include <map>
#include <memory>

#include "call/edge/client_connection.h"

namespace ronde {

// Serves the clients of one incarnation.
class EdgeService {
 public:
  EdgeService(const EdgeContext& context, WebRtcTransport& transport, KeyRing token_key, TurnConfig turn);

  // The connection lasts until a task after its `Close`.
  ClientConnection& AcceptClient(const ClientConnection::ObserverFactory& create_observer);

  // Creates the call if necessary. It lasts while it has members.
  EdgeCall& GetCall(const CallId& call_id);
  const EdgeContext& GetContext() const { return context_; }
  const std::map<CallId, EdgeCall>& GetCalls() const { return calls_; }
  size_t CountParticipants() const;
  std::map<uint64_t, ClientConnection>& GetConnections() { return connections_; }

 private:
  void HandleMembershipChange();
  void HandleLeaseChange(bool has_lease);
  void RunMaintenance();

  const EdgeContext context_;
  const ClientConnection::Host host_;
  std::map<CallId, EdgeCall> calls_;
  std::map<uint64_t, ClientConnection> connections_;
  uint64_t next_connection_id_ = 0;
  bool has_membership_changed_ = false;
  Timer maintenance_timer_;
  Registration state_handler_;
  Registration data_handler_;
  Registration description_handler_;
  Registration membership_observer_;
};

}  // namespace ronde
