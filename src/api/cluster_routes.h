#pragma once

#include "api/cluster_survey.h"
#include "api/http_router.h"
#include "controller/settings_store.h"

namespace ronde {

// Adds the routes that ask every node: GET /v1/calls, /v1/nodes and /v1/cluster. The references must outlive
// the router.
void AddClusterRoutes(HttpRouter& router, const Membership& membership, ClusterSurvey& survey,
                      SettingsStore& settings_store);

}  // namespace ronde
