#pragma once

#include <vector>

#include "base/units.h"

namespace ronde::tools {

// Percentiles of any number of durations in bounded memory. A percentile is rounded up by at most 0.1%, so it
// never understates; the maximum is exact.
class DurationHistogram {
 public:
  // A negative `value` counts as zero.
  void AddSample(TimeDelta value);

  // Returns the nearest-rank percentile for `fraction` in (0, 1], or zero without samples.
  TimeDelta GetPercentile(double fraction) const;
  TimeDelta GetMax() const { return max_; }
  uint64_t GetCount() const { return count_; }

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  TimeDelta max_{};
};

}  // namespace ronde::tools
