#pragma once

#include "api/http_router.h"
#include "io/worker_pool.h"
#include "recording/recording_service.h"

namespace ronde {

// Adds the HLS routes of docs/playback.md. `service` and `worker_pool` must outlive `router`.
void AddPlaybackRoutes(HttpRouter& router, RecordingService& service, WorkerPool& worker_pool);

}  // namespace ronde
