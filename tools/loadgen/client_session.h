#pragma once

#include <functional>
#include <memory>

#include "tools/loadgen/client_media.h"
#include "tools/loadgen/emulated_socket.h"
#include "tools/loadgen/emulated_web_socket.h"
#include "tools/loadgen/position_tracker.h"
#include "tools/loadgen/reconnect_backoff.h"
#include "tools/loadgen/video_handover.h"
#include "tools/signalling_client/signalling_connection.h"

namespace ronde::tools {

// One client's signalling and media connection to one node, from its `join` message on. It writes the latest
// record of `ClientHistory::connections`.
class ClientSession {
 public:
  // The state that survives a reconnect. Everything in it outlives the session.
  struct Client {
    const ClientEnvironment& environment;
    ClientHistory& history;
    AccessLink& link;
    ClientMedia& media;
    PositionTracker& positions;
    std::optional<VideoHandover>& video_handover;
  };
  struct Callbacks {
    // The node accepted the join, or a handover is ready for its commit. Must destroy the client's previous
    // session, and not this one.
    std::function<void()> on_joined;
    std::function<void(std::string resume_token, const std::vector<SocketAddress>& standbys)> on_resume_token;
    // Called at most once, from a timer; it may destroy the session. A session that has joined continues to
    // send and receive. It is called again after a `TryRecover`.
    std::function<void(const SessionFailure& failure)> on_failed;
    std::function<void(const std::vector<SocketAddress>& targets)> on_handover_offered;
  };

  // The session adds its SDP and sources to `join`. In a handover, it only receives video until
  // `CommitHandover`.
  ClientSession(Client client, std::unique_ptr<EmulatedWebSocket> web_socket, JoinMessage join,
                TimeDelta join_timeout, Callbacks callbacks);
  ~ClientSession();

  // Undoes the failure, and returns true, if its cause was silence and the node has been heard since.
  bool TryRecover();
  void SendPositions();
  bool IsConnected() const { return connection_ && connection_->IsConnected(); }
  // Call after the previous session was destroyed. Does nothing without a handover.
  void CommitHandover();
  // Call before a handover destroys this session.
  void FlushUplink();
  void RequestKeyframes();
  void UpdatePacingRate();
  // Ends the media and sends `leave`, which needs the session for the link's delay.
  void Leave();

 private:
  // What replaces the client's state at the commit.
  struct PendingHandover {
    PositionTracker positions;
    std::optional<SlotsMessageRecord> slots;
    // The audio packets in the jitter buffer, which a browser plays after the commit.
    std::vector<ReceivedFrame> buffered_audio;
  };

  PositionTracker& GetPositions() { return handover_ ? handover_->positions : client_.positions; }
  void HandleConnected();
  void CheckHandover();
  ConnectionRecord& GetRecord() { return client_.history.connections[connection_index_]; }
  SignallingConnection::Callbacks CreateSignallingCallbacks();
  void HandleJoined(const SignallingConnection::Joined& joined);
  void HandleError(const SignallingConnection::NodeError& error);
  void HandleSlots(const std::vector<SignallingConnection::Slot>& slots);
  void HandleSlotTiming(const SignallingConnection::SlotTiming& timing);
  void HandleFrame(const ReceivedFrame& received);
  bool IsPingUnanswered() const;
  void CheckLiveness();
  // A standby that completes a handshake first shows that the silence is the node's, and not the link's.
  void ProbeStandby();
  void Fail(std::string reason, SessionFailure failure = {});
  void FailForSilence();
  void CloseMedia();

  const Client client_;
  const Callbacks callbacks_;
  const uint16_t connection_index_;
  const ClientOffer offer_;
  std::optional<SignallingConnection> signalling_;
  std::unique_ptr<EmulatedSocket> socket_;
  std::unique_ptr<PeerConnection> connection_;
  Timestamp last_pong_time_;
  Timestamp last_frame_time_;
  std::optional<SocketAddress> first_standby_;
  std::unique_ptr<EmulatedWebSocket> standby_probe_;
  std::optional<Timestamp> ping_time_;
  std::optional<SessionFailure> failure_;          // Set once the session has failed or left.
  std::optional<Timestamp> silence_failure_time_;  // Set while silence is the only failure.
  std::optional<PendingHandover> handover_;
  Timer handover_timer_;
  Timer liveness_timer_;
  Timer probe_timer_;
  Timer failure_timer_;
};

}  // namespace ronde::tools
