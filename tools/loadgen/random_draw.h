#pragma once

#include <cstddef>
#include <utility>

#include "base/io/scheduler.h"

namespace ronde::tools {

// Returns a uniform value in [0, 1).
inline double DrawShare(Scheduler& scheduler) {
  return static_cast<double>(scheduler.GenerateRandom() >> 11) * 0x1p-53;
}

// Returns a uniform value in [0, limit).
inline TimeDelta DrawDuration(Scheduler& scheduler, TimeDelta limit) {
  return FromSeconds(ToSeconds(limit) * DrawShare(scheduler));
}

// Unlike std::shuffle, gives the same order with every standard library.
template <typename Vector, typename Generator>
void ShuffleElements(Vector& elements, Generator generate_random) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[generate_random() % count]);
  }
}

}  // namespace ronde::tools
