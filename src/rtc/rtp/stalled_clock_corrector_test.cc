#include "rtc/rtp/stalled_clock_corrector.h"

#include <gtest/gtest.h>

#include "media/model/transit_window.h"
#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// Returns the last time in 30 s at which a frame of a steady stream counts as late.
TimeDelta FindLastLateTime(int64_t clock_rate, int frame_rate) {
  StalledClockCorrector corrector;
  TransitWindow window;
  TimeDelta late_time{};
  for (TimeDelta time{}; time < 30s; time += TimeDelta(1s) / frame_rate) {
    const int64_t ticks = ConvertToRtpTicks(time, clock_rate);
    CaptureTime capture_time(ConvertFromRtpTicks(ticks, 90'000));
    capture_time += corrector.AddFrame(static_cast<uint32_t>(ticks), capture_time, Timestamp(time));
    if (window.AddFrame({.capture_time = capture_time}, Timestamp(time))) late_time = time;
  }
  return late_time;
}

TEST(StalledClockCorrectorTest, NoClockRateKeepsAStreamLate) {
  for (const int64_t clock_rate : {0, 30, 1000})
    EXPECT_EQ(FindLastLateTime(clock_rate, 30), 0s) << clock_rate;
  for (const int64_t clock_rate : {0, 30, 1000, 8000, 16'000, 48'000}) {
    for (const int frame_rate : {1, 5, 15, 30, 60})
      EXPECT_LT(FindLastLateTime(clock_rate, frame_rate), 12s)
          << clock_rate << " Hz, " << frame_rate << " fps";
  }
}

TEST(StalledClockCorrectorTest, LeavesTheFramesOfACongestedLinkLate) {
  StalledClockCorrector corrector;
  for (uint32_t index = 0; index < 100; ++index) {
    const Timestamp arrival_time(std::min<TimeDelta>(index * 500ms, 8s));
    EXPECT_EQ(corrector.AddFrame(index * 3000, CaptureTime(index * 33'333us), arrival_time), 0us);
  }
}

}  // namespace
}  // namespace ronde
