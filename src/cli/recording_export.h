#pragma once

#include "cli/cluster_client.h"

namespace ronde {

// As the output path, it selects the standard output.
inline constexpr std::string_view kStandardOutputPath = "-";

struct ExportResult {
  boost::json::value timeline;  // As the API reports it.
  // Saved segments that the timeline lists and the file lacks, because their copies turned out to be corrupt.
  size_t corrupt_segment_count = 0;
};

// Writes the saved part of a recording as one MP4 file, which appears at `output_path` only when it is
// complete. It fails if saved segments are unreachable, unless `allow_partial` is set.
Result<ExportResult> ExportRecording(const ClusterClient& client, const std::string& recording_id,
                                     const std::filesystem::path& output_path, bool allow_partial);

}  // namespace ronde
