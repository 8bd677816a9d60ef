#pragma once

#include <map>

#include "call/edge/frame_rate_limiter.h"
#include "call/edge/restriction_filter.h"
#include "call/edge/video_egress.h"
#include "call/edge/video_ingress.h"
#include "pipeline/audio/audio_ingress.h"
#include "pipeline/audio/lip_sync_estimator.h"
#include "pipeline/audio/repair_buffer.h"
#include "rtc/rtp/received_frame.h"

namespace ronde {

class HandoverSpeechMonitor;

// One connection generation of a participant in its call, whichever protocol serves it: WebSocket, WHIP or
// SIP. It publishes the participant's sources, applies moderation to them, and sends it the call's media.
//
// The owner calls `EnterCall`, adds the sources, and calls `Start`. The observer hears nothing before
// `Start`.
class ParticipantSession final : private EdgeCall::Member {
 public:
  // They may run inside any method, and must not destroy the session.
  struct Callbacks {
    // A newer connection of the participant or of its identity exists.
    std::function<void()> on_superseded;
    // The participant was removed or moved, or the call was ended.
    std::function<void(DepartureReason)> on_evicted;
    // The participant has a later `Participant::turn_time`, which its next connection needs.
    std::function<void(WallTime)> on_turn;
    // See `EdgeCall::IsAdmitted`. Runs before the observer hears of the call.
    std::function<void()> on_admitted = [] {};
    // A source was asked for a keyframe.
    std::function<void()> on_keyframe_request_sent;
  };

  // `observer` must outlive the session.
  ParticipantSession(const EdgeContext& context, EdgeCall& call, Participant participant,
                     ParticipantObserver& observer, Callbacks callbacks);
  ~ParticipantSession() override;

  // `connection` must outlive the session. With `is_handover`, the previous connection remains the
  // participant's until `CommitHandover`. Fails with kConflict if this node serves the same or a later
  // connection generation; the session then has no effect on the call.
  Status EnterCall(MediaConnection& connection, bool is_handover = false);
  void AddMicrophone(int track_index, bool is_enabled);
  // `formats` has the smallest layer first.
  VideoIngress& AddVideoSource(int track_index, SourceKind kind, Codec codec,
                               std::span<const VideoFormat> formats, bool is_enabled);
  // Call before `Start` if the connection was a standby.
  void ContinueAfterSwitch(const SwitchState& state);
  SwitchState GetSwitchState() const;
  // Tells the observer the call's current state, once the participant is admitted.
  void Start();

  // Makes this connection the participant's, and publishes its sources. Does nothing without a handover.
  void CommitHandover(const SwitchState& state = {});
  // For how long the latest audio packet has waited in the node's input queue. Zero while muted.
  TimeDelta GetAudioQueueDelay() const { return last_audio_time_ ? audio_queue_delay_ : 0us; }
  // The end of a connection can overtake its speech in the node's input queue. After `MarkInputEnd`, the
  // owner keeps the session while `MayHaveQueuedAudio`.
  void MarkInputEnd();
  bool MayHaveQueuedAudio() const;
  bool IsHandoverPending() const { return is_handover_pending_; }
  bool CanRenewToken() const { return is_member_ && call_.CanRenewToken(participant_); }
  // Without this, the participant stays in the call for `kResumeGracePeriod` after the session's end.
  void MarkAsLeft(std::optional<TimeDelta> leave_age = {}) {
    has_left_ = true;
    leave_age_ = leave_age;
  }

  const ParticipantAccess& GetAccess() const override { return participant_access_; }
  // Whether a host has neither muted nor forbidden the source.
  bool CanPublish(SourceKind kind) const {
    return participant_access_.CanPublish(kind) && !muted_kinds_.contains(kind);
  }
  // Fails if the participant is known to lack the permission.
  Status CheckPublishPermission(SourceKind kind) const;
  // Has a value after the eviction kMoved.
  const std::optional<Forwarding>& GetForwarding() const { return forwarding_; }

