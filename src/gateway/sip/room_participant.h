#pragma once

#include "call/edge/participant_session.h"
#include "gateway/sip/room_connection.h"
#include "gateway/sip/room_floor.h"
#include "gateway/sip/voice_prompts.h"

namespace ronde {

// What a room is asked to send, and is assumed to send until its first keyframe.
inline constexpr VideoFormat kRoomCameraFormat{1280, 720, 30, 1, DataRate::FromKbps(1500)};
inline constexpr VideoFormat kRoomSlidesFormat{1920, 1080, 30, 1, DataRate::FromKbps(1000)};

// Of the last composite frame that a room was sent.
struct CompositePosition {
  std::optional<CaptureTime> time;
  CompositeVariant variant = CompositeVariant::kShared;
};

enum class RoomPresence {
  kSending,
  kSilent,  // It sends no packets, and so has no tile, but it answers requests.
  kLost,    // It does neither, so it does not keep a meeting in progress.
};

// Adapts one connection generation of a room to a ParticipantSession, which publishes its camera,
// microphone and slides, and sends it the composite, a mix and the call's screen share. It is the connection
// that the edge sees, and adds to the SIP media what only a room needs.
class RoomParticipant final : private ParticipantObserver, private MediaConnection {
 public:
  // They may run inside any method, and must not destroy the participant.
  struct Callbacks {
    std::function<void(const std::optional<DeliveryDecision>&)> on_decision;
    // The room takes keyframe requests only through signalling.
    std::function<void()> send_fast_update;
    // The standbys' copies are outdated: the floor has changed, or `GetCompositePosition` no longer advances
    // with the clock.
    std::function<void()> on_record_change;
    std::function<void()> on_superseded;
    std::function<void(DepartureReason)> on_evicted;
    std::function<void(std::optional<SaveFault>)> on_recording_fault;
    // See `ParticipantSession::Callbacks`.
    std::function<void(WallTime)> on_turn;
    // Runs once the call's settings are known, and after each change.
    std::function<void(const ParticipantAccess&)> on_access;
    std::function<void()> on_host_unmute;
    // Runs with each overview of the call, with what a caller must be told of it.
    std::function<void(const std::set<VoicePrompt>&)> on_announcements;
  };

  // `connection` is negotiated. It and `floor` outlive this object. Only composite frames after `position`
  // are sent.
  RoomParticipant(const RoomContext& context, const Admission& admission, RoomConnection& connection,
                  RoomFloor& floor, CompositePosition position, Callbacks callbacks);

  // Follows the room's directions and limits. Until `is_started`, the composite is reserved but nothing is
  // sent.
  void ApplyDescription(const SipDescription& remote, bool is_started, RoomPresence presence);
  // Call before `ApplyDescription`. The composite may then start at any keyframe that is published after
  // `time`.
  void HandlePreviousOwnerEnd(Timestamp time) { session_.GetEgress().HandlePreviousConnectionEnd(time); }
  // Takes effect with the next `ApplyDescription`.
  void SetSourcesOff(bool is_self_muted, bool is_camera_off) {
    is_self_muted_ = is_self_muted;
    is_camera_off_ = is_camera_off;
  }
  bool IsMutedByHost() const { return !session_.CanPublish(SourceKind::kMicrophone); }
  // The room keeps sending to this node until it has answered its next owner, so its audio continues to pass
  // after that owner's generation has superseded this one.
  void BeginHandover() { is_handing_over_ = true; }
  void HandleFrame(const ReceivedFrame& received);
  void HandleKeyframeNeeded(SipStreamKind kind);
  // The request is repeated, under the rate limit, until a keyframe is sent: a room may ask only once.
  void HandleKeyframeRequest(SipStreamKind kind);
  void HandleFrameDropped(SipStreamKind kind);
  void HandleEstimateChange();
  // Without this, the room counts as disconnected once this object is destroyed.
  void MarkAsLeft(std::optional<TimeDelta> leave_age) { session_.MarkAsLeft(leave_age); }
  void MarkAsJoined(const JoinOutcome& outcome);
  const std::optional<Forwarding>& GetForwarding() const { return session_.GetForwarding(); }
  const CompositePosition& GetCompositePosition() const { return composite_position_; }

 private:
  struct VideoStream {
    VideoIngress* ingress = nullptr;  // Null for slides that are not negotiated.
    bool is_enabled = false;
    bool has_received = false;
    bool is_awaiting_resumed_packet = false;
    bool has_sent = false;
    // After a dropped frame, nothing is decodable before the next keyframe.
    bool is_awaiting_keyframe = false;
    Timer keyframe_timer;
  };

  void HandleCallOverview(const Broadcast<CallOverview>& overview) override;
  void HandleAccess(const ParticipantAccess& access) override;
  void HandleInterruption(bool is_interrupted) override;
  void HandleMutedKinds(const std::set<SourceKind>& kinds) override;
  void HandleSlots(std::span<const ReceiveSlotAssignment> slots) override;

  const RtpParameters& GetParameters() const override { return connection_.GetParameters(); }
  PathStatistics GetPathStatistics() const override { return connection_.GetPathStatistics(); }
  bool IsConnected() const override { return is_started_; }
  bool SendFrame(int track_index, int layer_index, const FramePointer& frame, uint32_t rtp_timestamp,
                 std::optional<uint32_t> csrc) override;
  bool RequestKeyframe(int track_index, int layer_index) override;
  TimeDelta DrainPath() override;
  DataRate GetBandwidthEstimate() const override;
  bool IsBandwidthSignalled() const override { return true; }
  void SetDesiredRate(DataRate rate) override { connection_.SetDesiredRate(rate); }

  void EnterCall();
  View CreateView(const SipDescription& remote) const;
  VideoStream& GetVideo(SipStreamKind kind) { return kind == SipStreamKind::kSlides ? slides_ : camera_; }
  void RecordCompositeFrame(const Frame& frame);
  void HandleEviction(DepartureReason reason);

  const RoomContext& context_;
  EdgeCall& call_;
  const ParticipantId participant_id_;
  const bool is_resumed_;
  RoomConnection& connection_;
  RoomFloor& floor_;
  const Callbacks callbacks_;
  bool is_started_ = false;
  bool is_self_muted_ = false;
  bool is_camera_off_ = false;
  bool is_microphone_muted_ = false;  // By a host.
  bool is_evicted_ = false;
  bool is_handing_over_ = false;
  CompositePosition composite_position_;
  Epoch composite_epoch_{};
  const Registration load_registration_;
  ParticipantSession session_;
  VideoStream camera_{
      .keyframe_timer{context_.scheduler, [this] { HandleKeyframeRequest(SipStreamKind::kVideo); }}};
  VideoStream slides_{
      .keyframe_timer{context_.scheduler, [this] { HandleKeyframeRequest(SipStreamKind::kSlides); }}};
};

}  // namespace ronde
