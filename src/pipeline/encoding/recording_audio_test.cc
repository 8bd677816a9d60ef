#include "pipeline/encoding/recording_audio.h"

#include <gmock/gmock.h>

#include "pipeline/encoding/encoding_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// A microphone on node 1, whose clock is unrelated to that of the recording's writer on node 0.
class RecordingAudioTest : public testing::Test {
 protected:
  RecordingAudioTest() {
    request.recording_id = "call-1";
    request.audio_locations = {publication->GetLocation()};
    RunFor(500ms);
  }

  // Refreshes the rendition as a controller does.
  void RunFor(TimeDelta duration) {
    const Timestamp end_time = cluster.world.GetNow() + duration;
    while (cluster.world.GetNow() < end_time) {
      cluster.StartRendition(0, request);
      cluster.world.RunFor(std::clamp<TimeDelta>(end_time - cluster.world.GetNow(), 0s, 1s));
    }
  }

  // One packet is sent per `interval`, and none before `earliest_arrival`. Times count from `origin`.
  void ScheduleSpeech(TimeDelta start_time, TimeDelta end_time, TimeDelta interval = 20ms,
                      TimeDelta earliest_arrival = 0s) {
    for (int index = 0; start_time + index * interval < end_time; ++index) {
      auto packet = std::make_shared<Frame>(Frame{.codec = Codec::kOpus,
                                                  .epoch = Epoch{1},
                                                  .participant_id = ParticipantId{7},
                                                  .position = {1, capture_origin + start_time + index * 20ms},
                                                  .audio_level = 20,
                                                  .payload = {0xf8, 0xff, 0xfe}});
      packet->sequence = send_times.size();
      send_times.push_back(start_time + index * interval);
      cluster.nodes.GetNode(1).host.ScheduleTask(origin + std::max(earliest_arrival, send_times.back()),
                                                 [this, packet] { publication->SendFrame(packet); });
    }
  }

  // Returns how far each packet is from the composite frames of the moment at which it was sent.
  std::vector<int64_t> MeasureOffsetsMs(uint64_t max_merged_count = 0) {
    EXPECT_LE(cluster.nodes.GetNode(0).counters.GetCounter("audio_mix_packets_merged"), max_merged_count);
    const TestRecording& recording = cluster.recordings.at(0);
    EXPECT_EQ(
        recording.audio.size() + cluster.nodes.GetNode(0).counters.GetCounter("audio_mix_packets_merged"),
        send_times.size());
    std::vector<int64_t> offsets_ms;
    offsets_ms.reserve(recording.audio.size());
    CaptureTime end_time;
    for (const auto& [time, packet] : recording.audio) {
      // A segment has room for one packet at a time.
      EXPECT_GE(time, std::exchange(end_time, time + kAudioPacketDuration));
      offsets_ms.push_back(std::abs((time - composite_origin - send_times.at(packet->sequence)) / 1ms));
    }
    return offsets_ms;
  }

  // The last packet, which may be merged with its predecessor, starts before the last frame ends.
  void ExpectCompleteEnd() {
    const TestRecording& recording = cluster.recordings.at(0);
    EXPECT_GE(recording.audio.back().second->sequence + 2, send_times.size());
    EXPECT_LT(recording.audio.back().first, recording.frames.back()->position.capture_time + 33ms);
  }

  void InterruptWriter(TimeDelta duration) {
    ASSERT_TRUE(cluster.CallNode(0, StopRenditionRequest{request.call_id, request.key}));
    cluster.world.RunFor(duration);
  }

  // Covers the recordings of all writers.
  void ExpectEachPacketOnceAndOnTime() {
    std::vector<int> counts(send_times.size());
    for (const TestRecording& recording : cluster.recordings) {
      for (const auto& [time, packet] : recording.audio) {
        ++counts.at(packet->sequence);
        ASSERT_LE(std::abs((time - composite_origin - send_times[packet->sequence]) / 1ms), 25)
            << "sequence=" << packet->sequence;
      }
    }
    EXPECT_THAT(counts, testing::Each(1));
  }

  EncodingCluster cluster{2};
  const Timestamp origin = cluster.world.GetNow();
  const CaptureTime composite_origin{cluster.nodes.GetNode(0).host.GetWallTime().time_since_epoch()};
  const std::unique_ptr<Publication> publication = cluster.routers[1].Publish(StreamId{77}, Epoch{1}, {});
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  CaptureTime capture_origin{5h};
  std::vector<TimeDelta> send_times;
};

