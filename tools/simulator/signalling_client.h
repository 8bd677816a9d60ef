#pragma once

#include "tools/loadgen/client_environment.h"
#include "tools/loadgen/node_connector.h"
#include "tools/loadgen/reconnect_backoff.h"
#include "tools/loadgen/synthetic_client.h"
#include "tools/signalling_client/signalling_connection.h"
#include "tools/simulator/media_sample.h"

namespace ronde::tools {

// A participant outside the media sample. It joins, fails over and leaves with the signalling of a
// SyntheticClient. Its node gives it a PacketlessConnection.
class SignallingClient {
 public:
  // The references must outlive this object.
  SignallingClient(const ClientEnvironment& environment, ClientIndex client_index,
                   PacketlessClient& packetless, ClientHistory& history);
  ~SignallingClient() { packetless_.on_silence = nullptr; }

  // Stops this client, which writes no more history, and returns its session if it has one.
  std::optional<ClientHandover> HandOver();

 private:
  const PlannedClient& GetPlan() const { return environment_.plan.clients[client_index_]; }
  void Join();
  void Leave();
  void StartFirstConnection();
  void StartConnecting(size_t parallel_count);
  void SendJoin(std::unique_ptr<EmulatedWebSocket> web_socket);
  SignallingConnection::Callbacks CreateCallbacks();
  void HandleJoined(const SignallingConnection::Joined& joined);
  void HandleSlots(const std::vector<SignallingConnection::Slot>& slots);
  void HandleSilence();
  void HandleTimeout();
  void Fail(std::string reason, const SessionFailure& failure = {});

  enum class State : uint8_t { kWaiting, kConnecting, kJoining, kJoined, kSilent, kPinging, kFailed, kLeft };

  const ClientEnvironment& environment_;
  const ClientIndex client_index_;
  PacketlessClient& packetless_;
  ClientHistory& history_;
  AccessLink access_link_;
  ReconnectBackoff backoff_;
  std::optional<NodeConnector> connector_;
  std::unique_ptr<SignallingConnection> connection_;
  // Stays open until another node has accepted the resume, so that the participant remains in the call.
  std::unique_ptr<SignallingConnection> previous_connection_;
  std::string resume_token_;
  uint32_t generation_ = 0;
  State state_ = State::kWaiting;
  bool was_silent_while_joining_ = false;
  Timer plan_timer_;
  Timer state_timer_;
};

}  // namespace ronde::tools
