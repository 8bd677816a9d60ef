#include "tools/loadgen/speech_payload.h"

#include <gtest/gtest.h>

#include "pipeline/audio/audio_codec.h"

namespace ronde::tools {
namespace {

TEST(SpeechPayloadTest, VoiceHasASilkLayerAStampAndTheSpeechLevel) {
  const auto decoder = CreateAudioDecoder(Codec::kOpus, 8000);
  for (uint32_t number = 1; number < 120; ++number) {
    const SpeechStamp stamp{ParticipantId{7}, number};
    const Bytes payload = WriteVoicePayload(stamp);
    EXPECT_EQ(payload.size(), WriteSpeechPayload(stamp).size());
    EXPECT_LT(payload[0], 0x80) << "the packet has only a CELT layer";
    EXPECT_EQ(ReadSpeechStamps(payload), std::vector{stamp});
    const int level = ComputeAudioLevel(decoder->DecodePacket(payload));
    EXPECT_NEAR(level, kSpeechLevel, number > 2 ? 10 : 25) << number;
  }
}

}  // namespace
}  // namespace ronde::tools
