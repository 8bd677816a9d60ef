#include "pipeline/audio/timestamp_scaler.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

using std::chrono::abs;

// The packets before the first estimate keep their false pauses. Fewer steps let jitter cause an estimate.
constexpr int kRunStepCount = 5;
// Above the rounding of an RTP timestamp.
constexpr TimeDelta kMinPauseDuration = 250us;

TimeDelta Scale(TimeDelta duration, double scale) { return std::chrono::round<TimeDelta>(duration * scale); }

}  // namespace

CaptureTime TimestampScaler::ScaleTime(CaptureTime time, TimeDelta duration, int lost_packet_count,
                                       Timestamp arrival_time) {
  CaptureTime scaled_time = time;
  if (previous_) {
    const TimeDelta step = time - previous_->time;
    if (lost_packet_count == 0) UpdateScale(step, arrival_time - previous_->arrival_time);
    const TimeDelta scaled_step = Scale(step, scale_);
    const bool is_contiguous = scale_ < 1 && abs(scaled_step - previous_->duration) < previous_->duration / 2;
    scaled_time = previous_->scaled_time + (is_contiguous ? previous_->duration : scaled_step);
  }
  if (duration > 0us) previous_ = {time, scaled_time, duration, arrival_time};
  return scaled_time;
}

void TimestampScaler::UpdateScale(TimeDelta step, TimeDelta arrival_interval) {
  if (step < previous_->duration + kMinPauseDuration) {
    run_ = {};
    scale_ = 1;
    return;
  }
  run_.max_scale = std::max(run_.max_scale, ToSeconds(previous_->duration) / ToSeconds(step));
  run_.timestamp_duration += step;
  run_.arrival_duration += arrival_interval;
  if (++run_.step_count < kRunStepCount) return;
  const Run run = std::exchange(run_, {});
  // The pauses of discontinuous transmission show in the arrival times too, or end in a burst.
  const TimeDelta scaled_duration = Scale(run.timestamp_duration, run.max_scale);
  if (abs(run.arrival_duration - scaled_duration) <
      std::min(scaled_duration / 2, abs(run.arrival_duration - run.timestamp_duration)))
    scale_ = run.max_scale;
}

}  // namespace ronde
