#include "gateway/sip/room_participant.h"

#include "media/model/composite_time.h"
#include "media/stamp/frame_stamp.h"

namespace ronde {
namespace {

constexpr TimeDelta kKeyframeRetryInterval = 300ms;
// A larger step between two composite frames is a stall, or a writer that stepped above a reported position.
constexpr TimeDelta kMaxTimelineStep = 250ms;
// A longer time empties a longer queue before a lower rung starts, and adds to the freeze.
constexpr TimeDelta kQueueDrainTime = 200ms;
// A keyframe request needs the SSRC of a packet, which follows the answer to a re-INVITE within a frame.
constexpr TimeDelta kResumedPacketDelay = 50ms;

}  // namespace

RoomParticipant::RoomParticipant(const RoomContext& context, const Admission& admission,
                                 RoomConnection& connection, RoomFloor& floor, CompositePosition position,
                                 Callbacks callbacks)
    : context_(context),
      call_(context.edge.GetCall(admission.call_id)),
      participant_id_(admission.participant.id),
      is_resumed_(admission.participant.generation > 1),
      connection_(connection),
      floor_(floor),
      callbacks_(std::move(callbacks)),
      composite_position_(position),
      load_registration_(context.edge.GetOverloadControl().AddClient(ClientPriority::kJoin, admission.call_id,
                                                                     /*weight=*/1)),
      session_(context, call_, admission.participant, *this,
               {[this] {
                  is_evicted_ = true;
                  callbacks_.on_superseded();
                },
                std::bind_front(&RoomParticipant::HandleEviction, this), callbacks_.on_turn}) {
  EnterCall();
  if (position.time) {
    session_.GetEgress().AdvancePositions({{kCompositeSource, {0, *position.time}}});
    session_.GetEgress().SetPreviousComposite(GetCompositeRung(*position.time), position.variant);
  }
  session_.Start();
}

void RoomParticipant::EnterCall() {
  if (!session_.EnterCall(*this)) callbacks_.on_superseded();
  session_.AddMicrophone(SipMediaConnection::kAudioReceiveTrack, false);
  camera_.ingress = &session_.AddVideoSource(SipMediaConnection::kVideoReceiveTrack, SourceKind::kCamera,
                                             Codec::kH264, {&kRoomCameraFormat, 1}, false);
  if (!connection_.GetRemoteDescription().streams[SipStreamKind::kSlides]) return;
  slides_.ingress = &session_.AddVideoSource(SipMediaConnection::kSlidesReceiveTrack, SourceKind::kScreen,
                                             Codec::kH264, {&kRoomSlidesFormat, 1}, false);
}

void RoomParticipant::ApplyDescription(const SipDescription& remote, bool is_started, RoomPresence presence) {
  if (is_evicted_) return;
  const std::optional<SipStream>& audio = remote.streams[MediaKind::kAudio];
  const std::optional<SipStream>& video = remote.streams[MediaKind::kVideo];
  // A new room shows no tile before it is admitted; a resumed one keeps its tile.
  const bool is_hidden = presence != RoomPresence::kSending || (!is_started && !is_resumed_);
  session_.SetUnconfirmed(presence == RoomPresence::kLost || !is_started);
  session_.SetSourcesHidden(is_hidden);
  const bool has_camera = video && video->is_sending && !is_camera_off_;
  RONDE_CHECK(session_.SetSourceEnabled(SourceKind::kCamera, has_camera));
  RONDE_CHECK(
      session_.SetSourceEnabled(SourceKind::kMicrophone, audio && audio->is_sending && !is_self_muted_));
  camera_.is_enabled = !is_hidden && has_camera;
  if (const std::optional<SipStream>& slides = remote.streams[SipStreamKind::kSlides]) {
    const bool is_presenting = slides->is_sending && floor_.IsGranted();
    RONDE_CHECK(session_.SetSourceEnabled(SourceKind::kScreen, is_presenting));
    slides_.is_enabled = !is_hidden && is_presenting;
  }

  const bool is_starting = !std::exchange(is_started_, is_started) && is_started;
  if (is_starting) session_.HandleConnected();
  for (VideoStream* stream : {&camera_, &slides_}) {
    if (!is_starting || stream->ingress == nullptr) continue;
    stream->ingress->DetectIgnoredKeyframeRequests();
    // After a takeover, the room continues its stream, possibly within a frame, and sends no keyframe
    // unrequested.
    stream->is_awaiting_resumed_packet = is_resumed_ && (stream == &camera_ || stream->is_enabled);
    if (is_resumed_) stream->ingress->ScheduleFirstKeyframeRequest(kResumedPacketDelay);
  }
  camera_.has_received |= is_starting && is_resumed_;
  if (!video || !video->is_receiving) camera_.keyframe_timer.Stop();
  session_.GetEgress().SetView(CreateView(remote));
}

View RoomParticipant::CreateView(const SipDescription& remote) const {
  View view{ViewLayout::kManual};
  const std::optional<SipStream>& video = remote.streams[SipStreamKind::kVideo];
  if (!video || !video->is_receiving) return view;
  const VideoFormat format = kMainComposite.GetFormat();
  view.subscriptions = {
      {kCompositeSource, std::min(format.height, video->max_height), format.frame_rate, true}};
  view.avoids_own_main_view = true;
  const std::optional<SipStream>& slides = remote.streams[SipStreamKind::kSlides];
  if (!slides || !slides->is_receiving) return view;
  const DataRate max_bitrate =
      std::min(*slides->max_bitrate, connection_.GetPathRates().slides_limit.value_or(*slides->max_bitrate));
  view.slides = {AddVideoOverhead(max_bitrate), slides->max_height,
                 slides->encoding.formats.front().payload.is_single_unit_mode ? 0 : slides->max_frame_size,
                 slides->max_macroblock_rate};
  return view;
}

void RoomParticipant::HandleEstimateChange() {
  session_.GetEgress().SetView(CreateView(connection_.GetRemoteDescription()));
}

// The room cannot report what it was shown in its previous call. A composite of another rung may have frozen
// a tile earlier.
void RoomParticipant::MarkAsJoined(const JoinOutcome& outcome) {
  session_.MarkAsAnswered(outcome);
  if (!outcome.may_be_redial) return;
  const std::set<Rung>& rungs = call_.GetState().composite_rungs;
  session_.GetEgress().SetPreviousComposite(rungs.size() == 1 && !call_.GetState().has_composite_variants
                                                ? std::optional(*rungs.begin())
                                                : std::nullopt);
}

void RoomParticipant::HandleCallOverview(const Broadcast<CallOverview>& overview) {
  callbacks_.on_recording_fault(overview.GetValue().recording_fault);
  std::set<VoicePrompt> announcements;
  if (overview.GetValue().has_audio_feed) announcements.insert(VoicePrompt::kAudioFeed);
  if (overview.GetValue().is_streamed) announcements.insert(VoicePrompt::kLiveStream);
  callbacks_.on_announcements(announcements);
  floor_.HandleCallOverview(overview.GetValue(), participant_id_);
}

void RoomParticipant::HandleAccess(const ParticipantAccess& access) {
  floor_.SetPermitted(session_.CanPublish(SourceKind::kScreen));
  callbacks_.on_access(access);
}

// Before the admission, the permissions may be outdated.
void RoomParticipant::HandleMutedKinds(const std::set<SourceKind>& kinds) {
  if (std::exchange(is_microphone_muted_, kinds.contains(SourceKind::kMicrophone)) && !IsMutedByHost())
    callbacks_.on_host_unmute();
  if (kinds.contains(SourceKind::kScreen) || session_.CanPublish(SourceKind::kScreen))
    floor_.SetPermitted(!kinds.contains(SourceKind::kScreen));
}

// The room learns of it as of a refused composite. The next decision follows the end.
void RoomParticipant::HandleInterruption(bool is_interrupted) {
  if (!is_interrupted) return;
  DeliveryDecision decision;
  decision.mode = DeliveryMode::kRefuse;
  decision.reason = DeliveryReason::kControlPlaneUnavailable;
  callbacks_.on_decision(decision);
}

void RoomParticipant::HandleSlots(std::span<const ReceiveSlotAssignment> slots) {
  callbacks_.on_decision(slots.empty() ? std::nullopt : std::optional(*slots.front().decision));
  const DeliveryDecision* slides = slots.size() > 1 ? slots.back().decision : nullptr;
  const bool has_slides = slides != nullptr && (slides->option || slides->mode == DeliveryMode::kPending);
  if (!has_slides) slides_.keyframe_timer.Stop();
  floor_.SetReceivingSlides(has_slides);
}

void RoomParticipant::HandleEviction(DepartureReason reason) {
  is_evicted_ = true;
  callbacks_.on_evicted(reason);
}

void RoomParticipant::HandleFrame(const ReceivedFrame& received) {
  const SipStreamKind kind = SipMediaConnection::GetStreamKind(received.track_index);
  // After a removal, the session discards the audio itself.
  if (is_evicted_ && !(is_handing_over_ && kind == SipStreamKind::kAudio)) return;
  if (kind != SipStreamKind::kAudio) {
    VideoStream& stream = GetVideo(kind);
    stream.has_received = true;
    if (kind == SipStreamKind::kSlides) floor_.HandleSlidesPacket();
    if (received.frame->is_keyframe)
      stream.ingress->SetLayerSize(0, received.frame->width, received.frame->height);
  }
  session_.HandleFrame(received);
}

void RoomParticipant::HandleKeyframeNeeded(SipStreamKind kind) {
  VideoStream& stream = GetVideo(kind);
  stream.has_received = true;
  if (kind == SipStreamKind::kSlides) floor_.HandleSlidesPacket();
  // A later request would wait on the room's link behind the composite's first keyframe.
  if (std::exchange(stream.is_awaiting_resumed_packet, false))
    stream.ingress->ScheduleFirstKeyframeRequest({});
  stream.ingress->HandleKeyframeNeeded(0);
}

void RoomParticipant::HandleKeyframeRequest(SipStreamKind kind) {
  const int track_index = SipMediaConnection::GetSendTrack(kind);
  if (kind == SipStreamKind::kSlides && !session_.GetEgress().IsSlotInUse(track_index)) return;
  HandleFrameDropped(kind);
  session_.GetEgress().HandleKeyframeRequest(track_index);
}

void RoomParticipant::HandleFrameDropped(SipStreamKind kind) {
  GetVideo(kind).keyframe_timer.StartNoLaterThan(context_.scheduler.GetNow() + kKeyframeRetryInterval);
}

bool RoomParticipant::SendFrame(int track_index, int /*layer_index*/, const FramePointer& frame,
                                uint32_t rtp_timestamp, std::optional<uint32_t> csrc) {
  if (is_evicted_) return false;
  const auto send_frame = [&] { return connection_.SendFrame(track_index, frame, rtp_timestamp, csrc); };
  const SipStreamKind kind = SipMediaConnection::GetStreamKind(track_index);
  if (kind == SipStreamKind::kAudio) return send_frame();
  VideoStream& stream = GetVideo(kind);
  // A decoder that joins packets up to a marker bit may hold the start of the previous owner's last frame. A
  // delimiter ends that frame, which would otherwise corrupt the first keyframe.
  if (!std::exchange(stream.has_sent, true) && is_resumed_) {
    const Frame delimiter{
        .codec = Codec::kH264, .position = frame->position, .payload = {0, 0, 0, 1, 0x09, 0xf0}};
    connection_.SendFrame(track_index, std::make_shared<Frame>(delimiter), rtp_timestamp - 1, csrc);
  }
  if (frame->is_keyframe) stream.keyframe_timer.Stop();
  stream.is_awaiting_keyframe = (stream.is_awaiting_keyframe && !frame->is_keyframe) || !send_frame();
  if (stream.is_awaiting_keyframe) {
    HandleFrameDropped(kind);
    return false;
  }
  // A camera that replaces the composite has its own timeline.
  if (kind == SipStreamKind::kVideo && frame->participant_id == kCompositeSource.participant_id)
    RecordCompositeFrame(*frame);
  return true;
}

void RoomParticipant::RecordCompositeFrame(const Frame& frame) {
  const std::optional<CaptureTime> previous_time =
      std::exchange(composite_position_.time, frame.position.capture_time);
  const bool has_other_writer = std::exchange(composite_epoch_, frame.epoch) != frame.epoch;
  if (frame.is_keyframe) {
    const Result<FrameStamp> stamp = ReadFrameStamp(frame.codec, frame.payload);
    if (stamp && stamp->rendition) composite_position_.variant = stamp->rendition->GetVariant();
  }
  if (has_other_writer || *composite_position_.time - *previous_time > kMaxTimelineStep)
    callbacks_.on_record_change();
}

bool RoomParticipant::RequestKeyframe(int track_index, int /*layer_index*/) {
  const SipStreamKind kind = SipMediaConnection::GetStreamKind(track_index);
  const VideoStream& stream = GetVideo(kind);
  // RTCP needs the SSRC of a packet, and static slides may send none after a takeover.
  const bool is_static = !stream.has_received && stream.is_awaiting_resumed_packet;
  if (!stream.is_enabled || (!stream.has_received && !is_static)) return false;
  if (!connection_.RequestKeyframe(kind) || is_static) callbacks_.send_fast_update();
  return true;
}

// A composite has no temporal layers, and the next rung may leave too little capacity to empty a full queue.
// Its keyframes and their retransmissions would then be lost for seconds.
TimeDelta RoomParticipant::DrainPath() {
  connection_.DiscardVideoHistory();
  return kQueueDrainTime;
}

DataRate RoomParticipant::GetBandwidthEstimate() const {
  const SipPathRates& rates = connection_.GetPathRates();
  const std::vector<PayloadFormat>& audio_formats =
      GetParameters().tracks[SipMediaConnection::kAudioSendTrack].formats;
  DataRate estimate = rates.estimate;
  // The egress leaves room for Opus.
  if (!audio_formats.empty() && audio_formats.front().codec != Codec::kOpus)
    estimate -= kTelephonyAudioRate - kNonVideoRate;
  for (const std::optional<DataRate>& limit : {connection_.GetSignalledRate(), rates.video_limit}) {
    // The egress subtracts both again, which a stated limit of video alone does not need.
    if (limit)
      estimate = std::min(estimate, VideoBudget::AddHeadroom(AddVideoOverhead(*limit)) + kNonVideoRate);
  }
  return estimate;
}

}  // namespace ronde
