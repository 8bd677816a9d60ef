#include "tools/loadgen/speech_payload.h"

#include <opus.h>

#include <cmath>
#include <numbers>

#include "base/check.h"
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

// One second of a sawtooth whose pitch glides between 100 and 180 Hz, in four syllables.
std::vector<Bytes> EncodeVoice() {
  constexpr int kSampleRate = GetSampleRate(Codec::kOpus);
  constexpr double kAmplitude = 3000;
  const auto size = static_cast<opus_int32>(kPayloadSize - GetSpeechStampOverhead(1));
  OpusEncoder* encoder = opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_VOIP, nullptr);
  opus_encoder_ctl(encoder, OPUS_SET_SIGNAL(OPUS_SIGNAL_VOICE));
  opus_encoder_ctl(encoder, OPUS_SET_VBR(0));
  opus_encoder_ctl(encoder, OPUS_SET_BITRATE(8 * size * static_cast<opus_int32>(1s / kSpeechPacketInterval)));
  std::vector<Bytes> packets(1s / kSpeechPacketInterval, Bytes(size));
  Samples samples(GetPacketSampleCount(kSampleRate));
  double phase = 0;
  int sample_index = 0;
  for (Bytes& packet : packets) {
    for (int16_t& sample : samples) {
      const double angle = 2 * std::numbers::pi * sample_index++ / kSampleRate;
      phase = std::fmod(phase + (140 + 40 * std::sin(angle)) / kSampleRate, 1);
      sample = static_cast<int16_t>(kAmplitude * (1 + std::sin(4 * angle) / 2) * (2 * phase - 1));
    }
    const int packet_size =
        opus_encode(encoder, samples.data(), static_cast<int>(samples.size()), packet.data(), size);
    RONDE_CHECK(packet_size == size);
  }
  opus_encoder_destroy(encoder);
  return packets;
}

}  // namespace

Bytes WriteSpeechPayload(const SpeechStamp& stamp) {
  static const Bytes kTone = EncodeSteadyTone();
  Bytes payload = kTone;
  AddSpeechStamps({&stamp, 1}, payload);
  return payload;
}

Bytes WriteVoicePayload(const SpeechStamp& stamp) {
  static const std::vector<Bytes> kPackets = EncodeVoice();
  Bytes payload = kPackets[stamp.packet_number % kPackets.size()];
  AddSpeechStamps({&stamp, 1}, payload);
  return payload;
}

Bytes WriteDtxPayload() { return {kTableOfContents}; }

bool IsDtxPayload(ByteView payload) { return payload.size() == 1 && payload[0] == kTableOfContents; }

}  // namespace ronde::tools
