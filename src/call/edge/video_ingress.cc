#include "call/edge/video_ingress.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ronde {
namespace {

// A shorter delay saves uplink and CPU; a longer one saves the signalling round trip when a view returns.
constexpr TimeDelta kPauseDelay = 1500ms;
// A sender starts with all layers, which is several times what its viewers need. A busy node cannot afford
// that for long when many clients join or resume.
constexpr TimeDelta kBusyPauseDelay = 200ms;
constexpr double kBusyLoad = 0.55;
// A busy node spreads the larger keyframes of the senders that have switched to it over this time.
constexpr TimeDelta kMaxUpperLayerDelay = 2s;
// Only a failover loads a node this much. A sender then starts with the layers that have subscribers.
constexpr double kFailoverLoad = 0.85;

double GetNodeLoad(const Membership& membership) {
  return membership.GetLoad(membership.GetSelf().identity.id).GetShare();
}
// Longer than the wait for a rate-limited keyframe after a loss.
constexpr TimeDelta kLayerTimeout = 1300ms;
// For a layer's first packet, from the first frame of any layer. A new viewer has no picture until then.
constexpr TimeDelta kLayerStartTimeout = 300ms;
// From a frame of a screen's smallest layer to the next one of a larger layer, whose slides take longer to
// send.
constexpr TimeDelta kScreenLayerTimeout = 2500ms;
// A sender that is short of bitrate drops upper temporal layers too, but not this many times in a row.
constexpr uint8_t kMaxBaseFrameCount = 30;
constexpr TimeDelta kLayerCheckInterval = 250ms;
// A sender starts with a keyframe, so an earlier request would only use up the rate limit.
constexpr TimeDelta kInitialKeyframeWait = 150ms;
// A screen's first keyframe follows those of the camera, and a second one would stall it for as long again.
constexpr TimeDelta kInitialScreenKeyframeWait = 500ms;
// From a request until a link of 300 kbps has carried the keyframe and the frames that queued behind it.
constexpr TimeDelta kSlowKeyframeDuration = 800ms;
// A sender that answers requests only with recovery points for this long is transcoded for all viewers.
constexpr TimeDelta kInstantRefreshTimeout = 1500ms;
// The sender of a static screen may send nothing else for seconds. Each check costs about 250 bytes.
constexpr TimeDelta kLivenessCheckInterval = 70ms;
// A sender whose packets arrive for this long without a response ignores the checks.
constexpr TimeDelta kLivenessResponseTimeout = 1s;
// Such a sender still checks its consent every 4 to 6 s (RFC 7675, section 5.1).
constexpr TimeDelta kConsentCheckTimeout = 6500ms;
// Applies instead if it has a microphone: twice the packet interval of Opus DTX.
constexpr TimeDelta kMicrophoneTimeout = 800ms;
// A lost slide shows only in the sender's next report, which follows within this time.
constexpr TimeDelta kLossDetectionTime = 1500ms;
// A sender that sends packets but no keyframe for this long after a request cannot be shown to new viewers.
constexpr TimeDelta kKeyframeTimeout = 3s;
// A decoder repeats its error twice a second.
constexpr TimeDelta kDecodeErrorTimeout = 2s;
// Beyond the margin within which a subscriber takes two positions for one picture. A layer's replays are over
// a second apart, so the positions stay far before that of the sender's next frame.
constexpr TimeDelta kRepetitionInterval = 5ms;

}  // namespace

