#pragma once

#include "gateway/sip/room_context.h"
#include "gateway/sip/room_media.h"

namespace ronde {

// Moves a room away from its draining or saturated owner.
//
//   1. The owner stops sending RTP, and releases the record to one standby after the other.
//   2. A standby claims the room, as after a failure, so at most one does.
//   3. The owner relays the winner's requests, which a firewall or NAT would not admit from the winner
//   itself.
//   4. It ends once the room has accepted the re-INVITE or the call is over.
class RoomHandover {
 public:
  using RequestSender = std::function<void(SipMessage, std::function<void(const SipMessage&)>)>;
  using RecordCallback = std::function<void(const RoomRecord&)>;

  // `on_released`, if set, gets the final record before any standby, for a node that has claimed the room.
  // `on_finished` runs once. Its argument is false if no standby has finished in time.
  RoomHandover(const RoomContext& context, RoomRecord& record, RoomMedia& media, RequestSender send_request,
               RecordCallback on_released, std::function<void(bool)> on_finished);

  void RelayRequest(NodeId successor, SipMessage request, std::function<void(const SipMessage&)> on_response);
  // Call after each key. The successor may have claimed an earlier record.
  void ForwardKeypadState();
  // True once a standby has claimed the room and has sent it a request.
  bool HasSuccessor() const { return successor_.has_value(); }

 private:
  void ReleaseRecord();
  void Finish(bool is_successful);

  const RoomContext& context_;
  RoomRecord& record_;
  RoomMedia& media_;
  const RequestSender send_request_;
  RecordCallback on_released_;
  std::function<void(bool)> on_finished_;
  size_t release_count_ = 0;
  std::optional<NodeId> successor_;
  bool has_keypad_change_ = media_.GetKeypadState().has_star;
  Timer release_timer_;
  Timer timeout_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
