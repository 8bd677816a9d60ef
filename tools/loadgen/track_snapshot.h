#pragma once

#include "tools/history/recording_history.h"
#include "tools/loadgen/api_client.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

// Reads the speech gaps and all tracks of a recording that an answer has shown as stopped. Each request is
// repeated until `deadline`. The callback gets nothing if one of them fails.
void ReadTrackSnapshot(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client,
                       const std::string& recording_id, Timestamp deadline,
                       std::function<void(std::optional<TrackHistory>)> callback);

}  // namespace ronde::tools