VideoIngress::VideoIngress(const EdgeContext& context, VideoSource source, MediaConnection& connection,
                           int track_index, ParticipantObserver& observer,
                           std::function<void()> on_source_changed)
    : context_(context),
      source_(std::move(source)),
      connection_(connection),
      track_index_(track_index),
      has_spatial_layers_(connection.GetParameters().tracks[track_index].spatial_layer_count > 1),
      observer_(observer),
      on_source_changed_(std::move(on_source_changed)),
      layers_(source_.layers.size()),
      keyframe_timer_(context.scheduler, [this] { SendDueKeyframeRequests(); }),
      layer_timer_(context.scheduler,
                   [this] {
                     UpdateLayerStates();
                     ReplayStaticPictures();
                     UpdateSourceStates();
                   }),
      error_timer_(context.scheduler, [this] { observer_.HandleSourceError(source_.id.kind, ""); }),
      liveness_timer_(context.scheduler, [this] { DetectSilentSender(); }) {
  if (source_.id.kind == SourceKind::kScreen) screen_meter_ = std::make_unique<ScreenRateMeter>();
  for (int index = 0; index < std::ssize(layers_); ++index) {
    layers_[index].declared_temporal_layer_count = source_.layers[index].format.temporal_layer_count;
    if (source_.id.kind == SourceKind::kScreen)
      layers_[index].static_picture = std::make_unique<StaticPictureCache>();
    const StreamLocation location = source_.GetLayerLocation(index);
    layers_[index].publication = context.router.Publish(
        location.stream_id, location.epoch,
        {.on_keyframe_request = [this, index] { RequestKeyframe(index); },
         .on_demand_changed =
             [this, index](bool has_subscribers) {
               layers_[index].demand_end_time = context_.scheduler.GetNow();
               if (has_subscribers && !layers_[index].is_active) UpdateLayerStates();
             },
         .on_decode_error = [this](const std::string& cause) { HandleDecodeError(cause); }});
  }
  ApplyTemporalLayerCounts();
}

// H.264 packets do not identify their temporal layer, so none can be dropped.
void VideoIngress::ApplyTemporalLayerCounts() {
  for (size_t index = 0; index < layers_.size(); ++index) {
    source_.layers[index].format.temporal_layer_count =
        source_.codec == Codec::kH264 || layers_[index].base_frame_count >= kMaxBaseFrameCount
            ? 1
            : layers_[index].declared_temporal_layer_count;
  }
}

void VideoIngress::UpdateCodec(const Frame& keyframe) {
  const bool has_new_codec = std::exchange(source_.codec, keyframe.codec) != keyframe.codec;
  // A keyframe does not show whether B-frames follow, or how the sender answers requests.
  const bool has_new_profile =
      keyframe.profile < source_.profile && (has_new_codec || source_.profile != StreamProfile::kDecodeOnly);
  if (has_new_profile) source_.profile = keyframe.profile;
  if (has_new_codec) ApplyTemporalLayerCounts();
  if (has_new_codec || has_new_profile) on_source_changed_();
}

void VideoIngress::AdoptKeyframeRequests(const SwitchState& state) {
  const Timestamp now = context_.scheduler.GetNow();
  for (const SwitchState::KeyframeRequest& request : state.keyframe_requests) {
    const TimeDelta age = std::max(context_.scheduler.GetWallTime() - request.time, TimeDelta());
    if (request.kind == source_.id.kind && request.layer_index < std::ssize(layers_) &&
        age < kSenderKeyframeRate.pair_window)
      layers_[request.layer_index].limiter.RecordRequest(now - age);
  }
}

void VideoIngress::WithholdUpperLayers() {
  if (has_spatial_layers_) return;
  for (int index = 1; index < std::ssize(layers_); ++index) {
    layers_[index].is_active = source_.layers[index].is_available = false;
    are_upper_layers_withheld_ = true;
  }
}

void VideoIngress::FillSwitchState(SwitchState& state) const {
  const Timestamp now = context_.scheduler.GetNow();
  for (int index = 0; index < std::ssize(layers_); ++index) {
    for (const std::optional<Timestamp> time : layers_[index].limiter.GetSendTimes()) {
      if (time && now - *time < kSenderKeyframeRate.pair_window)
        state.keyframe_requests.push_back(
            {source_.id.kind, index, context_.scheduler.GetWallTime() - (now - *time)});
    }
  }
}

