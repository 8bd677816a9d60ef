#include "recording/model/track_assembler.h"

#include <gmock/gmock.h>

#include "pipeline/audio/audio_codec.h"

namespace ronde {
namespace {

using testing::Each;
using testing::Le;

// One microphone, whose clock is unrelated to the recording's. A packet's payload is its index.
class TrackAssemblerTest : public testing::Test {
 protected:
  // One packet is sent per `interval`, and none arrives before `earliest_arrival`.
  void ScheduleSpeech(TimeDelta start_time, TimeDelta end_time, TimeDelta interval = 20ms,
                      TimeDelta earliest_arrival = 0s) {
    for (int index = 0; start_time + index * interval < end_time; ++index) {
      Frame packet{.position = {1, capture_origin + start_time + index * 20ms},
                   .audio_level = audio_level,
                   .sync_delay = sync_delay};
      AppendBigEndian<uint32_t>(packet.payload, send_times.size());
      send_times.push_back(start_time + index * interval);
      arrivals.emplace(std::max(earliest_arrival, send_times.back()),
                       std::make_shared<Frame>(std::move(packet)));
    }
  }

  // Returns how far each saved packet is from the time at which it was sent.
  std::vector<int64_t> MeasureOffsetsMs(TimeDelta stop_time, size_t max_dropped_count = 0,
                                        bool is_selected = true) {
    TrackAssembler assembler;
    std::vector<int64_t> offsets_ms;
    CaptureTime end_time;
    CaptureTime segment_start_time;
    size_t overlap_count = 0;
    for (TimeDelta now = 0s; now < stop_time;) {
      now = std::min<TimeDelta>(now + 490ms, stop_time);
      for (; !arrivals.empty() && arrivals.begin()->first <= now; arrivals.erase(arrivals.begin()))
        assembler.AddPacket("a", arrivals.begin()->second, is_selected, kOrigin + arrivals.begin()->first);
      std::vector<std::string> identities;
      const Segment segment =
          assembler.CutSegment(kOrigin + min_time, kOrigin + now, now == stop_time, identities);
      SpeechTracks tracks = *DecodeTrackSegment(segment.data);
      for (const SpeechPacket& packet : tracks["a"]) {
        const CaptureTime previous_end_time = std::exchange(end_time, packet.time + kAudioPacketDuration);
        EXPECT_GE(end_time, previous_end_time);
        overlap_count += packet.time < previous_end_time ? 1 : 0;
        EXPECT_GE(packet.time, segment.info.start_time);
        EXPECT_LE(end_time, segment.info.end_time);
        early_packet_count += packet.time + kAudioPacketDuration < segment_start_time ? 1 : 0;
        const TimeDelta send_time = send_times.at(LoadBigEndian<uint32_t>(packet.payload.data()));
        offsets_ms.push_back(std::abs((packet.time - kOrigin - send_time) / 1ms));
      }
      segment_start_time = segment.info.start_time;
    }
    EXPECT_LE(overlap_count, max_overlap_count);
    EXPECT_GE(offsets_ms.size() + max_dropped_count, send_times.size());
    return offsets_ms;
  }

