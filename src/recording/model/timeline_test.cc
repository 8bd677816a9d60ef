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

TEST(TimelineTest, EndsWithTheLatestSpeechOfAllEdgesAfterAnAutomaticStop) {
  RecordingRecord record{.start_time = WallTime(1s)};
  ASSERT_TRUE(record.SetStopTime(WallTime(5s), StopReason::kCellLost));
  std::vector<LedgerListing> listings;
  for (const CaptureTime end_time : {CaptureTime(20s), CaptureTime(20400ms)}) {
    record.ledgers.push_back({.epoch = kTrackEpoch, .state = LedgerState::kFinished, .end_time = end_time});
    record.ledgers.back().fragments.emplace_back().end_index = 1;
    SegmentInfo& info = listings.emplace_back().segments[0];
    info.end_time = end_time;
    info.video_checksum = 1;
  }
  const RecordingTimeline timeline = CreateTimeline({}, record, listings, WallTime(30s));
  ASSERT_FALSE(timeline.gaps.empty());
  EXPECT_EQ(timeline.gaps.back().end_time, CaptureTime(20400ms));
}

// Each writer finished after one segment of 2 s.
RecordingTimeline CreateStoppedTimeline(const std::vector<TimeDelta>& start_times, TimeDelta stop_time) {
  RecordingRecord record{.start_time = WallTime(start_times.front()), .stop_time = WallTime(stop_time)};
  std::vector<LedgerListing> listings;
  for (const TimeDelta time : start_times) {
    record.ledgers.push_back(
        {.state = LedgerState::kFinished, .open_time = WallTime(time), .fragments = {{0, 1}}});
    listings.emplace_back().segments[0] = {
        .start_time = CaptureTime(time), .end_time = CaptureTime(time + 2s), .frame_count = 60};
  }
  return CreateTimeline({}, record, listings, WallTime(stop_time));
}

TEST(TimelineTest, MarksShortHoleBeforeStop) {
  const RecordingTimeline timeline = CreateStoppedTimeline({10s}, 12'400ms);
  ASSERT_EQ(timeline.segments.size(), 1);
  ASSERT_EQ(timeline.gaps.size(), 1);
  EXPECT_EQ(timeline.gaps[0].end_time - timeline.gaps[0].start_time, 400ms);
}

TEST(TimelineTest, MarksReloadAfterBackwardClockStep) {
  const RecordingTimeline timeline = CreateStoppedTimeline({100s, 50s}, 100s);
  ASSERT_EQ(timeline.segments.size(), 2);
  EXPECT_EQ(timeline.gaps.size(), 1);
}

TEST(TimelineTest, TellsHandoverFromReloadAfterBackwardClockStep) {
  EXPECT_EQ(CreateStoppedTimeline({100s, 50s, 52s}, 100s).gaps.size(), 1);
  EXPECT_EQ(CreateStoppedTimeline({100s, 50s, 55s}, 100s).gaps.size(), 2);
}

}  // namespace
}  // namespace ronde