// They stay paused until a viewer subscribes, so only those that are needed cost a keyframe.
void VideoIngress::OfferUpperLayers() {
  are_upper_layers_withheld_ = false;
  for (int index = 1; index < std::ssize(layers_); ++index) {
    source_.layers[index].is_available = true;
    layers_[index].demand_end_time = context_.scheduler.GetNow() - kPauseDelay;
    started_layers_ |= 1 << index;
  }
  on_source_changed_();
}

void VideoIngress::HandleConnected() {
  const Timestamp now = context_.scheduler.GetNow();
  for (Layer& layer : layers_) layer.activity_time = layer.demand_end_time = now;
  first_request_time_ =
      now + (source_.id.kind == SourceKind::kScreen ? kInitialScreenKeyframeWait : kInitialKeyframeWait);
  // A sender that has started already sends no keyframe unrequested, and may lack the uplink for a layer.
  if (started_layers_ != 0) {
    first_request_time_ = now;
    for (int index = 1; index < std::ssize(layers_); ++index) {
      if ((started_layers_ >> index & 1) == 0) SetLayerAvailable(index, false);
    }
  }
  keyframe_timer_.StartAt(*first_request_time_);
  layer_timer_.StartPeriodic(kLayerCheckInterval);
  if (GetNodeLoad(context_.membership) < kFailoverLoad) return;
  for (Layer& layer : layers_) layer.demand_end_time = now - kPauseDelay;
  UpdateLayerStates();
}

void VideoIngress::HandleUnpublishedFrame(int layer_index, const Frame& frame) {
  if (!has_spatial_layers_ || frame.spatial_layer >= layer_index) started_layers_ |= 1 << layer_index;
}

void VideoIngress::ScheduleFirstKeyframeRequest(TimeDelta delay) {
  first_request_time_ = context_.scheduler.GetNow() + delay;
  keyframe_timer_.StartAt(*first_request_time_);
}

Timestamp VideoIngress::ScheduleCodecChange() {
  const Timestamp now = context_.scheduler.GetNow();
  if (source_.codec == declared_codec_ || source_.codec != Codec::kH264) return now;
  const Timestamp change_time = std::max(now, last_request_time_ + kSlowKeyframeDuration);
  ScheduleFirstKeyframeRequest(change_time + kSlowKeyframeDuration - now);
  return change_time;
}

void VideoIngress::HandleFrame(int layer_index, const std::shared_ptr<Frame>& frame, Timestamp arrival_time,
                               TimeDelta initial_delay) {
  if (layer_index >= std::ssize(layers_)) return;
  Layer& layer = layers_[layer_index];
  if (!first_frame_time_) {
    first_frame_time_ = context_.scheduler.GetNow();
    if (source_.id.kind == SourceKind::kScreen) first_request_time_ = first_frame_time_;
  }
  layers_[GetEncodingIndex(layer_index)].packet_time = arrival_time;
  started_layers_ |= 1 << layer_index | frame->incoming_keyframe_layers;
  // A lower spatial layer substitutes for one that the sender does not deliver.
  if (!has_spatial_layers_ || frame->spatial_layer >= layer_index) {
    layer.activity_time = context_.scheduler.GetNow();
    SetLayerAvailable(layer_index, true);
  }
  if (layer.declared_temporal_layer_count > 1 && !frame->is_keyframe)
    VerifyTemporalLayers(layer_index, *frame);
  if (screen_meter_) HandleScreenFrame(layer_index, *frame);
  if (layer.meter && layer.meter->UpdateFormat(*frame, source_.layers[layer_index].format))
    on_source_changed_();
  if (frame->is_keyframe) HandleKeyframe(layer_index, *frame);
  if (frame->profile > source_.profile) RaiseProfile(frame->profile);
  frame->requested_keyframe_layers = requested_keyframe_layers_;
  frame->publish_time = context_.scheduler.GetWallTime();
  if (initial_delay > 0us) layer.transit_window.AddFrame(frame->position, arrival_time - initial_delay);
  // A frame that waited for the repair of an earlier one still shows how fast the path is.
  frame->is_delayed |= layer.transit_window.AddFrame(frame->position, arrival_time);
  if (is_detecting_ignored_requests_ && layer.limiter.HasPendingRequest() && !frame->is_delayed) {
    layer.limiter.HandleDeltaFrame(arrival_time);
    keyframe_timer_.StartNoLaterThan(std::max(*layer.limiter.GetNextDeadline(), *first_request_time_));
  }
  last_position_ = std::max(last_position_, std::optional(frame->position));
  layer.publication->SendFrame(frame);
  layer.has_lost_last_frame = false;
  if (std::exchange(layer.stall_end_time, Timestamp::min()) != Timestamp::min()) UpdateSourceStates();
  if (!layer.static_picture) return;
  layer.static_picture->AddFrame(frame, context_.codec_pool != nullptr ? context_.decoder_memory : nullptr);
  if (layer.static_picture->NeedsKeyframe()) RequestKeyframe(layer_index);
  repetition_count_ = 0;
}