TEST_F(RecordingAudioTest, KeepsTheLengthOfDtxSilence) {
  ScheduleSpeech(1s, 11s);
  ScheduleSpeech(41s, 51s);
  RunFor(52s);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(5)));
}

TEST_F(RecordingAudioTest, AlignsWithVideoThatStartsLater) {
  ScheduleSpeech(1s, 30s);
  RunFor(20s);
  cluster.AddBrowser(1);
  request.tiles = cluster.CreateCompositeRequest().tiles;
  RunFor(11s);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(5)));
  const Frame& frame = *cluster.recordings[0].frames.back();
  const TileStamp tile = ReadFrameStamp(frame.codec, frame.payload)->tiles.at(0);
  EXPECT_LE(std::chrono::abs(frame.position.capture_time - composite_origin -
                             (Timestamp(tile.capture_time) - origin)),
            40ms);
}

TEST_F(RecordingAudioTest, FollowsSenderClockThatDrifts) {
  ScheduleSpeech(1s, 31s, 20'200us);
  ScheduleSpeech(40s, 70s, 19'800us);
  RunFor(71s);
  // The fast clock gains 15 packets.
  EXPECT_THAT(MeasureOffsetsMs(/*max_merged_count=*/15), testing::Each(testing::Le(45)));
}

TEST_F(RecordingAudioTest, RecoversFromLateFirstPacket) {
  ScheduleSpeech(1s, 7s, 20ms, 1400ms);
  RunFor(8s);
  const std::vector<int64_t> offsets_ms = MeasureOffsetsMs(/*max_merged_count=*/20);
  EXPECT_THAT(offsets_ms, testing::Each(testing::Le(400)));
  EXPECT_LE(*std::max_element(offsets_ms.begin() + 20, offsets_ms.end()), 25);
  EXPECT_THAT(std::vector(offsets_ms.end() - 100, offsets_ms.end()), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, WritesStalledSpeechAtItsOwnTimeAsSoonAsItArrives) {
  ScheduleSpeech(1s, 2s);
  ScheduleSpeech(2s, 6s, 20ms, 6s);
  RunFor(origin + 6020ms - cluster.world.GetNow());
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, WritesStalledSpeechAtItsOwnTimeWhileItCatchesUpSlowly) {
  ScheduleSpeech(1s, 2s);
  for (TimeDelta time = 2s; time < 12s; time += 20ms) ScheduleSpeech(time, time + 20ms, 20ms, 4s + time / 2);
  RunFor(13s);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, WritesSpeechAtItsOwnTimeAfterAStallThatEndsInTwoSteps) {
  TimeDelta time = 1s;
  for (const TimeDelta first_duration : {20ms, 80ms, 160ms, 180ms}) {
    for (const TimeDelta step_interval : {190ms, 300ms, 1500ms}) {
      ScheduleSpeech(time, time + 1s);
      ScheduleSpeech(time + 1s, time + 1s + first_duration, 20ms, time + 4s);
      ScheduleSpeech(time + 1s + first_duration, time + 6s, 20ms, time + 4s + step_interval);
      time += 7s;
    }
  }
  RunFor(time);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, KeepsTheTimeOfShortSpeechAfterPausedRtpClock) {
  ScheduleSpeech(1s, 2s);
  capture_origin -= 3s;
  ScheduleSpeech(5s, 5080ms);
  ScheduleSpeech(5500ms, 5520ms);
  RunFor(8s);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, DoesNotTakePausedRtpClockForStall) {
  ScheduleSpeech(1s, 2s);
  capture_origin -= 3s;
  ScheduleSpeech(5s, 7s);
  RunFor(8s);
  EXPECT_THAT(MeasureOffsetsMs(), testing::Each(testing::Le(25)));
}

TEST_F(RecordingAudioTest, StopKeepsSpeechThatFollowedALastingDelay) {
  for (TimeDelta time = 1s; time < 7s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 6s));
  RunFor(6600ms);
  ExpectKnownIssue("AUDIO-3",
                   cluster.recordings.at(0).audio.back().second->sequence + 2 >= send_times.size());
  cluster.recordings.at(0).on_finish();
  ExpectCompleteEnd();
}

TEST_F(RecordingAudioTest, SuccessorSavesTheBacklogOfAWriterThatIsCutOff) {
  for (TimeDelta time = 1s; time < 9s; time += 20ms)
    ScheduleSpeech(time, time + 20ms, 20ms, std::min<TimeDelta>(time + 2s, 6s));
  RunFor(origin + 9100ms - cluster.world.GetNow());
  const auto set_blocked = [&](bool is_blocked) {
    cluster.world.GetNetwork().SetBlocked(cluster.nodes.GetNode(0).host, cluster.nodes.GetNode(1).host,
                                          is_blocked);
  };
  set_blocked(true);
  const uint32_t last_sequence = cluster.recordings.at(0).audio.back().second->sequence;
  ASSERT_LT(last_sequence + 50, send_times.size());
  InterruptWriter(3s);
  set_blocked(false);
  RunFor(3s);
  const auto& packets = cluster.recordings.at(1).audio;
  ASSERT_FALSE(packets.empty());
  EXPECT_NEAR(packets.front().second->sequence, last_sequence, 2);
  EXPECT_EQ(packets.front().second->sequence + packets.size(), send_times.size());
  EXPECT_LE(std::chrono::abs(packets.back().first - composite_origin - send_times.back()), 25ms);
}

TEST_F(RecordingAudioTest, KeepsStalledSpeechThatArrivesBetweenTwoWriters) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(600ms);
  RunFor(1s);
  ExpectEachPacketOnceAndOnTime();
}

TEST_F(RecordingAudioTest, KeepsStalledSpeechThatCatchesUpAcrossTwoWriters) {
  ScheduleSpeech(1s, 2s);
  for (TimeDelta time = 2s; time < 10s; time += 20ms) ScheduleSpeech(time, time + 20ms, 20ms, 4s + time / 2);
  RunFor(5s);
  InterruptWriter(600ms);
  RunFor(5s);
  ExpectEachPacketOnceAndOnTime();
}

TEST_F(RecordingAudioTest, KeepsTheTimeOfStalledSpeechThatEndedBeforeItArrivedBetweenTwoWriters) {
  ScheduleSpeech(1s, 2s);
  ScheduleSpeech(2s, 3s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(1min);
  RunFor(1s);
  ExpectEachPacketOnceAndOnTime();
}

TEST_F(RecordingAudioTest, SuccessorsRepeatNoStalledSpeech) {
  ScheduleSpeech(1s, 3s, 20ms, 3s);
  ScheduleSpeech(3s, 4s, 20ms, 4s);
  RunFor(3300ms);
  for (int count = 0; count < 2; ++count) {
    InterruptWriter(600ms);
    RunFor(400ms);
  }
  ExpectEachPacketOnceAndOnTime();
}

TEST_F(RecordingAudioTest, SuccessorRepeatsNoBacklogOfSpeakerWhoRejoins) {
  for (const TimeDelta stop_delay : {100ms, 5000ms, 15000ms}) {
    const TimeDelta start_time = cluster.world.GetNow() - origin + 1s;
    for (TimeDelta time = start_time; time < start_time + 6s; time += 20ms)
      ScheduleSpeech(time, time + 20ms, 20ms, std::min(time + 2s, start_time + 5s));
    RunFor(7s);
    request.audio_locations.clear();
    RunFor(stop_delay);
    InterruptWriter(3s);
    request.audio_locations = {publication->GetLocation()};
    RunFor(2s);
    EXPECT_EQ(cluster.recordings.back().audio.size(), 0) << "stop_delay_ms=" << stop_delay / 1ms;
  }
}

TEST_F(RecordingAudioTest, NextRecordingHasNoStalledSpeechFromBeforeItsStart) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(600ms);
  request.recording_id = "call-2";
  RunFor(1s);
  EXPECT_THAT(cluster.recordings.at(1).audio, testing::IsEmpty());
}

TEST_F(RecordingAudioTest, KeepsStalledSpeechOfSpeakerWhoLeavesBetweenTwoWriters) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(600ms);
  request.audio_locations.clear();
  RunFor(1s);
  ExpectEachPacketOnceAndOnTime();
  RunFor(1s);
  InterruptWriter(600ms);
  RunFor(3s);
  ExpectEachPacketOnceAndOnTime();
}

