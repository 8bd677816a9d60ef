#pragma once

#include "cli/cluster_client.h"

namespace ronde {

// As the output path, it selects the standard output.
inline constexpr std::string_view kStandardOutputPath = "-";

struct ExportRequest {
  std::string recording_id;
  // Either may be empty.
  std::filesystem::path output_path;
  std::filesystem::path track_directory;
  // Without it, the export fails if saved segments are unreachable.
  bool allow_partial = false;
  bool overwrite = false;
};

struct ExportResult {
  boost::json::value timeline;  // As the API reports it.
  // Saved segments that the timeline lists and a file lacks, because their copies turned out to be corrupt.
  size_t corrupt_segment_count = 0;
  std::vector<std::filesystem::path> track_paths;
  // Why a track, or the list of them, may lack saved speech.
  std::optional<Error> speech_error;
};

// Writes the saved part of a recording as one MP4 file, and as one Ogg Opus file per identity. A file appears
// only when it is complete.
Result<ExportResult> ExportRecording(const ClusterClient& client, const ExportRequest& request);

}  // namespace ronde
