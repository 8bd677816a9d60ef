#pragma once

#include "cluster/cells/cell_table.h"
#include "cluster/membership/message.h"
#include "cluster/membership/messenger.h"

// The lease that the nodes of a protected cell hold from its partner. See docs/develop/cell-takeover.md.
namespace ronde {

// Counted from the sending of the write of the lease key on which a grant rests. It must cover a node's
// detection of the partner's failure, and one commit of the directory. A higher value delays each takeover.
inline constexpr TimeDelta kCellLeaseDuration = 1900ms;
// A monitor of the partner grants leases for this long after it has sent a write of the lease key.
inline constexpr TimeDelta kLeaseGrantWindow = 500ms;
// The partner fences a cell whose lease key has not changed for this long. The rest covers clock rate errors.
inline constexpr TimeDelta kCellFenceTimeout = kCellLeaseDuration + 100ms;
// The same after a long lease: a node of 0.3.0 serves for 3.5 s from its renewal, whatever the write's age.
inline constexpr TimeDelta kLongLeaseFenceTimeout = 3500ms + kLeaseGrantWindow + 250ms;
// The value of the lease key from a monitor that records long leases under their own key.
inline constexpr std::string_view kShortLeaseValue = "short";

// The values of a term's verdict key. The first one written is final.
inline constexpr std::string_view kFencedVerdict = "fenced";
inline constexpr std::string_view kReleasedVerdict = "released";

struct CellLeaseGrant {
  // The partner will never take the cell over in this term, so the cell needs no lease and no copies.
  bool is_released = false;
  // How long before the renewal's arrival the write was sent. A monitor of 0.3.0 omits it.
  std::optional<TimeDelta> write_age;

  RONDE_SERIALIZE(is_released, write_age)
};

// From a node to a monitor of the partner.
struct CellLeaseRenewal {
  static constexpr MessageType kType{"cells.lease_renewal", PriorityChannel::kControl};
  using Response = CellLeaseGrant;

  CellId cell{};
  uint32_t term = 0;
  // The node obeys kCellLeaseDuration.
  bool is_short = false;

  RONDE_SERIALIZE(cell, term, is_short)
};

}  // namespace ronde
