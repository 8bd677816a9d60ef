#pragma once

#include "loadgen/cluster_driver.h"

namespace ronde {

// Fails unless the nodes at `endpoints` answer with a lease and match the `[cluster]` table of `plan`, and
// `plan` has no node action.
Status ValidateExternalCluster(const ClusterEndpoints& endpoints, const RunPlan& plan);

// Prefixes the call IDs with a random run ID, so that the run joins no call that the cluster already has.
void MakeCallIdsUnique(RunPlan& plan);

// Returns the address, with port 0, from which this machine reaches `server`. Sends nothing.
Result<SocketAddress> FindLocalAddress(const SocketAddress& server);

}  // namespace ronde