  static constexpr CaptureTime kOrigin{1'799'360'000s};
  CaptureTime capture_origin{5h};
  uint8_t audio_level = 20;
  TimeDelta sync_delay{};
  TimeDelta min_time{};
  size_t max_overlap_count = 0;  // Of the packets that have their predecessor's time.
  std::vector<TimeDelta> send_times;
  std::multimap<TimeDelta, FramePointer> arrivals;
  // Those that precede the start time of an earlier segment.
  size_t early_packet_count = 0;
};

TEST_F(TrackAssemblerTest, KeepsTheLengthOfDtxSilence) {
  ScheduleSpeech(1s, 11s);
  ScheduleSpeech(41s, 51s);
  EXPECT_THAT(MeasureOffsetsMs(52s), Each(0));
}

TEST_F(TrackAssemblerTest, FollowsSenderClockThatDrifts) {
  ScheduleSpeech(1s, 31s, 20'200us);
  ScheduleSpeech(40s, 70s, 19'800us);
  // The fast clock gains 15 packets.
  max_overlap_count = 15;
  EXPECT_THAT(MeasureOffsetsMs(71s), Each(Le(45)));
}

TEST_F(TrackAssemblerTest, KeepsTheSpeechOfASenderThatIsFasterThanRealTime) {
  ScheduleSpeech(1s, 21s, 12ms);
  max_overlap_count = 10;
  EXPECT_LE(MeasureOffsetsMs(22s).front(), 20);
}

TEST_F(TrackAssemblerTest, IgnoresJitter) {
  for (TimeDelta time = 1s; time < 20s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms,
                   std::chrono::ceil<std::chrono::duration<int, std::ratio<2, 5>>>(time));
  EXPECT_THAT(MeasureOffsetsMs(21s), Each(0));
}

TEST_F(TrackAssemblerTest, RecoversFromLateFirstPacket) {
  ScheduleSpeech(1s, 7s, 20ms, 1400ms);
  EXPECT_THAT(MeasureOffsetsMs(8s), Each(0));
}

TEST_F(TrackAssemblerTest, PlacesStalledSpeechAtItsOwnTimeAndAnnouncesIt) {
  ScheduleSpeech(1s, 2s);
  ScheduleSpeech(2s, 6s, 20ms, 6s);
  EXPECT_THAT(MeasureOffsetsMs(6020ms), Each(0));
  EXPECT_EQ(early_packet_count, 0);
}

TEST_F(TrackAssemblerTest, PlacesStalledSpeechThatCatchesUpSlowly) {
  ScheduleSpeech(1s, 2s);
  for (TimeDelta time = 2s; time < 12s; time += 20ms) ScheduleSpeech(time, time + 20ms, 20ms, 4s + time / 2);
  EXPECT_THAT(MeasureOffsetsMs(13s), Each(0));
  EXPECT_EQ(early_packet_count, 0);
}

TEST_F(TrackAssemblerTest, PlacesSpeechAfterAStallThatEndsInTwoSteps) {
  TimeDelta time = 1s;
  for (const TimeDelta first_duration : {20ms, 80ms, 160ms, 180ms}) {
    for (const TimeDelta step_interval : {190ms, 300ms, 1500ms}) {
      ScheduleSpeech(time, time + 1s);
      ScheduleSpeech(time + 1s, time + 1s + first_duration, 20ms, time + 4s);
      ScheduleSpeech(time + 1s + first_duration, time + 6s, 20ms, time + 4s + step_interval);
      time += 7s;
    }
  }
  EXPECT_THAT(MeasureOffsetsMs(time), Each(0));
}

TEST_F(TrackAssemblerTest, PlacesSpeechThatHadALastingDelayAtItsOwnTime) {
  ScheduleSpeech(0s, 1s);
  for (TimeDelta time = 1s; time < 7s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 6s));
  EXPECT_THAT(MeasureOffsetsMs(7s), Each(0));
}

TEST_F(TrackAssemblerTest, StopKeepsTheBacklogOfASpeakerWhoWasDelayedFromTheStart) {
  for (TimeDelta time = 1s; time < 7s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 6s));
  EXPECT_THAT(MeasureOffsetsMs(7s), Each(Le(2000)));
}

TEST_F(TrackAssemblerTest, RemovesTheBacklogOfSoundWithoutAPause) {
  for (TimeDelta time = 0s; time < 80s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 1s, 10s));
  max_overlap_count = 50;
  EXPECT_LE(MeasureOffsetsMs(80s).back(), 40);
}

TEST_F(TrackAssemblerTest, RemovesTheBacklogOfALongDelayInPauses) {
  for (TimeDelta time = 0s; time < 30s; time += 20ms) {
    audio_level = time % 1s < 700ms ? 20 : 70;
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 20s));
  }
  const std::vector<int64_t> offsets_ms = MeasureOffsetsMs(30s, /*max_dropped_count=*/100);
  EXPECT_THAT(std::vector(offsets_ms.end() - 100, offsets_ms.end()), Each(Le(25)));
}

