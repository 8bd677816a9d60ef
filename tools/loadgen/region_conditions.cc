#include "tools/loadgen/region_conditions.h"

#include <algorithm>

namespace ronde::tools {

void RegionConditions::SetFault(uint32_t event_index, const WorkloadEvent& event, bool is_active) {
  if (is_active) {
    faults_[event_index] = &event;
  } else {
    faults_.erase(event_index);
  }
  ComputeLinks();
}

void RegionConditions::ComputeLinks() {
  links_.clear();
  for (int source = 0; source < layout_.CountRegions(); ++source) {
    for (int destination = 0; destination < layout_.CountRegions(); ++destination) {
      const RegionLink& base = layout_.GetLink(source, destination);
      Link& link = links_.emplace_back(base.round_trip / 2, 0us, base.loss_percent / 100);
      for (const auto& [event_index, event] : faults_) {
        if (!event->AffectsRegionLink(source, destination)) continue;
        link.is_blocked |= event->action == EventAction::kPartitionRegion &&
                           (!event->is_one_way || destination == event->region_index);
        link.jitter = std::max(link.jitter, event->jitter);
        link.loss_probability = std::max(link.loss_probability, event->loss_percent / 100);
      }
    }
  }
}

}  // namespace ronde::tools
