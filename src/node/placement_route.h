#pragma once

#include "api/http_router.h"
#include "edge/edge_context.h"

namespace ronde {

// Adds POST /v1/calls/{call_id}/placement; see docs/placement.md. `context` must outlive `router`.
void AddPlacementRoute(HttpRouter& router, const EdgeContext& context);

}  // namespace ronde
