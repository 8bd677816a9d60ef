#include "tools/bench/capacity_search.h"

#include <gtest/gtest.h>

namespace ronde::tools {
namespace {

TEST(CapacitySearchTest, EnclosesCapacityFromEitherSide) {
  for (const double capacity : {0.07, 0.99, 1.0, 3.3, 40.0}) {
    CapacitySearch search(1);
    while (const std::optional<double> load = search.GetNextLoad()) search.AddOutcome(*load <= capacity);
    EXPECT_LE(search.GetPassingLoad().value(), capacity);
    EXPECT_GT(search.GetPassingLoad().value() * CapacitySearch::kPrecision, capacity);
  }
}

TEST(CapacitySearchTest, EndsIfNoLoadPasses) {
  CapacitySearch search(1);
  while (search.GetNextLoad()) search.AddOutcome(false);
  EXPECT_FALSE(search.GetPassingLoad());
}

}  // namespace
}  // namespace ronde::tools
