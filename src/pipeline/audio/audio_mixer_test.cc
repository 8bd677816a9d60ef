#include "pipeline/audio/audio_mixer.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <numbers>
#include <random>

#include "media/model/source.h"
#include "pipeline/audio/audio_test_support.h"
#include "testing/simulated_io/simulated_world.h"
#include "tools/speech_stamp/speech_stamp.h"

namespace ronde {
namespace {

using tools::ReadSpeechStamps;
using tools::SpeechStamp;

constexpr double kInaudibleLevel = -50;

// In hertz, for speakers 1 to 5. None is a harmonic or an intermodulation product of two others.
constexpr std::array kToneFrequencies = {450, 1100, 1900, 2600, 3150};

using ArrivalModel = std::function<TimeDelta(TimeDelta capture_time)>;

// The ingress releases 20 ms of audio when the sender's packet that completes it has arrived, in order.
ArrivalModel CreateArrivalModel(TimeDelta packet_duration, TimeDelta max_jitter, uint32_t seed) {
  return [=, random = std::mt19937(seed), send_time = 0us, arrival_time = 0us](TimeDelta time) mutable {
    const TimeDelta end_time =
        (time + kAudioPacketDuration + packet_duration - 1us) / packet_duration * packet_duration;
    if (std::exchange(send_time, end_time) != end_time)
      arrival_time = std::max(arrival_time, end_time + max_jitter * static_cast<int>(random() % 1001) / 1000);
    return arrival_time += 1us;
  };
}

std::vector<SpeechStamp> ListStamps(const std::vector<MixOutput>& outputs) {
  std::vector<SpeechStamp> stamps;
  for (const MixOutput& output : outputs)
    std::ranges::copy(ReadSpeechStamps(output.packet->payload), std::back_inserter(stamps));
  std::ranges::sort(stamps, {}, &SpeechStamp::packet_number);
  return stamps;
}

class MixerHarness {
 public:
  struct Listener {
    std::vector<MixOutput> outputs;
    TimeDelta max_delay{};
    std::map<ParticipantId, TimeDelta> max_delay_by_speaker;
    Registration registration;
  };

  explicit MixerHarness(Codec codec = Codec::kOpus)
      : codec_(codec), mixer_(host_, counters, codec, tools::CopySpeechStamps) {}

  Listener& AddListener(uint64_t participant_number) {
    Listener& listener = listeners_.emplace_back();
    listener.registration =
        mixer_.AddListener(ParticipantId{participant_number}, [this, &listener](const MixOutput& output) {
          EXPECT_TRUE(listener.outputs.empty() || output.time >= listener.outputs.back().time + 20ms);
          EXPECT_TRUE(codec_ != Codec::kOpus ||
                      ReadSpeechStamps(output.packet->payload).at(0).participant_id ==
                          output.packet->participant_id);
          listener.outputs.push_back(output);
          for (const SpeechStamp& stamp : ReadSpeechStamps(output.packet->payload)) {
            TimeDelta& delay = listener.max_delay_by_speaker[stamp.participant_id];
            delay = std::max(delay, host_.GetNow() - arrival_times_[stamp.packet_number]);
            listener.max_delay = std::max(listener.max_delay, delay);
          }
        });
    return listener;
  }

