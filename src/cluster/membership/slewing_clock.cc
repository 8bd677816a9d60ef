#include "cluster/membership/slewing_clock.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Twice the interval at which a resume token's composite time is renewed.
constexpr TimeDelta kMaxSlewedStep = 10s;
// 0.5%: less than one frame during that interval, and 200 s for each second of a step.
constexpr int kSlewDivisor = 200;

}  // namespace

void SlewingClock::SampleHostClock() {
  const Timestamp now = scheduler_.GetNow();
  const TimeDelta max_decrease = (now - std::exchange(sample_time_, now)) / kSlewDivisor;
  const TimeDelta sample = scheduler_.GetWallTime().time_since_epoch() - now.time_since_epoch();
  // A stall between the readings of the two clocks makes one sample too large.
  const TimeDelta host_offset = std::min(sample, std::exchange(sampled_offset_, sample));
  const bool should_slew = offset_ > host_offset + max_decrease && offset_ <= host_offset + kMaxSlewedStep;
  offset_ = should_slew ? offset_ - max_decrease : host_offset;
}

WallTime SlewingClock::GetWallTime() const {
  return std::max(scheduler_.GetWallTime(), WallTime(scheduler_.GetNow().time_since_epoch() + offset_));
}

}  // namespace ronde
