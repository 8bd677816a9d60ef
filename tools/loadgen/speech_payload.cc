#include "tools/loadgen/speech_payload.h"

#include "pipeline/audio/audio_codec.h"
#include "tools/workload/client_profile.h"

namespace ronde::tools {
namespace {

constexpr uint8_t kTableOfContents = 15 << 3;  // Hybrid, fullband, 20 ms, mono, one frame.
constexpr auto kPayloadSize = static_cast<size_t>(kSpeechBitrate.GetBytesIn(kSpeechPacketInterval));
constexpr int kToneFrequencyHz = 400;

// The encoder's first packets depend on its initial state, and do not repeat cleanly.
Bytes EncodeSteadyTone() {
  constexpr int kSampleRate = GetSampleRate(Codec::kOpus);
  const auto encoder = CreateOpusEncoder(kSampleRate, kPayloadSize - GetSpeechStampOverhead(1));
  const Samples tone = GenerateTone(kToneFrequencyHz, kSpeechLevel, kSampleRate);
  for (int count = 0; count < 10; ++count) encoder->EncodePacket(tone);
  return encoder->EncodePacket(tone);
}

}  // namespace

Bytes WriteSpeechPayload(const SpeechStamp& stamp) {
  static const Bytes kTone = EncodeSteadyTone();
  Bytes payload = kTone;
  AddSpeechStamps({&stamp, 1}, payload);
  return payload;
}

Bytes WriteDtxPayload() { return {kTableOfContents}; }

bool IsDtxPayload(ByteView payload) { return payload.size() == 1 && payload[0] == kTableOfContents; }

}  // namespace ronde::tools
