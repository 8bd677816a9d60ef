#include "rtc/congestion/loss_detector.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

TEST(LossDetectorTest, DoesNotCombineLossesBeforeAPauseWithPacketsAfterIt) {
  LossDetector detector;
  Timestamp now;
  const auto send_packets = [&](int packet_count, bool is_lost) {
    for (int index = 0; index < packet_count; ++index) {
      now += 10ms;
      PacketResult result{.send_time = now, .ip_size = 1000};
      if (!is_lost) result.arrival_time = now.time_since_epoch();
      detector.AddResult(result);
      EXPECT_EQ(detector.Evaluate(now).kind, LossDetector::Verdict::Kind::kNone);
    }
  };
  send_packets(80, true);
  now += 4s;
  send_packets(100, false);
}

}  // namespace
}  // namespace ronde
