#pragma once

#include "cluster/membership/membership_agent.h"
#include "gateway/api/scatter_gather_query.h"
#include "server/node/node.h"

namespace ronde {

class EdgeService;
class OverloadControl;
struct HomeContext;

// Returns the response to GET /metrics (docs/operate/monitoring.md). No label holds the ID of a call or
// participant. `home` is null outside a deployment of cells.
HttpResponse CollectMetrics(const NodeStatus& status, const MembershipAgent& membership,
                            const EdgeService& edge, const OverloadControl& overload,
                            const NodeEnvironment& environment, const HomeContext* home);

}  // namespace ronde
