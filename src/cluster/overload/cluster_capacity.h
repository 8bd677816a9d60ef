#pragma once

#include "cluster/membership/membership.h"

namespace ronde {

// In ascending order of priority.
enum class ClientPriority : uint8_t { kNewCall, kJoin, kResume };

// The load of the schedulable nodes, and how much of their capacity the loss of a zone would take.
struct ClusterCapacity {
  // Return the load up to which `priority`, which is not kResume, is admitted: the mean, and that of one
  // node.
  double GetAdmissionLimit(ClientPriority priority) const;
  double GetNodeAdmissionLimit(ClientPriority priority) const;

  double mean_load = 0;         // Weighted by capacity.
  double mean_growth_load = 0;  // The part of it that new calls have reserved.
  double reserved_share = 0;
  // The lowest that a node has measured and the median, or zero. See NodeLoad.
  int client_cost_percent = 0;
  int median_client_cost_percent = 0;
};

// Takes time in proportion to the cluster's size.
ClusterCapacity MeasureClusterCapacity(const Membership& membership);
// Returns that of the local node for a node that has not published its capacity yet. It is never zero.
double GetNodeCapacity(const Membership& membership, NodeId node_id);

}  // namespace ronde
