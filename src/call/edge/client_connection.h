#pragma once

#include "base/io/http.h"
#include "call/edge/participant_session.h"

namespace ronde {

// The signalling connection of one client: limits, parses and dispatches its messages.
class ClientConnection {
 public:
  // What the connections of one node share.
  struct Host {
    const EdgeContext& context;
    WebRtcTransport& transport;
    KeyRing token_key;
    TurnConfig turn;
    std::function<EdgeCall&(const CallId&)> get_call;
  };

  // `on_closed` runs from a task of its own, and destroys this object.
  ClientConnection(const Host& host, std::unique_ptr<WebSocket> web_socket, std::function<void()> on_closed);

  void AdviseReconnect(std::string_view reason);
  void OfferHandover(const NodeRecord& target);
  // Null until the client has joined.
  const Admission* FindAdmission() const { return session_ ? &admission_ : nullptr; }
  // Sends a new resume token if the standbys have changed or the token or its key is old.
  void RefreshResumeInfo(bool has_membership_changed);

 private:
  void HandleText(std::string_view text);
  bool ConsumeRateLimit();
  Status Join(const JoinMessage& join);
  void HandlePlacement(JoinMessage join, const NodeRecord& node);
  Status StartSession(const JoinMessage& join);
  Status DispatchMessage(const ClientMessage& message);
  void SetRecording(const RecordingMessage& request);
  void AdvancePositions(const SourcePositions& positions);
  void HandleCompositeTime(CaptureTime capture_time);
  void CloseWithError(const Error& error);
  void Evict(DepartureReason reason);
  void Close();

  const Host& host_;
  std::unique_ptr<WebSocket> web_socket_;
  Admission admission_;
  // Of the frames of earlier connections. It is fixed, so that repeated reports cannot move a timeline
  // further.
  CaptureTime resumed_time_limit_;
  std::unique_ptr<ParticipantSession> session_;
  bool is_placing_ = false;
  std::string standby_group_;
  std::vector<std::string> standbys_;
  Timestamp token_time_;
  uint32_t token_key_version_ = 0;
  // When the client's messages so far conform to the sustained rate.
  Timestamp conforming_time_;
  Timer join_timer_;
  Timer close_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
