#include "pipeline/forwarding/audio_selector.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

class AudioSelectorTest : public testing::Test {
 protected:
  std::optional<AudioAssignment> SendPacket(uint64_t speaker, uint8_t audio_level, TimeDelta time) {
    const Frame packet{.participant_id = ParticipantId{speaker},
                       .position = {1, CaptureTime(time)},
                       .audio_level = audio_level};
    return selector_.AssignPacket(packet, Timestamp(1h + time));
  }

  AudioSelector selector_{2};
};

TEST_F(AudioSelectorTest, ForwardsFirstPacketOfLouderSpeakerInSlotOfQuietest) {
  ASSERT_TRUE(SendPacket(1, 20, 0ms));
  const auto quietest = SendPacket(2, 50, 0ms);
  EXPECT_FALSE(SendPacket(3, 48, 20ms));
  const auto louder = SendPacket(4, 30, 20ms);
  ASSERT_TRUE(louder);
  EXPECT_EQ(louder->slot_index, quietest->slot_index);
  EXPECT_EQ(louder->rtp_timestamp, quietest->rtp_timestamp + 960);
}

TEST_F(AudioSelectorTest, ReusesSlotOfSpeakerWhoStopped) {
  ASSERT_TRUE(SendPacket(1, 10, 0ms));
  ASSERT_TRUE(SendPacket(2, 10, 0ms));
  EXPECT_TRUE(SendPacket(3, 90, 200ms));
}

TEST_F(AudioSelectorTest, KeepsSlotBetweenLongPackets) {
  for (int index = 0; index < 6; ++index) {
    ASSERT_TRUE(SendPacket(1, 20, index * 1us));
    ASSERT_TRUE(SendPacket(2, 20, index * 1us));
  }
  EXPECT_FALSE(SendPacket(3, 20, 119ms));
  EXPECT_TRUE(SendPacket(3, 20, 220ms));
}

TEST_F(AudioSelectorTest, KeepsSilenceInTimelineAndDropsOldPackets) {
  const auto first = SendPacket(1, 20, 0ms);
  EXPECT_EQ(SendPacket(1, 20, 400ms)->rtp_timestamp, first->rtp_timestamp + 400 * 48);
  EXPECT_FALSE(SendPacket(1, 20, 380ms));
}

}  // namespace
}  // namespace ronde
