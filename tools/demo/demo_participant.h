#pragma once

#include "base/io/client_network.h"
#include "rtc/webrtc/client_offer.h"
#include "tools/demo/demo_camera.h"
#include "tools/demo/demo_microphone.h"
#include "tools/signalling_client/signalling_connection.h"

namespace ronde::tools {

// Everything in it outlives the participants.
struct DemoEnvironment {
  Scheduler& scheduler;
  ClientNetwork& network;
  WorkerPool& worker_pool;
  const DtlsContext& dtls_context;
  Counters& counters;
  std::vector<SocketAddress> servers;  // Not empty.
};

struct DemoParticipantOptions {
  std::string token;
  // Selects the first server, the picture, the tone and the speaker turns.
  int index = 0;
  // The number of participants that take turns. Zero for one that publishes nothing.
  int publisher_count = 0;
  // Played in a loop at 30 frames/s in place of the test pattern, if set. Not empty.
  std::shared_ptr<const std::vector<ImagePointer>> clip;
  // If set, the participant subscribes to the composite.
  std::function<void(const Frame& frame)> on_composite_frame;
  // The cluster rejected the participant, which has given up.
  std::function<void(const Error& cause)> on_rejected;
};

// A client of the public protocol with generated media. It resumes on the next server when its node fails.
class DemoParticipant {
 public:
  DemoParticipant(const DemoEnvironment& environment, DemoParticipantOptions options);

  bool IsConnected() const { return session_ && session_->connection && session_->connection->IsConnected(); }
  // The message needs the event loop to run for a moment longer.
  void Leave();

 private:
  struct Session {
    std::optional<SignallingConnection> signalling;
    std::optional<ClientOffer> offer;
    std::unique_ptr<DatagramSocket> socket;
    std::unique_ptr<PeerConnection> connection;
    std::optional<DemoCamera> camera;
    std::optional<DemoMicrophone> microphone;
    std::vector<bool> active_layers;
  };

  bool IsPublisher() const { return options_.publisher_count > 0; }
  void ConnectToNextServer();
  void SendJoin(std::unique_ptr<WebSocket> web_socket);
  SignallingConnection::Callbacks CreateSignallingCallbacks();
  void HandleError(const SignallingConnection::NodeError& error);
  void AcceptAnswer(const std::string& sdp);
  void StartMedia();
  void CheckLiveness();
  void ScheduleReconnect(std::string_view reason);

  const DemoEnvironment& environment_;
  const DemoParticipantOptions options_;
  size_t server_index_;
  uint32_t generation_ = 0;
  std::string resume_token_;
  std::unique_ptr<Session> session_;
  Timestamp last_message_time_;
  Timer liveness_timer_;
  Timer reconnect_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde::tools
