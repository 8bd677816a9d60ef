#include "recording/model/timeline.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(TimelineTest, ReportsUnreadableSegmentsThatFollowAnotherGap) {
  Ledger ledger;
  ledger.state = LedgerState::kRecovered;
  ledger.fragments.emplace_back().end_index = 1;
  RecordingRecord record;
  record.ledgers = {ledger, ledger};
  std::vector<LedgerListing> listings(2);
  listings[0].segments[0].end_time = CaptureTime(2s);

  const RecordingTimeline timeline = CreateTimeline({}, record, listings, WallTime(10s));
  ASSERT_EQ(timeline.gaps.size(), 1);
  EXPECT_EQ(timeline.gaps[0].reason, GapReason::kNoReadableCopy);
}

}  // namespace
}  // namespace ronde
