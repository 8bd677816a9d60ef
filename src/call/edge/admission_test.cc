#include "call/edge/admission.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr CaptureTime kCaptureNow(1000h);

FramePosition LimitCompositePosition(FramePosition position, const Admission& admission) {
  return LimitPositions({{kCompositeSource, position}}, admission.composite_time_limit).at(kCompositeSource);
}

TEST(AdmissionTest, LimitsCompositePositionThatNoNodeHasSent) {
  EXPECT_EQ(LimitCompositePosition({7, kCaptureNow + 23h}, {.composite_time_limit = kCaptureNow}),
            (FramePosition{0, kCaptureNow}));
}

TEST(AdmissionTest, AcceptsEachSentCompositePositionWhateverTheClocks) {
  Admission admission;
  int token_count = 0;
  for (CaptureTime time = kCaptureNow + 48h; time < kCaptureNow + 48h + 60s; time += 33ms) {
    token_count += RaiseCompositeTimeLimit(admission, time) ? 1 : 0;
    ASSERT_EQ(LimitCompositePosition({0, time}, admission).capture_time, time);
    ASSERT_LE(LimitCompositePosition({0, time + 1h}, admission).capture_time, time + 10s);
  }
  EXPECT_EQ(token_count, 12);
}

}  // namespace
}  // namespace ronde