TEST_F(RecordingAudioTest, NextRecordingHasNoStalledSpeechOfSpeakerWhoHasLeft) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(600ms);
  request.recording_id = "call-2";
  request.audio_locations.clear();
  RunFor(3s);
  EXPECT_THAT(cluster.recordings.at(1).audio, testing::IsEmpty());
}

TEST_F(RecordingAudioTest, KeepsStalledSpeechOfEdgeThatFailsBetweenTwoWriters) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(4200ms);
  InterruptWriter(600ms);
  cluster.nodes.RevokeNode(1);
  request.audio_locations.clear();
  RunFor(3s);
  ExpectKnownIssue("AUDIO-4", !cluster.recordings.at(1).audio.empty());
}

TEST_F(RecordingAudioTest, SpeechKeepsTheWriterRunningWithoutAController) {
  ScheduleSpeech(1s, 20s);
  cluster.world.RunFor(18s);
  EXPECT_EQ(cluster.hosts[0].ListRenditions().size(), 1);
}

TEST_F(RecordingAudioTest, StopKeepsSpeechThatFollowedAStall) {
  ScheduleSpeech(1s, 7s, 20ms, 4s);
  RunFor(7s);
  request.recording_id.reset();
  RunFor(5s);
  ExpectCompleteEnd();
}

