#include "recording/model/segment_assembler.h"

#include "media/model/recording_sink.h"
#include "recording/model/recording_types.h"
#include "recording/model/segment_trailer.h"

namespace ronde {
namespace {

// Keyframes that subscribers request must not cut many short segments.
constexpr TimeDelta kMinSegmentDuration = 1s;
// Beyond this, the encoder's periodic keyframe is overdue.
constexpr TimeDelta kMaxSegmentDuration = 2500ms;
constexpr TimeDelta kKeyframeRequestInterval = 1s;
// The duration of a frame that has no successor.
constexpr TimeDelta kFrameDuration = 33'333us;
// With one more frame of kMaxFrameSize, a segment still fits in a message between nodes.
constexpr size_t kMaxSegmentBytes = 4 << 20;

}  // namespace

bool SegmentAssembler::AddFrame(const FramePointer& frame) {
  const CaptureTime time = frame->position.capture_time;
  if (previous_frame_ && time <= previous_frame_->position.capture_time) {
    ++dropped_frame_count_;
    return false;
  }

  if (!frames_.empty()) {
    const bool is_consecutive = frame->sequence == previous_frame_->sequence + 1;
    const bool is_full = frame_bytes_ >= kMaxSegmentBytes;
    if (!is_consecutive || time - previous_frame_->position.capture_time > kMaxRecordedFrameInterval) {
      CompleteSegment(std::min(*GetEndTime(), time));
      has_dropped_frames_ |= !is_consecutive;
      has_lost_frames_ |= !is_consecutive;
    } else if (is_full ||
               (frame->is_keyframe && time - frames_.front()->position.capture_time >= kMinSegmentDuration)) {
      CompleteSegment(time);
    }
  }

  if (frame->is_keyframe || !frames_.empty()) {
    frames_.push_back(frame);
    frame_bytes_ += frame->payload.size();
    previous_frame_ = frame;
  } else if (previous_frame_) {
    DropFrames(1);
    previous_frame_ = frame;
  }

  if (frame->is_keyframe) keyframe_request_time_.reset();
  const bool needs_keyframe = frames_.empty() ||
                              time - frames_.front()->position.capture_time > kMaxSegmentDuration ||
                              frame_bytes_ > kMaxSegmentBytes / 2;
  if (!needs_keyframe ||
      (keyframe_request_time_ && time - *keyframe_request_time_ < kKeyframeRequestInterval)) {
    return false;
  }
  keyframe_request_time_ = time;
  return true;
}

void SegmentAssembler::MarkMissingFrames() {
  if (!previous_frame_) return;
  if (!frames_.empty()) CompleteSegment(*GetEndTime());
  DropFrames(0);
}

void SegmentAssembler::FlushSegment() {
  if (!frames_.empty()) CompleteSegment(*GetEndTime());
}

std::shared_ptr<const Segment> SegmentAssembler::GetOldestSegment() const {
  return queue_.empty() ? nullptr : queue_.front();
}

void SegmentAssembler::RemoveOldestSegment() {
  queued_bytes_ -= queue_.front()->data.size();
  queue_.pop_front();
}

std::optional<CaptureTime> SegmentAssembler::GetEndTime() const {
  if (!previous_frame_) return std::nullopt;
  return previous_frame_->position.capture_time + kFrameDuration;
}

bool SegmentAssembler::HasCapacity(size_t byte_count) const {
  return queued_bytes_ + byte_count <= kMaxQueuedBytes && next_index_ < kMaxLedgerSegments;
}

bool SegmentAssembler::AddSegment(Segment segment) {
  if (!HasCapacity(segment.data.size())) {
    DropFrames(0);
    return false;
  }
  segment.info.follows_dropped_frames |= std::exchange(has_dropped_frames_, false);
  has_lost_frames_ |= segment.info.follows_dropped_frames;
  QueueSegment(std::move(segment));
  return true;
}

void SegmentAssembler::CompleteSegment(CaptureTime end_time) {
  if (!HasCapacity(frame_bytes_)) {
    DropFrames(frames_.size());
  } else {
    Segment segment = EncodeSegment(frames_, end_time);
    if (last_activity_time_) AppendIdleTrailer(*last_activity_time_, segment);
    segment.info.follows_dropped_frames = std::exchange(has_dropped_frames_, false);
    QueueSegment(std::move(segment));
  }
  frames_.clear();
  frame_bytes_ = 0;
}

void SegmentAssembler::QueueSegment(Segment segment) {
  segment.info.index = next_index_++;
  segment.info.file_offset = next_file_offset_;
  next_file_offset_ += segment.data.size();
  queued_bytes_ += segment.data.size();
  queue_.push_back(std::make_shared<Segment>(std::move(segment)));
}

void SegmentAssembler::PrependSegments(std::vector<Segment> segments) {
  RONDE_CHECK(next_index_ == queue_.size());
  for (const auto& segment : std::exchange(queue_, {})) segments.push_back(*segment);
  next_index_ = 0;
  next_file_offset_ = queued_bytes_ = 0;
  for (Segment& segment : segments) QueueSegment(std::move(segment));
}

void SegmentAssembler::DropFrames(size_t frame_count) {
  has_dropped_frames_ = has_lost_frames_ = true;
  dropped_frame_count_ += frame_count;
}

}  // namespace ronde
