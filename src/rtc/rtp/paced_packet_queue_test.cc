#include "rtc/rtp/paced_packet_queue.h"

#include <gmock/gmock.h>

#include "rtc/rtp/session_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;

class PacedPacketQueueTest : public testing::Test {
 protected:
  void PushPackets(SendStream& stream, std::initializer_list<uint16_t> sequence_numbers) {
    for (const uint16_t number : sequence_numbers)
      queue_.PushPacket(stream, {.fragment = {.size = 100}, .sequence_number = number});
  }

  std::vector<uint16_t> PopSequenceNumbers() {
    std::vector<uint16_t> numbers;
    while (!queue_.IsEmpty()) numbers.push_back(queue_.PopPacket().packet.sequence_number);
    return numbers;
  }

  const TrackParameters track_ = CreateTestParameters(TrackDirection::kSend, 2).tracks[kVideoTrack];
  Counters counters_;
  RtpCounters rtp_counters_{counters_};
  SendStream small_camera_{track_, 0, 0, 1, rtp_counters_};
  SendStream large_camera_{track_, 0, 1, 2, rtp_counters_};
  SendStream screen_{track_, 2, 0, 3, rtp_counters_};
  PacedPacketQueue queue_;
};

TEST_F(PacedPacketQueueTest, CameraDoesNotWaitForLargeFrameOfScreen) {
  PushPackets(screen_, {10, 11, 12, 13});
  PushPackets(small_camera_, {1});
  PushPackets(large_camera_, {2});
  EXPECT_THAT(PopSequenceNumbers(), ElementsAre(1, 10, 2, 11, 12, 13));
  EXPECT_EQ(queue_.GetByteCount(), 0);
}

TEST_F(PacedPacketQueueTest, RemovesPacketsOfOneStream) {
  PushPackets(large_camera_, {1});
  PushPackets(small_camera_, {2});
  PushPackets(large_camera_, {3});
  EXPECT_EQ(queue_.FindFirstPacket(screen_), nullptr);
  EXPECT_EQ(queue_.FindFirstPacket(small_camera_)->sequence_number, 2);
  queue_.RemovePackets(large_camera_);
  EXPECT_EQ(queue_.GetByteCount(), 100);
  EXPECT_THAT(PopSequenceNumbers(), ElementsAre(2));
}

}  // namespace
}  // namespace ronde