TEST_F(RecordingAudioTest, EndOfCompositeKeepsSpeechThatFollowedAStall) {
  ScheduleSpeech(1s, 7s, 20ms, 4s);
  RunFor(7s);
  ASSERT_TRUE(cluster.CallNode(0, StopRenditionRequest{request.call_id, request.key}));
  ExpectCompleteEnd();
}

TEST_F(RecordingAudioTest, StopThatReachesTheWriterFirstKeepsSpeechThatFollowedAStall) {
  ScheduleSpeech(1s, 7s, 20ms, 4s);
  RunFor(7s);
  cluster.recordings.at(0).on_finish();
  ExpectCompleteEnd();
}

TEST_F(RecordingAudioTest, NextRecordingHasNoBacklogOfThePreviousOne) {
  ScheduleSpeech(1s, 7s, 20ms, 4s);
  const size_t first_sequence = send_times.size();
  ScheduleSpeech(8s, 9s);
  RunFor(7s);
  request.recording_id = "call-2";
  RunFor(5s);
  const TestRecording& recording = cluster.recordings.at(1);
  ASSERT_EQ(recording.audio.size(), 50);
  EXPECT_EQ(recording.audio.front().second->sequence, first_sequence);
  EXPECT_LE(std::chrono::abs(recording.audio.front().first - composite_origin - 8s), 25ms);
}

TEST_F(RecordingAudioTest, HasNoSpeechAfterItsSourceWasMuted) {
  ScheduleSpeech(1s, 5s, 20ms, 4s);
  RunFor(4500ms);
  request.audio_locations.clear();
  RunFor(6s);
  EXPECT_LT(cluster.recordings.at(0).audio.back().first - composite_origin, 5200ms);
}

TEST_F(RecordingAudioTest, HandoverRepeatsNoPacket) {
  // The successor mixes while it waits for this tile.
  cluster.AddBrowser(1).delay = 100ms;
  request.tiles = cluster.CreateCompositeRequest().tiles;
  ScheduleSpeech(1s, 9s, 20ms, 2s);
  RunFor(3s);
  request.predecessor = cluster.StartRendition(0, request);
  cluster.StartRendition(1, request);
  cluster.world.RunFor(2s);
  const TestRecording& successor = cluster.recordings.at(1);
  const auto first_packet =
      std::ranges::lower_bound(successor.audio, successor.frames.at(0)->position.capture_time - 120ms, {},
                               &std::pair<CaptureTime, FramePointer>::first);
  ASSERT_NE(first_packet, successor.audio.end());
  const auto last_sequence = cluster.recordings.at(0).audio.back().second->sequence;
  EXPECT_GT(first_packet->second->sequence, last_sequence);
  for (const FramePointer& packet : successor.late_audio) EXPECT_GT(packet->sequence, last_sequence);
}

TEST_F(RecordingAudioTest, WriterHasSpeechThatArrivedASecondAgo) {
  ScheduleSpeech(1s, 5s, 20ms, 5s);
  RunFor(5500ms);
  // A crash loses what the writer has not got.
  EXPECT_GE(cluster.recordings.at(0).audio.back().second->sequence + 2, send_times.size());
}

}  // namespace
}  // namespace ronde
