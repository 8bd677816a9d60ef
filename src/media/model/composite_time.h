#pragma once

#include "media/model/rendition.h"

// A composite's capture times name its rung by their remainder modulo `kCompositeTimePeriod`. So the position
// with which a viewer resumes tells the new node which composite it saw last.

namespace ronde {

// A position that is computed from an RTP timestamp is off by at most one tick, 11 us.
inline constexpr TimeDelta kRungTimeSpacing = 50us;
inline constexpr TimeDelta kCompositeTimePeriod = kRungTimeSpacing * std::ssize(kRungs);

// Returns the first capture time of `rung` that is not before `time`.
constexpr CaptureTime AlignCompositeTime(CaptureTime time, Rung rung) {
  const TimeDelta phase =
      (time.time_since_epoch() - kRungTimeSpacing * static_cast<int>(rung)) % kCompositeTimePeriod;
  return time + (kCompositeTimePeriod - phase) % kCompositeTimePeriod;
}

constexpr Rung GetCompositeRung(CaptureTime time) {
  const TimeDelta phase = time.time_since_epoch() % kCompositeTimePeriod + kCompositeTimePeriod;
  return static_cast<Rung>((phase + kRungTimeSpacing / 2) / kRungTimeSpacing % kRungs.size());
}

}  // namespace ronde
