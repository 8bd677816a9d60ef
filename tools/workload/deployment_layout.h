#pragma once

#include <ranges>
#include <string>
#include <vector>

#include "tools/workload/workload.h"

namespace ronde::tools {

// Where the hosts of a workload are. Cells, nodes and control hosts are numbered consecutively over all
// regions, and a node's index is its NodeId. A workload without regions has one region with one cell.
class DeploymentLayout {
 public:
  using IndexRange = std::ranges::iota_view<int, int>;

  struct Cell {
    std::string name;  // "REGION-N", with the cell's index in its region.
    int region_index = 0;
    int index_in_region = 0;
    IndexRange node_indexes;
    IndexRange control_host_indexes;
  };

  explicit DeploymentLayout(const WorkloadCluster& cluster);

  int CountRegions() const { return std::ssize(region_names_); }
  int CountCells() const { return std::ssize(cells_); }
  int CountNodes() const { return std::ssize(cells_by_node_); }
  int CountControlHosts() const { return CountCells() * kWorkloadControlHostCount; }
  const std::string& GetRegionName(int region_index) const { return region_names_.at(region_index); }
  const Cell& GetCell(int cell_index) const { return cells_.at(cell_index); }
  IndexRange GetRegionNodes(int region_index) const;

  int GetCellOfNode(int node_index) const { return cells_by_node_.at(node_index); }
  int GetCellOfNode(NodeId node_id) const { return cells_by_node_.at(ToInteger(node_id)); }
  int GetRegionOfNode(int node_index) const { return cells_[GetCellOfNode(node_index)].region_index; }
  int GetRegionOfNode(NodeId node_id) const { return cells_[GetCellOfNode(node_id)].region_index; }
  static int GetCellOfControlHost(int host_index) { return host_index / kWorkloadControlHostCount; }
  // Zones are numbered in each cell, and equal numbers in one region are one zone.
  int GetZoneOfNode(int node_index) const;
  int GetZoneOfControlHost(int host_index) const {
    return host_index % kWorkloadControlHostCount % zone_count_;
  }

  // The link of a region to itself has neither delay nor loss.
  const RegionLink& GetLink(int source_region, int destination_region) const {
    return links_[source_region * CountRegions() + destination_region];
  }
  // The one-way delay of the fastest route, which may lead through other regions.
  TimeDelta GetShortestDelay(int source_region, int destination_region) const {
    return shortest_delays_[source_region * CountRegions() + destination_region];
  }

  // The directory has three members, in the first three regions. With fewer, the first region has the rest.
  static constexpr int kDirectoryMemberCount = 3;
  int GetRegionOfDirectoryMember(int member_index) const {
    return member_index < CountRegions() ? member_index : 0;
  }

  // Returns true if the event's `region` and `cell` admit the cell.
  bool IsCellInScope(const WorkloadEvent& event, int cell_index) const;

 private:
  int zone_count_;
  std::vector<std::string> region_names_;
  std::vector<Cell> cells_;
  std::vector<int> cells_by_node_;
  std::vector<RegionLink> links_;
  std::vector<TimeDelta> shortest_delays_;
};

// Returns a cluster whose regions are all `round_trip` apart.
WorkloadCluster CreateRegionalCluster(std::vector<WorkloadRegion> regions, TimeDelta round_trip,
                                      double loss_percent = 0);

}  // namespace ronde::tools
