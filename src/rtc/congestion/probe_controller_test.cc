#include "rtc/congestion/probe_controller.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

// Returns the size of the measurement that follows a probe which waited for 200 ms behind a keyframe.
size_t GetMeasurementSizeAfter(TimeDelta idle_duration) {
  const DataRate estimate = DataRate::FromKbps(200);
  const Timestamp start_time(1s);
  ProbeController controller;
  EXPECT_TRUE(controller.PollProbe(start_time, estimate, true));
  controller.CompleteProbe(ProbeResult{DataRate::FromKbps(1000), 200ms}, estimate, start_time);
  const Probe probe = controller.PollProbe(start_time + idle_duration, estimate, true).value();
  EXPECT_TRUE(controller.IsMeasurement(probe.id));
  return probe.packet_count * probe.packet_size;
}

TEST(ProbeControllerTest, OnlyRecentDelayLengthensMeasurement) {
  constexpr size_t kPhoneQueueSize = 12'000;
  EXPECT_GT(GetMeasurementSizeAfter(1s), kPhoneQueueSize);
  EXPECT_LT(GetMeasurementSizeAfter(10s), kPhoneQueueSize / 2);
}

}  // namespace
}  // namespace ronde
