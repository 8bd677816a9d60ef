#pragma once

#include <cstdint>
#include <string>

#include "tools/workload/workload.h"

namespace ronde::tools {

enum class RandomDeployment : uint8_t { kOneCell, kRegions };

// Returns the text of a workload file that depends on its arguments only: small calls, a phase of random
// faults, and a phase without faults in which the cluster must recover. See docs/develop/simulation.md.
std::string GenerateRandomWorkload(uint64_t seed, RandomDeployment deployment = RandomDeployment::kOneCell);

// False for the actions that take CPU time away, which a run of this size does not model, and for those that
// need several cells.
bool IsDrawnAtRandom(EventAction action);

}  // namespace ronde::tools
