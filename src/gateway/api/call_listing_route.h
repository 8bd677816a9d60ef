#pragma once

#include "base/io/metadata_store.h"
#include "gateway/api/cluster_survey.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Adds GET /v1/calls. The arguments must outlive the router's use.
void AddCallListingRoute(HttpRouter& router, ClusterSurvey& survey, MetadataStore& metadata_store);

}  // namespace ronde
