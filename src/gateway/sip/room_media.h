#pragma once

#include "gateway/sip/room_participant.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// The offer and answer state of one room, with the connection and the participant that result.
class RoomMedia {
 public:
  enum class Role : uint8_t { kOffer, kAnswer };

  // `record` must outlive this object, which maintains its media fields and the participant's generation.
  RoomMedia(const RoomContext& context, RoomRecord& record, RoomParticipant::Callbacks callbacks);

  // Applies `record.remote_sdp`. Without one, every supported format is assumed until the room answers.
  Status Initialize();
  // After an error, the previous description stays in effect.
  Status ApplyDescription(const std::string& sdp, Role role);
  std::string CreateDescription(Role role);
  // Call once the room has this node's addresses.
  void Start();

  void HandleKeyframeRequest() { participant_->HandleKeyframeRequest(); }
  bool IsReceivingVideo() const;
  Timestamp GetLastReceiveTime() const { return connection_.GetLastReceiveTime(); }
  // Copies what changes with each packet into the record.
  void UpdateRecord();
  void RequestCameraKeyframe() { participant_->HandleKeyframeNeeded(); }

 private:
  Status Negotiate(SipDescription remote, Role role);
  void HandleFrame(const ReceivedFrame& received);
  SipStream CreateLocalStream(MediaKind kind, const SipStream& remote, uint16_t rtp_port) const;

  const RoomContext& context_;
  RoomRecord& record_;
  const RoomParticipant::Callbacks callbacks_;
  SipDescription local_;
  SipDescription remote_;
  std::string last_local_sdp_;
  bool is_started_ = false;
  RoomConnection connection_;
  std::optional<RoomParticipant> participant_;
};

}  // namespace ronde
