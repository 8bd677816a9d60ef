#pragma once

#include <map>
#include <vector>

#include "tools/workload/deployment_layout.h"

namespace ronde::tools {

// The state of the links between regions under any set of overlapping faults.
class RegionConditions {
 public:
  // One direction.
  struct Link {
    TimeDelta delay{};
    TimeDelta jitter{};
    double loss_probability = 0;
    bool is_blocked = false;
  };

  // `layout` must outlive this object.
  explicit RegionConditions(const DeploymentLayout& layout) : layout_(layout) { ComputeLinks(); }

  // Applies or undoes an action for which AffectsRegionLinks is true. `event` stays valid while it is active.
  void SetFault(uint32_t event_index, const WorkloadEvent& event, bool is_active);

  const Link& GetLink(int source_region, int destination_region) const {
    return links_[source_region * layout_.CountRegions() + destination_region];
  }

 private:
  void ComputeLinks();

  const DeploymentLayout& layout_;
  std::map<uint32_t, const WorkloadEvent*> faults_;  // By event index.
  std::vector<Link> links_;
};

}  // namespace ronde::tools