  // `start_time` counts from the harness's creation. `get_arrival_time` takes a packet's capture time.
  void ScheduleTurn(int speaker_number, TimeDelta start_time, int packet_count, uint8_t level = 20,
                    const ArrivalModel& get_arrival_time = std::identity()) {
    const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
    const ParticipantId participant_id{static_cast<uint64_t>(speaker_number)};
    for (int index = 0; index < packet_count; ++index) {
      const TimeDelta time = start_time + index * kAudioPacketDuration;
      auto packet =
          std::make_shared<Frame>(Frame{.codec = Codec::kOpus,
                                        .participant_id = participant_id,
                                        .position = {1, CaptureTime(time)},
                                        .audio_level = level,
                                        .payload = encoder->EncodePacket(GenerateTone(
                                            kToneFrequencies.at(speaker_number - 1), level, 48'000))});
      packet->sync_delay = get_sync_delay(time);
      sent_stamps.push_back({participant_id, static_cast<uint32_t>(sent_stamps.size())});
      tools::AddSpeechStamps({&sent_stamps.back(), 1}, packet->payload);
      arrival_times_.push_back(origin + get_arrival_time(time));
      host_.ScheduleTask(arrival_times_.back(), [this, packet] { mixer_.AddPacket(packet); });
    }
  }

  double MeasureSpeaker(const Listener& listener, int speaker_number) const {
    const auto decoder = CreateAudioDecoder(codec_, GetSampleRate(codec_));
    Samples samples;
    for (const MixOutput& output : listener.outputs)
      std::ranges::copy(decoder->DecodePacket(output.packet->payload), std::back_inserter(samples));
    return MeasureTone(samples, kToneFrequencies.at(speaker_number - 1), GetSampleRate(codec_));
  }

  AudioMixer& GetMixer() { return mixer_; }
  uint64_t CountEncodedPackets() { return counters.GetCounter("audio_mix_packets_encoded"); }

  simulation::SimulatedWorld world;
  const Timestamp origin = world.GetNow();
  Counters counters;
  std::vector<SpeechStamp> sent_stamps;
  // Takes a packet's capture time.
  std::function<TimeDelta(TimeDelta)> get_sync_delay = [](TimeDelta) { return 0us; };

 private:
  const Codec codec_;
  simulation::SimulatedHost& host_ = world.AddHost();
  AudioMixer mixer_;
  std::vector<Timestamp> arrival_times_;
  std::deque<Listener> listeners_;
};

TEST(AudioMixerTest, FollowsTheSyncDelayWithoutLosingAPacket) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.get_sync_delay = [](TimeDelta time) { return time < 1s ? 0ms : (time < 5s ? 400ms : -100ms); };
  harness.ScheduleTurn(1, 0s, 600);
  harness.world.RunFor(13s);
  EXPECT_EQ(ListStamps(listener.outputs), harness.sent_stamps);
  for (const MixOutput& output : listener.outputs) {
    const TimeDelta time = output.arrival_time - harness.origin;
    if (time >= 5s && time < 9s) continue;
    ASSERT_NEAR((output.time - output.arrival_time) / 1.0ms, time >= 1s && time < 5s ? 400 : 0, 20)
        << time / 1ms;
  }
}

TEST(AudioMixerTest, EachListenerHearsEverySpeakerExceptItself) {
  for (const Codec codec : {Codec::kOpus, Codec::kPcmu, Codec::kPcma, Codec::kG722}) {
    MixerHarness harness(codec);
    std::map<int, MixerHarness::Listener*> listeners;
    for (const int number : {1, 2, 3, 9}) listeners[number] = &harness.AddListener(number);
    for (const int number : {1, 2, 3}) harness.ScheduleTurn(number, number * 7ms, 100);
    harness.world.RunFor(3s);
    for (const auto& [listener_number, listener] : listeners) {
      EXPECT_LE(listener->max_delay, 80ms);
      for (const int speaker_number : {1, 2, 3}) {
        const double level = harness.MeasureSpeaker(*listener, speaker_number);
        EXPECT_TRUE(speaker_number == listener_number ? level < kInaudibleLevel : std::abs(level + 20) < 1.5)
            << "codec=" << GetName(codec) << " listener=" << listener_number << " speaker=" << speaker_number
            << " level=" << level;
      }
    }
  }
}

TEST(AudioMixerTest, PassesLoneSpeakerUnchangedAmongNoisyMicrophones) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 200, 70);
  harness.ScheduleTurn(2, 5ms, 200, 65);
  harness.ScheduleTurn(3, 1010ms, 50);
  harness.world.RunFor(5s);
  EXPECT_EQ(harness.CountEncodedPackets(), 0);
  // The speaker does not wait. The noise waits for the tick after the speaker's turn.
  EXPECT_LE(listener.max_delay, 55ms);
  EXPECT_EQ(listener.max_delay_by_speaker.at(ParticipantId{3}), 0ms);
  EXPECT_EQ(std::ranges::count(listener.outputs, 20,
                               [](const MixOutput& output) { return output.packet->audio_level; }),
            50);
}

TEST(AudioMixerTest, SpeakerNeitherDipsNorClicksWhenAnotherStartsAndStops) {
  constexpr size_t kWindowSize = 480;
  for (const int speaker_number : {1, 2, 3}) {
    MixerHarness harness;
    const MixerHarness::Listener& listener = harness.AddListener(9);
    harness.ScheduleTurn(speaker_number, 0ms, 100);
    harness.ScheduleTurn(5, 1005ms, 20, 50);
    harness.world.RunFor(3s);
    EXPECT_EQ(harness.CountEncodedPackets(), 20);
    const auto decoder = CreateAudioDecoder(Codec::kOpus, 48'000);
    Samples samples;
    for (const MixOutput& output : listener.outputs)
      std::ranges::copy(decoder->DecodePacket(output.packet->payload), std::back_inserter(samples));
    // This filter removes the speaker's tone, whose amplitude is 4,600, and leaves a discontinuity.
    const double factor = 2 * std::cos(2 * std::numbers::pi * kToneFrequencies[speaker_number - 1] / 48'000);
    for (size_t index = 24'000; index + kWindowSize < samples.size(); ++index) {
      ASSERT_LT(std::abs(samples[index] - factor * samples[index - 1] + samples[index - 2]), 200) << index;
      if (index % kWindowSize != 0) continue;
      ASSERT_NEAR(ComputeAudioLevel(SampleView(samples).subspan(index, kWindowSize)), 20, 2) << index;
    }
  }
}

TEST(AudioMixerTest, SoftSpeakerReplacesQuieterNoise) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 100, 80);
  harness.ScheduleTurn(2, 110ms, 95, 60);
  harness.world.RunFor(3s);
  EXPECT_NEAR(harness.MeasureSpeaker(listener, 2), -60, 2);
}

TEST(AudioMixerTest, MutedListenersShareOneEncode) {
  MixerHarness harness;
  for (int number = 10; number < 270; ++number) harness.AddListener(number);
  harness.ScheduleTurn(1, 0ms, 50);
  harness.ScheduleTurn(2, 10ms, 50);
  harness.world.RunFor(2s);
  EXPECT_THAT(harness.CountEncodedPackets(), testing::AllOf(testing::Ge(45), testing::Le(50)));
}

TEST(AudioMixerTest, ListenerThatJoinsWhileSpeakingDoesNotHearItself) {
  MixerHarness harness;
  harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 100);
  harness.ScheduleTurn(2, 10ms, 100);
  harness.world.RunFor(515ms);
  const MixerHarness::Listener& listener = harness.AddListener(2);
  harness.world.RunFor(2s);
  ASSERT_THAT(listener.outputs, testing::SizeIs(74));
  for (const MixOutput& output : listener.outputs)
    EXPECT_THAT(ReadSpeechStamps(output.packet->payload),
                testing::ElementsAre(testing::Field(&SpeechStamp::participant_id, ParticipantId{1})));
}

TEST(AudioMixerTest, OverlappingTurnsDoNotAccumulateDelay) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  for (int turn = 0; turn < 40; ++turn) {
    harness.ScheduleTurn(1 + turn % 2, turn * 1185ms, 10);
    harness.ScheduleTurn(1 + turn % 2, turn * 1185ms + 200ms, 50, 70);
  }
  harness.world.RunFor(50s);
  for (const MixOutput& output : listener.outputs) EXPECT_LE(output.time - output.arrival_time, 40ms);
}

TEST(AudioMixerTest, DoesNotDelayLoneSteadySpeaker) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 7ms, 50);
  harness.ScheduleTurn(2, 2013ms, 50);
  harness.world.RunFor(4s);
  EXPECT_THAT(listener.outputs, testing::SizeIs(100));
  EXPECT_EQ(listener.max_delay, 0ms);
}

