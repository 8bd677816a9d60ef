#pragma once

#include "call/home/home_context.h"
#include "gateway/api/http_router.h"
#include "recording/service/recording_service.h"

namespace ronde {

// Adds the routes under /v1/cells. `context` is null for a cluster that is not part of a deployment, which
// has no cells. The other arguments must outlive the router's use.
void AddCellRoutes(HttpRouter& router, const HomeContext* context, RecordingService& recording_service);

}  // namespace ronde
