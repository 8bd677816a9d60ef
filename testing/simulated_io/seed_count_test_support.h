#pragma once

#include <cstdlib>
#include <string>

namespace ronde::simulation {

// Returns the number of seeds of a randomized test. RONDE_SEED_COUNT extends the search.
inline int GetSeedCount(int default_count) {
  const char* text = std::getenv("RONDE_SEED_COUNT");
  return text ? std::stoi(text) : default_count;
}

}  // namespace ronde::simulation
