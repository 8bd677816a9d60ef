#include "pipeline/audio/lip_sync_estimator.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

class LipSyncEstimatorTest : public testing::Test {
 protected:
  // Of a sender's clock against the local one.
  static constexpr TimeDelta kClockOffset = -1'000'000s;

  // Sends 25 frames/s, unless `get_video_lag` returns nothing, and speech that pauses for half of each
  // second.
  void SendMedia(TimeDelta duration, const std::function<std::optional<TimeDelta>()>& get_video_lag) {
    for (const TimeDelta end_time = time_ + duration; time_ < end_time; time_ += kAudioPacketDuration) {
      estimator_.AddAudioArrival(time_ + kClockOffset, Timestamp(time_));
      if (const std::optional<TimeDelta> lag = get_video_lag(); lag && time_ % 40ms == 0s)
        estimator_.AddVideoArrival(time_ - *lag + kClockOffset, Timestamp(time_));
      const bool is_speech = !has_pauses_ || time_ % 1s < 500ms;
      const TimeDelta delay = estimator_.AssignAudioDelay(
          {.position = {1, CaptureTime(time_)}, .audio_level = static_cast<uint8_t>(is_speech ? 20 : 60)});
      EXPECT_GE(delay, audio_delay_ - kAudioPacketDuration);
      if (std::exchange(audio_delay_, delay) != delay && is_speech) ++change_count_in_speech_;
    }
  }
  void SendMedia(TimeDelta duration, TimeDelta video_lag) {
    SendMedia(duration, [=] { return video_lag; });
  }

  LipSyncEstimator estimator_;
  bool has_pauses_ = true;
  TimeDelta time_ = 1s;
  TimeDelta audio_delay_{};
  int change_count_in_speech_ = 0;
};

TEST_F(LipSyncEstimatorTest, FollowsTheLagInBothDirectionsDuringPauses) {
  for (const TimeDelta lag : {300ms, 0ms, 900ms, 100ms, -160ms, -500ms, 0ms}) {
    SendMedia(5s, lag);
    EXPECT_EQ(audio_delay_ - estimator_.GetVideoDelay(), lag);
    EXPECT_EQ(estimator_.GetVideoDelay(), std::clamp<TimeDelta>(-lag, 0ms, 200ms));
  }
  EXPECT_EQ(change_count_in_speech_, 0);
}

TEST_F(LipSyncEstimatorTest, FollowsTheLagOfAudioWithoutPauses) {
  has_pauses_ = false;
  SendMedia(3s, 300ms);
  EXPECT_EQ(audio_delay_, 300ms);
  SendMedia(5s, 0ms);
  EXPECT_EQ(audio_delay_, 0ms);
}

TEST_F(LipSyncEstimatorTest, IgnoresJitterAndBriefCongestion) {
  std::mt19937 random(1);
  for (int second = 0; second < 60; ++second) {
    SendMedia(1s, [&] { return (second % 5 == 4 ? 400ms : 0ms) + random() % 150 * 1ms; });
    ASSERT_EQ(audio_delay_, 0ms) << second;
  }
}

TEST_F(LipSyncEstimatorTest, IgnoresAQueueThatGrowsAndDrains) {
  for (const TimeDelta peak_time = time_ + 4s; time_ < peak_time + 4s;) {
    SendMedia(100ms, [&] { return (4s - std::chrono::abs(time_ - peak_time)) * 2 / 5; });
    ASSERT_EQ(audio_delay_, 0ms);
  }
}

TEST_F(LipSyncEstimatorTest, IgnoresReportsFromUnrelatedClocks) {
  for (const TimeDelta lag : {3600s, -20s}) {
    SendMedia(5s, lag);
    EXPECT_EQ(audio_delay_, 0ms);
    EXPECT_EQ(estimator_.GetVideoDelay(), 0ms);
  }
}

TEST_F(LipSyncEstimatorTest, RemovesTheAudioDelayWhenTheVideoEnds) {
  SendMedia(3s, 300ms);
  ASSERT_EQ(audio_delay_, 300ms);
  SendMedia(9s, [] { return std::nullopt; });
  EXPECT_EQ(audio_delay_, 0ms);
}

}  // namespace
}  // namespace ronde
