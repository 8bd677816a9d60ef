#include "pipeline/forwarding/format_meter.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

TEST(FormatMeterTest, FollowsTheSenderWithoutOscillating) {
  FormatMeter meter;
  VideoFormat format{1280, 720, 30, 1, DataRate::FromKbps(1500)};
  Frame frame{.width = 1920, .height = 1080};
  // 50 frames/s, with a keyframe of 20 times the size every 3 s. Returns the number of changes.
  const auto send_frames = [&](TimeDelta duration, int64_t bitrate_kbps) {
    int change_count = 0;
    for (int index = 0; index < duration / 20ms; ++index) {
      frame.position.capture_time += 20ms;
      frame.payload.resize(bitrate_kbps * 375 / 169 * (index % 150 == 0 ? 20 : 1));
      change_count += meter.UpdateFormat(frame, format);
    }
    return change_count;
  };
  send_frames(3s, 6000);
  EXPECT_EQ(format.height, 1080);
  EXPECT_EQ(format.frame_rate, 50);
  EXPECT_NEAR(format.bitrate.GetKbps(), 6000, 600);
  EXPECT_EQ(send_frames(60s, 6000), 0);
  send_frames(9s, 1000);
  EXPECT_NEAR(format.bitrate.GetKbps(), 1000, 100);
}

}  // namespace
}  // namespace ronde
