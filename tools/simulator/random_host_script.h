#pragma once

#include <string>

#include "testing/simulated_io/random_source.h"

namespace ronde::tools {

// Returns a `host_scripts` table whose steps end at `end_time_ms`.
std::string GenerateRandomHostScript(simulation::RandomSource& random, int end_time_ms);

// A run with a meeting script must last this long.
inline constexpr int kMeetingScriptDurationMs = 34'000;

// Returns a `host_scripts` table for a recorded or streamed call whose meeting ends, or only seems to.
std::string GenerateRandomMeetingScript(simulation::RandomSource& random);

}  // namespace ronde::tools