TEST_F(TrackAssemblerTest, KeepsTheTimeOfShortSpeechAfterPausedRtpClock) {
  ScheduleSpeech(1s, 2s);
  capture_origin -= 3s;
  ScheduleSpeech(5s, 5080ms);
  ScheduleSpeech(5500ms, 5520ms);
  EXPECT_THAT(MeasureOffsetsMs(8s), Each(0));
}

TEST_F(TrackAssemblerTest, DoesNotTakePausedRtpClockForStall) {
  ScheduleSpeech(1s, 2s);
  capture_origin -= 3s;
  ScheduleSpeech(5s, 17s);
  EXPECT_THAT(MeasureOffsetsMs(18s), Each(0));
}

TEST_F(TrackAssemblerTest, AppliesADelayForLipSyncWithoutAHoleInSpeech) {
  ScheduleSpeech(1s, 2s);
  sync_delay = 300ms;
  ScheduleSpeech(2s, 4s);
  ScheduleSpeech(5s, 6s);
  const std::vector<int64_t> offsets_ms = MeasureOffsetsMs(7s);
  for (size_t index = 1; index < 150; ++index) EXPECT_LE(offsets_ms[index] - offsets_ms[index - 1], 20);
  EXPECT_THAT(std::span(offsets_ms).subspan(150), Each(300));
}

TEST_F(TrackAssemblerTest, PlacesAStallThatTheEndOfTheLedgerInterrupts) {
  ScheduleSpeech(1s, 2s);
  ScheduleSpeech(2s, 2100ms, 20ms, 2500ms);
  EXPECT_THAT(MeasureOffsetsMs(2510ms), Each(0));
}

TEST_F(TrackAssemblerTest, FollowsRtpClockThatStepsForward) {
  ScheduleSpeech(1s, 8s);
  capture_origin += 3s;
  ScheduleSpeech(8s, 10s);
  EXPECT_THAT(MeasureOffsetsMs(11s), Each(0));
}

TEST_F(TrackAssemblerTest, OmitsStalledSpeechFromBeforeTheStart) {
  min_time = 3s;
  ScheduleSpeech(1s, 6s, 20ms, 5s);
  EXPECT_EQ(MeasureOffsetsMs(7s, /*max_dropped_count=*/100), std::vector<int64_t>(150));
}

TEST_F(TrackAssemblerTest, KeepsOnlyTheSpeechOfAMicrophoneThatNobodyHears) {
  ScheduleSpeech(1s, 2s);
  audio_level = 70;
  ScheduleSpeech(2s, 4s);
  EXPECT_EQ(MeasureOffsetsMs(5s, /*max_dropped_count=*/100, /*is_selected=*/false).size(), 50 + 15);
}

TEST_F(TrackAssemblerTest, FollowsAShiftOfTheTimelineOnlyInAPause) {
  ScheduleSpeech(0s, 20s);
  ScheduleSpeech(21s, 22s);
  TrackAssembler assembler;
  TimeDelta shift{};
  std::vector<CaptureTime> times;
  for (const auto& [time, packet] : arrivals) {
    assembler.AddPacket("a", packet, /*is_selected=*/true, kOrigin + time + shift);
    if (time % 4s == 2s) {
      shift -= 20ms;
      assembler.ShiftTimeline(-20ms);
    }
    std::vector<std::string> identities;
    const Segment segment = assembler.CutSegment(kOrigin, kOrigin + time + shift, false, identities);
    SpeechTracks tracks = *DecodeTrackSegment(segment.data);
    for (const auto& saved_packet : tracks["a"]) times.push_back(saved_packet.time);
  }
  ASSERT_EQ(times.size(), arrivals.size());
  EXPECT_EQ(times[999], kOrigin + 19980ms);
  EXPECT_EQ(times[1000], kOrigin + 21s - 100ms);
}

TEST_F(TrackAssemblerTest, KeepsTheSpeechOfASenderThatIsSlightlyFasterThanRealTime) {
  for (const TimeDelta interval : {18'900us, 18'375us, 17'400us, 16'000us}) {
    send_times.clear();
    ScheduleSpeech(1s, 46s, interval);
    // Only those that exceed real time share a time.
    max_overlap_count = send_times.size() - 45s / 20ms;
    EXPECT_THAT(MeasureOffsetsMs(46s), Each(Le(60))) << "interval_us=" << interval.count();
  }
}

