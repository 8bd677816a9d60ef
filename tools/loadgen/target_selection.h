#pragma once

#include <optional>
#include <vector>

#include "tools/loadgen/node_sampler.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// What is known about the cluster when a node action selects its targets.
struct TargetCandidates {
  // The nodes that are up, in random order. The order breaks ties.
  std::vector<int> node_indexes;
  const std::vector<std::optional<SampledNodeStatus>>& statuses;  // Indexed by node.
  const DeploymentLayout& layout;
  // The call whose roles the event names, and the nodes that store its recording.
  CallId call_id;
  std::vector<int> replica_indexes;
};

// Returns at most `count` nodes, best match first. A role selects only nodes that have it, and
// EventTarget::kZone selects all candidates in the region and zone of the first one, whatever `count` is.
std::vector<int> SelectTargetNodes(EventTarget target, int count, const TargetCandidates& candidates);

}  // namespace ronde::tools
