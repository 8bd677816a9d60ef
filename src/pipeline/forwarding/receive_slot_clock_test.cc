#include "pipeline/forwarding/receive_slot_clock.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr SourceId kFirstSource{ParticipantId{1}};
constexpr SourceId kSecondSource{ParticipantId{2}};
constexpr Timestamp kStartTime(1h);

TEST(ReceiveSlotClockTest, FollowsCaptureTimeWithoutAccumulatingError) {
  ReceiveSlotClock clock;
  const uint32_t first_timestamp = clock.AdvanceClock(kFirstSource, {1, {}}, kStartTime).rtp_timestamp;
  for (int index = 1; index <= 3000; ++index) {
    const TimeDelta time = TimeDelta(1s) * index / 30;
    const ReceiveSlotClock::Tick tick =
        clock.AdvanceClock(kFirstSource, {1, CaptureTime(time)}, kStartTime + time + 7ms * (index % 3));
    ASSERT_EQ(tick.rtp_timestamp, first_timestamp + 3000 * index);
    ASSERT_FALSE(tick.has_new_offset);
  }
}

TEST(ReceiveSlotClockTest, StepsByElapsedTimeWhenSourceGenerationOrTimelineChanges) {
  ReceiveSlotClock clock;
  uint32_t expected_timestamp =
      clock.AdvanceClock(kFirstSource, {1, CaptureTime(50s)}, kStartTime).rtp_timestamp;
  Timestamp now = kStartTime;
  for (const FramePosition position :
       {FramePosition{1, CaptureTime(9s)}, {2, CaptureTime(1s)}, {2, CaptureTime(600s)}}) {
    now += 100ms;
    expected_timestamp += 9000;
    const ReceiveSlotClock::Tick tick = clock.AdvanceClock(kSecondSource, position, now);
    EXPECT_EQ(tick.rtp_timestamp, expected_timestamp);
    EXPECT_TRUE(tick.has_new_offset);
  }
}

// A client subtracts the last announced timestamp, and reads the difference as a signed 32-bit number.
TEST(ReceiveSlotClockTest, AnnouncedOffsetGivesCaptureTimeAcrossTimestampWraparounds) {
  ReceiveSlotClock clock;
  uint32_t announced_timestamp = 0;
  TimeDelta announced_time{};
  std::optional<uint32_t> previous_timestamp;
  for (TimeDelta time{}; time < 30h; time += 1s) {
    const ReceiveSlotClock::Tick tick =
        clock.AdvanceClock(kFirstSource, {1, CaptureTime(time)}, kStartTime + time + time % 3s / 100);
    if (tick.has_new_offset) {
      announced_timestamp = tick.rtp_timestamp;
      announced_time = time;
    }
    const auto tick_count = static_cast<int32_t>(tick.rtp_timestamp - announced_timestamp);
    ASSERT_EQ(announced_time + TimeDelta(1s) * tick_count / 90'000, time);
    ASSERT_EQ(tick.rtp_timestamp - previous_timestamp.value_or(tick.rtp_timestamp - 90'000), 90'000U);
    previous_timestamp = tick.rtp_timestamp;
  }
}

}  // namespace
}  // namespace ronde
