#pragma once

#include <string>
#include <vector>

#include "testing/simulated_io/random_source.h"
#include "tools/workload/workload.h"

namespace ronde::tools {

// Draws the regions of a random workload, and the keys that name them. Each method returns lines of TOML.
class RandomRegions {
 public:
  static constexpr int kNodesPerCell = 5;

  // `random` must outlive this object.
  explicit RandomRegions(simulation::RandomSource& random);

  // The text continues the table `cluster`.
  std::string DrawTables();
  // The keys of a call group whose members are usually in several regions, or all in one.
  std::string DrawGroupKeys(bool can_span_regions);
  // One of the actions for which IsDeploymentAction is true.
  EventAction DrawAction();
  // The keys that place an event. Without `may_narrow`, a node action gets none.
  std::string DrawEventKeys(EventAction action, bool may_narrow);

 private:
  template <typename Value>
  Value DrawChoice(std::initializer_list<Value> choices) {
    return choices.begin()[random_.GenerateBelow(choices.size())];
  }
  size_t DrawRegion() { return random_.GenerateBelow(cell_counts_.size()); }

  simulation::RandomSource& random_;
  const std::vector<int> cell_counts_;  // By region.
};

}  // namespace ronde::tools