  VideoEgress& GetEgress() { return *egress_; }
  // `message_age` is the time since the client's message reached this host, if the transport can tell.
  Status SetSourceEnabled(SourceKind kind, bool is_enabled, std::optional<TimeDelta> message_age = {});
  // While the sources are hidden, nobody is told of them. Video still reaches the keyframe cache.
  void SetSourcesHidden(bool is_hidden);
  // See `Participant::is_unconfirmed`.
  void SetUnconfirmed(bool is_unconfirmed);
  // Ends `Participant::is_dialling`, once the join is committed.
  void MarkAsAnswered(const JoinOutcome& outcome);
  // Calls `visit(track_index, kind, is_enabled, video_ingress)` for each source. The microphone has no
  // ingress.
  template <typename Visitor>
  void VisitSources(Visitor visit) {
    for (const auto& [track_index, source] : sources_by_track_)
      visit(track_index, source.kind, source.is_enabled, source.video_ingress.get());
  }

  // The callbacks of these four may run after the session's end, since its connection outlasts a move.
  void FetchRosterPage(uint32_t offset, std::optional<ParticipantId> start_after,
                       const std::function<void(const Result<RosterPage>&)>& callback);
  void PublishData(DataMessage message, const std::function<void(const Status&)>& callback);
  void SetRecording(bool is_enabled, const std::function<void(const Status&)>& callback);
  void Moderate(ModeratorRequest request, const ModeratorCallback& callback);

  // The events of the connection. Before `EnterCall`, they have no effect.
  void HandleConnected();
  void HandleKeyframeRequest(int track_index) {
    if (egress_) egress_->HandleKeyframeRequest(track_index);
  }
  void HandleEstimateChange() {
    if (egress_) egress_->HandleEstimateChange();
  }
  void HandleFrame(const ReceivedFrame& received);
  void HandleKeyframeNeeded(int track_index, int layer_index);

 private:
  struct Source {
    SourceKind kind = SourceKind::kCamera;
    bool is_enabled = true;
    std::unique_ptr<VideoIngress> video_ingress;  // Null for the microphone.
    std::unique_ptr<AudioIngress> audio_ingress;  // Null for video.
    std::unique_ptr<RepairBuffer> repair_buffer;  // Null unless the track `RepairsAudio`.
    RestrictionFilter restriction_filter;
  };

  void HandleAdmission() override;
  void HandleInterruption() override;
  void HandleMediaChange() override { egress_->UpdateSlots(); }
  void HandleCallOverview(const Broadcast<CallOverview>& overview) override;
  bool HasMicrophone() const override {
    return std::ranges::any_of(
        sources_by_track_, [](const auto& entry) { return entry.second.kind == SourceKind::kMicrophone; });
  }
  void HandleNoticeChange() override;
  void HandleSuperseded() override;
  void HandleEviction(DepartureReason reason) override;
  void HandleSettingsChange() override;
  void HandleTurn(WallTime turn_time) override;
  std::optional<StreamLocation> PredictSpeakerStream(const VideoSource& camera) const override {
    return egress_->PredictSpeakerStream(camera);
  }
  ParticipantObserver& GetObserver() override { return observer_; }
  SubscriberDescription DescribeDelivery() const override { return egress_->DescribeDelivery(); }
  const ConnectionQuality& SampleQuality() override {
    egress_->SampleQuality(std::exchange(received_bytes_, 0), false);
    return egress_->GetMeter().GetTotal();
  }

