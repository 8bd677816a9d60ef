#pragma once

#include "call/controller/settings_store.h"
#include "gateway/api/cluster_survey.h"
#include "gateway/api/http_router.h"

namespace ronde {

// Adds the routes that ask every node: GET /v1/calls, /v1/nodes and /v1/cluster. The references must outlive
// the router.
void AddClusterRoutes(HttpRouter& router, const Membership& membership, ClusterSurvey& survey,
                      SettingsStore& settings_store);

}  // namespace ronde
