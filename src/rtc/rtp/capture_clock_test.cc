#include "rtc/rtp/capture_clock.h"

#include <gtest/gtest.h>

#include "rtc/rtp/rtp_time.h"

namespace ronde {
namespace {

// Models a browser: 25 pictures/s, an RTP offset per layer, and separate sender reports with an error.
class CaptureClockTest : public testing::Test {
 protected:
  uint32_t GetRtpTimestamp(int layer_index, TimeDelta time) const {
    return offsets_[layer_index] + ConvertToRtpTicks(time, 90'000);
  }
  CaptureTime ReceivePicture(int layer_index, TimeDelta time, TimeDelta delay = 0ms) {
    clock_.RecordPacket(layer_index, GetRtpTimestamp(layer_index, time), Timestamp(time + delay));
    return clock_.AssignCaptureTime(layer_index, GetRtpTimestamp(layer_index, time));
  }
  void ReceiveReport(int layer_index, TimeDelta time, TimeDelta ntp_error) {
    clock_.RecordSenderReport(layer_index,
                              {.ntp_time = ConvertToNtp(WallTime(100h + time + ntp_error)),
                               .rtp_timestamp = GetRtpTimestamp(layer_index, time)},
                              Timestamp(time));
  }
  void ExpectAligned(TimeDelta start_time, TimeDelta end_time) {
    for (TimeDelta time = start_time; time < end_time; time += 40ms) {
      const CaptureTime expected_time = kOrigin + time;
      EXPECT_EQ(ReceivePicture(0, time), expected_time);
      EXPECT_EQ(ReceivePicture(1, time, 9ms), expected_time);
    }
  }
  // Layer 1 starts so late that it is matched with the next picture of layer 0.
  void StartMisaligned() {
    ReceivePicture(0, 0ms);
    const CaptureTime second_time = ReceivePicture(0, 40ms);
    ASSERT_EQ(ReceivePicture(1, 0ms, 45ms), second_time);
  }

  static constexpr CaptureTime kOrigin{1000h};
  std::array<uint32_t, 2> offsets_ = {0xffffff00, 0x12345678};
  CaptureClock clock_{90'000, [] { return WallTime(1000h); }};
};

TEST_F(CaptureClockTest, AlignsLayersByArrivalOrderBeforeAnyReport) { ExpectAligned(0s, 1s); }

TEST_F(CaptureClockTest, AlignsLayerThatArrivesBeforeItsPictureOnFirstLayer) {
  ReceivePicture(0, 0ms, 15ms);
  clock_.RecordPacket(1, GetRtpTimestamp(1, 40ms), Timestamp(41ms));
  const CaptureTime expected_time = ReceivePicture(0, 40ms, 2ms);
  EXPECT_EQ(clock_.AssignCaptureTime(1, GetRtpTimestamp(1, 40ms)), expected_time);
  ExpectAligned(80ms, 1s);
}

TEST_F(CaptureClockTest, KeepsExactAlignmentDespiteReportError) {
  ExpectAligned(0s, 1s);
  ReceiveReport(0, 1000ms, 1ms);
  ReceiveReport(1, 1010ms, -2ms);
  ExpectAligned(1040ms, 2s);
}

TEST_F(CaptureClockTest, CorrectsWrongEstimateExactlyFromReports) {
  StartMisaligned();
  ReceiveReport(0, 50ms, 1ms);
  ReceiveReport(1, 60ms, -2ms);
  EXPECT_GT(ReceivePicture(1, 40ms, 30ms), kOrigin + 40ms);
  ExpectAligned(80ms, 1s);
}

TEST_F(CaptureClockTest, IgnoresReportsAcrossWallClockStep) {
  ExpectAligned(0s, 200ms);
  ReceiveReport(0, 200ms, 0ms);
  ReceiveReport(1, 210ms, 2s);
  ExpectAligned(240ms, 400ms);
  ReceiveReport(0, 400ms, 2s);
  ReceiveReport(1, 410ms, -1h);
  ExpectAligned(440ms, 1s);
}

TEST_F(CaptureClockTest, UsesSharedRtpClockWhateverTheDelay) {
  offsets_[1] = offsets_[0];
  ReceivePicture(0, 0ms);
  ReceivePicture(0, 400ms);
  EXPECT_EQ(ReceivePicture(1, 0ms, 410ms), kOrigin);
}

TEST_F(CaptureClockTest, ResumesAfterPauseLongerThanTimestampRange) {
  ExpectAligned(0s, 200ms);
  ExpectAligned(20h, 20h + 200ms);
}

TEST_F(CaptureClockTest, ContinuesAfterRtpClockRestartsInEitherDirection) {
  ExpectAligned(0s, 200ms);
  offsets_ = {offsets_[0] + 0x40000000, offsets_[1] - 0x40000000};
  for (TimeDelta time = 200ms; time < 1s; time += 40ms) {
    const CaptureTime capture_time = ReceivePicture(0, time);
    EXPECT_LT(std::chrono::abs(capture_time - (kOrigin + time)), 20ms);
    EXPECT_EQ(ReceivePicture(1, time, 9ms), capture_time);
  }
}

TEST_F(CaptureClockTest, FollowsRtpClockWhenPacketsAreDelayedForLong) {
  ReceivePicture(0, 0ms);
  EXPECT_EQ(ReceivePicture(0, 40ms, 30s), kOrigin + 40ms);
  EXPECT_EQ(ReceivePicture(0, 30'080ms), kOrigin + 30'080ms);
}

}  // namespace
}  // namespace ronde
