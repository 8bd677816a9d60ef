#include "rtc/rtp/decoding_clock.h"

#include <gtest/gtest.h>

#include <vector>

#include "media/model/transit_window.h"
#include "rtc/rtp/capture_clock.h"
#include "rtc/rtp/stalled_clock_corrector.h"

namespace ronde {
namespace {

TEST(DecodingClockTest, AdvancesOneFrameAtATimeWhateverTheOrder) {
  // The display indexes of a group of pictures, in decoding order.
  for (const std::vector<uint32_t>& group : {std::vector<uint32_t>{1}, {3, 1, 2}, {4, 2, 1, 3}}) {
    DecodingClock clock;
    constexpr uint32_t kOrigin = UINT32_MAX - 50'000;
    uint32_t previous = clock.AddFrame(kOrigin);
    for (uint32_t index = 0; index < 60; ++index) {
      const uint32_t display_index = index / group.size() * group.size() + group[index % group.size()];
      const uint32_t timestamp = clock.AddFrame(kOrigin + 3000 * display_index);
      if (index >= 3 * group.size()) {
        EXPECT_EQ(timestamp - previous, 3000) << group.size() << " " << index;
      }
      previous = timestamp;
    }
  }
}

TEST(DecodingClockTest, NoFrameOfALongGroupOfBFramesIsLate) {
  for (const std::vector<uint32_t>& group : {std::vector<uint32_t>{8, 1, 2, 3, 4, 5, 6, 7},
                                             {16, 8, 4, 2, 1, 3, 6, 5, 7, 12, 10, 9, 11, 14, 13, 15}}) {
    CaptureClock capture_clock(90'000, [] { return WallTime(1h); });
    DecodingClock decoding_clock;
    StalledClockCorrector corrector;
    TransitWindow window;
    for (uint32_t index = 0; index < 200; ++index) {
      const Timestamp now(1h + index * 33'333us);
      const uint32_t display_index =
          index == 0 ? 0 : (index - 1) / group.size() * group.size() + group[(index - 1) % group.size()];
      capture_clock.RecordPacket(0, 3000 * display_index, now);
      const uint32_t timestamp = decoding_clock.AddFrame(3000 * display_index);
      const CaptureTime time = capture_clock.AssignCaptureTime(0, timestamp);
      ASSERT_FALSE(window.AddFrame({1, time + corrector.AddFrame(timestamp, time, now)}, now))
          << "group_size=" << group.size() << " index=" << index;
    }
  }
}

}  // namespace
}  // namespace ronde
