#pragma once

#include <map>
#include <memory>

#include "call/edge/call_migrator.h"
#include "call/edge/client_connection.h"
#include "call/edge/remote_speech.h"
#include "call/edge/speech_finisher.h"

namespace ronde {

// Serves the clients of one incarnation.
class EdgeService {
 public:
  EdgeService(const EdgeContext& context, OverloadControl& overload, WebRtcTransport& transport,
              KeyRing token_key, TurnConfig turn);

  // The connection lasts until a task after its `Close`.
  ClientConnection& AcceptClient(const ClientConnection::ObserverFactory& create_observer);

  // Creates the call if necessary. It lasts while it has members.
  EdgeCall& GetCall(const CallId& call_id);
  const EdgeContext& GetContext() const { return context_; }
  OverloadControl& GetOverloadControl() { return host_.overload; }
  StandbyGroups& GetStandbyGroups() { return standby_groups_; }
  const std::map<CallId, EdgeCall>& GetCalls() const { return calls_; }
  size_t CountParticipants() const;
  // See `EdgeCall::SetExitNear`.
  void SetExitNear(bool is_near) {
    for (auto& [call_id, call] : calls_) call.SetExitNear(is_near);
  }
  std::map<uint64_t, ClientConnection>& GetConnections() { return connections_; }

 private:
  void HandleMembershipChange();
  bool HasMembers(const CallId& call_id) const;
  bool HasReportedAllCalls(NodeId controller_id);
  void CheckIsolation();
  void OrderSwitches();
  void ShedVideo();
  void RunMaintenance();

  EdgeContext context_;
  SpeechBuffers speech_buffers_{context_.scheduler, context_.messenger,
                                context_.membership.GetSelf().identity};
  std::optional<LostSpeechReporter> lost_speech_reporter_;
  StandbyGroups standby_groups_;
  StandbyPacer standby_pacer_;
  const ClientConnection::Host host_;
  std::map<CallId, EdgeCall> calls_;
  std::map<uint64_t, ClientConnection> connections_;
  uint64_t next_connection_id_ = 0;
  bool has_membership_changed_ = false;
  uint64_t fallback_version_ = 0;
  bool is_shedding_ = false;
  CallMigrator call_migrator_;
  Timer maintenance_timer_;
  Timer isolation_timer_;
  Timer switch_timer_{context_.scheduler, [this] { OrderSwitches(); }};
  Registration switch_handler_;
  Registration tile_delay_handler_;
  Registration refusal_handler_;
  Registration state_handler_;
  Registration data_handler_;
  Registration data_log_handler_;
  Registration description_handler_;
  Registration coverage_handler_;
  Registration presence_handler_;
  Registration orphaned_call_handler_;
  Registration membership_observer_;
  Registration remote_settings_handler_;
  Registration probe_handler_;
  SpeechFinisher speech_finisher_{context_, calls_};
  std::optional<RemoteSpeechReceiver> remote_speech_receiver_;
};

}  // namespace ronde