void VideoIngress::HandleKeyframe(int layer_index, const Frame& frame) {
  Layer& layer = layers_[GetEncodingIndex(layer_index)];
  requested_keyframe_layers_ &= ~(1 << layer_index);
  if (frame.refresh == Refresh::kInstant) {
    layer.limiter.ClearRequest();
    layer.unanswered_request_time.reset();
  } else if (layer.unanswered_request_time &&
             context_.scheduler.GetNow() - *layer.unanswered_request_time >= kInstantRefreshTimeout) {
    RaiseProfile(StreamProfile::kDecodeOnly);
  }
  UpdateCodec(frame);
}

void VideoIngress::RaiseProfile(StreamProfile profile) {
  if (std::exchange(source_.profile, profile) == profile) return;
  if (profile == StreamProfile::kDecodeOnly) {
    spdlog::info(
        "source={} is transcoded for all viewers: its H.264 has B-frames, interlacing, another format than "
        "8-bit 4:2:0, or no IDR picture on request",
        source_.id.ToString());
  }
  on_source_changed_();
}

void VideoIngress::SetPublished(bool is_published) {
  if (is_published) {
    if (source_.id.kind == SourceKind::kScreen && !liveness_timer_.IsRunning())
      liveness_timer_.StartPeriodic(kLivenessCheckInterval);
    return;
  }
  liveness_timer_.Stop();
  withdrawn_position_ = last_position_;
  UpdateSourceStates();
  for (Layer& layer : layers_) {
    if (layer.static_picture) *layer.static_picture = {};
    layer.has_lost_last_frame = false;
  }
}

void VideoIngress::UpdateSourceStates() {
  for (int index = 0; index < std::ssize(layers_); ++index) {
    Layer& layer = layers_[index];
    const SourceState state{
        .withdrawn_position = withdrawn_position_,
        .is_sender_silent = layer.has_lost_last_frame || context_.scheduler.GetNow() < layer.stall_end_time,
        .lacks_keyframe = LacksKeyframe(index),
        .static_picture = layer.repetition};
    if (std::exchange(layer.source_state, state) != state) layer.publication->SetSourceState(state);
  }
}

// A static screen may send its only keyframe once, so packets that never formed a frame do not expire.
bool VideoIngress::LacksKeyframe(int layer_index) const {
  const Layer& layer = layers_[GetEncodingIndex(layer_index)];
  if (!layer.unanswered_request_time || !layer.packet_time) return false;
  const Timestamp now = context_.scheduler.GetNow();
  if (!first_frame_time_ || layers_[layer_index].has_lost_last_frame)
    return now - *layer.unanswered_request_time >= kKeyframeTimeout;
  return *layer.packet_time - *layer.unanswered_request_time >= kKeyframeTimeout &&
         now - *layer.packet_time < kLossDetectionTime;
}

void VideoIngress::HandleDecodeError(const std::string& cause) {
  if (!error_timer_.IsRunning()) observer_.HandleSourceError(source_.id.kind, cause);
  error_timer_.StartAfter(kDecodeErrorTimeout);
}