  void ReportQuality();
  void SendCallOverview(const Broadcast<CallOverview>& overview);
  bool IsPublished(const Source& source) const { return source.is_enabled && CanPublish(source.kind); }
  // Waits for the admission. `request` then gets an error if the participant may no longer act in the call.
  void RunWhenAdmitted(std::function<void(const Status&)> request);
  Status CheckAccess() const;
  void GrantAccess();
  // Sends the client what `participant_access_` allows and `previous` did not, and stops what it forbids.
  void ApplyAccess(const ParticipantAccess& previous);
  Status CheckPermission(Permission permission) const;
  void StartAudioEgress();
  void AnnounceSources();
  void StartIngress();
  // Call for each frame. True if the cluster may have confirmed a removal without this node.
  bool DetectIsolation();
  void HandleAllowedFrame(const Source& source, const ReceivedFrame& received);
  void PublishAudio(const Source& source, const RepairBuffer::Packet& packet);
  void HandlePacketAfterMute(const Source& source, const ReceivedFrame& received);
  // True if the last audio packet was in a queue, in which those up to `end_time` may still wait.
  bool IsAudioQueued(Timestamp end_time) const;
  void FlushAudio();
  // Marks the packets of `unadmitted_audio_` that are at least `min_age` old, and removes them.
  void DiscardUnadmittedAudio(TimeDelta min_age);
  void RecordUnadmittedAudio();
  void HoldStandbyAudio(const ReceivedFrame& received);
  void DetectInterruption(Timestamp arrival_time);
  void UpdateLipSync(SourceKind kind, const ReceivedFrame& received);

  const EdgeContext& context_;
  EdgeCall& call_;
  const std::shared_ptr<const void> call_reference_ = call_.AcquireReference();
  Participant participant_;
  ParticipantObserver& observer_;
  const Callbacks callbacks_;
  std::set<SourceKind> muted_kinds_;
  ParticipantAccess participant_access_;
  std::optional<Forwarding> forwarding_;
  uint8_t moderator_request_count_ = 0;  // In flight.
  std::vector<std::function<void(const Status&)>> waiting_requests_;
  // A client that resumes may have missed the end of a mute.
  bool needs_unmute_notice_ = false;
  bool is_member_ = false;
  // Nothing of the call passes in either direction before the admission, or after an eviction.
  enum class Access : uint8_t { kPending, kAdmitted, kEvicted } access_ = Access::kPending;
  bool is_interrupted_ = false;
  bool is_connected_ = false;
  bool has_left_ = false;
  std::optional<TimeDelta> leave_age_;
  bool is_handover_pending_ = false;
  bool are_sources_hidden_ = false;
  MediaConnection* connection_ = nullptr;
  std::map<int, Source> sources_by_track_;
  std::vector<ReceivedFrame> unadmitted_audio_;
  std::optional<TimeDelta> unadmitted_packet_age_;          // While one of them passes its `AudioIngress`.
  std::unique_ptr<HandoverSpeechMonitor> handover_speech_;  // While a handover is pending.
  FrameRateLimiter frame_limiter_;
  LipSyncEstimator lip_sync_;
  // When a frame was last handled, and when that last followed a pause.
  Timestamp last_frame_time_ = Timestamp::min();
  Timestamp stall_end_time_;
  std::optional<Timestamp> last_arrival_time_;  // Of a published frame of the camera or the microphone.
  std::optional<Timestamp> last_audio_time_;    // While the microphone is published.
  TimeDelta audio_queue_delay_{};
  std::optional<Timestamp> input_end_time_;
  // Of the client's own mute of a published microphone.
  Timestamp mute_time_ = Timestamp::min();
  bool is_mute_time_exact_ = false;
  int64_t received_bytes_ = 0;  // Since the last sample.
  uint32_t received_video_frame_count_ = 0;
  bool has_overview_ = false;
  bool needs_h264_camera_ = false;
  // Runs while the end of `needs_h264_cameras` is withheld from the client.
  Timer codec_timer_{context_.scheduler, [this] { SendCallOverview(*call_.GetOverview()); }};
  std::unique_ptr<VideoEgress> egress_;
  Registration audio_listener_;
  CallbackGuard guard_;
};

}  // namespace ronde
