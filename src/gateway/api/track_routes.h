#pragma once

#include "gateway/api/playback_queue.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Serves the speech of each identity in a recording as an Ogg Opus file (docs/integrate/playback.md).
void AddTrackRoutes(HttpRouter& router, RecordingService& service,
                    const std::shared_ptr<PlaybackQueue>& queue);

}  // namespace ronde