void VideoIngress::DetectSilentSender() {
  const PathStatistics path = connection_.GetPathStatistics();
  if (!connection_.IsConnected() || !path.last_receive_time) return;
  connection_.SendLivenessCheck();
  const Timestamp now = context_.scheduler.GetNow();
  first_liveness_check_time_ = first_liveness_check_time_.value_or(now);
  const bool ignores_checks =
      !path.has_answered_liveness_check &&
      *path.last_receive_time > *first_liveness_check_time_ + kLivenessResponseTimeout;
  const bool was_sending_audio = get_microphone_time_() >= *path.last_receive_time - kMicrophoneTimeout;
  const TimeDelta passive_timeout = was_sending_audio ? kMicrophoneTimeout : kConsentCheckTimeout;
  if (now - *path.last_receive_time > (ignores_checks ? passive_timeout : TransitWindow::kMaxExcess)) {
    for (Layer& layer : layers_) layer.stall_end_time = now + kLossDetectionTime;
  }
  UpdateSourceStates();
}

void VideoIngress::ReplayStaticPictures() {
  // Without its lease, this node may have missed a mute.
  if (!context_.membership.HasLease()) return;
  for (Layer& layer : layers_) {
    if (!layer.static_picture) continue;
    if (const auto replay = layer.static_picture->PollReplay(context_.scheduler.GetNow())) {
      for (const std::shared_ptr<Frame>& frame : *replay) {
        if (frame->is_keyframe) layer.limiter.ClearRequest();
        context_.counters.Increment("edge_replayed_screen_frames");
        layer.publication->SendFrame(frame);
      }
      if (context_.codec_pool != nullptr) AnnounceRepetition(layer);
    }
    if (context_.codec_pool != nullptr) PublishStillPicture(layer);
  }
}

// This node assigns the positions of all still pictures, also of those that transcoders encode.
void VideoIngress::AnnounceRepetition(Layer& layer) {
  const std::optional<FramePosition> frame_position = layer.static_picture->GetLastPosition();
  if (!frame_position) return;
  const FramePosition position{frame_position->generation,
                               frame_position->capture_time + ++repetition_count_ * kRepetitionInterval};
  layer.repetition = {*frame_position, position};
  last_position_ = std::max(last_position_, std::optional(position));
  UpdateSourceStates();
}

void VideoIngress::PublishStillPicture(Layer& layer) {
  std::optional<Result<Frame>> picture = layer.static_picture->PollStillPicture(*context_.codec_pool);
  if (!picture) return;
  if (!*picture) return context_.counters.Increment("edge_failed_still_pictures");
  const auto frame = std::make_shared<Frame>(*std::move(*picture));
  frame->publish_time = context_.scheduler.GetWallTime();
  frame->position = layer.repetition->repetition_position;
  context_.counters.Increment("edge_still_pictures");
  layer.publication->SendFrame(frame);
}

// Firefox sends no temporal layers without simulcast, whatever it is asked for. Its viewers would be budgeted
// for 40% of what they get.
void VideoIngress::VerifyTemporalLayers(int layer_index, const Frame& frame) {
  Layer& layer = layers_[layer_index];
  const bool had_temporal_layers = layer.base_frame_count < kMaxBaseFrameCount;
  layer.base_frame_count =
      frame.temporal_layer > 0 ? 0 : layer.base_frame_count + (had_temporal_layers ? 1 : 0);
  const bool has_temporal_layers = layer.base_frame_count < kMaxBaseFrameCount;
  if (has_temporal_layers == had_temporal_layers) return;
  ApplyTemporalLayerCounts();
  on_source_changed_();
}

