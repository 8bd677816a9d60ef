#include "recording/playback/playlist.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "media/model/audio_packet.h"

namespace ronde {
namespace {

using std::chrono::ceil;
using std::chrono::floor;

// A shorter entry would not advance the fragment's sequence number.
constexpr TimeDelta kMinEntryDuration = 1ms;
constexpr std::string_view kMapPrefix = "#EXT-X-MAP:URI=\"";

TimeDelta GetEndTime(const Playlist& playlist) {
  return playlist.entries.empty() ? 0us
                                  : playlist.entries.back().start_time + playlist.entries.back().duration;
}

void AppendEntry(Playlist& playlist, PlaylistEntry entry, uint32_t frame_count) {
  TickRange& ticks = entry.video_ticks;
  if (!playlist.entries.empty()) ticks.begin = playlist.entries.back().video_ticks.end;
  ticks.end =
      std::max(ticks.begin + VideoTicks(frame_count), floor<VideoTicks>(entry.start_time + entry.duration));
  playlist.entries.push_back(entry);
}

void AppendGap(Playlist& playlist, TimeDelta end_time) {
  for (TimeDelta time = GetEndTime(playlist); end_time - time >= kMinEntryDuration;
       time = GetEndTime(playlist))
    AppendEntry(playlist, {std::nullopt, time, std::min(end_time - time, kMaxGapEntryDuration)}, 0);
}

CaptureTime GetStartTime(const RecordingTimeline& timeline) {
  return std::min(timeline.segments.empty() ? CaptureTime::max() : timeline.segments.front().start_time,
                  timeline.gaps.empty() ? CaptureTime::max() : timeline.gaps.front().start_time);
}

}  // namespace

// A segment moves only by multiples of the audio packet duration, so that the audio of all entries lines up.
Playlist CreatePlaylist(const RecordingTimeline& timeline, PlaylistKind kind) {
  Playlist playlist{.has_ended = kind == PlaylistKind::kSnapshot ||
                                 timeline.summary.state == RecordingState::kStopped};
  if (timeline.segments.empty() && timeline.gaps.empty()) return playlist;
  const CaptureTime origin = playlist.origin = floor<AudioPacketCount>(GetStartTime(timeline));
  const auto recovering_gap = std::ranges::find_if(timeline.gaps, &TimelineGap::is_pending);

  for (const TimelineSegment& segment : timeline.segments) {
    if (!playlist.has_ended && recovering_gap != timeline.gaps.end() &&
        segment.start_time >= recovering_gap->start_time) {
      break;
    }
    TimeDelta start_time =
        segment.start_time - origin - segment.time_offset + ceil<AudioPacketCount>(segment.time_offset);
    start_time += ceil<AudioPacketCount>(std::max(0us, GetEndTime(playlist) - start_time));
    if (segment.start_time != GetStartTime(timeline)) AppendGap(playlist, start_time);
    AppendEntry(playlist, {segment.index, start_time, segment.end_time - segment.start_time},
                segment.frame_count);
  }
  const bool ends_with_gap =
      !timeline.gaps.empty() &&
      (timeline.segments.empty() || timeline.gaps.back().end_time > timeline.segments.back().end_time);
  if (playlist.has_ended && ends_with_gap) AppendGap(playlist, timeline.gaps.back().end_time - origin);
  return playlist;
}

std::string FormatPlaylist(const Playlist& playlist) {
  TimeDelta max_duration = kMaxGapEntryDuration;
  for (const PlaylistEntry& entry : playlist.entries) max_duration = std::max(max_duration, entry.duration);
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:0\n"
      "#EXT-X-PLAYLIST-TYPE:EVENT\n"
      "#EXT-X-INDEPENDENT-SEGMENTS\n{}init.mp4\"\n",
      ceil<std::chrono::seconds>(max_duration).count(), kMapPrefix);
  for (const PlaylistEntry& entry : playlist.entries) {
    const std::string content = entry.segment_index ? fmt::format("segments/{}", *entry.segment_index)
                                                    : fmt::format("gaps/{}", entry.duration.count());
    const auto [begin_tick, end_tick] = entry.video_ticks;
    text += fmt::format("#EXTINF:{:.6f},\n{}/{}/{}/{}/media.m4s\n", ToSeconds(entry.duration), content,
                        entry.start_time.count(), begin_tick.count(), (end_tick - begin_tick).count());
  }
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
