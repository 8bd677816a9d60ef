#include "rtc/congestion/redundancy_controller.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

class RedundancyControllerTest : public testing::Test {
 protected:
  // Sends 100 packets a second, and loses every `loss_period`th.
  void SendPackets(TimeDelta duration, int loss_period) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      PacketResult result{++sequence_number_, now_, 150};
      if (sequence_number_ % loss_period != 0) result.arrival_time = now_.time_since_epoch();
      controller_.HandlePacketResults({&result, 1}, now_);
    }
  }
  int GetCount(int estimate_kbps = 285) const {
    return controller_.GetRepetitionCount(DataRate::FromKbps(estimate_kbps), now_);
  }

  RedundancyController controller_;
  Timestamp now_{100s};
  int64_t sequence_number_ = 0;
};

TEST_F(RedundancyControllerTest, FollowsLossAndEndsAfterIt) {
  SendPackets(30s, 300);
  EXPECT_EQ(GetCount(), 0);
  SendPackets(3s, 40);
  EXPECT_EQ(GetCount(), 1);
  SendPackets(1s, 10);
  EXPECT_EQ(GetCount(), 2);
  SendPackets(5s, INT32_MAX);
  EXPECT_EQ(GetCount(), 2);
  SendPackets(6s, INT32_MAX);
  EXPECT_EQ(GetCount(), 0);
}

TEST_F(RedundancyControllerTest, KeepsRedundancyForLossThatPrecedesCongestion) {
  SendPackets(5s, 10);
  controller_.HandleCongestion(now_);
  EXPECT_EQ(GetCount(), 2);
}

TEST_F(RedundancyControllerTest, AddsNothingToCongestedOrVerySlowLink) {
  SendPackets(1500ms, 10);
  EXPECT_EQ(GetCount(130), 1);
  EXPECT_EQ(GetCount(90), 0);
  controller_.HandleCongestion(now_);
  SendPackets(400ms, 2);
  SendPackets(1s, INT32_MAX);
  EXPECT_EQ(GetCount(), 0);
}

}  // namespace
}  // namespace ronde
