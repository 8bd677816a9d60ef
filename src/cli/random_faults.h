#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "tools/simulator/random_workload.h"
#include "tools/workload/workload_parser.h"

namespace ronde {

// Inclusive.
struct SeedRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

// Accepts "A..B" or one seed.
Result<SeedRange> ParseSeedRange(std::string_view text);

// Simulates the random workload of each seed in a child process of its own, so that a crash or an endless
// loop fails that seed only. Prints each failure with its replay command, and returns the exit code.
Result<int> RunRandomFaults(SeedRange seeds, int job_count, tools::RandomDeployment deployment,
                            const tools::WorkloadOverrides& overrides);

}  // namespace ronde