// A still screen sends nothing on any layer, so a layer is missing only if the smallest one keeps arriving.
void VideoIngress::HandleScreenFrame(int layer_index, const Frame& frame) {
  layers_[layer_index].lag_start_time.reset();
  if (layer_index > 0) return;
  screen_meter_->AddFrame(frame);
  // A keyframe may answer a request for this layer alone.
  if (frame.is_keyframe) return;
  const Timestamp now = context_.scheduler.GetNow();
  for (int index = 1; index < std::ssize(layers_); ++index) {
    std::optional<Timestamp>& lag_start_time = layers_[index].lag_start_time;
    if (!layers_[index].is_active || !lag_start_time) lag_start_time = now;
    if (now - *lag_start_time > kScreenLayerTimeout) SetLayerAvailable(index, false);
  }
}

void VideoIngress::UpdateScreenBitrate() {
  SimulcastLayer& layer = source_.layers.front();
  if (!layers_.front().is_active) return screen_meter_->DiscardInterval();
  if (!screen_meter_->UpdateBitrate(layer.format.bitrate, context_.scheduler.GetNow())) return;
  layer.measured_bitrate = screen_meter_->GetBitrate();
  on_source_changed_();
}

void VideoIngress::RequestKeyframe(int layer_index) {
  if (layer_index >= std::ssize(layers_) || !NeedsKeyframes(GetEncodingIndex(layer_index))) return;
  layers_[GetEncodingIndex(layer_index)].limiter.AddRequest();
  if (first_request_time_)
    keyframe_timer_.StartNoLaterThan(std::max(*first_request_time_, context_.scheduler.GetNow()));
}

void VideoIngress::HandleKeyframeNeeded(int layer_index) {
  if (layer_index < std::ssize(layers_)) layers_[layer_index].packet_time = context_.scheduler.GetNow();
  // The layer has not missed its start, but lost its first keyframe.
  if (layer_index < std::ssize(layers_) && !source_.layers[layer_index].is_available)
    started_layers_ |= 1 << layer_index;
  for (int index = 0; index < std::ssize(layers_); ++index) {
    if (!liveness_timer_.IsRunning() || GetEncodingIndex(index) != layer_index) continue;
    layers_[index].stall_end_time = context_.scheduler.GetNow() + kLossDetectionTime;
    layers_[index].has_lost_last_frame = true;
  }
  RequestKeyframe(layer_index);
}

// A layer that has become unavailable by losing packets returns only with a keyframe.
bool VideoIngress::NeedsKeyframes(int encoding_index) const {
  if (layers_[encoding_index].is_active && !source_.layers[encoding_index].is_available &&
      (started_layers_ >> encoding_index & 1) != 0) {
    return true;
  }
  const auto has_subscribers = [](const Layer& layer) { return layer.publication->HasSubscribers(); };
  return has_spatial_layers_ ? std::ranges::any_of(layers_, has_subscribers)
                             : has_subscribers(layers_[encoding_index]);
}

std::vector<VideoFormat> VideoIngress::ListDeclaredFormats() const {
  std::vector<VideoFormat> formats;
  for (size_t index = 0; index < layers_.size(); ++index) {
    formats.push_back(source_.layers[index].format);
    formats.back().temporal_layer_count = layers_[index].declared_temporal_layer_count;
  }
  return formats;
}

void VideoIngress::MeasureFormats() {
  for (Layer& layer : layers_) layer.meter.emplace();
}

void VideoIngress::SetLayerSize(int layer_index, uint16_t width, uint16_t height) {
  VideoFormat& format = source_.layers[layer_index].format;
  if (format.width == width && format.height == height) return;
  format.width = width;
  format.height = height;
  on_source_changed_();
}

