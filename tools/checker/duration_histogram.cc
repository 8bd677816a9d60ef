#include "tools/checker/duration_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ronde::tools {
namespace {

// Each power of two is divided into 2^kPrecisionBits buckets.
constexpr int kPrecisionBits = 10;

size_t GetBucketIndex(uint64_t microseconds) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (microseconds >> shift);
}

TimeDelta GetBucketMax(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return TimeDelta(((index - (shift << kPrecisionBits) + 1) << shift) - 1);
}

}  // namespace

void DurationHistogram::AddSample(TimeDelta value) {
  const size_t index = GetBucketIndex(std::max<int64_t>(value.count(), 0));
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  ++count_;
  max_ = std::max(max_, value);
}

TimeDelta DurationHistogram::GetPercentile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * count_));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(GetBucketMax(index), max_);
  }
  return max_;
}

}  // namespace ronde::tools
