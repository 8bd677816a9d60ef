#include "base/io/stale_input_filter.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(StaleInputFilterTest, KeepsBacklogOfPauseAndDropsStandingQueue) {
  StaleInputFilter filter;
  Timestamp now(10s);
  for (TimeDelta age = 900ms; age > 0ms; age -= 10ms, now += 1ms)
    EXPECT_FALSE(filter.ShouldDrop(now - age, now));

  EXPECT_FALSE(filter.ShouldDrop(now - 150ms, now));
  now += StaleInputFilter::kCatchUpTime;
  EXPECT_TRUE(filter.ShouldDrop(now - 150ms, now));
  EXPECT_FALSE(filter.ShouldDrop(now - 90ms, now));
  EXPECT_TRUE(filter.ShouldDrop(now - 110ms, now));
}

}  // namespace
}  // namespace ronde
