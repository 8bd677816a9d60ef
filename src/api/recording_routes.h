#pragma once

#include "api/http_router.h"
#include "recording/recording_service.h"

namespace ronde {

// Adds the routes under /v1/recordings (docs/recording.md). `service` must outlive `router`.
void AddRecordingRoutes(HttpRouter& router, RecordingService& service);

}  // namespace ronde
