#pragma once

#include "tools/workload/run_plan.h"

namespace ronde::tools {

// What a workload asks of the whole cluster. Events are ignored.
struct PeakDemand {
  double participant_count = 0;
  double slot_count = 0;
  double encoded_pixels_per_second = 0;
  double transcoded_pixels_per_second = 0;  // A part of the encoded ones.
  double decoded_pixels_per_second = 0;
  double sent_bits_per_second = 0;      // To clients and to recording replicas.
  double recorded_bits_per_second = 0;  // Of all copies.
};

// Returns each figure's maximum over the seconds of the run. With `region_index`, it counts the clients in
// that region, and the encodes and recordings of the calls that have their home there.
PeakDemand ComputePeakDemand(const RunPlan& plan, std::optional<int> region_index = std::nullopt);

// Returns the demand of one of `part_count` equal parts.
PeakDemand DivideDemand(PeakDemand demand, int part_count);

}  // namespace ronde::tools
