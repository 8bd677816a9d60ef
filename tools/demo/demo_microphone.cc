#include "tools/demo/demo_microphone.h"

#include <opus/opus.h>

#include <cmath>
#include <numbers>

namespace ronde::tools {
namespace {

constexpr int kSampleRate = 48'000;
constexpr TimeDelta kPacketDuration = 20ms;
constexpr int kPacketSampleCount = kSampleRate * kPacketDuration / 1s;
constexpr size_t kMaxPacketSize = 400;
// The peak of each pulse. A pulse lasts one second, and fades in and out.
constexpr double kAmplitude = 0.1;

// RFC 6464, section 3.
uint8_t ComputeAudioLevel(std::span<const float> samples) {
  double energy = 0;
  for (const float sample : samples) energy += sample * sample;
  return static_cast<uint8_t>(std::min<double>(kSilentAudioLevel, -10 * std::log10(energy / samples.size())));
}

}  // namespace

double DemoMicrophone::GetToneFrequency(int participant_index) {
  constexpr std::array<int, 10> kSemitones = {0, 2, 4, 7, 9, 12, 14, 16, 19, 21};
  return 220 * std::exp2(kSemitones[participant_index % kSemitones.size()] / 12.0);
}

DemoMicrophone::DemoMicrophone(Scheduler& scheduler, MediaConnection& connection, int track_index,
                               int participant_index, int participant_count)
    : connection_(connection),
      track_index_(track_index),
      participant_index_(participant_index),
      participant_count_(participant_count),
      encoder_(opus_encoder_create(kSampleRate, 1, OPUS_APPLICATION_AUDIO, nullptr), opus_encoder_destroy),
      packet_index_(scheduler.GetNow().time_since_epoch() / kPacketDuration),
      packet_timer_(scheduler, [this] { SendPacket(); }) {
  RONDE_CHECK(encoder_ != nullptr);
  packet_timer_.StartAfter({});
}

void DemoMicrophone::SendPacket() {
  const int64_t first_sample_index = packet_index_ * kPacketSampleCount;
  std::array<float, kPacketSampleCount> samples{};
  if (packet_index_ * kPacketDuration / kTurnDuration % participant_count_ == participant_index_) {
    const double frequency = GetToneFrequency(participant_index_);
    for (int index = 0; index < kPacketSampleCount; ++index) {
      const double phase = std::numbers::pi * ((first_sample_index + index) % kSampleRate) / kSampleRate;
      samples[index] =
          static_cast<float>(kAmplitude * std::sqrt(std::sin(phase)) * std::sin(2 * frequency * phase));
    }
  }
  const auto packet = std::make_shared<Frame>(Frame{
      .codec = Codec::kOpus, .audio_level = ComputeAudioLevel(samples), .payload = Bytes(kMaxPacketSize)});
  const int size = opus_encode_float(encoder_.get(), samples.data(), kPacketSampleCount,
                                     packet->payload.data(), kMaxPacketSize);
  RONDE_CHECK(size > 0);
  packet->payload.resize(size);
  connection_.SendFrame(track_index_, 0, packet, static_cast<uint32_t>(first_sample_index));
  packet_timer_.StartAt(Timestamp(++packet_index_ * kPacketDuration));
}

}  // namespace ronde::tools
