#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "recording/model/segment.h"

namespace ronde {

// Cuts the frames of one ledger into segments and queues them until they are saved. A segment never spans
// missing frames, so every hole lies between two segments, where the timeline marks it.
class SegmentAssembler {
 public:
  // About 90 s of a 1,500 kbps composite. Newer segments are dropped while the queue is full.
  static constexpr size_t kMaxQueuedBytes = 16 << 20;

  // Returns true if the caller should request a keyframe.
  [[nodiscard]] bool AddFrame(const FramePointer& frame);
  // See `RecordingSink::MarkActivity`.
  void SetLastActivityTime(std::optional<CaptureTime> time) { last_activity_time_ = time; }
  // The encoder has failed to produce the frames before the next one. Does nothing before the first frame.
  void MarkMissingFrames();
  // Completes the last segment.
  void FlushSegment();
  // Queues a complete segment of a track ledger. Returns false if it is dropped.
  bool AddSegment(Segment segment);

  // Puts `segments` first in the ledger. No segment may have been removed yet.
  void PrependSegments(std::vector<Segment> segments);

  // Returns the oldest unsaved segment, or null.
  std::shared_ptr<const Segment> GetOldestSegment() const;
  void RemoveOldestSegment();

  // Returns the end of the newest frame since the first keyframe, whether it was kept or dropped.
  std::optional<CaptureTime> GetEndTime() const;
  uint64_t GetDroppedFrameCount() const { return dropped_frame_count_; }
  bool HasDroppedFrames() const { return has_lost_frames_; }
  // True if frames were dropped or are still unsaved.
  bool HasLostFrames() const { return has_lost_frames_ || !queue_.empty(); }

 private:
  void CompleteSegment(CaptureTime end_time);
  bool HasCapacity(size_t byte_count) const;
  void QueueSegment(Segment segment);
  void DropFrames(size_t frame_count);

  std::vector<FramePointer> frames_;
  size_t frame_bytes_ = 0;
  FramePointer previous_frame_;
  std::optional<CaptureTime> keyframe_request_time_;
  std::optional<CaptureTime> last_activity_time_;
  bool has_dropped_frames_ = false;  // Since the last segment.
  bool has_lost_frames_ = false;
  uint64_t dropped_frame_count_ = 0;

  std::deque<std::shared_ptr<const Segment>> queue_;
  size_t queued_bytes_ = 0;
  uint32_t next_index_ = 0;
  uint64_t next_file_offset_ = 0;
};

}  // namespace ronde
