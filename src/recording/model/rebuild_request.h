#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {

// What only the operator knows after a restore of the metadata store.
struct RebuildRequest {
  // The cluster's nodes at the time of the failure. The backup lacks those that were added after it.
  std::set<NodeId> nodes;
  // The nodes whose disks are not awaited.
  std::set<NodeId> lost_nodes;
  // When the partner took the calls over, if the restored cell is lost. It is from the cell table.
  std::optional<WallTime> takeover_time;
};

// The nodes that have neither reported nor been declared lost.
struct RebuildProgress {
  std::set<NodeId> merging_nodes;
  std::set<NodeId> absent_nodes;
  // The last error of each merging node that has merged all that it can.
  std::map<NodeId, std::string> delay_causes;

  bool IsComplete() const { return merging_nodes.empty() && absent_nodes.empty(); }
};

}  // namespace ronde
