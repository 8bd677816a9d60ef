#pragma once

#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Adds POST /v1/cluster/restore. `service` must outlive the router's use.
void AddRestoreRoute(HttpRouter& router, RecordingService& service);

}  // namespace ronde
