#include "cluster/membership/slewing_clock.h"

#include <algorithm>
#include <utility>

namespace ronde {
namespace {

// Afterwards, a node that reports a later time has missed a part of the slew.
constexpr TimeDelta kRestorePeriod = 10s;
// The cluster clock may have stepped forward since an older limit.
constexpr TimeDelta kMaxLimitAge = 1s;
// 0.5%: less than one frame between two renewals of a resume token's composite time, and 200 s for each
// second of a step.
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

void SlewingClock::RestoreTime(Timestamp time, WallTime wall_time) {
  if (time < start_time_ || time > std::min(scheduler_.GetNow(), start_time_ + kRestorePeriod)) return;
  SampleHostClock();
  offset_ = std::max(offset_, wall_time.time_since_epoch() - time.time_since_epoch());
}

void SlewingClock::LimitTime(Timestamp time, WallTime wall_time) {
  const Timestamp now = scheduler_.GetNow();
  if (time < std::max(start_time_, now - kMaxLimitAge) || time > now) return;
  offset_ = std::min(offset_, wall_time.time_since_epoch() - time.time_since_epoch());
}

WallTime SlewingClock::GetWallTime() const {
  return std::max(scheduler_.GetWallTime(), WallTime(scheduler_.GetNow().time_since_epoch() + offset_));
}

}  // namespace ronde
