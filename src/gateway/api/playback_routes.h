#pragma once

#include "base/io/worker_pool.h"
#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Adds the HLS routes of docs/integrate/playback.md. `service` and `worker_pool` must outlive `router`.
void AddPlaybackRoutes(HttpRouter& router, RecordingService& service, WorkerPool& worker_pool);

}  // namespace ronde
