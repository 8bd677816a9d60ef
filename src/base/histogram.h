#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace ronde {

// Counts durations in fixed buckets, for Prometheus. Used on one thread.
struct Histogram {
  // Inclusive. They include the limits of the promises and of the quality gate.
  static constexpr std::array<TimeDelta, 15> kUpperBounds = {
      1ms, 2ms, 5ms, 10ms, 20ms, 50ms, 100ms, 250ms, 500ms, 750ms, 1s, 1500ms, 2s, 3s, 10s};

  void AddDuration(TimeDelta duration) {
    ++bucket_counts[std::ranges::lower_bound(kUpperBounds, duration) - kUpperBounds.begin()];
    sum += duration;
  }

  // The last bucket has no upper bound.
  std::array<uint64_t, kUpperBounds.size() + 1> bucket_counts{};
  TimeDelta sum{};
};

}  // namespace ronde
