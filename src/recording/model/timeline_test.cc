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

TEST(TimelineTest, MarksLateStartIfStopPrecededWriteOfVideoStartTime) {
  RecordingRecord record{.start_time = WallTime(1s), .stop_time = WallTime(9s)};
  record.ledgers.emplace_back().state = LedgerState::kFinished;
  record.ledgers[0].fragments.emplace_back().end_index = 1;
  std::vector<LedgerListing> listings(1);
  listings[0].segments[0].start_time = CaptureTime(7s);
  listings[0].segments[0].end_time = CaptureTime(9s);

  const RecordingTimeline timeline = CreateTimeline({}, record, listings, WallTime(10s));
  ASSERT_EQ(timeline.gaps.size(), 1);
  EXPECT_EQ(timeline.gaps[0].start_time, CaptureTime(1s));
  EXPECT_EQ(timeline.gaps[0].end_time, CaptureTime(7s));
  record.video_start_time = WallTime(6500ms);
  EXPECT_TRUE(CreateTimeline({}, record, listings, WallTime(10s)).gaps.empty());
}

TEST(TimelineTest, DoesNotMarkWaitForMeetingWithoutCameras) {
  RecordingRecord record{.start_time = WallTime(1s), .meeting_time = WallTime(6900ms)};
  record.ledgers.emplace_back().state = LedgerState::kFinished;
  record.ledgers[0].fragments.emplace_back().end_index = 1;
  std::vector<LedgerListing> listings(1);
  listings[0].segments[0].start_time = CaptureTime(7s);
  listings[0].segments[0].end_time = CaptureTime(9s);
  ASSERT_TRUE(record.SetStopTime(WallTime(9s), StopReason::kParticipantsLeft));
  EXPECT_TRUE(CreateTimeline({}, record, listings, WallTime(10s)).gaps.empty());
}

}  // namespace
}  // namespace ronde
