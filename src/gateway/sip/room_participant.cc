#include "gateway/sip/room_participant.h"

namespace ronde {
namespace {

constexpr TimeDelta kKeyframeRetryInterval = 300ms;
// A larger step between two composite frames is a stall, or a writer that stepped above a reported position.
constexpr TimeDelta kMaxTimelineStep = 250ms;
// A longer time empties a longer queue before a lower rung starts, and adds to the freeze.
constexpr TimeDelta kQueueDrainTime = 200ms;
// A keyframe request needs the SSRC of a packet, which follows the answer to a re-INVITE within a frame.
constexpr TimeDelta kResumedPacketDelay = 50ms;
// Above every rung.
constexpr DataRate kUnlimitedRate = DataRate::FromKbps(10'000);

// Adds the headers of 30 frames/s in packets of up to 1,200 bytes.
DataRate AddPacketOverhead(DataRate payload_rate) { return payload_rate * 1.06 + DataRate::FromKbps(17); }

void DiscardMessage(const std::string& /*message*/) {}

}  // namespace

RoomParticipant::RoomParticipant(const RoomContext& context, const Admission& admission,
                                 RoomConnection& connection, std::optional<CaptureTime> composite_time,
                                 Callbacks callbacks)
    : context_(context),
      call_(context.edge.GetCall(admission.call_id)),
      participant_(admission.participant),
      connection_(connection),
      callbacks_(std::move(callbacks)),
      composite_time_(composite_time),
      camera_(context,
              {{participant_.id, SourceKind::kCamera},
               Codec::kH264,
               participant_.edge_node,
               participant_.generation,
               {{kRoomCameraFormat}}},
              *this, SipMediaConnection::kVideoReceiveTrack, DiscardMessage, [this] { AnnounceSources(); }),
      microphone_(
          GetParameters().tracks[SipMediaConnection::kAudioReceiveTrack].extension_ids.audio_level != 0,
          context.scheduler, context.counters, std::bind_front(&CallAudio::PublishPacket, &call_.GetAudio())),
      egress_(context, call_, participant_.id, *this, DiscardMessage),
      keyframe_timer_(context.scheduler, [this] { HandleKeyframeRequest(); }) {
  egress_.ObserveComposite(callbacks_.on_decision);
  if (composite_time) egress_.AdvancePositions({{kCompositeSource, {0, *composite_time}}});
  if (!call_.AddMember(participant_, *this)) callbacks_.on_superseded();
}

RoomParticipant::~RoomParticipant() { call_.RemoveMember(participant_, true); }

void RoomParticipant::ApplyDescription(const SipDescription& remote, bool is_started) {
  if (is_evicted_) return;
  const std::optional<SipStream>& audio = remote.streams[MediaKind::kAudio];
  const std::optional<SipStream>& video = remote.streams[MediaKind::kVideo];
  // A new room shows no tile before it is admitted; a resumed one keeps its tile.
  const bool is_announced = is_started || participant_.generation > 1;
  is_camera_enabled_ = is_announced && video && video->is_sending;
  is_microphone_enabled_ = is_announced && audio && audio->is_sending;
  AnnounceSources();

  const bool is_starting = !std::exchange(is_started_, is_started) && is_started;
  if (is_starting) camera_.HandleConnected();
  // After a takeover, the room continues its stream, possibly within a frame, and sends no keyframe
  // unrequested.
  if (is_starting && participant_.generation > 1) {
    has_received_video_ = true;
    camera_.ScheduleFirstKeyframeRequest(kResumedPacketDelay);
  }
  if (is_starting && audio) audio_listener_ = call_.GetAudio().AddListener(participant_.id, *this);
  View view{ViewLayout::kManual};
  if (video && video->is_receiving) {
    const VideoFormat format = kMainComposite.GetFormat();
    view.subscriptions = {
        {kCompositeSource, std::min(format.height, video->max_height), format.frame_rate, true}};
  } else {
    keyframe_timer_.Stop();
  }
  egress_.SetView(std::move(view));
}

void RoomParticipant::AnnounceSources() {
  const std::set<SourceKind> muted_kinds = call_.GetMutedKinds(participant_);
  participant_.has_microphone = is_microphone_enabled_ && !muted_kinds.contains(SourceKind::kMicrophone);
  participant_.sources.assign(is_camera_enabled_ && !muted_kinds.contains(SourceKind::kCamera) ? 1 : 0,
                              camera_.GetSource());
  call_.UpdateMember(participant_);
}

void RoomParticipant::HandleEviction(DepartureReason reason) {
  is_evicted_ = true;
  callbacks_.on_evicted(reason);
}

void RoomParticipant::HandleFrame(const ReceivedFrame& received) {
  Frame& frame = *received.frame;
  frame.participant_id = participant_.id;
  frame.position.generation = participant_.generation;
  frame.epoch = Epoch{participant_.generation};
  if (received.track_index == SipMediaConnection::kAudioReceiveTrack) {
    if (participant_.has_microphone) microphone_.AddPacket(received.frame);
    return;
  }
  has_received_video_ = true;
  if (frame.is_keyframe) camera_.SetLayerSize(0, frame.width, frame.height);
  if (is_camera_enabled_ && participant_.sources.empty()) return;
  camera_.HandleFrame(0, received.frame, received.arrival_time, received.initial_delay);
}

void RoomParticipant::HandleKeyframeNeeded() {
  has_received_video_ = true;
  camera_.RequestKeyframe(0);
}

void RoomParticipant::HandleKeyframeRequest() {
  keyframe_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kKeyframeRetryInterval);
  egress_.HandleKeyframeRequest(SipMediaConnection::kVideoSendTrack);
}

void RoomParticipant::HandleFrameDropped() {
  keyframe_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kKeyframeRetryInterval);
}

