#pragma once

#include "base/auth/turn_credentials.h"
#include "call/edge/admission.h"
#include "call/edge/participant_observer.h"
#include "call/protocol/call_messages.h"

namespace ronde {

struct JoinResponse {
  const Admission& admission;
  std::string answer_sdp;
  ResumeInfo resume;
  std::vector<IceServer> ice_servers;
};

// What a ClientConnection tells its WebRTC client. The protocols WebSocket and WHIP implement it.
class ClientObserver : public ParticipantObserver {
 public:
  // Precedes every event of ParticipantObserver.
  virtual void HandleJoined(const JoinResponse& response) = 0;
  virtual void HandleResumeInfo(const ResumeInfo& /*resume*/) {}
  virtual void HandleReconnectAdvice(std::string_view /*reason*/) {}
  virtual void HandleHandoverOffer(std::string_view /*url*/, std::string_view /*reason*/) {}
  // These two are only for a join with `uses_standby`.
  virtual void HandleSwitchState(const SwitchState& /*state*/) {}
  virtual void HandleSwitchOrder() {}

  // The connection closes after each of these.
  virtual void HandleFailure(const Error& error) = 0;
  virtual void HandleEviction(DepartureReason reason) = 0;
  // Only for a join with `allows_redirect`.
  virtual void HandleRedirect(std::string_view /*url*/) {}
};

}  // namespace ronde
