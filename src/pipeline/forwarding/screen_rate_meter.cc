#include "pipeline/forwarding/screen_rate_meter.h"

#include <algorithm>
#include <numbers>
#include <utility>

namespace ronde {
namespace {

constexpr TimeDelta kIntervalDuration = 1s;
constexpr size_t kMinIntervalCount = 2;
// After an increase. A viewer that returns to the layer causes a keyframe and its refinement, and so the next
// one.
constexpr TimeDelta kHoldTime = 30s;
constexpr DataRate kMinBitrate = DataRate::FromKbps(16);
constexpr double kStepFactor = std::numbers::sqrt2;
// A viewer starts and resumes with a keyframe. The slowest link carries one of this size within
// kMaxKeyframeDuration, and a larger one raises the layer's rate.
constexpr int64_t kMaxSmallKeyframeSize = 60'000;
constexpr TimeDelta kMaxKeyframeDuration = 2s;

}  // namespace

void ScreenRateMeter::AddFrame(const Frame& frame) {
  byte_count_ += std::ssize(frame.payload);
  has_delta_frame_ |= !frame.is_keyframe;
  if (frame.is_keyframe) keyframe_size_ = std::ssize(frame.payload);
}

void ScreenRateMeter::DiscardInterval() {
  interval_start_time_.reset();
  byte_count_ = 0;
}

bool ScreenRateMeter::UpdateBitrate(DataRate declared_bitrate, Timestamp now) {
  if (!interval_start_time_ || !has_delta_frame_) interval_start_time_ = now;
  if (now - *interval_start_time_ < kIntervalDuration) return false;
  intervals_[interval_count_++ % intervals_.size()] = {std::exchange(byte_count_, 0),
                                                       now - *std::exchange(interval_start_time_, now)};
  if (interval_count_ < kMinIntervalCount) return false;

  Interval total;
  for (const Interval& interval : intervals_)
    total = {total.byte_count + interval.byte_count, total.duration + interval.duration};
  DataRate mean_bitrate = DataRate::FromBytes(total.byte_count, total.duration);
  if (keyframe_size_ > kMaxSmallKeyframeSize)
    mean_bitrate = std::max(mean_bitrate, DataRate::FromBytes(keyframe_size_, kMaxKeyframeDuration));
  const DataRate previous_bitrate = bitrate_.value_or(declared_bitrate);
  if (mean_bitrate > previous_bitrate) {
    min_decrease_time_ = bitrate_ ? now + kHoldTime : min_decrease_time_;
  } else if (mean_bitrate * 2 > previous_bitrate || now < min_decrease_time_) {
    return false;
  }
  DataRate step = kMinBitrate;
  while (step < mean_bitrate) step = step * kStepFactor;
  const std::optional<DataRate> bitrate = step < declared_bitrate ? std::optional(step) : std::nullopt;
  return std::exchange(bitrate_, bitrate) != bitrate;
}

}  // namespace ronde
