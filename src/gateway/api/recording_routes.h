#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Adds the routes under /v1/recordings (docs/integrate/recording.md). `service` must outlive `router`.
void AddRecordingRoutes(HttpRouter& router, RecordingService& service);

}  // namespace ronde
