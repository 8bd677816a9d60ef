#include "media/h264/rate_window.h"

#include <algorithm>
#include <numeric>

namespace ronde::h264 {
namespace {

// A larger frame is a sharper keyframe or slide, and delays the frames behind it on a slow link.
constexpr double kMaxFrameSeconds = 0.4;
// The interval of a recording's keyframes. Each is repaid evenly over it.
constexpr int kKeyframeSeconds = 2;
// The room that is kept for the next one, over the size of the last: usually, and if that nearly filled its
// own.
constexpr double kKeyframeMargin = 1.2;
constexpr double kKeyframeGrowth = 1.5;
constexpr int kRepaymentFrameCount = 6;
// Unused bytes count for later frames up to this many mean sizes.
constexpr int kMaxCreditFrameCount = 3;
// The share of the mean size that each later frame can count on: enough for its stamp and some motion.
constexpr double kMinFrameShare = 0.35;

}  // namespace

RateWindow::RateWindow(int frame_rate, int mean_size)
    : frame_rate_(frame_rate), mean_size_(mean_size), recent_sizes_(frame_rate - 1) {}

FrameBudget RateWindow::GetBudget(bool is_keyframe) const {
  const double second_size = static_cast<double>(frame_rate_) * mean_size_;
  double room = kMaxRateFactor * second_size - std::reduce(recent_sizes_.begin(), recent_sizes_.end());
  double max_size = std::min(room, kMaxFrameSeconds * second_size);
  // Each window that will hold this frame must also hold the later ones.
  for (const int size : recent_sizes_)
    max_size = std::min(max_size, room += size - kMinFrameShare * mean_size_);
  // Content that exceeds its target at any quantizer must still keep to the mean.
  if (!is_keyframe && debt_ > kMaxFrameSeconds * second_size)
    max_size = std::min<double>(max_size, mean_size_ - std::min(repayment_, mean_size_ / 2));
  double target_size = std::max(
      mean_size_ - std::min(repayment_, keyframe_debt_) - debt_ / kRepaymentFrameCount, mean_size_ / 4);
  // This frame and those up to a recording's next keyframe.
  const int frame_count = kKeyframeSeconds * frame_rate_ - frames_since_keyframe_ - 1;
  if (!is_keyframe && frame_count > 0 && frame_count < frame_rate_) {
    const double shared_size = kMaxRateFactor * second_size -
                               std::min(keyframe_room_, kMaxFrameSeconds * second_size) -
                               std::reduce(recent_sizes_.begin() + frame_count, recent_sizes_.end());
    const double min_size = kMinFrameShare * mean_size_;
    max_size = std::min(max_size, std::max(shared_size - (frame_count - 1) * 2 * min_size, 2 * min_size));
    target_size = std::min(target_size, std::max(shared_size / frame_count, min_size));
  }
  return {static_cast<int>(std::min(target_size, max_size)), static_cast<int>(max_size)};
}

void RateWindow::AddFrame(int size, bool is_keyframe) {
  if (is_keyframe)
    keyframe_room_ = size * (size > 0.88 * GetBudget(true).max_size ? kKeyframeGrowth : kKeyframeMargin);
  recent_sizes_.push_back(size);
  recent_sizes_.erase(recent_sizes_.begin());
  frames_since_keyframe_ =
      is_keyframe ? 0 : std::min(frames_since_keyframe_ + 1, kKeyframeSeconds * frame_rate_);
  if (is_keyframe && size > mean_size_) {
    keyframe_debt_ += size - mean_size_;
    repayment_ = keyframe_debt_ / (kKeyframeSeconds * frame_rate_) + 1;
    return;
  }
  const int repaid_size = std::min(repayment_, keyframe_debt_);
  keyframe_debt_ -= repaid_size;
  debt_ = std::max(debt_ + size + repaid_size - mean_size_, -mean_size_ * kMaxCreditFrameCount);
}

}  // namespace ronde::h264
