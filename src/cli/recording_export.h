#pragma once

#include "cli/cluster_client.h"

namespace ronde {

// Writes the saved part of a recording as one MP4 file, which appears at `output_path` only when it is
// complete. Returns the recording's timeline as the API reports it.
Result<boost::json::value> ExportRecording(const ClusterClient& client, const std::string& recording_id,
                                           const std::filesystem::path& output_path);

}  // namespace ronde