TEST(AudioMixerTest, MixesAllSpeakersInRealTimeWithLongPacketsAndJitter) {
  constexpr int kPacketCount = 600;
  for (const TimeDelta packet_duration : {10ms, 20ms, 30ms, 60ms, 120ms}) {
    for (const TimeDelta max_jitter : {0ms, 30ms, 100ms, 200ms}) {
      SCOPED_TRACE(testing::Message()
                   << "packet_ms=" << packet_duration / 1ms << " jitter_ms=" << max_jitter / 1ms);
      MixerHarness harness;
      const MixerHarness::Listener& listener = harness.AddListener(9);
      for (const int number : {1, 2, 3}) {
        const ArrivalModel model = CreateArrivalModel(packet_duration, max_jitter, number);
        harness.ScheduleTurn(number, 0ms, kPacketCount, 20,
                             [&](TimeDelta time) { return model(time) + number * 7ms; });
      }
      harness.world.RunFor(14s);
      EXPECT_TRUE(ListStamps(listener.outputs) == harness.sent_stamps);
      EXPECT_LE(listener.outputs.back().time - listener.outputs.front().time,
                kPacketCount * kAudioPacketDuration + max_jitter + 20ms);
      EXPECT_GE(std::ranges::count_if(listener.outputs,
                                      [](const MixOutput& output) {
                                        return ReadSpeechStamps(output.packet->payload).size() >= 3;
                                      }),
                kPacketCount * 97 / 100);
      EXPECT_LE(listener.max_delay, packet_duration + max_jitter + 60ms);
    }
  }
}

