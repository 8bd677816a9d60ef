#pragma once

#include <map>

#include "recording/model/speech_query.h"
#include "recording/playback/playlist.h"

namespace ronde {

// The MP4 files that a playlist names. Times are on the playback timeline. These functions are thread-safe.
// The first call for an initialization segment or a gap encodes a picture, so run them on a worker thread.

Bytes CreateInitializationSegment();
// Returns the indexes of the stored segments from which `entry` is created.
std::vector<uint64_t> ListSourceSegments(const PlaylistEntry& entry);
// Returns the query for the speech of `entry`, if it has a SpeechRange.
std::optional<SpeechQuery> CreateSpeechQuery(const PlaylistEntry& entry);
// `speech` is the result of that query. `segments` has those of `ListSourceSegments`, without data if one is
// lost. A gap or a lost segment has a picture that names the gap. Silence fills the time without an audio
// packet. Fails if the segment has more frames than ticks.
Result<Bytes> CreateMediaSegment(const PlaylistEntry& entry, const std::map<uint64_t, Segment>& segments,
                                 const SpeechTracks& speech);

}  // namespace ronde
