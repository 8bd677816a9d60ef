#include "call/edge/receive_slot.h"

#include "pipeline/encoding/rendition_messages.h"

namespace ronde {
namespace {

// Keyframes cost every subscriber of a stream, so the spacing of one receiver's requests doubles while
// they persist. A receiver repeats a request that is ignored.
constexpr TimeDelta kMinKeyframeRequestSpacing = 250ms;
constexpr TimeDelta kMaxKeyframeRequestSpacing = 2s;
// The queueing delay that replayed frames may cause on the client's link. A longer one serves more viewers
// from the cache, and overflows more queues.
constexpr TimeDelta kMaxReplayDuration = 200ms;
// The same before any video was sent, on a link so slow that this still fits a queue of eight packets.
constexpr TimeDelta kMaxFirstReplayDuration = 300ms;
constexpr int64_t kMinQueueSize = 12'000;
// Leaves room in such a queue for a probe, or for the frames and the audio behind the keyframes.
constexpr int64_t kMaxKeyframeBacklogSize = 7'000;
// What a 180p stream and audio leave of 300 kbps.
constexpr double kSpareRateShare = 0.33;
// A composite is replayed only this soon after a viewer lost its previous connection. The viewers of a failed
// node return within it, and then share one keyframe.
constexpr TimeDelta kCompositeReplayPeriod = 500ms;

}  // namespace

ReceiveSlot::ReceiveSlot(const EdgeContext& context, Client& client, int track_index)
    : context_(context),
      client_(client),
      track_index_(track_index),
      start_timer_(context.scheduler, [this] { ApplyTarget(); }) {}

void ReceiveSlot::ApplyDecision(const std::optional<DeliveryDecision>& decision, DataRate budget,
                                bool is_start_deferred) {
  const std::optional<DeliveryDecision> previous = std::exchange(decision_, decision);
  position_ = nullptr;
  budget_ = budget;
  reports_frames_ = client_.reports_frames;
  if (previous && previous->option &&
      !(decision && decision->option && decision->option->source == source_)) {
    client_.meter.EndPause(meter_, *previous->option, /*has_frame=*/false);
    meter_.last_frame_time = Timestamp::min();
  }
  const bool is_overflowing = switcher_ && previous->option->rate > budget &&
                              (!decision || !decision->option ||
                               decision->option->location.stream_id != previous->option->location.stream_id);
  if (is_overflowing) drain_end_time_ = context_.scheduler.GetNow() + client_.connection.DrainPath();
  if (!decision || !decision->option || !client_.connection.IsConnected() ||
      (is_start_deferred && !switcher_))
    return switcher_.reset();

  const DeliveryOption& option = *decision->option;
  if (!switcher_ || source_ != option.source) {
    if (source_ != option.source) {
      awaits_first_slide_ = option.source.kind == SourceKind::kScreen && source_ != SourceId();
      first_slide_timer_.reset();
    }
    source_ = option.source;
    SetPacing(source_.kind == SourceKind::kScreen);
    switcher_.emplace(context_.scheduler, context_.router, std::nullopt,
                      [this](const FramePointer& frame) { SendFrame(frame); });
    switcher_->SetPrefetchedState({reinterpret_cast<const std::byte*>(&decision_ + 1),
                                   reinterpret_cast<const std::byte*>(&clock_ + 1)});
    switcher_->SetRateObserver(client_.on_rate_changed);
    switcher_->SetAdmissionTime(client_.admission_time);
    if (source_ == kCompositeSource)
      switcher_->SetKeyframeFilter(std::bind_front(&ReceiveSlot::AdmitCompositeKeyframe, this));
    RefreshPosition();
  } else if (is_overflowing) {
    // Continuing the old stream until the new one has a keyframe would overflow the link.
    switcher_->Stop();
  }
  ApplyTarget();
}

void ReceiveSlot::ApplyTarget() {
  if (!switcher_) return;
  const DeliveryOption& option = *decision_->option;
  if (source_ == kCompositeSource) {
    const Timestamp start_time = std::max(
        drain_end_time_,
        client_.shown_tiles.GetEarliestStartTime(option.rendition->rung, option.rendition->GetVariant()));
    if (context_.scheduler.GetNow() < start_time) return start_timer_.StartAt(start_time);
  }
  const Timestamp now = context_.scheduler.GetNow();
  const DataRate estimate = client_.connection.GetBandwidthEstimate();
  const Timestamp replay_start_time = std::max(client_.replay_end_time, now);
  const int max_temporal_layer = source_.kind == SourceKind::kCamera
                                     ? std::min(option.max_temporal_layer, client_.max_camera_temporal_layer)
                                     : option.max_temporal_layer;
  const bool is_link_idle =
      client_.positions.empty() && estimate.GetBytesIn(kMaxFirstReplayDuration) < kMinQueueSize;
  TimeDelta max_replay_duration = is_link_idle ? kMaxFirstReplayDuration : kMaxReplayDuration;
  if (source_ == kCompositeSource && now > client_.min_publish_time + kCompositeReplayPeriod)
    max_replay_duration = {};
  const size_t replay_size = switcher_->SetTarget(
      {option.location, option.layer_index, max_temporal_layer, source_.kind == SourceKind::kScreen},
      std::max<int64_t>(estimate.GetBytesIn(now + max_replay_duration - replay_start_time), 0),
      client_.GetMaxReplayAge(now), client_.replay_allowance);
  if (replay_size == 0) return;
  client_.replay_end_time =
      replay_start_time + estimate.GetTransmissionTime(static_cast<int64_t>(replay_size));
  context_.counters.Increment("edge_keyframe_replays");
}

bool ReceiveSlot::IsSlideOutdated() const {
  if (!switcher_ || source_.kind != SourceKind::kScreen) return false;
  const SourceState state = switcher_->GetSourceState();
  return state.lacks_keyframe && state.is_sender_silent;
}

void ReceiveSlot::RefreshPosition() {
  if (switcher_) switcher_->SetMinPublishTime(client_.min_publish_time);
  const auto position = client_.positions.find(source_);
  if (switcher_ && position != client_.positions.end()) switcher_->AdvancePosition(position->second);
}

void ReceiveSlot::HandleKeyframeRequest() {
  const TimeDelta elapsed_time = context_.scheduler.GetNow() - last_keyframe_request_time_;
  if (!switcher_ || elapsed_time < keyframe_request_spacing_) return;
  keyframe_request_spacing_ = elapsed_time > 2 * kMaxKeyframeRequestSpacing
                                  ? kMinKeyframeRequestSpacing
                                  : std::min(2 * keyframe_request_spacing_, kMaxKeyframeRequestSpacing);
  last_keyframe_request_time_ += elapsed_time;
  switcher_->RequestKeyframe();
}

// A tile that is on time catches up by the next keyframe. A frozen one does not, so its encoder must hide it.
bool ReceiveSlot::AdmitCompositeKeyframe(const Frame& frame) {
  const Result<FrameStamp> stamp = ReadFrameStamp(frame.codec, frame.payload);
  if (!stamp || !stamp->rendition) return true;
  const TileStamps older_tiles = client_.shown_tiles.FindOlderTiles(*stamp, context_.scheduler.GetNow());
  for (const TileStamp& tile : older_tiles) {
    if (tile.is_late)
      context_.messenger.Send(stamp->writer.id, HideFrozenTileMessage{client_.call_id, *stamp->rendition,
                                                                      tile.source, tile.capture_time});
  }
  if (!older_tiles.empty()) context_.counters.Increment("edge_keyframes_with_older_tiles");
  return older_tiles.empty();
}

// A paced keyframe waits in the node, where audio overtakes it, and not in the link's queue.
void ReceiveSlot::UpdateKeyframePacing(const Frame& keyframe, Timestamp now) {
  const DataRate estimate = connection_.GetBandwidthEstimate();
  bool needs_pacing = false;
  // The pacer's rate is the estimate, which a held budget exceeds. A screen's frames would take half of it.
  if (estimate < kMaxSlowLinkRate && budget_ < estimate && !reports_frames_) {
    const DataRate spare_rate = estimate * kSpareRateShare;
    const int64_t backlog_size = spare_rate.GetBytesIn(std::max(client_.keyframe_drain_time, now) - now);
    const int64_t total_size = backlog_size + std::ssize(keyframe.payload);
    needs_pacing = backlog_size > 0 && total_size > kMaxKeyframeBacklogSize;
    client_.keyframe_drain_time = now + spare_rate.GetTransmissionTime(std::min(total_size, kMinQueueSize));
  }
  SetPacing(needs_pacing);
}

void ReceiveSlot::SetPacing(bool is_paced) {
  if (std::exchange(is_paced_, is_paced) != is_paced) connection_.SetLargeFramePacing(track_index_, is_paced);
}

void ReceiveSlot::MeasureFrame(const Frame& frame, Timestamp now) {
  if (meter_.IsAfterPause(now)) client_.meter.EndPause(meter_, *decision_->option, /*has_frame=*/true);
  meter_.AddFrame(frame, now);
  if (frame.ingress_time && switcher_->GetReplayShift() == TimeDelta())
    client_.meter.RecordForwardDelay(*frame.ingress_time);
}

// A client learns from the first frame that a slot no longer shows its previous source, so it shows only the
// second. A static screen may send none.
void ReceiveSlot::ScheduleFirstSlideRepetition() {
  constexpr TimeDelta kAttachDuration = 300ms;
  // Exceeds the interval at which the SDK repeats a static screen.
  constexpr TimeDelta kSecondFrameTimeout = 1500ms;
  const Timestamp attach_time = context_.scheduler.GetNow() + kAttachDuration;
  first_slide_timer_ = std::make_unique<Timer>(context_.scheduler, [this, attach_time] {
    if (switcher_ && meter_.last_frame_time < attach_time) switcher_->RequestRepetition();
  });
  first_slide_timer_->StartAfter(kSecondFrameTimeout);
}

void ReceiveSlot::SendFrame(const FramePointer& frame) {
  const Timestamp now = context_.scheduler.GetNow();
  if (frame->is_keyframe && source_.kind != SourceKind::kScreen) UpdateKeyframePacing(*frame, now);
  MeasureFrame(*frame, now);
  if (source_ == kCompositeSource) client_.on_composite_frame(frame);
  if (reports_frames_) client_.on_frame(*frame, source_.kind);
  const FramePosition playback_position{frame->position.generation,
                                        frame->position.capture_time + switcher_->GetReplayShift()};
  const ReceiveSlotClock::Tick tick = clock_.AdvanceClock(source_, playback_position, now);
  if (tick.has_new_offset) {
    client_.observer.HandleSlotTiming({GetMid(), source_, playback_position, tick.rtp_timestamp});
    if (std::exchange(awaits_first_slide_, false)) ScheduleFirstSlideRepetition();
  }
  if (position_ == nullptr) position_ = &client_.positions[source_];
  // Both are cache misses, which overlap in this order.
  __builtin_prefetch(position_);
  connection_.SendFrame(track_index_, 0, frame, tick.rtp_timestamp);
  *position_ = frame->position;
}

}  // namespace ronde
