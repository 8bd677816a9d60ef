#include "cluster/overload/cluster_capacity.h"

#include <algorithm>
#include <map>

namespace ronde {
namespace {

// The load of the survivors of a zone's loss. The distance to shedding covers their imbalance, and the
// calls that several nodes admit at the same moment.
constexpr double kMaxSurvivorLoad = 0.87;
// Lets the calls that were admitted fill up.
constexpr double kJoinAllowance = 0.04;
// The reserve is the cluster's, so one node may exceed the limit by this much while the mean does not.
constexpr double kImbalanceAllowance = 0.04;

}  // namespace

double ClusterCapacity::GetAdmissionLimit(ClientPriority priority) const {
  const double join_limit = kMaxSurvivorLoad * (1 - reserved_share);
  return priority == ClientPriority::kNewCall ? join_limit * (1 - kJoinAllowance) : join_limit;
}

double ClusterCapacity::GetNodeAdmissionLimit(ClientPriority priority) const {
  return GetAdmissionLimit(priority) + kImbalanceAllowance;
}

double GetNodeCapacity(const Membership& membership, NodeId node_id) {
  const int capacity = membership.GetLoad(node_id).capacity;
  return capacity > 0 ? capacity : std::max(membership.GetLoad(membership.GetSelf().identity.id).capacity, 1);
}

ClusterCapacity MeasureClusterCapacity(const Membership& membership) {
  ClusterCapacity cluster;
  std::map<std::string_view, double> zone_capacities;
  std::vector<int> client_costs;
  double total_capacity = 0;
  double used_capacity = 0;
  double growth_capacity = 0;
  double max_zone_capacity = 0;
  for (const NodeRecord& node : membership.GetSchedulableNodes()) {
    const double capacity = GetNodeCapacity(membership, node.identity.id);
    total_capacity += capacity;
    const NodeLoad load = membership.GetLoad(node.identity.id);
    used_capacity += capacity * load.GetShare();
    growth_capacity += capacity * load.reserved_percent / 100;
    if (load.client_cost_percent > 0) client_costs.push_back(load.client_cost_percent);
    max_zone_capacity = std::max(max_zone_capacity, zone_capacities[node.zone] += capacity);
  }
  cluster.mean_load = used_capacity / total_capacity;
  cluster.mean_growth_load = growth_capacity / total_capacity;
  if (!client_costs.empty()) {
    const auto median = client_costs.begin() + std::ssize(client_costs) / 2;
    std::ranges::nth_element(client_costs, median);
    cluster.median_client_cost_percent = *median;
    cluster.client_cost_percent = std::ranges::min(client_costs);
  }
  // Two zones are what remains of three, since the control hosts need three to keep a majority. A reserve for
  // a second loss would refuse calls in a half-idle cluster, so the limit stays where it was.
  if (zone_capacities.size() == 2) cluster.reserved_share = 1.0 / 3;
  if (zone_capacities.size() > 2) cluster.reserved_share = max_zone_capacity / total_capacity;
  return cluster;
}

}  // namespace ronde
