// Speech before a recording's first frame, and after its last.

#include <gmock/gmock.h>

#include "recording/model/timeline.h"
#include "recording/playback/playlist.h"

namespace ronde {
namespace {

// The recording runs from 10 s to 14 s, and its two segments from 10.3 s to 14.02 s.
class SpeechMarginTest : public testing::Test {
 protected:
  SpeechMarginTest() {
    record_.ledgers = {{.state = LedgerState::kFinished, .has_separate_audio = true},
                       {.epoch = kTrackEpoch, .state = LedgerState::kFinished, .writer_sequence = 1}};
    record_.ledgers[0].fragments.emplace_back().end_index = 2;
    record_.ledgers[1].fragments.emplace_back().end_index = 1;
    listings_[0].segments[0] = {.start_time = CaptureTime(10'300ms), .end_time = CaptureTime(12s)};
    listings_[0].segments[1] = {
        .index = 1, .start_time = CaptureTime(12s), .end_time = CaptureTime(14'020ms)};
    SetSpeech(10s, 14s);
  }

  void SetSpeech(TimeDelta start_time, TimeDelta end_time) {
    record_.ledgers[1].open_time = WallTime(start_time);
    listings_[1].segments[0] = {
        .start_time = CaptureTime(start_time), .end_time = CaptureTime(end_time), .video_checksum = 1};
    record_.ledgers[1].end_time = CaptureTime(end_time);
  }
  RecordingTimeline ReadTimeline(RecordingState state = RecordingState::kStopped) const {
    return CreateTimeline({.state = state}, record_, listings_, WallTime(20s));
  }
  std::pair<CaptureTime, CaptureTime> GetPlayedInterval() const {
    const Playlist playlist = CreatePlaylist(ReadTimeline(), PlaylistKind::kSnapshot);
    const SpeechRange& first = playlist.entries.front().speech.value();
    const SpeechRange& last = playlist.entries.back().speech.value();
    return {first.origin + first.begin, last.origin + last.end};
  }

  RecordingRecord record_{.start_time = WallTime(10s),
                          .stop_time = WallTime(14s),
                          .video_start_time = WallTime(10s),
                          .plays_all_speech = true};
  std::vector<LedgerListing> listings_{2};
};

TEST_F(SpeechMarginTest, PlaysAllSpeechWithoutAGap) {
  SetSpeech(10s, 14'400ms);
  EXPECT_EQ(GetPlayedInterval(), std::pair(CaptureTime(10s), CaptureTime(14'400ms)));
  EXPECT_THAT(ReadTimeline().gaps, testing::IsEmpty());
  EXPECT_THAT(
      FormatPlaylist(CreatePlaylist(ReadTimeline(), PlaylistKind::kSnapshot)),
      testing::AllOf(testing::HasSubstr("#EXTINF:2.000000,"), testing::HasSubstr("#EXTINF:2.400000,")));
}

TEST_F(SpeechMarginTest, PlaysAllSpeechForAnyTimesOfTheVideo) {
  for (TimeDelta lead = 0ms; lead <= 1800ms; lead += 60ms) {
    for (TimeDelta tail = -300ms; tail <= 800ms; tail += 100ms) {
      listings_[0].segments[0].start_time = CaptureTime(10s + lead);
      listings_[0].segments[1].end_time = CaptureTime(14s - lead / 6);
      SetSpeech(10s, 14s + tail);
      const auto [start_time, end_time] = GetPlayedInterval();
      EXPECT_EQ(start_time, CaptureTime(10s)) << "lead_ms=" << lead / 1ms;
      EXPECT_GE(end_time, CaptureTime(14s + tail)) << "lead_ms=" << lead / 1ms << " tail_ms=" << tail / 1ms;
    }
  }
}

TEST_F(SpeechMarginTest, LivePlaylistWithholdsTheLastSegmentUntilItsTailIsFinal) {
  SetSpeech(10s, 14'400ms);
  EXPECT_EQ(CreatePlaylist(ReadTimeline(RecordingState::kStopping), PlaylistKind::kLive).entries.size(), 1);
  EXPECT_EQ(CreatePlaylist(ReadTimeline(), PlaylistKind::kLive).entries.size(), 2);
}

TEST_F(SpeechMarginTest, LivePlaylistOfAnEmptyCallWithholdsTheLastSegmentUntilTheStop) {
  SetSpeech(10s, 14'100ms);
  const std::string final_text = FormatPlaylist(CreatePlaylist(ReadTimeline(), PlaylistKind::kLive));
  record_.stop_time.reset();
  const auto create_playlist = [&] {
    return CreatePlaylist(ReadTimeline(RecordingState::kRecording), PlaylistKind::kLive);
  };
  EXPECT_EQ(create_playlist().entries.size(), 1);
  EXPECT_THAT(final_text, testing::StartsWith(FormatPlaylist(create_playlist())));
  // Speech that ends with the video, or that continues beyond any tail, delays no segment.
  for (const TimeDelta speech_end_time : {14s, 15s}) {
    SetSpeech(10s, speech_end_time);
    EXPECT_EQ(create_playlist().entries.size(), 2);
  }
}

TEST_F(SpeechMarginTest, RecordingOfAnEarlierReleaseKeepsItsTimeline) {
  record_.plays_all_speech = false;
  SetSpeech(10s, 14'400ms);
  EXPECT_EQ(GetPlayedInterval(), std::pair(CaptureTime(10'300ms), CaptureTime(14'020ms)));
}

}  // namespace
}  // namespace ronde
