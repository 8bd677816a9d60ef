#pragma once

#include "base/io/metadata_store.h"
#include "call/edge/edge_context.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Adds the routes that drain or decommission any node, and report the progress.
void AddMaintenanceRoutes(HttpRouter& router, const EdgeContext& context, MetadataStore& metadata_store);

}  // namespace ronde
