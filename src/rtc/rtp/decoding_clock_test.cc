#include "rtc/rtp/decoding_clock.h"

#include <gtest/gtest.h>

#include <vector>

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

}  // namespace
}  // namespace ronde