void VideoIngress::SendDueKeyframeRequests() {
  for (int index = 0; index < std::ssize(layers_); ++index) {
    KeyframeRequestLimiter& limiter = layers_[index].limiter;
    if (!NeedsKeyframes(index)) limiter.ClearRequest();
    const Timestamp now = context_.scheduler.GetNow();
    const bool is_due = limiter.PollDueRequest(now);
    if (Layer& layer = layers_[index]; is_due) {
      layer.unanswered_request_time = layer.unanswered_request_time.value_or(now);
      for (int other_index = 0; other_index < std::ssize(layers_); ++other_index) {
        const Layer& other = layers_[other_index];
        if (other.static_picture &&
            (other_index == index || (has_spatial_layers_ && other.publication->HasSubscribers())))
          other.static_picture->RecordKeyframeRequest(now);
      }
    }
    if (is_due && connection_.RequestKeyframe(track_index_, index)) {
      if (!has_spatial_layers_) requested_keyframe_layers_ |= 1 << index;
      last_request_time_ = now;
      context_.counters.Increment("edge_keyframe_requests_sent");
      if (request_observer_) request_observer_();
    }
    if (const std::optional<Timestamp> deadline = limiter.GetNextDeadline())
      keyframe_timer_.StartNoLaterThan(*deadline);
  }
}

void VideoIngress::UpdateLayerStates() {
  const Timestamp now = context_.scheduler.GetNow();
  if (are_upper_layers_withheld_) {
    if (!first_frame_time_) return;
    const bool is_busy = GetNodeLoad(context_.membership) >= kBusyLoad;
    const auto share = static_cast<double>(ToInteger(source_.id.participant_id) % 64) / 64;
    if (is_busy && now < *first_frame_time_ + std::chrono::round<TimeDelta>(kMaxUpperLayerDelay * share))
      return;
    OfferUpperLayers();
  }
  if (screen_meter_) UpdateScreenBitrate();
  bool has_changed = false;
  bool is_needed_by_upper_layer = false;
  const double node_load = GetNodeLoad(context_.membership);
  // An overloaded node loses packets itself. If it took that for a failed layer, it would keep that layer
  // active and move the viewers to a larger one.
  const bool is_node_overloaded = node_load >= 1;
  const TimeDelta pause_delay = node_load >= kBusyLoad ? kBusyPauseDelay : kPauseDelay;
  for (int index = static_cast<int>(layers_.size()) - 1; index >= 0; --index) {
    Layer& layer = layers_[index];
    if (is_node_overloaded) {
      layer.activity_time = now;
      started_layers_ |= 1 << index;
    }
    const bool has_missed_start = (started_layers_ >> index & 1) == 0 && first_frame_time_ &&
                                  now - *first_frame_time_ > kLayerStartTimeout;
    // The smallest layer is the fallback, and a static screen sends nothing for seconds.
    if (index > 0 && source_.id.kind == SourceKind::kCamera && layer.is_active &&
        (has_missed_start || now - layer.activity_time > kLayerTimeout)) {
      SetLayerAvailable(index, false);
    }
    // An unavailable layer has no subscribers. It stays active so that its return is noticed.
    const bool is_active = layer.publication->HasSubscribers() || now - layer.demand_end_time < pause_delay ||
                           (!source_.layers[index].is_available && !is_node_overloaded) ||
                           is_needed_by_upper_layer;
    is_needed_by_upper_layer = is_active && has_spatial_layers_;
    if (is_active == layer.is_active) continue;
    // The sender's clock may have drifted during the pause, and only the other layers have followed it.
    if (const auto other = std::ranges::find_if(layers_, &Layer::is_active);
        is_active && other != layers_.end())
      layer.transit_window = other->transit_window;
    layer.is_active = is_active;
    // A layer that was paused before its first frame has not missed its start.
    if (!is_active) started_layers_ |= 1 << index;
    layer.activity_time = now;
    layer.lag_start_time.reset();
    has_changed = true;
  }
  if (!has_changed) return;
  std::vector<bool> active_layers;
  active_layers.reserve(layers_.size());
  for (const Layer& layer : layers_) active_layers.push_back(layer.is_active);
  observer_.HandleActiveLayers(source_.id.kind, active_layers);
}

void VideoIngress::SetLayerAvailable(int layer_index, bool is_available) {
  if (std::exchange(source_.layers[layer_index].is_available, is_available) == is_available) return;
  layers_[layer_index].demand_end_time = context_.scheduler.GetNow();
  on_source_changed_();
}

}  // namespace ronde
