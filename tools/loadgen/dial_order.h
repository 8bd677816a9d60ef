#pragma once

#include <functional>

#include "tools/history/client_history.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// Returns the node that a room in the region dials next. As with DNS SRV records (RFC 3263, section 4.3), it
// starts at a random address of the highest priority, which its own region has, and then takes the next.
// Those alternate between the region's cells. While none answers, every third attempt goes to the nearest
// other region.
int SelectDialledNode(const DeploymentLayout& layout, int region_index, std::optional<int> previous_node,
                      const std::vector<ConnectionRecord>& attempts,
                      const std::function<uint64_t()>& generate_random);

}  // namespace ronde::tools
