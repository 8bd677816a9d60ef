#include "rtc/congestion/report_estimator.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

// One report per second on a link of 4,000 kbps, after a dip to 160 kbps.
class ReportEstimatorTest : public testing::Test {
 protected:
  ReportEstimatorTest() {
    SendReport(150, 140, 600ms);
    SendReport(150, 0, 600ms);
  }

  void SendReport(uint32_t packet_count, uint32_t lost_count, TimeDelta round_trip_time = 30ms) {
    RoundTripSample sample;
    sample.send_time = now_;
    sample.round_trip_time = round_trip_time;
    if (const std::optional<int64_t> size = estimator_.PollProbe(now_))
      sample.round_trip_time += DataRate::FromKbps(4000).GetTransmissionTime(*size - 1200);
    now_ += 1s;
    report_.reported_packet_count = report_.sent_packet_count += packet_count;
    report_.sent_byte_count += 300 * packet_count;
    report_.lost_packet_count += lost_count;
    // A stream without frames has no sender reports.
    if (packet_count > 0) report_.round_trip = sample;
    estimator_.HandleReport(report_, now_);
  }
  void ExpectRecoveryWithin(int report_count) {
    ASSERT_LT(estimator_.GetCapacity().value(), DataRate::FromKbps(300));
    for (int index = 0; index < report_count; ++index) SendReport(15, 0);
    EXPECT_GT(estimator_.GetCapacity().value_or(DataRate::FromKbps(4000)), DataRate::FromKbps(2000));
  }

  Timestamp now_{1s};
  ReportEstimator estimator_{now_};
  ReceptionReport report_;
};

TEST_F(ReportEstimatorTest, RecoversIfFirstRoundTripsWereAllDelayed) {
  SendReport(15, 0, 150ms);
  ExpectRecoveryWithin(8);
}

TEST_F(ReportEstimatorTest, RecoversIfQueueDrainedDuringFirstProbes) {
  SendReport(15, 0, 600ms);
  SendReport(15, 0, 70ms);
  ExpectRecoveryWithin(8);
}

TEST_F(ReportEstimatorTest, ProbesAfterSlightLossWhileOnlyASubstituteIsSent) {
  SendReport(15, 0);
  ExpectRecoveryWithin(20);
  // The random loss outlasts the first increase, which must not block the second.
  for (int round = 0; round < 2; ++round) {
    SendReport(700, 30);
    ASSERT_LT(estimator_.GetCapacity().value(), DataRate::FromKbps(2000));
    for (int index = 0; index < 4; ++index) SendReport(18, 0);
    EXPECT_GT(estimator_.GetCapacity().value_or(DataRate::FromKbps(4000)), DataRate::FromKbps(2000));
  }
}

TEST_F(ReportEstimatorTest, RecoversAfterProbesWhileNoVideoWasSent) {
  SendReport(15, 0);
  for (int index = 0; index < 15; ++index) SendReport(0, 0);
  ExpectRecoveryWithin(8);
}

TEST_F(ReportEstimatorTest, TakesOnlyFirstLossWithoutQueueAfterIncreaseForOutage) {
  SendReport(15, 0);
  ExpectRecoveryWithin(5);
  SendReport(150, 110);
  ExpectRecoveryWithin(7);
  SendReport(150, 110);
  for (int index = 0; index < 30; ++index) SendReport(15, 0);
  EXPECT_LT(estimator_.GetCapacity().value(), DataRate::FromKbps(300));
}

}  // namespace
}  // namespace ronde
