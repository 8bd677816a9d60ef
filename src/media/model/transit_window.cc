#include "media/model/transit_window.h"

#include <algorithm>

namespace ronde {
namespace {

// A clock that is slower than this is late once, until its steady drift has been measured.
constexpr float kInitialMaxDrift = 0.25;
// A pause in the frames says nothing about the clock, so it raises the reference no more than this one.
constexpr TimeDelta kMaxDriftInterval = 200ms;
// A steady stream's transit time changes by less than this share of the frame interval, on average. Jitter
// of 400 ms that keeps the packets in order changes it by 0.6 to 1.1.
constexpr double kMaxSteadyJitter = 0.35;
// A stream is steady too if this share of its changes is this small, as for a camera whose other frames wait
// behind those of its sender's screen. Jitter of 400 ms leaves about a tenth.
constexpr double kMinRegularShare = 0.4;
constexpr TimeDelta kMaxRegularChange = 4ms;
// Frames that arrive this close to the reference for this long end the hold. Otherwise a delay that begins
// just before its end would be adopted at once.
constexpr TimeDelta kMaxUnqueuedExcess = 30ms;
constexpr TimeDelta kUnqueuedDuration = 300ms;
constexpr TimeDelta kMinimumSpacing = 200ms;
constexpr int kJitterSmoothingCount = 64;
constexpr float kDriftSmoothingCount = 16;
// `kSteadyDuration` at 240 frames/s.
constexpr size_t kMaxArrivalCount = 360;

}  // namespace

bool TransitWindow::AddFrame(FramePosition position, Timestamp now) {
  const TimeDelta transit_time = now.time_since_epoch() - position.capture_time.time_since_epoch();
  // A sender that reconnects has a new path, and its timeline a new offset.
  if (!position_ || position_->generation != position.generation) {
    *this = {};
    position_ = position;
    transit_time_ = reference_ = transit_time;
    max_drift_ = kInitialMaxDrift;
    recent_minimums_.fill(transit_time);
    newest_minimum_start_time_ = now;
  }
  const TimeDelta interval =
      std::clamp<TimeDelta>(position.capture_time - position_->capture_time, 0us, kMaxDriftInterval);
  const TimeDelta change = std::chrono::abs(transit_time - transit_time_);
  // A slow clock falls behind during a pause in the frames too, whereas a queue drains.
  if (const TimeDelta pause = position.capture_time - position_->capture_time;
      max_drift_ > kInitialMaxDrift && pause > kMaxDriftInterval &&
      pause * recent_drift_ - (transit_time - transit_time_) > kMaxExcess) {
    max_drift_ = kInitialMaxDrift;
    recent_drift_ = 0;
  }
  if (max_drift_ > kInitialMaxDrift && arrivals_.empty() && interval > 0us) {
    const auto drift = static_cast<float>(ToSeconds(transit_time - transit_time_) / ToSeconds(interval));
    recent_drift_ += (drift - recent_drift_) / kDriftSmoothingCount;
  }
  position_ = position;
  transit_time_ = transit_time;
  reference_ = std::min(reference_, transit_time);
  const float measured_drift = std::clamp(recent_drift_, 0.0F, max_drift_ - kInitialMaxDrift);
  UpdateRecentMinimums(std::chrono::round<TimeDelta>(interval * measured_drift), now);
  if (transit_time - recent_minimums_.front() > kMaxExcess)
    reference_ = std::min(reference_, recent_minimums_.front());
  if (arrivals_.empty() && GetExcess() <= kMaxExcess) {
    reference_ +=
        std::min(GetExcess(), std::chrono::round<TimeDelta>(interval * (kInitialMaxDrift + measured_drift)));
    usual_jitter_ += (std::min(change, interval) - usual_jitter_) / kJitterSmoothingCount;
  } else {
    HoldReference(now);
  }
  return GetExcess() > kMaxExcess;
}

void TransitWindow::UpdateRecentMinimums(TimeDelta clock_drift, Timestamp now) {
  const int64_t expired_count = std::max<int64_t>((now - newest_minimum_start_time_) / kMinimumSpacing, 0);
  newest_minimum_start_time_ += expired_count * kMinimumSpacing;
  std::fill(std::shift_left(recent_minimums_.begin(), recent_minimums_.end(), expired_count),
            recent_minimums_.end(), transit_time_);
  for (TimeDelta& minimum : recent_minimums_) minimum = std::min(minimum + clock_drift, transit_time_);
}

void TransitWindow::HoldReference(Timestamp now) {
  if (arrivals_.empty()) hold_start_time_ = now;
  if (GetExcess() > kMaxExcess) last_late_time_ = now;
  if (GetExcess() > kMaxUnqueuedExcess) last_queued_time_ = now;
  arrivals_.push_back({now, transit_time_});
  while (arrivals_.size() > kMaxArrivalCount ||
         (arrivals_.size() > 2 && now - arrivals_[1].time >= kSteadyDuration))
    arrivals_.erase(arrivals_.begin());
  if (now - hold_start_time_ > kDuration) {
    reference_ = transit_time_ - GetRecentExcess();
    hold_start_time_ = now;
  }
  if (now - last_late_time_ > kSteadyDuration || now - last_queued_time_ > kUnqueuedDuration) {
    arrivals_ = {};
  } else if (now - arrivals_.front().time >= kSteadyDuration) {
    AdoptSteadyTransitTime();
  }
}

void TransitWindow::AdoptSteadyTransitTime() {
  const int64_t interval_count = std::ssize(arrivals_) - 1;
  const TimeDelta duration = arrivals_.back().time - arrivals_.front().time;
  const TimeDelta rise = transit_time_ - arrivals_.front().transit_time;
  // No clock is this slow, so the frames have stalled on their way.
  if (duration - rise < duration / 10) return;
  // The hold has outlasted an earlier delay, and the frames have been late for only a part of this window.
  if (arrivals_.front().transit_time - reference_ <= kMaxExcess / 2) return;
  // Any two arrivals fit a trend.
  if (interval_count == 1 && rise > kMaxExcess) return;
  TimeDelta deviation{};
  int64_t regular_count = 0;
  for (int64_t index = 0; index < interval_count; ++index) {
    const TimeDelta change = std::chrono::abs(arrivals_[index + 1].transit_time -
                                              arrivals_[index].transit_time - rise / interval_count);
    deviation += change;
    regular_count += change <= kMaxRegularChange ? 1 : 0;
  }
  if (deviation > duration * kMaxSteadyJitter && deviation > 2 * usual_jitter_ * interval_count &&
      static_cast<double>(regular_count) < kMinRegularShare * static_cast<double>(interval_count))
    return;
  const double drift = ToSeconds(rise) / ToSeconds(duration - rise);
  recent_drift_ = static_cast<float>(std::max(drift, 0.0));
  max_drift_ = kInitialMaxDrift + recent_drift_;
  reference_ = transit_time_;
  recent_minimums_.fill(transit_time_);
  arrivals_ = {};
}

TimeDelta TransitWindow::GetRecentExcess() const {
  if (arrivals_.empty()) return GetExcess();
  return transit_time_ - std::ranges::min(arrivals_, {}, &Arrival::transit_time).transit_time;
}

}  // namespace ronde
