#pragma once

#include "cluster/cells/cell_lease_protocol.h"

namespace ronde {

// From a node that can neither write copies nor reach the directory to a monitor of the partner, which writes
// the verdict `released` unless the term has a verdict.
struct TermReleaseRequest {
  static constexpr MessageType kType{"cells.term_release", PriorityChannel::kControl};
  // Success means that the verdict is `released`.
  using Response = std::monostate;

  CellId cell{};
  uint32_t term = 0;
  // A restored etcd has another generation, and may have lost the verdict `fenced`.
  uint32_t partner_generation = 0;

  RONDE_SERIALIZE(cell, term, partner_generation)
};

}  // namespace ronde
