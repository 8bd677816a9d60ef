#include "tools/bench/capacity_search.h"

#include <cmath>
#include <utility>

namespace ronde::tools {

void CapacitySearch::AddOutcome(bool has_passed) {
  (has_passed ? passing_load_ : failing_load_) = std::exchange(next_load_, std::nullopt);
  if (++run_count_ == kMaxRunCount) return;
  if (!failing_load_) {
    next_load_ = 2 * *passing_load_;
  } else if (!passing_load_) {
    next_load_ = *failing_load_ / 2;
  } else if (*failing_load_ > *passing_load_ * kPrecision) {
    next_load_ = std::sqrt(*passing_load_ * *failing_load_);
  }
}

}  // namespace ronde::tools
