#include "tools/loadgen/position_tracker.h"

#include <gtest/gtest.h>

namespace ronde::tools {
namespace {

constexpr SourceId kSource{ParticipantId{17}, SourceKind::kCamera};

FramePosition MakePosition(uint32_t generation, TimeDelta time) { return {generation, CaptureTime(time)}; }

TEST(PositionTrackerTest, AdvancesByRtpClockAcrossWraparound) {
  PositionTracker tracker;
  tracker.AddTiming(kSource, 5, 0xffffffff - 44'999, MakePosition(1, 10s));
  EXPECT_TRUE(tracker.GetPositions().empty());
  tracker.AddFrame(kSource, 5, 45'000);
  EXPECT_EQ(tracker.GetPositions().at(kSource), MakePosition(1, 11s));
}

TEST(PositionTrackerTest, IgnoresTimingWhoseFirstFrameHasNotArrived) {
  PositionTracker tracker;
  tracker.AddFrame(kSource, 5, 9000);
  tracker.AddTiming(kSource, 5, 0, MakePosition(1, 10s));
  tracker.AddTiming(kSource, 5, 18'000, MakePosition(2, 3s));
  tracker.AddTiming(kSource, 6, 0, MakePosition(3, 1s));
  EXPECT_EQ(tracker.GetPositions().at(kSource), MakePosition(1, 10100ms));
  tracker.AddFrame(kSource, 5, 18'000);
  EXPECT_EQ(tracker.GetPositions().at(kSource), MakePosition(2, 3s));
}

TEST(PositionTrackerTest, KeepsPositionButNotTimingAcrossConnections) {
  PositionTracker tracker;
  tracker.AddTiming(kSource, 5, 0, MakePosition(1, 10s));
  tracker.AddFrame(kSource, 5, 90'000);
  tracker.ResetTimings();
  tracker.AddFrame(kSource, 5, 900'000);
  EXPECT_EQ(tracker.GetPositions().at(kSource), MakePosition(1, 11s));
}

TEST(PositionTrackerTest, EvictsLeastRecentSource) {
  PositionTracker tracker;
  for (uint64_t id = 100; id > 0; --id) {
    tracker.AddTiming({ParticipantId{id}}, 5, 0, MakePosition(1, 1s));
    tracker.AddFrame({ParticipantId{id}}, 5, 0);
  }
  const auto positions = tracker.GetPositions();
  ASSERT_EQ(positions.size(), PositionTracker::kMaxSourceCount);
  EXPECT_EQ(positions.rbegin()->first.participant_id, ParticipantId{PositionTracker::kMaxSourceCount});
}

}  // namespace
}  // namespace ronde::tools
