#include "gateway/webhook/page_summary.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "call/state/event_routing.h"

namespace ronde {
namespace {

using testing::ElementsAre;

TEST(PageSummaryTest, LeavesTheTenantsReadable) {
  const PagedCall small_call{"acme~a/0000000000000001", 2};
  const PagedCall large_call{"beta~b/000000000000000f+", 5};
  const std::string value = "7" + FormatPageSummary({small_call, large_call}) + " acme beta";
  EXPECT_THAT(ParsePageSummary(value), ElementsAre(large_call, small_call));
  EXPECT_THAT(ParsePageTenants(value), ElementsAre("acme", "beta"));
  EXPECT_THAT(ParsePageTenants("2" + FormatPageSummary({small_call})), ElementsAre(""));
  EXPECT_THAT(ParsePageSummary("7 acme"), testing::IsEmpty());
}

TEST(PageSummaryTest, KeepsTheLargestCallsWithinItsSize) {
  std::vector<PagedCall> calls;
  for (uint64_t count = 1; count <= 1000; ++count) calls.push_back({fmt::format("a/{:016x}", count), count});
  const std::string summary = FormatPageSummary(calls);
  EXPECT_THAT(summary.size(),
              testing::AllOf(testing::Le(kMaxPageSummarySize), testing::Gt(kMaxPageSummarySize - 30)));
  EXPECT_EQ(ParsePageSummary(summary).front(), calls.back());
}

}  // namespace
}  // namespace ronde
