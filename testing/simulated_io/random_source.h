#pragma once

#include <random>

#include "base/units.h"

namespace ronde::simulation {

// Seeded randomness that is the same with every standard library, which the std distributions are not.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  uint64_t GenerateInteger() { return engine_(); }
  // `bound` is exclusive and positive.
  uint64_t GenerateBelow(uint64_t bound) { return engine_() % bound; }
  bool GenerateBoolean(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  TimeDelta GenerateDelay(TimeDelta maximum) { return TimeDelta(GenerateBelow(maximum.count() + 1)); }

 private:
  std::mt19937_64 engine_;
};

}  // namespace ronde::simulation
