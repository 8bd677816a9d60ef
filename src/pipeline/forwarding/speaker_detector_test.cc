#include "pipeline/forwarding/speaker_detector.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr ParticipantId kSpeaker{1};
constexpr ParticipantId kChallenger{2};

class SpeakerDetectorTest : public testing::Test {
 protected:
  void AddAudio(TimeDelta duration, uint8_t speaker_level, uint8_t challenger_level) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 20ms) {
      detector_.AddPacket(kSpeaker, speaker_level, now_);
      detector_.AddPacket(kChallenger, challenger_level, now_);
    }
  }
  bool IsChallengerDominant() const { return detector_.IsDominant(kChallenger, kSpeaker, now_); }

  SpeakerDetector detector_;
  Timestamp now_{1h};
};

TEST_F(SpeakerDetectorTest, NoticesFirstPacketOfSpeechButNotQuietNoise) {
  AddAudio(2s, 30, 50);
  EXPECT_FALSE(detector_.IsSpeaking(kChallenger, now_));
  AddAudio(4s, 30, 127);
  detector_.AddPacket(kChallenger, 30, now_);
  EXPECT_TRUE(detector_.IsSpeaking(kChallenger, now_));
}

TEST_F(SpeakerDetectorTest, ChangesSpeakerSoonAfterTurnEnds) {
  AddAudio(2s, 30, 127);
  AddAudio(100ms, 127, 30);
  EXPECT_FALSE(IsChallengerDominant());
  AddAudio(300ms, 127, 30);
  EXPECT_TRUE(IsChallengerDominant());
}

TEST_F(SpeakerDetectorTest, IgnoresBackgroundNoiseClicksAndEqualLoudness) {
  AddAudio(2s, 127, 70);
  EXPECT_FALSE(IsChallengerDominant());
  AddAudio(60ms, 127, 5);
  EXPECT_FALSE(IsChallengerDominant());
  AddAudio(2s, 30, 29);
  EXPECT_FALSE(IsChallengerDominant());
}

}  // namespace
}  // namespace ronde
