#pragma once

#include "recording/playback/playlist.h"
#include "recording/reader/uploaded_segments.h"

namespace ronde {

// Returns manifest.json (docs/operate/object-storage.md). `playlist` describes the MP4 file, and `digests`
// has the SHA-256 of each segment's bytes in it, by index.
std::string FormatManifest(const RecordingTimeline& timeline, const Playlist& playlist,
                           const UploadedCopy& copy, const ObjectIndex& index,
                           const std::map<uint64_t, std::string>& digests);

// Returns false if `manifest` is incomplete, or describes another MP4 file.
bool IsManifestOfCopy(std::string_view manifest, const UploadedCopy& copy);

}  // namespace ronde
