#pragma once

#include "call/controller/settings_store.h"
#include "gateway/api/cluster_survey.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Adds GET /v1/calls. The arguments must outlive the router's use.
void AddCallListingRoute(HttpRouter& router, ClusterSurvey& survey, SettingsStore& settings_store);

}  // namespace ronde
