#pragma once

#include "api/http_router.h"
#include "edge/edge_context.h"
#include "io/metadata_store.h"

namespace ronde {

// Adds the routes that drain or decommission any node, and report the progress.
void AddMaintenanceRoutes(HttpRouter& router, const EdgeContext& context, MetadataStore& metadata_store);

}  // namespace ronde
