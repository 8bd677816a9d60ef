#pragma once

#include <map>

#include "call/edge/admission.h"
#include "call/edge/frame_rate_limiter.h"
#include "call/edge/video_egress.h"
#include "call/edge/video_ingress.h"
#include "pipeline/audio/audio_ingress.h"
#include "rtc/webrtc/webrtc_transport.h"

namespace ronde {

// One admitted connection of a participant: ties its peer connection to its call.
class ParticipantSession : public EdgeCall::Member {
 public:
  // `close` and `evict` ask the owner to destroy the session from a later task.
  ParticipantSession(const EdgeContext& context, EdgeCall& call, Participant participant,
                     ClientSender send_to_client, std::function<void(const Error&)> close,
                     std::function<void(DepartureReason)> evict);
  ~ParticipantSession() override;

  // Negotiates the connection and enters the call. Returns the SDP answer and sends no message.
  Result<std::string> AcceptOffer(const JoinMessage& join, WebRtcTransport& transport);
  // Call once the client has the answer.
  void StartReceiving(const JoinMessage& join);

  // Makes this connection the participant's, and publishes its sources. Does nothing without a handover.
  void CommitHandover();
  bool IsHandoverPending() const { return is_handover_pending_; }

  VideoEgress& GetEgress() { return *egress_; }
  Status SetSourceEnabled(SourceKind kind, bool is_enabled);
  // Each of these answers the client later.
  void SendRosterPage(const RosterMessage& request);
  void PublishData(const PublishDataMessage& request);
  void SetRecording(const RecordingMessage& request);
  void MarkAsLeft() { has_left_ = true; }

  void HandleMediaChange() override { egress_->UpdateSlots(); }
  void SendMessage(std::string message) override;
  void HandleSuperseded() override;
  void HandleEviction(DepartureReason reason) override { evict_(reason); }
  void HandleSettingsChange() override;
  SubscriberDescription DescribeDelivery() const override { return egress_->DescribeDelivery(); }

 private:
  struct Source {
    SourceKind kind = SourceKind::kCamera;
    bool is_enabled = true;
    std::unique_ptr<VideoIngress> ingress;        // Null for the microphone.
    std::unique_ptr<AudioIngress> audio_ingress;  // Null for video.
  };

  void AddSource(const SourceDeclaration& declaration, int track_index);
  std::function<void(Status)> CreateResponder(uint32_t request_id);
  bool IsPublished(const Source& source) const {
    return source.is_enabled && !muted_kinds_.contains(source.kind);
  }
  // Until the call's state arrives, this node may not know that the participant was removed.
  void RunWhenAdmitted(uint32_t request_id, std::function<void()> request);
  void ConfirmAdmission();
  void AnnounceSources();
  void HandleConnected();
  void StartIngress();
  void HandleFrame(const ReceivedFrame& received);
  void HandleKeyframeNeeded(int track_index, int layer_index);

  const EdgeContext& context_;
  EdgeCall& call_;
  Participant participant_;
  ClientSender send_to_client_;
  std::function<void(const Error&)> close_;
  std::function<void(DepartureReason)> evict_;
  std::set<SourceKind> muted_kinds_;
  std::vector<std::function<void()>> waiting_requests_;
  // A client that resumes may have missed the end of a mute.
  bool needs_muted_message_ = false;
  bool has_left_ = false;
  bool is_handover_pending_ = false;
  std::unique_ptr<MediaConnection> connection_;
  std::map<int, Source> sources_by_track_;
  FrameRateLimiter frame_limiter_;
  std::unique_ptr<VideoEgress> egress_;
  Registration audio_listener_;
  CallbackGuard guard_;
};

}  // namespace ronde
