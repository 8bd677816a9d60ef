#include "call/edge/admission.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr CaptureTime kCaptureNow(1000h);

constexpr WallTime kNow(kCaptureNow.time_since_epoch());

FramePosition LimitCompositePosition(FramePosition position, const Admission& admission, WallTime now) {
  return LimitPositions({{kCompositeSource, position}}, admission, now).at(kCompositeSource);
}

TEST(AdmissionTest, LimitsCompositePositionToThePresent) {
  Admission admission;
  RaiseCompositeTimeLimit(admission, kCaptureNow - 10ms, kNow);
  EXPECT_EQ(LimitCompositePosition({7, kCaptureNow + 23h}, admission, kNow + 1s),
            (FramePosition{0, kCaptureNow + 1s}));
}

TEST(AdmissionTest, AcceptsEachSentCompositePositionWhateverTheClocks) {
  Admission admission;
  int token_count = 0;
  for (TimeDelta elapsed = 0s; elapsed < 60s; elapsed += 33ms) {
    const CaptureTime time = kCaptureNow + 48h + elapsed;
    const WallTime now = kNow + elapsed - (elapsed < 32s ? 0s : 1s);
    token_count += RaiseCompositeTimeLimit(admission, time, now) ? 1 : 0;
    ASSERT_EQ(LimitCompositePosition({0, time}, admission, now).capture_time, time);
    ASSERT_EQ(LimitCompositePosition({0, time}, admission, now - 1h).capture_time, time);
    ASSERT_EQ(LimitCompositePosition({0, time + 1h}, admission, now).capture_time, time);
  }
  EXPECT_EQ(token_count, 13);
}

}  // namespace
}  // namespace ronde
