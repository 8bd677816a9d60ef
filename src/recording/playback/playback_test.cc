#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <complex>
#include <filesystem>
#include <fstream>
#include <numbers>

#include "media/model/rendition.h"
#include "media/stamp/synthetic_video_stream.h"
#include "pipeline/audio/audio_codec.h"
#include "platform/files.h"
#include "recording/model/segment_assembler.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/playlist.h"
#include "recording/playback/restorable_segment.h"
#include "testing/command_output.h"
#include "testing/known_issue.h"
#include "testing/premixed_segment.h"

namespace ronde {
namespace {

// Not a multiple of the audio packet duration.
constexpr CaptureTime kStartTime(1'799'360'001'007'123us);
constexpr TimeDelta kFrameInterval = 33'334us;

// As release 0.2.1, records 50 s of jittered frames, with speech in the first and the last 10 s, and no video
// from 20 s to 26 s.
std::vector<Segment> RecordCall() {
  SyntheticVideoStream video(Codec::kH264, kMainComposite.GetFormat(), 1);
  const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
  SegmentAssembler assembler;
  TimeDelta audio_time{};
  TimedPackets mix;
  for (int frame_index = 0; frame_index < 1500; ++frame_index) {
    const TimeDelta time = frame_index * kFrameInterval + (frame_index % 7 == 3 ? 30ms : 0ms);
    // The audio arrives 60 ms after the video of the same time.
    for (; audio_time + 60ms <= time; audio_time += kAudioPacketDuration) {
      const bool is_speech = audio_time < 10s || audio_time >= 40s;
      const Samples samples = GenerateTone(400, is_speech ? 10 : kSilentAudioLevel, 48'000);
      const Bytes payload = encoder->EncodePacket(samples);
      if (is_speech) mix[kStartTime + audio_time] = payload;
    }
    if (frame_index >= 600 && frame_index < 780) continue;
    auto frame =
        std::make_shared<Frame>(video.GenerateFrame({.source = kCompositeSource}, frame_index % 60 == 0));
    frame->position.capture_time = kStartTime + time;
    std::ignore = assembler.AddFrame(frame);
  }
  assembler.FlushSegment();
  std::vector<Segment> segments;
  for (; assembler.GetOldestSegment(); assembler.RemoveOldestSegment())
    segments.push_back(*assembler.GetOldestSegment());
  AddPremixedAudio(mix, {}, segments);
  return segments;
}

void WriteMp4File(const std::vector<Segment>& segments, const std::string& path) {
  RecordingTimeline timeline;
  for (const Segment& segment : segments)
    timeline.segments.push_back({.index = segment.info.index,
                                 .start_time = segment.info.start_time,
                                 .end_time = segment.info.end_time,
                                 .frame_count = segment.info.frame_count,
                                 .has_earlier_audio = segment.info.MayHaveEarlierAudio()});
  std::ofstream file(path);
  file << AsText(CreateInitializationSegment());
  std::map<uint64_t, Segment> indexed_segments;
  for (const Segment& segment : segments) indexed_segments[segment.info.index] = segment;
  for (const PlaylistEntry& entry : CreatePlaylist(timeline, PlaylistKind::kSnapshot).entries)
    file << AsText(*CreateMediaSegment(entry, indexed_segments, {}));
}

TEST(PlaybackTest, FfmpegDecodesSpeechSilenceAndGapAtTheirTimes) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "call.mp4";
  WriteMp4File(RecordCall(), path);

  EXPECT_EQ(RunCommand(fmt::format("ffmpeg -v error -i {} -f null -", path)), "");

  // One byte per frame with its mean luma, at 10 frames a second; an error message would add bytes.
  const std::string lumas = RunCommand(fmt::format(
      "ffmpeg -v error -i {} -an -vf fps=10,scale=1:1:flags=area -pix_fmt gray -f rawvideo -", path));
  ASSERT_EQ(lumas.size(), 500);
  for (size_t index = 0; index < lumas.size(); ++index)
    EXPECT_EQ(static_cast<uint8_t>(lumas[index]) < 30, index >= 200 && index < 260) << "index=" << index;

  // The samples are read in sequence, so a missing packet would move all later ones.
  const std::string samples = RunCommand(fmt::format("ffmpeg -v error -i {} -vn -ar 8000 -f s8 -", path));
  EXPECT_NEAR(static_cast<double>(samples.size()) / 8000, 49.92, 0.01);
  for (size_t time_ms = 40; (time_ms + 10) * 8 <= samples.size(); time_ms += 10) {
    if ((time_ms >= 9'990 && time_ms < 10'040) || (time_ms >= 39'990 && time_ms < 40'040)) continue;
    const bool is_audible = std::ranges::max(samples.substr(time_ms * 8, 80)) > 30;
    ASSERT_EQ(is_audible, time_ms < 10'000 || time_ms >= 40'000) << "time_ms=" << time_ms;
  }
}

TEST(PlaybackTest, KeepsAudioUpToEachGapAndTheStop) {
  SyntheticVideoStream video(Codec::kH264, kMainComposite.GetFormat(), 1);
  const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
  SegmentAssembler assembler;
  TimedPackets mix;
  for (TimeDelta time = 0s; time < 3s; time += kAudioPacketDuration)
    mix[kStartTime + time] = encoder->EncodePacket(GenerateTone(400, 10, 48'000));
  for (int frame_index = 0; frame_index < 90; ++frame_index) {
    if (frame_index / 30 == 1) continue;
    auto frame =
        std::make_shared<Frame>(video.GenerateFrame({.source = kCompositeSource}, frame_index % 60 == 0));
    frame->position.capture_time = kStartTime + frame_index * kFrameInterval;
    std::ignore = assembler.AddFrame(frame);
  }
  std::vector<Segment> segments;
  for (assembler.FlushSegment(); assembler.GetOldestSegment(); assembler.RemoveOldestSegment())
    segments.push_back(*assembler.GetOldestSegment());
  AddPremixedAudio(mix, {}, segments);
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "call.mp4";
  WriteMp4File(segments, path);

  const std::string samples = RunCommand(fmt::format("ffmpeg -v error -i {} -vn -ar 8000 -f s8 -", path));
  EXPECT_NEAR(static_cast<double>(samples.size()) / 8000, 3, 0.01);
  for (size_t time_ms = 40; (time_ms + 10) * 8 <= samples.size(); time_ms += 10) {
    if (time_ms >= 1000 && time_ms < 2000) continue;
    ASSERT_GT(std::ranges::max(samples.substr(time_ms * 8, 80)), 30) << "time_ms=" << time_ms;
  }
}

TEST(PlaybackTest, AddsLateSpeechToTheMixOfItsTime) {
  SyntheticVideoStream video(Codec::kH264, kMainComposite.GetFormat(), 1);
  const std::array encoders = {CreateAudioEncoder(Codec::kOpus, 48'000),
                               CreateAudioEncoder(Codec::kOpus, 48'000)};
  const auto encode_tone = [](AudioEncoder& encoder, int frequency_hz) {
    return encoder.EncodePacket(GenerateTone(frequency_hz, 15, 48'000));
  };
  TimedPackets mix;
  TimedPackets late_packets;
  SegmentAssembler assembler;
  for (TimeDelta time = 0s; time < 5s; time += kAudioPacketDuration)
    mix[kStartTime + time] = encode_tone(*encoders[0], 400);
  for (int frame_index = 0; frame_index < 150; ++frame_index) {
    auto frame =
        std::make_shared<Frame>(video.GenerateFrame({.source = kCompositeSource}, frame_index % 60 == 0));
    frame->position.capture_time = kStartTime + frame_index * kFrameInterval;
    std::ignore = assembler.AddFrame(frame);
  }
  for (TimeDelta time = 1s; time < 3s; time += kAudioPacketDuration)
    late_packets[kStartTime + time] = encode_tone(*encoders[1], 1500);
  std::vector<Segment> segments;
  for (assembler.FlushSegment(); assembler.GetOldestSegment(); assembler.RemoveOldestSegment())
    segments.push_back(*assembler.GetOldestSegment());
  AddPremixedAudio(mix, late_packets, segments);
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "call.mp4";
  WriteMp4File(segments, path);

  const std::string samples = RunCommand(fmt::format("ffmpeg -v error -i {} -vn -ar 8000 -f s8 -", path));
  const auto has_tone = [&](int time_ms, int frequency_hz) {
    std::complex<double> sum;
    for (int index = 0; index < 400; ++index) {
      sum += std::polar(1.0, 2 * std::numbers::pi * frequency_hz * index / 8000) *
             static_cast<double>(static_cast<int8_t>(samples.at(time_ms * 8 + index)));
    }
    return std::abs(sum) / 400 > 5;
  };
  for (int time_ms = 30; time_ms < 4900; time_ms += 100) {
    EXPECT_TRUE(has_tone(time_ms, 400)) << "time_ms=" << time_ms;
    EXPECT_EQ(has_tone(time_ms, 1500), time_ms > 1000 && time_ms < 3000) << "time_ms=" << time_ms;
  }
}

TEST(PlaylistTest, HasNoGapAtHandoverWithClockOffset) {
  const RecordingTimeline timeline{.segments = {{.start_time = kStartTime, .end_time = kStartTime + 2s},
                                                {.index = kMaxLedgerSegments,
                                                 .start_time = kStartTime + 2s,
                                                 .end_time = kStartTime + 4s,
                                                 .time_offset = 3us}}};
  const Playlist playlist = CreatePlaylist(timeline, PlaylistKind::kSnapshot);
  ASSERT_EQ(playlist.entries.size(), 2);
  EXPECT_TRUE(playlist.entries[1].audio_predecessor);
}

// Segments and gaps alternate.
RecordingTimeline CreateInterruptedTimeline(uint64_t segment_count, TimeDelta segment_duration,
                                            TimeDelta gap_duration) {
  RecordingTimeline timeline;
  CaptureTime time = kStartTime;
  for (uint64_t index = 0; index < segment_count; ++index, time += segment_duration + gap_duration) {
    timeline.segments.push_back({.index = index, .start_time = time, .end_time = time + segment_duration});
    timeline.gaps.push_back({time + segment_duration, time + segment_duration + gap_duration});
  }
  return timeline;
}

TEST(PlaylistTest, StaysAlignedWithTheTracksThroughManyHandovers) {
  RecordingTimeline timeline{.has_separate_audio = true};
  for (int number = 0; number < 50; ++number) {
    timeline.segments.push_back({.index = static_cast<uint64_t>(number) * kMaxLedgerSegments,
                                 .start_time = kStartTime + number * 2s,
                                 .end_time = kStartTime + (number + 1) * 2s,
                                 .time_offset = number * 300us,
                                 .frame_count = 60,
                                 .has_separate_audio = true});
  }
  const PlaylistEntry last = CreatePlaylist(timeline, PlaylistKind::kSnapshot).entries.back();
  EXPECT_EQ(last.speech->origin + last.start_time, timeline.segments.back().start_time);
}

TEST(PlaylistTest, ShortensGapsBeyondOneDayInTotal) {
  const Playlist playlist =
      CreatePlaylist(CreateInterruptedTimeline(3, 2s, 30 * 24h), PlaylistKind::kSnapshot);
  ASSERT_EQ(playlist.entries.size(), 6);
  EXPECT_NEAR(ToSeconds(playlist.entries[4].start_time), 12, 0.05);
  EXPECT_EQ(CreatePlaylist(CreateInterruptedTimeline(10, 2s, 20h), PlaylistKind::kSnapshot).entries.size(),
            20h / kMaxGapEntryDuration + 19);
}

TEST(PlaylistTest, LivePlaylistJoinsShortEntriesAndOnlyGrows) {
  std::string previous_text;
  for (uint64_t segment_count = 1; segment_count < 30; ++segment_count) {
    const std::string text = FormatPlaylist(
        CreatePlaylist(CreateInterruptedTimeline(segment_count, 67ms, 200ms), PlaylistKind::kLive));
    ASSERT_THAT(text, testing::Not(testing::HasSubstr("#EXTINF:0.")));
    ASSERT_THAT(text, testing::StartsWith(std::exchange(previous_text, text)));
  }
  EXPECT_EQ(ListPlaylistUris(previous_text).size(), 8);
}

TEST(PlaylistTest, LivePlaylistKeepsItsTargetDuration) {
  for (TimeDelta segment_duration = 33ms; segment_duration < 2700ms; segment_duration += 161ms) {
    for (TimeDelta gap_duration = 200ms; gap_duration < 10s; gap_duration += 310ms) {
      RecordingTimeline timeline = CreateInterruptedTimeline(4, segment_duration, gap_duration);
      timeline.segments.front().lead_duration = 500ms;
      const std::string text = FormatPlaylist(CreatePlaylist(timeline, PlaylistKind::kLive));
      ASSERT_THAT(text, testing::HasSubstr("#EXT-X-TARGETDURATION:4\n"));
      ASSERT_THAT(text, testing::Not(testing::ContainsRegex("#EXTINF:(0|4\\.[5-9]|5)")));
    }
  }
}

TEST(PlaylistTest, KnownIssueLivePlaylistKeepsItsTargetDurationWithAnOverdueKeyframe) {
  SyntheticVideoStream video(Codec::kH264, kMainComposite.GetFormat(), 1);
  SegmentAssembler assembler;
  // The first two keyframes are 5 s apart, and the others 2 s.
  for (int frame_index = 0; frame_index < 600; ++frame_index) {
    const bool is_keyframe = frame_index == 0 || (frame_index >= 150 && frame_index % 60 == 30);
    auto frame = std::make_shared<Frame>(video.GenerateFrame({.source = kCompositeSource}, is_keyframe));
    frame->position.capture_time = kStartTime + frame_index * kFrameInterval;
    std::ignore = assembler.AddFrame(frame);
  }
  RecordingTimeline timeline;
  for (; assembler.GetOldestSegment(); assembler.RemoveOldestSegment()) {
    const SegmentInfo& info = assembler.GetOldestSegment()->info;
    timeline.segments.push_back(
        {.index = info.index, .start_time = info.start_time, .end_time = info.end_time});
  }
  const std::string text = FormatPlaylist(CreatePlaylist(timeline, PlaylistKind::kLive));
  ASSERT_THAT(text, testing::HasSubstr("#EXTINF:"));
  ExpectKnownIssue("SPEC-9b", text.find("#EXT-X-TARGETDURATION:4\n") != std::string::npos);
}

// Each gap has the given reason, and each ledger its own clock offset.
RecordingTimeline GenerateTimeline(GapReason reason) {
  RecordingTimeline timeline;
  CaptureTime time = kStartTime;
  TimeDelta offset{};
  for (uint64_t index = 0; index < 12; ++index) {
    const TimeDelta duration(
        *rc::gen::oneOf(rc::gen::inRange(1000, 30'000), rc::gen::inRange(1000, 9'000'000)));
    if (*rc::gen::arbitrary<bool>()) {
      timeline.segments.push_back(
          {.index = index, .start_time = time, .end_time = time + duration, .time_offset = offset});
    } else {
      timeline.gaps.push_back({time, time + duration, reason});
      offset = TimeDelta(*rc::gen::inRange(0, 100'000));
    }
    time += duration;
  }
  return timeline;
}

RC_GTEST_PROP(PlaylistTest, KeepsOrderAndLengthAndAudioAlignment, ()) {
  const RecordingTimeline timeline = GenerateTimeline(GapReason::kWriterFailed);
  auto segment = timeline.segments.begin();
  TimeDelta end_time{};
  for (const PlaylistEntry& entry : CreatePlaylist(timeline, PlaylistKind::kSnapshot).entries) {
    RC_ASSERT(entry.start_time >= end_time && entry.start_time < end_time + kAudioPacketDuration);
    end_time = entry.start_time + entry.duration;
    if (!entry.segment_index) continue;
    RC_ASSERT(*entry.segment_index == segment->index);
    const CaptureTime origin = segment->start_time - segment->time_offset - entry.start_time;
    RC_ASSERT(origin.time_since_epoch() % kAudioPacketDuration == 0us);
    ++segment;
  }
  RC_ASSERT(segment == timeline.segments.end());
  const CaptureTime expected_end_time =
      std::max(timeline.segments.empty() ? kStartTime : timeline.segments.back().end_time,
               timeline.gaps.empty() ? kStartTime : timeline.gaps.back().end_time);
  RC_ASSERT(std::chrono::abs(kStartTime + end_time - expected_end_time) <= 100ms);
}

TEST(RestorableSegmentTest, RestoresEveryByteFromUnderThreePercentMoreData) {
  for (const Segment& segment : RecordCall()) {
    Bytes file = *CreateMediaSegment(
        {.segment_index = 0, .video_ticks = {VideoTicks(0), VideoTicks(segment.info.frame_count)}},
        {{0, segment}}, {});
    const size_t plain_size = file.size();
    ASSERT_TRUE(AppendRestorationBox(segment, file));
    EXPECT_LT(file.size(), plain_size * 103 / 100);
    EXPECT_TRUE(RestoreSegment(segment.info, file)->data == segment.data);
    file[plain_size / 2] ^= 1;
    EXPECT_FALSE(RestoreSegment(segment.info, file));
  }
}

RC_GTEST_PROP(PlaylistTest, LivePlaylistOmitsWhatMayStillChange, ()) {
  RecordingTimeline timeline = GenerateTimeline(GapReason::kRecovering);
  for (TimelineGap& gap : timeline.gaps) gap.is_pending = true;
  const Playlist playlist = CreatePlaylist(timeline, PlaylistKind::kLive);
  const CaptureTime gap_time = timeline.gaps.empty() ? CaptureTime::max() : timeline.gaps.front().start_time;
  RC_ASSERT(!playlist.has_ended);
  // Only the segments of a last file that is under 1 s are withheld.
  auto expected_count = std::ssize(playlist.entries);
  for (TimeDelta duration{}; expected_count < std::ssize(timeline.segments); ++expected_count) {
    const TimelineSegment& segment = timeline.segments[expected_count];
    duration += segment.end_time - segment.start_time;
    if (duration >= 1s || segment.start_time >= gap_time) break;
  }
  RC_ASSERT(expected_count == std::ranges::count_if(timeline.segments, [&](const TimelineSegment& segment) {
              return segment.start_time < gap_time;
            }));
}

}  // namespace
}  // namespace ronde
