#include "rtc/rtp/stalled_clock_corrector.h"

#include <algorithm>

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

constexpr int64_t kVideoClockRate = 90'000;
// Of 250 frames/s. A slow link delays frames, but leaves their timestamps this far apart.
constexpr TimeDelta kMinFrameInterval = 4ms;
// `TransitWindow` follows a clock that is up to ten times too slow.
constexpr int kMaxSlowdown = 7;
// It does not follow a clock that falls behind by 200 ms with each frame, as at a low frame rate.
constexpr TimeDelta kMaxLagPerFrame = 150ms;
// The slices of one picture can arrive as several frames.
constexpr int kMinStalledFrameCount = 4;
// Below a tile's deadline.
constexpr TimeDelta kMinStallDuration = 120ms;
// Applies if a congested link could explain the timestamps. No link's queue is this long.
constexpr TimeDelta kMaxQueueDuration = 10s;
// Of 10 frames/s.
constexpr TimeDelta kMaxRegularInterval = 100ms;

}  // namespace

TimeDelta StalledClockCorrector::AddFrame(uint32_t rtp_timestamp, CaptureTime capture_time,
                                          Timestamp arrival_time) {
  if (previous_) {
    const TimeDelta step =
        ConvertFromRtpTicks(static_cast<int32_t>(rtp_timestamp - previous_->rtp_timestamp), kVideoClockRate);
    const TimeDelta interval = arrival_time - previous_->time;
    BridgeBackwardStep(step, interval, capture_time);
    if (step < 0us ||
        step >= std::max({kMinFrameInterval, interval / kMaxSlowdown, interval - kMaxLagPerFrame})) {
      stalled_frame_count_ = 0;
    } else if (stalled_frame_count_++ == 0) {
      reference_ = *previous_;
    }
    const TimeDelta elapsed_time = arrival_time - reference_.time;
    if (stalled_frame_count_ >= kMinStalledFrameCount &&
        elapsed_time >= (step < kMinFrameInterval ? kMinStallDuration : kMaxQueueDuration))
      offset_ = std::max(offset_, reference_.corrected_time + elapsed_time - capture_time);
  }
  previous_ = {rtp_timestamp, capture_time + offset_, arrival_time};
  return offset_;
}

void StalledClockCorrector::BridgeBackwardStep(TimeDelta step, TimeDelta interval, CaptureTime capture_time) {
  const bool is_repeated = capture_time + offset_ - previous_->corrected_time <= 1us;
  follows_backward_step_ = is_repeated && (follows_backward_step_ || step < 0us);
  // Unlike `interval`, the previous step is the same for all simulcast layers.
  if (step < 0us)
    step = std::max(previous_step_, interval) <= kMaxRegularInterval ? previous_step_ : interval;
  if (follows_backward_step_) offset_ += step;
  previous_step_ = step;
}

}  // namespace ronde
