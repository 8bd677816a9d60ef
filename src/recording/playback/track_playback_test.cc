#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <complex>
#include <fstream>
#include <numbers>

#include "media/model/rendition.h"
#include "media/stamp/synthetic_video_stream.h"
#include "pipeline/audio/audio_codec.h"
#include "platform/files.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/mp4_writer.h"
#include "recording/playback/ogg_writer.h"
#include "recording/playback/speech_mixer.h"
#include "recording/playback/track_file_names.h"
#include "testing/command_output.h"
#include "testing/premixed_segment.h"

namespace ronde {
namespace {

constexpr CaptureTime kOrigin(1'799'360'001s);

std::vector<SpeechPacket> CreateTone(int frequency_hz, TimeDelta start_time, TimeDelta end_time,
                                     uint8_t level = 25) {
  const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
  std::vector<SpeechPacket> packets;
  for (TimeDelta time = start_time; time < end_time; time += kAudioPacketDuration)
    packets.push_back(
        {kOrigin + time, level, encoder->EncodePacket(GenerateTone(frequency_hz, level, 48'000))});
  return packets;
}

// At 8 kHz. An error message of ffmpeg would add samples.
Samples DecodeFile(std::string_view content) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "file";
  std::ofstream(path) << content;
  const std::string bytes = RunCommand(fmt::format("ffmpeg -v error -i {} -vn -ar 8000 -f s16le -", path));
  Samples samples(bytes.size() / 2);
  std::memcpy(samples.data(), bytes.data(), 2 * samples.size());
  return samples;
}

// Returns the amplitude in the 20 ms from `time`, relative to that of `CreateTone`.
double MeasureTone(const Samples& samples, int frequency_hz, TimeDelta time) {
  std::complex<double> sum;
  for (int index = 0; index < 160; ++index)
    sum += std::polar(1.0, 2 * std::numbers::pi * frequency_hz * index / 8000) *
           double(samples.at(time / 125us + index));
  return std::abs(sum) / 80 / std::ranges::max(GenerateTone(frequency_hz, 25, 48'000));
}

// Video from 0 to 6 s and from 9 s to 13 s. With `premixed_audio`, release 0.2.1 has recorded the first part.
std::string CreateMp4File(const SpeechTracks& speech, const TimedPackets& premixed_audio = {}) {
  SyntheticVideoStream video(Codec::kH264, kMainComposite.GetFormat(), 1);
  RecordingTimeline timeline{.gaps = {{kOrigin + 6s, kOrigin + 9s}}, .has_separate_audio = true};
  std::map<uint64_t, Segment> segments;
  for (const std::vector<TimeDelta>& start_times : {std::vector<TimeDelta>{0s, 2s, 4s}, {9s, 11s}}) {
    std::vector<Segment> ledger;
    for (const TimeDelta start_time : start_times) {
      std::vector<FramePointer> frames;
      for (int index = 0; index < 60; ++index) {
        Frame frame = video.GenerateFrame({.source = kCompositeSource}, index == 0);
        frame.position.capture_time = kOrigin + start_time + index * 33'334us;
        frames.push_back(std::make_shared<Frame>(std::move(frame)));
      }
      ledger.push_back(EncodeSegment(frames, kOrigin + start_time + 2s));
    }
    const bool is_premixed = !premixed_audio.empty() && segments.empty();
    if (is_premixed) AddPremixedAudio(premixed_audio, {}, ledger);
    for (const Segment& segment : ledger) {
      timeline.segments.push_back({.index = segments.size(),
                                   .start_time = segment.info.start_time,
                                   .end_time = segment.info.end_time,
                                   .frame_count = 60,
                                   .has_separate_audio = !is_premixed});
      segments.emplace(segments.size(), segment);
    }
  }
  const Playlist playlist = CreatePlaylist(timeline, PlaylistKind::kSnapshot);
  Mp4SeekIndex seek_index(playlist.entries.size());
  const size_t reserved_size = seek_index.WriteBoxes().size();
  Bytes media;
  for (const PlaylistEntry& entry : playlist.entries) {
    const Bytes data = *CreateMediaSegment(entry, segments, speech);
    seek_index.AddMediaSegment(data);
    AppendBytes(media, data);
  }
  EXPECT_EQ(seek_index.WriteBoxes().size(), reserved_size);
  return fmt::format("{}{}{}", AsText(CreateInitializationSegment()), AsText(seek_index.WriteBoxes()),
                     AsText(media));
}

TEST(TrackPlaybackTest, MixesFiveSpeakersAcrossSegmentsAndGapsWithoutADropout) {
  const std::array<std::tuple<int, TimeDelta, TimeDelta>, 5> tones = {
      {{400, 0s, 13s}, {700, 1s, 7s}, {1100, 3s, 5s}, {1500, 3s, 5s}, {1900, 3s, 10s}}};
  SpeechTracks speech;
  for (const auto& [frequency_hz, start_time, end_time] : tones)
    speech[std::to_string(frequency_hz)] = CreateTone(frequency_hz, start_time, end_time);
  const Samples samples = DecodeFile(CreateMp4File(speech));
  ASSERT_EQ(samples.size(), 13 * 8000);
  for (const auto& [frequency_hz, start_time, end_time] : tones) {
    for (TimeDelta time = 0s; time < 13s; time += kAudioPacketDuration) {
      if (std::chrono::abs(time - start_time) <= 40ms || std::chrono::abs(time - end_time) <= 20ms) continue;
      ASSERT_NEAR(MeasureTone(samples, frequency_hz, time), time > start_time && time < end_time, 0.35)
          << "frequency_hz=" << frequency_hz << " time_ms=" << time / 1ms;
    }
  }
}

TEST(TrackPlaybackTest, ContinuesARecordingOfAnEarlierRelease) {
  TimedPackets premixed_audio;
  for (const SpeechPacket& packet : CreateTone(400, 0s, 6s)) premixed_audio[packet.time] = packet.payload;
  const Samples samples = DecodeFile(CreateMp4File({{"a", CreateTone(700, 7s, 13s)}}, premixed_audio));
  ASSERT_EQ(samples.size(), 13 * 8000);
  for (TimeDelta time = 60ms; time < 13s; time += 100ms) {
    EXPECT_NEAR(MeasureTone(samples, 400, time), time < 6s, 0.2) << "time_ms=" << time / 1ms;
    EXPECT_NEAR(MeasureTone(samples, 700, time), time > 7s, 0.2) << "time_ms=" << time / 1ms;
  }
}

TEST(TrackPlaybackTest, PassesALoneSpeakerUnchangedBesideANoisyMicrophone) {
  const SpeechTracks speech = {{"noise", CreateTone(200, 0s, 2s, 64)}, {"speaker", CreateTone(400, 0s, 2s)}};
  const std::vector<Bytes> mix = MixSpeech(speech, kOrigin, 100);
  for (size_t index = 0; index < 100; ++index) EXPECT_EQ(mix.at(index), speech.at("speaker")[index].payload);
}

TEST(TrackPlaybackTest, PlaysAMalformedPacketAsSilence) {
  std::vector<SpeechPacket> packets = CreateTone(400, 0s, 13s);
  packets[100].payload = Bytes(34, 0xf1);
  OggOpusWriter writer("a");
  writer.AppendInterval(packets, kOrigin, AudioPacketCount(13s));
  for (const std::string& file : {CreateMp4File({{"a", packets}}), writer.FinishFile()}) {
    EXPECT_EQ(file.find(AsText(packets[100].payload)), std::string::npos);
    EXPECT_EQ(DecodeFile(file).size(), 13 * 8000);
  }
}

TEST(TrackPlaybackTest, PlayerLearnsTheDurationFromTheStartOfTheFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "call.mp4";
  std::ofstream(path) << CreateMp4File({});
  const std::string log =
      RunCommand(fmt::format("ffprobe -v trace -nofind_stream_info -show_entries stream=duration {}", path));
  EXPECT_THAT(log, testing::HasSubstr("duration=13.000000"));
  EXPECT_EQ(log.find("type:'moof'"), log.rfind("type:'moof'"));
}

TEST(Mp4SeekIndexTest, GroupsTheSegmentsOfDaysIntoItsReservedSize) {
  const Bytes segment = WriteMp4MediaSegment({.video_samples = {{}}, .video_end_time = VideoTicks(60)});
  Mp4SeekIndex index(200'000);
  const size_t reserved_size = index.WriteBoxes().size();
  for (int count = 0; count < 200'000; ++count) index.AddMediaSegment(segment);
  const Bytes boxes = index.WriteBoxes();
  ASSERT_EQ(boxes.size(), reserved_size);
  ByteReader reader(ByteView(boxes).subspan(AsText(boxes).find("sidx") + 26));
  uint64_t size = 0;
  uint64_t duration = 0;
  for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
    size += reader.ReadInteger<uint32_t>();
    duration += reader.ReadInteger<uint32_t>();
    reader.ReadInteger<uint32_t>();
  }
  EXPECT_EQ(size, 200'000 * segment.size());
  EXPECT_EQ(duration, uint64_t{400'000} * 90'000);
}

TEST(OggOpusWriterTest, FfmpegDecodesEachPacketAtItsTime) {
  OggOpusWriter writer("Zo\u00eb");
  writer.AppendInterval(CreateTone(400, 1s, 3s), kOrigin, AudioPacketCount(4s));
  writer.AppendInterval(CreateTone(400, 60s, 61s), kOrigin + 59s, AudioPacketCount(2s));
  const Samples samples = DecodeFile(writer.FinishFile());
  ASSERT_EQ(samples.size(), 6 * 8000);
  for (TimeDelta time = 60ms; time < 6s; time += 100ms)
    EXPECT_NEAR(MeasureTone(samples, 400, time), (time > 1s && time < 3s) || time > 5s, 0.2)
        << "time_ms=" << time / 1ms;
}

TEST(OggOpusWriterTest, KeepsOverlappingSpeechAlsoAtTheEndOfTheFile) {
  std::vector<SpeechPacket> packets = CreateTone(400, 0s, 4s);
  std::ranges::copy(CreateTone(700, 1s, 5s), std::back_inserter(packets));
  OggOpusWriter writer("a");
  writer.AppendInterval(packets, kOrigin, AudioPacketCount(5s));
  const Samples samples = DecodeFile(writer.FinishFile());
  ASSERT_EQ(samples.size(), 8 * 8000);
  for (TimeDelta time = 60ms; time < 8s; time += 100ms)
    EXPECT_NEAR(MeasureTone(samples, time < 4s ? 400 : 700, time), 1, 0.2) << "time_ms=" << time / 1ms;
}

TEST(TrackFileNamesTest, KeepsPlainIdentitiesOnly) {
  const auto names =
      CreateTrackFileNames({"Alice", "bob@example.com", "../etc/passwd", "-rf", "NUL.x", "eve", "Eve"});
  EXPECT_EQ(names.at("Alice"), "Alice.opus");
  EXPECT_EQ(names.at("bob@example.com"), "bob@example.com.opus");
  EXPECT_THAT(names.at("../etc/passwd"), testing::StartsWith("_.._etc_passwd~"));
  EXPECT_THAT(names.at("-rf"), testing::StartsWith("_-rf~"));
  EXPECT_THAT(names.at("NUL.x"), testing::StartsWith("_NUL.x~"));
  EXPECT_THAT(names.at("eve"), testing::StartsWith("eve~"));
}

RC_GTEST_PROP(TrackFileNamesTest, AreSafeAndDistinct, (std::set<std::string> identities)) {
  for (const std::string& identity : std::set(identities))
    identities.insert({boost::to_upper_copy(identity), identity + std::string(300, '/'),
                       CreateTrackFileNames({identity}).at(identity)});
  std::set<std::string> names;
  for (const auto& [identity, name] : CreateTrackFileNames(identities)) {
    RC_ASSERT(IsSafeTrackFileName(name) && name.size() < 100U && name.find('/') == std::string::npos);
    names.insert(boost::to_lower_copy(name));
  }
  RC_ASSERT(names.size() == identities.size());
}

}  // namespace
}  // namespace ronde
