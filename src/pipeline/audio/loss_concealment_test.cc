#include <gtest/gtest.h>
#include <opus.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <numbers>

#include "pipeline/audio/audio_ingress.h"
#include "pipeline/audio/audio_mixer.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

struct SenderFormat {
  Codec codec = Codec::kOpus;
  TimeDelta packet_duration = 20ms;
  bool has_fec = false;
  bool has_audio_level = true;
};

// A vowel whose level changes, without which an Opus encoder adds no FEC data.
std::vector<Bytes> EncodeVowel(const SenderFormat& format, TimeDelta duration) {
  const int sample_rate = GetSampleRate(format.codec);
  const std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> opus(
      opus_encoder_create(sample_rate, 1, OPUS_APPLICATION_VOIP, nullptr), opus_encoder_destroy);
  opus_encoder_ctl(opus.get(), OPUS_SET_BITRATE(32'000));
  opus_encoder_ctl(opus.get(), OPUS_SET_INBAND_FEC(format.has_fec ? 1 : 0));
  opus_encoder_ctl(opus.get(), OPUS_SET_PACKET_LOSS_PERC(20));
  const auto encoder = CreateAudioEncoder(format.codec, sample_rate);
  std::vector<Bytes> payloads(duration / format.packet_duration);
  Samples samples(sample_rate * format.packet_duration / 1s);
  int sample_index = 0;
  for (Bytes& payload : payloads) {
    for (int16_t& sample : samples) {
      const double phase = 2 * std::numbers::pi * sample_index++ / sample_rate;
      sample = static_cast<int16_t>((6000 + 2000 * std::sin(4 * phase)) *
                                    (std::sin(200 * phase) + std::sin(400 * phase) / 2));
    }
    if (format.codec != Codec::kOpus) {
      payload = encoder->EncodePacket(samples);
      continue;
    }
    payload.resize(1000);
    payload.resize(
        opus_encode(opus.get(), samples.data(), static_cast<int>(samples.size()), payload.data(), 1000));
  }
  return payloads;
}

// Sends 4 s and loses `burst_size` of every 15 packets. Returns the number of packets of a mix in
// `mix_codec` that are missing, or have 5 ms that are 15 dB below the vowel's level.
int CountDropouts(const SenderFormat& format, Codec mix_codec, int burst_size, bool reports_loss = true) {
  simulation::SimulatedWorld world;
  simulation::SimulatedHost& host = world.AddHost();
  Counters counters;
  AudioMixer mixer(host, counters, mix_codec);
  AudioIngress ingress(host, counters, [&](const FramePointer& packet) { mixer.AddPacket(packet); });
  const auto decoder = CreateAudioDecoder(mix_codec, GetSampleRate(mix_codec));
  std::vector<MixOutput> outputs;
  const Registration registration =
      mixer.AddListener(ParticipantId{}, [&](const MixOutput& output) { outputs.push_back(output); });
  const std::vector<Bytes> payloads = EncodeVowel(format, 4s);
  for (int index = 0, lost_count = 0; index < std::ssize(payloads); ++index) {
    world.RunFor(format.packet_duration);
    if (index % 15 >= 15 - burst_size) {
      ++lost_count;
      continue;
    }
    ingress.AddPacket(
        std::make_shared<Frame>(Frame{.codec = format.codec,
                                      .participant_id = ParticipantId{1},
                                      .position = {1, CaptureTime(index * format.packet_duration)},
                                      .audio_level = 16,
                                      .payload = payloads[index]}),
        format.has_audio_level, reports_loss ? std::exchange(lost_count, 0) : 0);
  }
  world.RunFor(1s);
  EXPECT_GT(outputs.size(), 150);
  int dropout_count = 0;
  for (size_t index = 0; index < outputs.size(); ++index) {
    EXPECT_FALSE(IsLossPacket(outputs[index].packet->payload));
    const Samples samples = decoder->DecodePacket(outputs[index].packet->payload);
    if (index < 2) continue;
    bool is_dropout = outputs[index].time - outputs[index - 1].time > kAudioPacketDuration;
    for (size_t size = samples.size() / 4, offset = 0; offset < samples.size(); offset += size)
      is_dropout |= ComputeAudioLevel(SampleView(samples).subspan(offset, size)) > 16 + 15;
    dropout_count += is_dropout ? 1 : 0;
  }
  return dropout_count;
}

// A live mix cannot wait for the first loss, from which its jitter buffer learns the delay that it needs.
TEST(LossConcealmentTest, LeavesAtMostOneDropoutInEachMix) {
  const std::vector<SenderFormat> formats = {{.has_fec = true},
                                             {.has_fec = true, .has_audio_level = false},
                                             {},
                                             {.packet_duration = 10ms},
                                             {.packet_duration = 40ms},
                                             {Codec::kPcmu},
                                             {Codec::kPcma, 30ms},
                                             {Codec::kG722}};
  for (size_t format_index = 0; format_index < formats.size(); ++format_index) {
    for (const Codec mix_codec : {Codec::kOpus, Codec::kPcmu, Codec::kG722}) {
      EXPECT_LE(CountDropouts(formats[format_index], mix_codec, 1), 1)
          << "format_index=" << format_index << " mix_codec=" << static_cast<int>(mix_codec);
    }
  }
  EXPECT_LE(CountDropouts({.has_fec = true}, Codec::kOpus, 2), 1);
}

TEST(LossConcealmentTest, KeepsPausesOfTheSender) {
  EXPECT_GE(CountDropouts({}, Codec::kOpus, 3, /*reports_loss=*/false), 12);
}

TEST(LossConcealmentTest, RecoversMoreFromFecThanConcealmentDoes) {
  const std::vector<Bytes> payloads = EncodeVowel({.has_fec = true}, 2s);
  const auto measure_error = [&](bool uses_fec) {
    const auto reference_decoder = CreateAudioDecoder(Codec::kOpus, 48'000);
    const auto decoder = CreateAudioDecoder(Codec::kOpus, 48'000);
    double error = 0;
    for (size_t index = 0; index + 1 < payloads.size(); ++index) {
      const bool is_lost = index % 7 == 6;
      const Samples expected = reference_decoder->DecodePacket(payloads[index]);
      const Samples actual =
          decoder->DecodePacket(is_lost ? CreateLossPacket(payloads[index + 1], uses_fec) : payloads[index]);
      for (size_t offset = 0; is_lost && offset < expected.size(); ++offset)
        error += std::pow(expected[offset] - actual.at(offset), 2);
    }
    return error;
  };
  EXPECT_LT(measure_error(true), 0.8 * measure_error(false));
}

RC_GTEST_PROP(LossConcealmentTest, LossPacketIsValidOpusOfTheSameDuration, (uint8_t toc, bool is_adjacent)) {
  Bytes next_payload(*rc::gen::inRange(1, 1200), 0x03);
  next_payload[0] = toc;
  RC_PRE(GetOpusDuration(next_payload).has_value());
  const Bytes payload = CreateLossPacket(next_payload, is_adjacent);
  RC_ASSERT(IsLossPacket(payload) && !IsLossPacket(next_payload));
  RC_ASSERT(GetOpusDuration(payload) == GetOpusDuration(next_payload));
  std::array<opus_int16, 48> sizes{};
  RC_ASSERT(opus_packet_parse(payload.data(), static_cast<opus_int32>(payload.size()), nullptr, nullptr,
                              sizes.data(), nullptr) > 0);
  RC_ASSERT(std::ranges::max(sizes) == 0);
}

}  // namespace
}  // namespace ronde
