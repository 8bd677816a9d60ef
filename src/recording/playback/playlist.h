#pragma once

#include <string>

#include "recording/model/recording_types.h"
#include "recording/playback/video_ticks.h"

namespace ronde {

// A longer gap is split into several entries.
inline constexpr TimeDelta kMaxGapEntryDuration = 4s;

// One media segment on the playback timeline, which starts at zero.
struct PlaylistEntry {
  // Absent for a gap.
  std::optional<uint64_t> segment_index;
  TimeDelta start_time{};
  TimeDelta duration{};
  // Starts where that of the previous entry ends, and has a tick for each frame.
  TickRange video_ticks;
};

struct Playlist {
  std::vector<PlaylistEntry> entries;
  bool has_ended = false;
  CaptureTime origin;  // The time on the recording's timeline at which the playback timeline starts.
};

enum class PlaylistKind : uint8_t {
  // It only grows until the recording has stopped, so it ends before a gap whose length may still change.
  kLive,
  // Everything that is saved now.
  kSnapshot,
};

Playlist CreatePlaylist(const RecordingTimeline& timeline, PlaylistKind kind);
// Returns an HLS media playlist (RFC 8216) with relative URIs.
std::string FormatPlaylist(const Playlist& playlist);
// Returns the URIs in the result of `FormatPlaylist`, that of the initialization segment first.
std::vector<std::string> ListPlaylistUris(const std::string& text);

}  // namespace ronde
