#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/serializable.h"

namespace ronde::tools {

// The part of a run that one of several load generators performs. All clients of a call are on one generator,
// so each delay and each order that the checker derives from their histories is on one clock.
struct GeneratorShare {
  bool HasCall(size_t call_index) const { return count == 1 || generators_by_call[call_index] == index; }
  // Whether this generator samples the node.
  bool HasNode(size_t node_index) const { return node_index % count == index; }

  uint32_t index = 0;
  uint32_t count = 1;
  std::vector<uint32_t> generators_by_call;  // Unused if `count` is 1.

  RONDE_SERIALIZE(index, count, generators_by_call)
};

}  // namespace ronde::tools
