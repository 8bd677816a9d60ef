#include "recording/playback/playlist.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <sstream>
#include <utility>

#include "media/model/audio_packet.h"
#include "media/model/recording_sink.h"
#include "recording/model/timeline.h"
#include "recording/playback/speech_mixer.h"

namespace ronde {
namespace {

using std::chrono::ceil;
using std::chrono::floor;

// A shorter entry would not advance the fragment's sequence number.
constexpr TimeDelta kMinEntryDuration = 1ms;
// Of all gaps together, which a step of the clock can make as long as years. A gap that exceeds it gets one
// entry.
constexpr TimeDelta kMaxTotalGapDuration = 25h;
// Of a live playlist's files.
constexpr TimeDelta kMinFileDuration = 1s;
// Of a gap entry that a live playlist may join with the entries before it. The file then stays within the
// target duration, which must not change (RFC 8216, section 6.2.1).
constexpr TimeDelta kMaxJoinedGapDuration = 2500ms;
// A live playlist waits this long for an edge that does not save its speech.
constexpr TimeDelta kMaxSpeechDelay = 3 * kMaxAudioLateness;
constexpr std::string_view kMapPrefix = "#EXT-X-MAP:URI=\"";

TimeDelta GetEndTime(const Playlist& playlist) {
  return playlist.entries.empty() ? 0us
                                  : playlist.entries.back().start_time + playlist.entries.back().duration;
}

std::optional<AudioPredecessor> FindAudioPredecessor(const Playlist& playlist) {
  const TimeDelta end_time = GetEndTime(playlist);
  for (size_t count = playlist.entries.size(); count > 0; --count) {
    const PlaylistEntry& entry = playlist.entries[count - 1];
    if (entry.start_time + entry.duration + kSegmentAudioLag <= end_time) break;
    if (entry.segment_index) return AudioPredecessor{*entry.segment_index, entry.start_time, end_time};
  }
  return std::nullopt;
}

// `is_continuation` is true for a segment that follows one of the same writer without a gap.
void AppendEntry(Playlist& playlist, PlaylistEntry entry, uint32_t frame_count,
                 bool is_continuation = false) {
  TickRange& ticks = entry.video_ticks;
  if (!playlist.entries.empty()) ticks.begin = playlist.entries.back().video_ticks.end;
  ticks.end =
      std::max(ticks.begin + VideoTicks(frame_count), floor<VideoTicks>(entry.start_time + entry.duration));
  if (!is_continuation) entry.audio_predecessor = FindAudioPredecessor(playlist);
  playlist.entries.push_back(entry);
}

// Deducts the gap from `remaining_duration`, or else shortens it. Returns the omitted duration.
TimeDelta AppendGap(Playlist& playlist, PlaylistKind kind, TimeDelta end_time,
                    TimeDelta& remaining_duration) {
  const TimeDelta duration = std::max(0us, end_time - GetEndTime(playlist));
  TimeDelta omitted_duration{};
  if (duration <= remaining_duration) {
    remaining_duration -= duration;
  } else {
    omitted_duration = ceil<AudioPacketCount>(std::max(0us, duration - kMaxGapEntryDuration));
    end_time -= omitted_duration;
  }
  for (TimeDelta time = GetEndTime(playlist); end_time - time >= kMinEntryDuration;
       time = GetEndTime(playlist)) {
    const bool may_be_joined = kind == PlaylistKind::kLive && !playlist.entries.empty() &&
                               playlist.entries.back().duration < kMinFileDuration;
    const TimeDelta max_duration = may_be_joined ? kMaxJoinedGapDuration : kMaxGapEntryDuration;
    AppendEntry(playlist, {std::nullopt, time, std::min(end_time - time, max_duration)}, 0);
  }
  return omitted_duration;
}

// Returns the last entries, to which the next segment can add late audio. Gaps do not count, since a writer
// saves what its predecessor has missed.
std::span<PlaylistEntry> ListLateAudioTargets(Playlist& playlist) {
  auto entry = playlist.entries.end();
  for (TimeDelta duration{}; entry != playlist.entries.begin() && duration < kMaxAudioLateness;) {
    if ((--entry)->segment_index) duration += std::max(entry->duration, kMaxRecordedFrameInterval);
  }
  return {entry, playlist.entries.end()};
}

// A gap stays silent, but its audio track starts up to kSegmentAudioLag before it.
void AddLateAudioSource(Playlist& playlist, const LateAudioSource& source) {
  for (PlaylistEntry& entry : ListLateAudioTargets(playlist)) {
    if (entry.segment_index || entry.audio_predecessor) entry.late_audio_sources.push_back(source);
  }
}

// A last file that may still grow is withheld.
void JoinShortEntries(Playlist& playlist) {
  size_t part_count = 0;
  TimeDelta duration{};
  for (PlaylistEntry& entry : playlist.entries) {
    entry.is_joined = part_count++ > 0;
    duration += entry.duration;
    if (duration < kMinFileDuration && part_count < kMaxPartCount) continue;
    part_count = 0;
    duration = {};
  }
  if (!playlist.has_ended) playlist.entries.resize(playlist.entries.size() - part_count);
}

std::string FormatUri(std::span<const PlaylistEntry> parts) {
  std::string uri = parts.front().segment_index ? "segments/" : "gaps/";
  for (const PlaylistEntry& part : parts) {
    const uint64_t content = part.segment_index.value_or(part.duration.count());
    const auto [begin_tick, end_tick] = part.video_ticks;
    const std::array position = {part.start_time.count(), begin_tick.count(),
                                 (end_tick - begin_tick).count()};
    if (parts.size() == 1 && !part.audio_predecessor && !part.speech) {
      uri += fmt::format("{}/{}", content, fmt::join(position, "/"));
      break;
    }
    uri += fmt::format("{}{}-{}-{}", part.is_joined ? "_" : "", part.segment_index ? 's' : 'g', content,
                       fmt::join(position, "-"));
    if (const auto& predecessor = part.audio_predecessor) {
      uri += fmt::format("-{}-{}-{}", predecessor->segment_index, predecessor->start_time.count(),
                         predecessor->previous_end_time.count());
    }
    if (const auto& range = part.speech) {
      uri += fmt::format("-{}-{}-{}-{}", range->is_partial ? 'p' : 't',
                         range->origin.time_since_epoch().count(), range->begin.count(), range->end.count());
    }
  }
  return uri + "/media.m4s";
}

// Applies to the entries from `begin_index` on.
void AddSpeechRanges(const RecordingTimeline& timeline, CaptureTime origin, size_t begin_index,
                     Playlist& playlist) {
  for (size_t index = begin_index; index < playlist.entries.size(); ++index) {
    PlaylistEntry& entry = playlist.entries[index];
    SpeechRange range{origin, {}, ceil<AudioPacketCount>(entry.start_time + entry.duration)};
    if (const PlaylistEntry* previous = index > 0 ? &entry - 1 : nullptr) {
      range.begin = ceil<AudioPacketCount>(previous->start_time + previous->duration);
      if (previous->speech) entry.audio_predecessor.reset();
    }
    range.is_partial = std::ranges::any_of(timeline.speech_gaps, [&](const SpeechGap& gap) {
      return gap.reason == GapReason::kUnreachable &&
             gap.start_time < origin + range.end + kSpeechLookahead &&
             origin + range.begin - kSpeechLookback < gap.end_time;
    });
    entry.speech = range;
  }
}

void WithholdIncompleteEntries(CaptureTime speech_end_time, Playlist& playlist) {
  const TimeDelta min_time = GetEndTime(playlist) - kMaxSpeechDelay;
  while (!playlist.entries.empty()) {
    const std::optional<SpeechRange>& range = playlist.entries.back().speech;
    if (!range || range->end <= min_time || range->origin + range->end <= speech_end_time) return;
    playlist.entries.pop_back();
  }
}

}  // namespace

// A segment with audio moves only by multiples of the audio packet duration, so that the audio of all entries
// lines up.
Playlist CreatePlaylist(const RecordingTimeline& timeline, PlaylistKind kind) {
  Playlist playlist{.has_ended = kind == PlaylistKind::kSnapshot ||
                                 timeline.summary.state == RecordingState::kStopped};
  if (timeline.segments.empty() && timeline.gaps.empty()) return playlist;
  const CaptureTime origin = playlist.origin = floor<AudioPacketCount>(GetStartTime(timeline));
  const auto recovering_gap = std::ranges::find_if(timeline.gaps, &TimelineGap::is_pending);
  TimeDelta remaining_gap_duration = kMaxTotalGapDuration;
  TimeDelta omitted_duration{};
  const TimelineSegment* previous = nullptr;

  for (const TimelineSegment& segment : timeline.segments) {
    if (!playlist.has_ended && recovering_gap != timeline.gaps.end() &&
        segment.start_time >= recovering_gap->start_time) {
      break;
    }
    TimeDelta start_time = segment.start_time - origin - omitted_duration;
    if (!segment.has_separate_audio)
      start_time += ceil<AudioPacketCount>(segment.time_offset) - segment.time_offset;
    start_time += ceil<AudioPacketCount>(std::max(0us, GetEndTime(playlist) - start_time));
    const bool follows_gap =
        segment.GetListedStartTime() != (previous != nullptr ? previous->end_time : GetStartTime(timeline));
    size_t begin_index = playlist.entries.size();
    if (follows_gap) {
      const TimeDelta duration =
          AppendGap(playlist, kind, start_time - segment.lead_duration, remaining_gap_duration);
      if (segment.has_separate_audio)
        AddSpeechRanges(timeline, origin + omitted_duration, begin_index, playlist);
      begin_index = playlist.entries.size();
      start_time -= duration;
      omitted_duration += duration;
    }
    if (segment.has_earlier_audio) AddLateAudioSource(playlist, {segment.index, start_time});
    const TimeDelta tail_duration = &segment == &timeline.segments.back() ? timeline.tail_duration : 0us;
    // The tail can grow until the recording has stopped.
    if (tail_duration > 0us && !playlist.has_ended) break;
    AppendEntry(playlist,
                {.segment_index = segment.index,
                 .start_time = start_time,
                 .duration = segment.end_time - segment.start_time + tail_duration,
                 .lead_duration = segment.lead_duration},
                segment.frame_count,
                !follows_gap && previous != nullptr && previous->index + 1 == segment.index);
    if (segment.has_separate_audio)
      AddSpeechRanges(timeline, origin + omitted_duration, begin_index, playlist);
    previous = &segment;
  }
  const bool ends_with_gap =
      !timeline.gaps.empty() &&
      (timeline.segments.empty() || timeline.gaps.back().end_time > timeline.segments.back().end_time);
  if (playlist.has_ended && ends_with_gap) {
    const size_t begin_index = playlist.entries.size();
    AppendGap(playlist, kind, timeline.gaps.back().end_time - origin - omitted_duration,
              remaining_gap_duration);
    if (timeline.has_separate_audio)
      AddSpeechRanges(timeline, origin + omitted_duration, begin_index, playlist);
  }
  if (!playlist.has_ended) WithholdIncompleteEntries(timeline.speech_end_time, playlist);
  if (kind == PlaylistKind::kLive) JoinShortEntries(playlist);
  return playlist;
}

std::string FormatPlaylist(const Playlist& playlist) {
  TimeDelta max_duration = kMaxGapEntryDuration;
  std::string files;
  for (auto begin = playlist.entries.begin(); begin != playlist.entries.end();) {
    const auto end = std::ranges::find(begin + 1, playlist.entries.end(), false, &PlaylistEntry::is_joined);
    const std::span parts(std::exchange(begin, end), end);
    const TimeDelta duration = parts.back().start_time + parts.back().duration - parts.front().start_time +
                               parts.front().lead_duration;
    max_duration = std::max(max_duration, duration);
    files += fmt::format("#EXTINF:{:.6f},\n{}\n", ToSeconds(duration), FormatUri(parts));
  }
  // The target bounds the durations after rounding to the nearest second (RFC 8216, section 4.3.3.1).
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:0\n"
      "#EXT-X-PLAYLIST-TYPE:EVENT\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n{}init.mp4\"\n",
      (max_duration + 500ms) / 1s, kMapPrefix);
  text += files;
  if (playlist.has_ended) text += "#EXT-X-ENDLIST\n";
  return text;
}

std::vector<std::string> ListPlaylistUris(const std::string& text) {
  std::vector<std::string> uris;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(kMapPrefix)) {
      uris.push_back(line.substr(kMapPrefix.size(), line.size() - kMapPrefix.size() - 1));
    } else if (!line.starts_with('#')) {
      uris.push_back(line);
    }
  }
  return uris;
}

}  // namespace ronde