TEST(AudioMixerTest, KeepsStalledSpeechBesideOpenMicrophones) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 1000, 20, [](TimeDelta time) {
    const TimeDelta phase = time % 1700ms;
    return phase < 1500ms ? time : time - phase + 1699ms + phase / 2000;
  });
  const std::vector<SpeechStamp> expected_stamps = harness.sent_stamps;
  for (const int number : {2, 3, 4}) harness.ScheduleTurn(number, number * 3ms, 1000, 64);
  harness.world.RunFor(21s);
  std::vector<SpeechStamp> actual_stamps = ListStamps(listener.outputs);
  std::erase_if(actual_stamps,
                [](const SpeechStamp& stamp) { return stamp.participant_id != ParticipantId{1}; });
  EXPECT_TRUE(actual_stamps == expected_stamps);
  EXPECT_LE(listener.outputs.back().time - harness.origin, 20'200ms);
  EXPECT_EQ(harness.CountEncodedPackets(), 0);
}

TEST(AudioMixerTest, FollowsClocksThatDriftApart) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 1500, 20, [](TimeDelta time) { return time * 101 / 100; });
  harness.ScheduleTurn(2, 5ms, 1500, 20, [](TimeDelta time) { return time * 99 / 100; });
  harness.world.RunFor(31s);
  EXPECT_TRUE(ListStamps(listener.outputs) == harness.sent_stamps);
  EXPECT_LE(listener.max_delay, 80ms);
}

TEST(AudioMixerTest, BoundsAndThenRemovesTheDelayOfLongStall) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  harness.ScheduleTurn(1, 0ms, 1000, 20,
                       [](TimeDelta time) { return time >= 1s && time < 3s ? 2998ms + time / 2000 : time; });
  harness.world.RunFor(21s);
  EXPECT_LE(listener.max_delay, 1s);
  EXPECT_EQ(ListStamps(listener.outputs).size() + harness.counters.GetCounter("audio_mix_packets_dropped"),
            1000);
  EXPECT_LE(listener.outputs.back().time - listener.outputs.back().arrival_time, 20ms);
}

TEST(AudioMixerTest, DiscardsTheBacklogOfOneSpeaker) {
  MixerHarness harness;
  const MixerHarness::Listener& listener = harness.AddListener(9);
  for (const int speaker_number : {1, 2})
    harness.ScheduleTurn(speaker_number, 0ms, 40, 20, [](TimeDelta time) { return 800ms + time / 2000; });
  harness.world.RunFor(990ms);
  harness.GetMixer().DiscardBuffers([](ParticipantId id, const JitterBuffer& buffer) {
    return id == ParticipantId{1} && buffer.HasBacklog();
  });
  harness.world.RunFor(2s);
  const std::vector<SpeechStamp> stamps = ListStamps(listener.outputs);
  EXPECT_EQ(std::ranges::count(stamps, ParticipantId{1}, &SpeechStamp::participant_id), 10);
  EXPECT_EQ(std::ranges::count(stamps, ParticipantId{2}, &SpeechStamp::participant_id), 40);
}

RC_GTEST_PROP(AudioMixerTest, DeliversEachPacketOfAlternatingSpeakersOnce, ()) {
  MixerHarness harness;
  std::map<uint64_t, MixerHarness::Listener*> listeners;
  for (const int number : {1, 2, 9}) listeners[number] = &harness.AddListener(number);
  TimeDelta time = 100ms;
  int speaker_number = 0;
  for (int turn = 0; turn < 6; ++turn) {
    speaker_number = *rc::gen::distinctFrom(rc::gen::inRange(1, 6), speaker_number);
    time += *rc::gen::inRange(-80, 80) * 1ms;
    harness.ScheduleTurn(speaker_number, time, 15);
    time += 300ms;
  }
  harness.world.RunFor(5s);
  for (const auto& [number, listener] : listeners) {
    std::vector<SpeechStamp> expected_stamps = harness.sent_stamps;
    std::erase_if(expected_stamps, [id = ParticipantId{number}](const SpeechStamp& stamp) {
      return stamp.participant_id == id;
    });
    RC_ASSERT(ListStamps(listener->outputs) == expected_stamps);
    RC_ASSERT(listener->max_delay <= 80ms);
  }
}

}  // namespace
}  // namespace ronde
