#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

boost::json::object ToRecordingJson(const RecordingSummary& summary);

// Adds the routes under /v1/recordings (docs/integrate/recording.md), except start and stop, which are
// commands of the recording's call. `service` must outlive `router`.
void AddRecordingRoutes(HttpRouter& router, RecordingService& service);

}  // namespace ronde