TEST_F(TrackAssemblerTest, PlacesTheSpeechOfASlowlyDrainingQueueAtItsSendTime) {
  for (TimeDelta time = 1s; time < 26s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, time + 2s - (time - 1s) / 5);
  EXPECT_THAT(MeasureOffsetsMs(27s), Each(Le(20)));
}

TEST_F(TrackAssemblerTest, KeepsTheBacklogOfASenderThatIsNoLongerFast) {
  ScheduleSpeech(1s, 28s, 18ms);
  capture_origin += 3s;
  ScheduleSpeech(28s, 40s);
  // A delay of 2 s lasts for 8 s, and ends in a burst.
  for (TimeDelta time = 40s; time < 60s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 50s));
  max_overlap_count = 3s / 20ms;
  EXPECT_EQ(MeasureOffsetsMs(63s).size(), send_times.size());
}

TEST_F(TrackAssemblerTest, LimitsTheSizeOfASegmentAndMarksWhatTheLastOneOmits) {
  TrackAssembler assembler;
  for (TimeDelta time = 0s; time < 10s; time += 20ms) {
    for (uint32_t generation = 1; generation <= 20; ++generation) {
      const Frame packet{
          .position = {generation, CaptureTime(time)}, .audio_level = 20, .payload = Bytes(992)};
      assembler.AddPacket("a", std::make_shared<Frame>(packet), /*is_selected=*/true, kOrigin + time);
    }
  }
  for (const bool is_last : {false, true}) {
    std::vector<std::string> identities;
    const Segment segment = assembler.CutSegment(kOrigin, kOrigin + 10s, is_last, identities);
    EXPECT_EQ(segment.info.frame_count, 4096);
    EXPECT_LE(segment.data.size(), 4 << 20);
    EXPECT_EQ(segment.info.start_time, kOrigin);
    EXPECT_EQ(segment.info.follows_dropped_frames, is_last);
  }
}

// Packets 50 to 52 are lost. Only the last has a loss packet, as after a long loss.
TEST_F(TrackAssemblerTest, SavesLatePacketsAtTheirTimeOrMarksThem) {
  for (const int delay_count : {1, 12, 40}) {
    TrackAssembler assembler;
    std::vector<SpeechPacket> packets;
    bool is_marked = false;
    const auto add_packet = [&](int index, int now_index, bool is_lost) {
      const Bytes payload{0xf8, static_cast<uint8_t>(index)};
      const Frame packet{.position = {1, CaptureTime(index * 20ms)},
                         .audio_level = 20,
                         .payload = is_lost ? CreateLossPacket(payload, /*is_adjacent=*/false) : payload};
      assembler.AddPacket("a", std::make_shared<Frame>(packet), /*is_selected=*/true,
                          kOrigin + now_index * 20ms);
    };
    for (int index = 0; index < 100; ++index) {
      if (index == 53) add_packet(52, index, /*is_lost=*/true);
      if (index < 50 || index > 52) add_packet(index, index, /*is_lost=*/false);
      if (index == 52 + delay_count) {
        for (const int late_index : {51, 52, 50}) add_packet(late_index, index, /*is_lost=*/false);
      }
      std::vector<std::string> identities;
      const Segment segment = assembler.CutSegment(kOrigin, kOrigin + index * 20ms, index == 99, identities);
      is_marked |= segment.info.follows_dropped_frames;
      SpeechTracks tracks = *DecodeTrackSegment(segment.data);
      std::ranges::move(tracks["a"], std::back_inserter(packets));
    }
    ASSERT_EQ(is_marked, delay_count == 40);
    if (is_marked) continue;
    ASSERT_EQ(packets.size(), 100);
    for (uint8_t index = 0; index < 100; ++index) {
      EXPECT_EQ(packets[index].payload, Bytes({0xf8, index}));
      EXPECT_EQ(packets[index].time, kOrigin + index * 20ms);
    }
  }
}

}  // namespace
}  // namespace ronde
