#include "pipeline/audio/audio_ingress.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "pipeline/audio/audio_test_support.h"
#include "testing/known_issue.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde {
namespace {

class Microphone {
 public:
  explicit Microphone(bool has_audio_level)
      : has_audio_level_(has_audio_level),
        ingress_(world.AddHost(), counters,
                 [this](const FramePointer& packet) { packets.push_back(packet); }) {}

  std::shared_ptr<Frame> SendPacket(Codec codec, TimeDelta time, Bytes payload) {
    auto packet = std::make_shared<Frame>(Frame{.codec = codec,
                                                .position = {1, CaptureTime(time)},
                                                .audio_level = 40,
                                                .payload = std::move(payload)});
    ingress_.AddPacket(packet, has_audio_level_);
    return packet;
  }

  AudioIngress& GetIngress() { return ingress_; }

  simulation::SimulatedWorld world;
  Counters counters;
  std::vector<FramePointer> packets;

 private:
  const bool has_audio_level_;
  AudioIngress ingress_;
};

Bytes EncodeTone(Codec codec, int packet_count) {
  const auto encoder = CreateAudioEncoder(codec, GetSampleRate(codec));
  Bytes stream;
  for (int index = 0; index < packet_count; ++index)
    AppendBytes(stream, encoder->EncodePacket(GenerateTone(500, 20, GetSampleRate(codec))));
  return stream;
}

TEST(AudioIngressTest, PassesOpusUnchangedAndComputesMissingLevel) {
  for (const bool has_audio_level : {true, false}) {
    Microphone microphone(has_audio_level);
    const FramePointer packet = microphone.SendPacket(Codec::kOpus, 0s, EncodeTone(Codec::kOpus, 1));
    EXPECT_THAT(microphone.packets, testing::ElementsAre(packet));
    EXPECT_NEAR(packet->audio_level, has_audio_level ? 40 : 20, 2);
  }
}

TEST(AudioIngressTest, DropsOpusWithInvalidFraming) {
  Microphone microphone(/*has_audio_level=*/true);
  // Two frames of equal size in an odd number of bytes; too much padding; a frame of over 1,275 bytes.
  for (const Bytes& payload : {Bytes(34, 0xf1), Bytes{0xfb, 0x41, 0xff, 0xff, 0x05, 0}, Bytes(1300, 0xf8)})
    microphone.SendPacket(Codec::kOpus, 0s, payload);
  EXPECT_THAT(microphone.packets, testing::IsEmpty());
  EXPECT_EQ(microphone.counters.GetCounter("audio_malformed_packets"), 3);
}

TEST(AudioIngressTest, RemovesAForwardStepOfTheRtpClockAndKeepsAPause) {
  Microphone microphone(/*has_audio_level=*/true);
  for (TimeDelta time = 0s; time < 8s; time += 20ms, microphone.world.RunFor(20ms)) {
    if (time >= 4s && time < 5s) continue;
    const TimeDelta clock_offset = time < 2s ? 0s : time < 5s ? 3s : 9s;
    const FramePointer packet = microphone.SendPacket(Codec::kOpus, time + clock_offset, {15 << 3});
    ASSERT_EQ(packet->position.capture_time, CaptureTime(time));
  }
}

// The uplink has `delay` from second 3 to a pause at `end_time`. Returns the error of the next packet's
// capture time.
TimeDelta MeasureShiftAfterDelay(TimeDelta delay, TimeDelta end_time) {
  Microphone microphone(/*has_audio_level=*/true);
  for (TimeDelta time = 0s; time < end_time; time += 20ms, microphone.world.RunFor(20ms)) {
    if (time == 3s) microphone.world.RunFor(delay);
    microphone.SendPacket(Codec::kOpus, time, {15 << 3});
  }
  microphone.world.RunFor(5s - delay);
  return microphone.SendPacket(Codec::kOpus, end_time + 5s, {15 << 3})->position.capture_time -
         CaptureTime(end_time + 5s);
}

TEST(AudioIngressTest, KeepsThePauseInWhichADelayEnds) {
  EXPECT_EQ(MeasureShiftAfterDelay(500ms, 30s), 0s);
  EXPECT_EQ(MeasureShiftAfterDelay(1900ms, 200s), 0s);
  EXPECT_EQ(MeasureShiftAfterDelay(4s, 90s), 0s);
}

TEST(AudioIngressTest, KeepsThePauseInWhichALongAndLargeDelayEnds) {
  ExpectKnownIssue("MEDIA-3b", MeasureShiftAfterDelay(3s, 200s) == 0s);
}

TEST(AudioIngressTest, TreatsDtxPacketAsSilence) {
  EXPECT_EQ(Microphone(false).SendPacket(Codec::kOpus, 0s, {15 << 3})->audio_level, kSilentAudioLevel);
}

TEST(AudioIngressTest, ScalesTheTimestampsOfAFastRtpClock) {
  for (const double speed : {1.0, 1.0884, 2.0, 6.0, 11.25}) {
    Microphone microphone(true);
    std::vector<TimeDelta> send_times;
    const Bytes payload = EncodeTone(Codec::kOpus, 1);
    TimeDelta time = 1s;
    for (int index = 0; index < 120; ++index) {
      // Packets 50 to 69 are those of discontinuous transmission.
      const TimeDelta interval = index >= 50 && index < 70 ? 400ms : 20ms;
      microphone.world.RunFor(interval + (index % 2 == 0 ? 3ms : -3ms));
      send_times.push_back(time += interval);
      microphone.SendPacket(Codec::kOpus, std::chrono::round<TimeDelta>(time * speed), payload);
    }
    for (size_t index = 20; index < send_times.size(); ++index) {
      const TimeDelta step = microphone.packets.at(index)->position.capture_time -
                             microphone.packets[index - 1]->position.capture_time;
      ASSERT_LT(std::chrono::abs(step - (send_times[index] - send_times[index - 1])), 1ms)
          << "speed=" << speed << " index=" << index;
    }
  }
}

TEST(AudioIngressTest, KeepsThePausesOfDiscontinuousTransmissionThatArriveInABurst) {
  Microphone microphone(true);
  for (TimeDelta time = 0s; time < 5s; time += 400ms)
    EXPECT_EQ(microphone.SendPacket(Codec::kOpus, time, {15 << 3})->position.capture_time, CaptureTime(time));
}

TEST(AudioIngressTest, KeepsTheDurationOfAMuteWhetherOrNotTheRtpClockPauses) {
  for (const bool does_clock_pause : {true, false}) {
    Microphone microphone(true);
    const Bytes payload = EncodeTone(Codec::kOpus, 1);
    TimeDelta rtp_time = 1s;
    TimeDelta time = 1s;
    for (const TimeDelta mute_duration : {100ms, 800ms, 2600ms, 25'000ms}) {
      for (int count = 0; count < 50; ++count, rtp_time += 20ms, time += 20ms) {
        ASSERT_EQ(microphone.SendPacket(Codec::kOpus, rtp_time, payload)->position.capture_time,
                  CaptureTime(time));
        microphone.world.RunFor(20ms);
      }
      EXPECT_EQ(microphone.GetIngress().HasOutdatedSenderReport(), does_clock_pause && mute_duration > 100ms);
      microphone.GetIngress().SetMuted(true);
      microphone.world.RunFor(mute_duration);
      microphone.GetIngress().SetMuted(false);
      time += mute_duration;
      if (!does_clock_pause) rtp_time += mute_duration;
    }
    EXPECT_EQ(microphone.SendPacket(Codec::kOpus, rtp_time, payload)->position.capture_time,
              CaptureTime(time));
  }
}

TEST(AudioIngressTest, KeepsTheTimesOfARunningClockIfTheUplinkStallsAtAnUnmute) {
  for (const TimeDelta mute_duration : {100ms, 1000ms, 10'000ms}) {
    Microphone microphone(true);
    const Bytes payload = EncodeTone(Codec::kOpus, 1);
    TimeDelta time = 1s;
    for (; time < 2s; time += 20ms) {
      microphone.SendPacket(Codec::kOpus, time, payload);
      microphone.world.RunFor(20ms);
    }
    microphone.GetIngress().SetMuted(true);
    microphone.world.RunFor(mute_duration);
    microphone.GetIngress().SetMuted(false);
    microphone.world.RunFor(3s);
    for (time += mute_duration; time < 5s + mute_duration; time += 20ms)
      ASSERT_EQ(microphone.SendPacket(Codec::kOpus, time, payload)->position.capture_time, CaptureTime(time));
  }
}

TEST(AudioIngressTest, ConvertsEachCodecAndPacketDurationToOpus) {
  constexpr int kBytesPerMillisecond = 8;
  for (const Codec codec : {Codec::kPcmu, Codec::kPcma, Codec::kG722}) {
    for (const int duration_ms : {10, 20, 30, 60}) {
      Microphone microphone(false);
      const Bytes stream = EncodeTone(codec, 30);
      for (int time_ms = 0; time_ms < 600; time_ms += duration_ms) {
        const auto begin = stream.begin() + ptrdiff_t{time_ms} * kBytesPerMillisecond;
        microphone.SendPacket(codec, time_ms * 1ms,
                              {begin, begin + ptrdiff_t{duration_ms} * kBytesPerMillisecond});
      }
      ASSERT_EQ(microphone.packets.size(), 30);
      const auto decoder = CreateAudioDecoder(Codec::kOpus, 48'000);
      Samples samples;
      for (int index = 0; index < 30; ++index) {
        EXPECT_EQ(microphone.packets[index]->position.capture_time, CaptureTime(index * 20ms));
        samples = decoder->DecodePacket(microphone.packets[index]->payload);
      }
      EXPECT_NEAR(MeasureTone(samples, 500, 48'000), -20, 1);
      EXPECT_NEAR(microphone.packets.back()->audio_level, 20, 1);
    }
  }
}

TEST(AudioIngressTest, KeepsCaptureTimesAcrossLoss) {
  Microphone microphone(false);
  Bytes payload = EncodeTone(Codec::kPcmu, 2);
  payload.resize(240);
  microphone.SendPacket(Codec::kPcmu, 0ms, payload);
  microphone.SendPacket(Codec::kPcmu, 90ms, payload);
  ASSERT_EQ(microphone.packets.size(), 2);
  EXPECT_EQ(microphone.packets[1]->position.capture_time, CaptureTime(90ms));
}

TEST(AudioIngressTest, KeepsAllAudioInOrderWhenTimestampsStepBack) {
  const std::vector<std::tuple<Codec, TimeDelta, Bytes>> formats = {
      {Codec::kOpus, 20ms, EncodeTone(Codec::kOpus, 1)},
      {Codec::kPcmu, 30ms, Bytes(240, 0x90)},
      {Codec::kPcmu, 120ms, EncodeTone(Codec::kPcmu, 6)}};
  for (const auto& [codec, duration, payload] : formats) {
    for (const TimeDelta step : {15ms, 100ms, 900ms}) {
      Microphone microphone(true);
      for (TimeDelta time = 0s; time < 2400ms; time += duration)
        microphone.SendPacket(codec, time < 1040ms ? time : time - step, payload);
      ASSERT_EQ(microphone.packets.size(), 120);
      for (int index = 0; index < 120; ++index)
        ASSERT_EQ(microphone.packets[index]->position.capture_time, CaptureTime(index * 20ms));
    }
  }
}

TEST(AudioIngressTest, LimitsAudioToTwiceRealTimeAfterBurst) {
  for (const int packets_per_interval : {2, 50}) {
    Microphone microphone(true);
    for (int interval = 0; interval < 500; ++interval) {
      for (int count = 0; count < packets_per_interval; ++count)
        microphone.SendPacket(Codec::kOpus, 0s, {15 << 3});
      microphone.world.RunFor(20ms);
    }
    EXPECT_EQ(microphone.packets.size(), packets_per_interval == 2 ? 1000 : 1248);
  }
}

RC_GTEST_PROP(AudioIngressTest, EmitsOnlyOpusOfTheClusterDuration, (const std::vector<Bytes>& payloads)) {
  Microphone microphone(*rc::gen::arbitrary<bool>());
  TimeDelta time{};
  for (const Bytes& payload : payloads)
    microphone.SendPacket(*rc::gen::element(Codec::kOpus, Codec::kPcma, Codec::kG722), time += 20ms, payload);
  for (const FramePointer& packet : microphone.packets)
    RC_ASSERT(packet->codec == Codec::kOpus && GetOpusDuration(packet->payload) == kAudioPacketDuration);
}

}  // namespace
}  // namespace ronde
