#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/io/timer.h"
#include "media/model/frame_dependencies.h"
#include "media/model/source.h"
#include "pipeline/forwarding/dropped_frame_buffer.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

struct StreamTarget {
  StreamLocation location;
  // The simulcast layer that the stream carries. Empty for a rendition.
  std::optional<int> layer_index;
  int max_temporal_layer = kMaxTemporalLayers - 1;
  // For a screen: its last picture before a silence is delivered whatever its temporal layer.
  bool can_be_static = false;

  bool operator==(const StreamTarget&) const = default;
};

// Delivers one source to one consumer, as decodable frames in strictly increasing position, while the
// stream that carries it changes between layers, renditions and writers. It keeps delivering the current
// stream until the target stream has a usable keyframe, and requests keyframes as needed.
class StreamSwitcher {
 public:
  // Only frames after `last_position` are delivered. `on_frame` must not destroy this object.
  StreamSwitcher(Scheduler& scheduler, StreamRouter& router, std::optional<FramePosition> last_position,
                 std::function<void(const FramePointer&)> on_frame);

  // A stream, or another writer's part of it, starts only at a keyframe for which `filter` returns true. It
  // judges by the frames delivered so far, so frames that are still held at the switch are dropped.
  void SetKeyframeFilter(std::function<bool(const Frame&)> filter) { keyframe_filter_ = std::move(filter); }
  // For a consumer that decodes on this node. It can start at a gradual refresh, and gets `is_outdated`
  // frames.
  void MarkAsDecoder() {
    decodability_.AllowGradualRefresh();
    is_decoder_ = true;
  }
  // The memory to prefetch for each frame of later targets, instead of this object alone.
  void SetPrefetchedState(std::span<const std::byte> state) { prefetched_state_ = state; }
  // A new stream starts at once from cached frames if they have at most `max_replay_size` bytes and
  // `max_replay_age`. Each replayed frame is late, so those beyond `kShortReplayFrameCount` are subtracted
  // from `replay_allowance`, which must cover them (journal/decisions/keyframe_cache.md). Returns the
  // replayed bytes.
  static constexpr size_t kShortReplayFrameCount = 3;
  size_t SetTarget(const StreamTarget& target, size_t max_replay_size = 0,
                   TimeDelta max_replay_age = TimeDelta::max(), size_t* replay_allowance = nullptr);
  // During `on_frame`: the time to add to a replayed frame's capture time, so that a receiver does not take
  // the replay for the pace of the stream and delay its playback.
  TimeDelta GetReplayShift() const { return replay_shift_; }
  // Stops delivery at once. The next `SetTarget` starts from a keyframe.
  void Stop();
  // For a consumer whose decoder lost its state.
  void RequestKeyframe();
  // For a consumer that may not have shown the last frame of a static screen. It gets the next frame, or else
  // a still picture.
  void RequestRepetition();
  // For a consumer that received frames up to `position` by another path.
  void AdvancePosition(FramePosition position);
  // For a consumer that may have received, by another path, any frame that was published before `time`.
  void SetMinPublishTime(Timestamp time) { min_publish_time_ = time; }
  // No stream starts with a replay of earlier pictures whose keyframe was published before `time`.
  void SetAdmissionTime(Timestamp time) { admission_time_ = time; }
  std::optional<FramePosition> GetLastPosition() const { return last_position_; }
  SourceState GetSourceState() const;
  // False unless `stream_id` is the current or the target stream. The observer applies to later targets.
  bool IsRateReduced(StreamId stream_id) const;
  void SetRateObserver(std::function<void()> observer) { rate_observer_ = std::move(observer); }

 private:
  struct Input {
    StreamTarget target;
    std::unique_ptr<Subscription> subscription;
  };

  size_t ReplayCachedFrames(size_t max_size, TimeDelta max_age, size_t* allowance);
  // Returns false if the pending stream needs a keyframe.
  bool StartFromReplay();
  void HandleFrame(StreamId stream_id, const FramePointer& frame);
  void HandleCurrentFrame(const FramePointer& frame);
  void UpdatePendingLag(const Frame& frame);
  void HandlePendingFrame(const FramePointer& frame);
  // Applies the target's temporal layer.
  void DeliverFrame(const FramePointer& frame);
  void DeliverDecodableFrame(const FramePointer& frame);
  // Delivers the held frames of the pictures before `end_position`, or all.
  void ReleaseHeldFrames(std::optional<FramePosition> end_position = {});
  bool PrecedesAdmission(const Frame& keyframe) const;
  bool CanStartAt(const Frame& keyframe) const;
  bool IsAfterLastPosition(FramePosition position, TimeDelta margin) const;

  Scheduler& scheduler_;
  StreamRouter& router_;
  std::function<void(const FramePointer&)> on_frame_;
  std::function<bool(const Frame&)> keyframe_filter_;
  std::optional<FramePosition> last_position_;
  std::optional<Input> current_;
  std::optional<Input> pending_;
  DecodabilityTracker decodability_;
  boost::container::deque<FramePointer> held_frames_;   // Unlike std::deque, it allocates on first use.
  std::unique_ptr<DroppedFrameBuffer> dropped_frames_;  // Null unless a target can be static.
  // True if the pending stream's last keyframe arrived after the current stream's frame of that picture.
  bool has_missed_keyframe_ = false;
  // Of the current stream, held frames included, and how far the pending stream was seen behind it.
  FramePosition newest_position_;
  TimeDelta pending_lag_{};
  // Of the frame at `newest_position_`, if it arrived during the pending switch.
  std::optional<Timestamp> newest_arrival_time_;
  Timestamp keyframe_retry_time_;  // Of the pending stream.
  Timestamp min_publish_time_ = Timestamp::min();
  Epoch current_epoch_{};  // Of the last keyframe that was delivered.
  Epoch last_epoch_{};     // Of the last frame that was delivered.
  bool is_decoder_ = false;
  bool needs_repetition_ = false;
  bool skips_replay_ = false;  // The last keyframe satisfied `PrecedesAdmission`.
  TimeDelta replay_shift_{};
  Timestamp admission_time_ = Timestamp::min();
  Timer hold_timer_;
  std::function<void()> rate_observer_;
  std::span<const std::byte> prefetched_state_ = std::as_bytes(std::span(this, 1));
};

}  // namespace ronde
