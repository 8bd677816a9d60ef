#pragma once

#include <string>

#include "media/model/audio_packet.h"
#include "recording/model/recording_types.h"
#include "recording/playback/video_ticks.h"

namespace ronde {

// A longer gap is split into several entries.
inline constexpr TimeDelta kMaxGapEntryDuration = 4s;

// The most entries that a live playlist joins into one file.
inline constexpr size_t kMaxPartCount = 16;

// A segment before a gap or another writer's segment. Its audio can reach into the entries that follow it.
struct AudioPredecessor {
  uint64_t segment_index = 0;
  TimeDelta start_time{};
  // Of the entry just before the one that refers to the segment.
  TimeDelta previous_end_time{};
};

// A later segment whose late audio can belong to an entry.
struct LateAudioSource {
  uint64_t segment_index = 0;
  TimeDelta start_time{};
};

// The part of the track ledgers that an entry plays.
struct SpeechRange {
  CaptureTime origin;  // The time on the recording's timeline that plays at time zero.
  // Half-open, on the playback timeline. It starts where the audio of the previous entry ends.
  AudioPacketCount begin{};
  AudioPacketCount end{};
  // The timeline has a marker for speech on nodes that do not answer.
  bool is_partial = false;
};

// One media segment on the playback timeline, which starts at zero.
struct PlaylistEntry {
  // Absent for a gap.
  std::optional<uint64_t> segment_index;
  TimeDelta start_time{};
  TimeDelta duration{};
  // Starts where that of the previous entry ends, and has a tick for each frame.
  TickRange video_ticks;
  std::optional<AudioPredecessor> audio_predecessor;
  // Not in the URI, which a live playlist must not change when they are saved.
  std::vector<LateAudioSource> late_audio_sources;
  // It is in the same file as the previous entry.
  bool is_joined = false;
  // Absent if a release before 0.3.0 recorded the entry, whose audio is then in the segments.
  std::optional<SpeechRange> speech;
  // It plays from this long before `start_time`: `video_ticks` and `speech` include that time.
  TimeDelta lead_duration{};
};

struct Playlist {
  std::vector<PlaylistEntry> entries;
  bool has_ended = false;
  CaptureTime origin;  // The time on the recording's timeline at which the playback timeline starts.
};

enum class PlaylistKind : uint8_t {
  // It only grows until the recording has stopped, so it ends before a gap whose length may still change,
  // and before speech that may still arrive.
  // Short entries are joined, because a live player starts with the last three files.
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
