#include <gtest/gtest.h>

#include "pipeline/audio/audio_ingress.h"
#include "pipeline/audio/audio_mixer.h"
#include "pipeline/audio/audio_test_support.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

constexpr int kSampleRate = 48'000;
constexpr std::array kFrequencies = {500, 1500};

// Has one tone in each channel.
Samples GenerateStereoTones(TimeDelta duration) {
  const std::array tones = {GenerateTone(kFrequencies[0], 20, kSampleRate),
                            GenerateTone(kFrequencies[1], 20, kSampleRate)};
  Samples samples(2 * (kSampleRate * duration / 1s));
  for (size_t index = 0; index < samples.size(); ++index)
    samples[index] = tones[index % 2][index / 2 % tones[0].size()];
  return samples;
}

TEST(StereoTest, SurvivesTranscodingLossAndASecondSpeaker) {
  for (const TimeDelta duration : {10ms, 20ms, 40ms}) {
    simulation::SimulatedWorld world;
    simulation::SimulatedHost& host = world.AddHost();
    Counters counters;
    AudioMixer mixer(host, counters, Codec::kOpus, nullptr, 2);
    const auto decoder = CreateAudioDecoder(Codec::kOpus, kSampleRate, 2);
    std::array<Samples, 2> channels;
    const Registration registration = mixer.AddListener(ParticipantId{}, [&](const MixOutput& output) {
      const Samples samples = decoder->DecodePacket(output.packet->payload);
      for (size_t index = 0; index < samples.size(); ++index) channels[index % 2].push_back(samples[index]);
    });
    const auto add_packet = [&](const FramePointer& packet) { mixer.AddPacket(packet); };
    std::array ingresses = {AudioIngress(host, counters, add_packet),
                            AudioIngress(host, counters, add_packet)};
    const auto stereo_encoder = CreateAudioEncoder(Codec::kOpus, kSampleRate, 2);
    const auto mono_encoder = CreateAudioEncoder(Codec::kOpus, kSampleRate);
    for (TimeDelta time = 0s; time < 2s; time += 10ms) {
      const auto send_packet = [&](uint64_t index, Bytes payload, int lost_packet_count) {
        ingresses[index].AddPacket(std::make_shared<Frame>(Frame{.codec = Codec::kOpus,
                                                                 .participant_id = ParticipantId{index + 1},
                                                                 .position = {1, CaptureTime(time)},
                                                                 .payload = std::move(payload)}),
                                   false, lost_packet_count);
      };
      if (time % duration == 0s && time != 400ms)
        send_packet(0, stereo_encoder->EncodePacket(GenerateStereoTones(duration)),
                    time == 400ms + duration ? 1 : 0);
      if (time >= 1s && time % 20ms == 0s)
        send_packet(1, mono_encoder->EncodePacket(GenerateTone(2600, 20, kSampleRate)), 0);
      world.RunFor(10ms);
    }
    for (const int channel : {0, 1}) {
      SCOPED_TRACE(testing::Message() << "duration_ms=" << duration / 1ms << " channel=" << channel);
      EXPECT_NEAR(MeasureTone(channels[channel], kFrequencies[channel], kSampleRate), -20, 1.5);
      EXPECT_LT(MeasureTone(channels[channel], kFrequencies[1 - channel], kSampleRate), -40);
      EXPECT_NEAR(MeasureTone(channels[channel], 2600, kSampleRate), -23, 1.5);
    }
  }
}

}  // namespace
}  // namespace ronde
