#pragma once

#include "tools/loadgen/cluster_driver.h"

namespace ronde::tools {

// Fails unless the nodes of `history.share` answer with a lease and match the `[cluster]` table of the plan,
// and the plan has no node action.
// A workload without `encoder_slots` gets those of the cluster.
Status ValidateExternalCluster(const ClusterEndpoints& endpoints, RunHistory& history);

// Returns when the wall clock of the first node will show `unix_time`, on this machine's monotonic clock. The
// generators of a run therefore agree whatever their own clocks show. Fails if the time has passed.
Result<Timestamp> ConvertClusterTime(const ClusterEndpoints& endpoints, TimeDelta unix_time);

// Returns the address, with port 0, from which this machine reaches `server`. Sends nothing.
Result<SocketAddress> FindLocalAddress(const SocketAddress& server);

}  // namespace ronde::tools
