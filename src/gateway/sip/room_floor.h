#pragma once

#include <set>

#include "call/edge/call_overview.h"
#include "gateway/sip/room_context.h"
#include "rtc/bfcp/floor_session.h"
#include "rtc/sip/sip_sdp.h"

namespace ronde {

// Negotiates a room's floor control, and derives the floor from the call's screen shares: the room holds it
// from its request until it releases it, loses its permission, or another share starts.
class RoomFloor {
 public:
  // `state` must outlive this object. `is_serving` and `on_change` are as in FloorSession.
  RoomFloor(const RoomContext& context, FloorState& state, std::function<bool()> is_serving,
            std::function<void()> on_change);

  // Removes the floor control and the slides from a room's description if this node cannot serve them.
  void RemoveUnsupported(SipDescription& remote) const;
  bool CanOffer() const { return context_.network.bfcp_listeners.udp != nullptr; }
  // Returns this side's section that matches the one of `remote`, and keeps the floor of `previous`.
  SipFloorControl CreateLocalSection(const SipDescription& remote,
                                     const std::optional<SipFloorControl>& previous);
  // Sets what this side decides alone.
  void CompleteLocalSection(SipFloorControl& local, SdpRole role);
  void ApplyDescriptions(const SipDescription& local, const SipDescription& remote);

  // Call once the room is in a call, and has this node's address.
  void Start();
  // For a move. The room's presentation does not follow it into another call.
  void LeaveCall();
  void SetPermitted(bool is_permitted);
  void HandleCallOverview(const CallOverview& overview, ParticipantId self);
  // A room that gets no slides, as without an encoder slot, is told of no presentation. It sees the share in
  // its composite.
  void SetReceivingSlides(bool is_receiving);
  void HandleSlidesPacket();
  bool IsGranted() const { return state_.holder == FloorState::Holder::kClient; }

 private:
  void HandleChange();
  void RevokeFloor();

  const RoomContext& context_;
  FloorState& state_;
  const std::function<bool()> is_serving_;
  const std::function<void()> on_change_;
  std::optional<FloorSession> session_;
  const bool is_taken_over_ = state_.conference_id != 0;
  bool is_started_ = false;
  bool is_permitted_ = false;
  std::optional<bool> is_receiving_slides_;
  // The other participants who share a screen. Absent until the call's state is known.
  std::optional<std::set<ParticipantId>> presenters_;
  bool is_announced_ = false;  // The call's state has listed the room's share since the grant.
  Timer first_frame_timer_{context_.scheduler, [this] { RevokeFloor(); }};
};

}  // namespace ronde
