#include "tools/checker/duration_histogram.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

namespace ronde::tools {
namespace {

RC_GTEST_PROP(DurationHistogramTest, PercentileIsAtMostOnePermilleAboveTheExactValue, ()) {
  auto samples = *rc::gen::nonEmpty<std::vector<uint32_t>>();
  DurationHistogram histogram;
  for (const uint32_t sample : samples) histogram.AddSample(TimeDelta(sample));
  std::ranges::sort(samples);
  const int64_t exact_median = samples[(samples.size() - 1) / 2];
  RC_ASSERT(histogram.GetPercentile(0.5).count() >= exact_median);
  RC_ASSERT(histogram.GetPercentile(0.5).count() <= exact_median + exact_median / 1000);
  RC_ASSERT(histogram.GetPercentile(1).count() == samples.back());
}

}  // namespace
}  // namespace ronde::tools
