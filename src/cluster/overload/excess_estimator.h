#pragma once

#include <array>
#include <bitset>
#include <cmath>
#include <deque>
#include <optional>

#include "base/io/resource_usage.h"

namespace ronde {

// What a saturated node must give to others, so that it serves the rest in full.
struct Excess {
  // The load that serving everything would take. Unlike a measured load, it can exceed 1.
  double demand = 0;
  double max_client_weight = 0;  // What may stay.
  double rendition_share = 0;
  // The input waits too long for handovers, whose two connections would add to the queue.
  bool is_urgent = false;
  bool has_slowed_down = false;
  // The client weight that fills the packet path or the link.
  double saturating_weight = HUGE_VAL;
};

// A saturated node measures a load of 1 whatever its demand is. But it sends less than its clients got
// before, and that ratio shows how many it can carry. See journal/decisions/relocation.md.
class ExcessEstimator {
 public:
  struct Sample {
    ResourceUsage usage;
    double link_load = 0;
    double bit_rate = 0;  // Sent.
    double client_weight = 0;
    bool is_shedding = false;
    bool lacks_encoder_time = false;  // Pictures were skipped on full cores.
  };

  void AddSample(const Sample& sample);
  // Empty unless the node is saturated now. The backlog of a stall does not count.
  std::optional<Excess> FindExcess() const;
  // The packet path's load per weight, in the last seconds without saturation. Infinite if that is unknown.
  double GetReferenceCost() const;
  // The same in the last two samples, if those show that the machine has just slowed down.
  std::optional<double> FindSlowedCost() const;

 private:
  // An average of the samples without saturation.
  struct Reference {
    double bit_rate = 0;
    double client_weight = 0;
    double packet_path_load = 0;
    double encoder_core_share = 0;
    double core_count = 0;
  };

  bool IsSaturated() const;
  // By how much the time that other processes and the hypervisor take has slowed the threads down.
  double MeasureContention(const ResourceUsage& usage) const;
  double EstimateDemand(const Sample& sample) const;
  std::optional<Excess> FindPacketExcess() const;

  Reference reference_;
  std::deque<Sample> saturated_samples_;  // The latest, in a row.
  std::bitset<30> encoder_shortages_;     // Of the latest samples, from the last one.
  // Of the last sample.
  double client_weight_ = 0;
  double packet_path_core_share_ = 0;
  std::array<double, 2> recent_costs_{};
};

}  // namespace ronde
