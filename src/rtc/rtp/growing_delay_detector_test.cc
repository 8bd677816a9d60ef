#include "rtc/rtp/growing_delay_detector.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// Sends 25 frames/s for 30 s, and returns the send times of those that are flagged.
std::vector<TimeDelta> ListFlaggedTimes(const std::function<TimeDelta(TimeDelta)>& get_delay,
                                        double clock_rate, TimeDelta report_interval,
                                        TimeDelta jitter = 0ms) {
  std::mt19937 random(1);
  GrowingDelayDetector detector;
  std::vector<TimeDelta> times;
  for (TimeDelta time = 0s; time < 30s; time += 40ms) {
    const Timestamp arrival_time(100s + time + get_delay(time) + TimeDelta(random() % (jitter.count() + 1)));
    if (time % report_interval == 0s) detector.AddSenderReport(ConvertToNtp(WallTime(time)), arrival_time);
    if (detector.AddFrame(CaptureTime(FromSeconds(ToSeconds(time) * clock_rate)), arrival_time))
      times.push_back(time);
  }
  return times;
}

TEST(GrowingDelayDetectorTest, FlagsFramesWhileAQueueGrows) {
  for (const int divisor : {5, 10, 40}) {
    const auto get_delay = [&](TimeDelta time) {
      return std::clamp<TimeDelta>(time - 5s, 0s, 15s) / divisor;
    };
    const std::vector<TimeDelta> times = ListFlaggedTimes(get_delay, 1, 1s, 5ms);
    ASSERT_FALSE(times.empty()) << divisor;
    EXPECT_GT(get_delay(times.front()), 195ms);
    EXPECT_LE(times.front(), 6s + 200ms * divisor);
    EXPECT_EQ(std::ssize(times), (times.back() - times.front()) / 40ms + 1);
    EXPECT_THAT(times.back(), testing::AllOf(testing::Ge(20s), testing::Lt(22s)));
  }
}

TEST(GrowingDelayDetectorTest, EndsTheFlagWithinTwoSecondsWhenReportsAreRare) {
  const auto get_delay = [](TimeDelta time) { return std::min<TimeDelta>(time, 15s) / 10; };
  EXPECT_LT(ListFlaggedTimes(get_delay, 1, 5s).at(0), 11s);
  EXPECT_LT(ListFlaggedTimes(get_delay, 1, 5s).back(), 17s);
}

TEST(GrowingDelayDetectorTest, IgnoresSlowClocksAndStepsOfTheDelay) {
  for (const double clock_rate : {1.0, 0.97, 0.84, 0.5}) {
    EXPECT_THAT(ListFlaggedTimes([](TimeDelta) { return 0s; }, clock_rate, 1s, 30ms), testing::IsEmpty());
    for (const TimeDelta report_interval : {1s, 5s}) {
      EXPECT_THAT(
          ListFlaggedTimes([](TimeDelta time) { return time < 12s ? 0s : 1s; }, clock_rate, report_interval),
          testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace ronde
