#pragma once

#include <string>

#include "testing/simulated_io/random_source.h"

namespace ronde::tools {

// Returns the `scripts` and `webhooks` tables of a random workload. The faults last from
// `first_fault_time_ms` to `fault_end_time_ms`, and the run for `duration_ms`.
std::string GenerateRandomScripts(simulation::RandomSource& random, int script_count, int first_fault_time_ms,
                                  int fault_end_time_ms, int duration_ms);

}  // namespace ronde::tools
