#include "tools/workload/deployment_layout.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::tools {

DeploymentLayout::DeploymentLayout(const WorkloadCluster& cluster) : zone_count_(cluster.zone_count) {
  const std::vector<WorkloadRegion> single_region = {{.name = "default", .node_count = cluster.node_count}};
  for (const WorkloadRegion& region : cluster.regions.empty() ? single_region : cluster.regions) {
    for (int index = 0; index < region.cell_count; ++index) {
      const int first_node = CountNodes();
      const int first_host = CountControlHosts();
      const int node_count = (region.node_count + region.cell_count - 1 - index) / region.cell_count;
      cells_by_node_.resize(first_node + node_count, CountCells());
      cells_.push_back({fmt::format("{}-{}", region.name, index), CountRegions(), index,
                        IndexRange(first_node, first_node + node_count),
                        IndexRange(first_host, first_host + kWorkloadControlHostCount)});
    }
    region_names_.push_back(region.name);
  }

  const size_t count = region_names_.size();
  links_.resize(count * count);
  for (const RegionLink& link : cluster.region_links) {
    links_.at(link.first_region * count + link.second_region) = link;
    links_.at(link.second_region * count + link.first_region) = link;
  }
  for (const RegionLink& link : links_) shortest_delays_.push_back(link.round_trip / 2);
  // Floyd-Warshall.
  for (size_t via = 0; via < count; ++via) {
    for (size_t source = 0; source < count; ++source) {
      for (size_t destination = 0; destination < count; ++destination) {
        TimeDelta& delay = shortest_delays_[source * count + destination];
        delay = std::min(
            delay, shortest_delays_[source * count + via] + shortest_delays_[via * count + destination]);
      }
    }
  }
}

DeploymentLayout::IndexRange DeploymentLayout::GetRegionNodes(int region_index) const {
  const auto cells = std::ranges::equal_range(cells_, region_index, {}, &Cell::region_index);
  return {*cells.front().node_indexes.begin(), *cells.back().node_indexes.end()};
}

int DeploymentLayout::GetZoneOfNode(int node_index) const {
  return (node_index - cells_[GetCellOfNode(node_index)].node_indexes.front()) % zone_count_;
}

bool DeploymentLayout::IsCellInScope(const WorkloadEvent& event, int cell_index) const {
  const Cell& cell = GetCell(cell_index);
  return event.region_index.value_or(cell.region_index) == cell.region_index &&
         event.cell_index.value_or(cell.index_in_region) == cell.index_in_region;
}

WorkloadCluster CreateRegionalCluster(std::vector<WorkloadRegion> regions, TimeDelta round_trip,
                                      double loss_percent) {
  WorkloadCluster cluster{.regions = std::move(regions)};
  for (int second = 0; second < std::ssize(cluster.regions); ++second) {
    cluster.node_count += cluster.regions[second].node_count;
    for (int first = 0; first < second; ++first)
      cluster.region_links.push_back({first, second, round_trip, loss_percent});
  }
  return cluster;
}

}  // namespace ronde::tools
