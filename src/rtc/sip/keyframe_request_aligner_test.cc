#include "rtc/sip/keyframe_request_aligner.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

class KeyframeRequestAlignerTest : public testing::Test {
 protected:
  void ReceivePacketAfter(TimeDelta delay, bool has_marker) {
    world.RunFor(delay);
    aligner.HandleRtpPacket(
        Bytes{0x80, static_cast<uint8_t>(has_marker ? 0xe0 : 0x60), 0, 1, 0, 0, 0, 1, 0, 0, 0, 1, 0x41});
  }

  simulation::SimulatedWorld world;
  const Timestamp start_time = world.GetNow();
  std::vector<TimeDelta> send_times;
  KeyframeRequestAligner aligner{world.AddHost(), [this] {
                                   send_times.push_back(world.GetNow() - start_time);
                                   return true;
                                 }};
};

TEST_F(KeyframeRequestAlignerTest, RepeatsAtTheFrameEndAndHalfAnIntervalLaterInTurn) {
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(aligner.RequestKeyframe());
    ReceivePacketAfter(20ms, /*has_marker=*/false);
    ReceivePacketAfter(10ms, /*has_marker=*/true);
    world.RunFor(570ms);
  }
  EXPECT_THAT(send_times, testing::ElementsAre(0ms, 630ms, 1248ms, 1830ms));
}

TEST_F(KeyframeRequestAlignerTest, RepeatsWithoutFramesAndNotAfterAKeyframe) {
  for (const TimeDelta interval : {100ms, 400ms, 500ms}) {
    aligner.RequestKeyframe();
    world.RunFor(interval);
  }
  aligner.RequestKeyframe();
  aligner.HandleKeyframe();
  world.RunFor(1s);
  aligner.RequestKeyframe();
  EXPECT_THAT(send_times, testing::ElementsAre(0ms, 100ms, 600ms, 2s));
}

}  // namespace
}  // namespace ronde
