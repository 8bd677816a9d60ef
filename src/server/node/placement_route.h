#pragma once

#include "call/edge/edge_context.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Adds POST /v1/calls/{call_id}/placement; see docs/operate/placement.md. `context` must outlive `router`.
void AddPlacementRoute(HttpRouter& router, const EdgeContext& context);

}  // namespace ronde