bool RoomParticipant::SendFrame(int track_index, int /*layer_index*/, const FramePointer& frame,
                                uint32_t rtp_timestamp, std::optional<uint32_t> csrc) {
  const auto send_frame = [&] { return connection_.SendFrame(track_index, frame, rtp_timestamp, csrc); };
  if (track_index != SipMediaConnection::kVideoSendTrack) return send_frame();
  // A decoder that joins packets up to a marker bit may hold the start of the previous owner's last frame. A
  // delimiter ends that frame, which would otherwise corrupt the first keyframe.
  if (composite_time_ && composite_epoch_ == Epoch{}) {
    const Frame delimiter{
        .codec = Codec::kH264, .position = frame->position, .payload = {0, 0, 0, 1, 0x09, 0xf0}};
    connection_.SendFrame(track_index, std::make_shared<Frame>(delimiter), rtp_timestamp - 1, csrc);
  }
  if (frame->is_keyframe) keyframe_timer_.Stop();
  is_awaiting_keyframe_ = (is_awaiting_keyframe_ && !frame->is_keyframe) || !send_frame();
  if (is_awaiting_keyframe_) {
    HandleFrameDropped();
    return false;
  }
  const std::optional<CaptureTime> previous_time =
      std::exchange(composite_time_, frame->position.capture_time);
  if (std::exchange(composite_epoch_, frame->epoch) != frame->epoch ||
      *composite_time_ - *previous_time > kMaxTimelineStep)
    callbacks_.on_timeline_change();
  return true;
}

bool RoomParticipant::RequestKeyframe(int /*track_index*/, int /*layer_index*/) {
  if (!has_received_video_ || !is_camera_enabled_) return false;
  if (!connection_.RequestKeyframe()) callbacks_.send_fast_update();
  return true;
}

// A composite has no temporal layers, and the next rung may leave too little capacity to empty a full queue.
// Its keyframes and their retransmissions would then be lost for seconds.
TimeDelta RoomParticipant::DrainPath() {
  connection_.DiscardVideoHistory();
  return kQueueDrainTime;
}

// The egress subtracts both again, which a stated limit of video alone does not need.
DataRate RoomParticipant::GetBandwidthEstimate() const {
  const SipPathRates& rates = connection_.GetPathRates();
  const DataRate video_limit = std::min(connection_.GetSignalledRate().value_or(kUnlimitedRate),
                                        rates.video_limit.value_or(kUnlimitedRate));
  const DataRate limit = VideoBudget::AddHeadroom(AddPacketOverhead(video_limit)) + kNonVideoRate;
  return std::min(limit, rates.measured_rate.value_or(limit));
}

}  // namespace ronde
