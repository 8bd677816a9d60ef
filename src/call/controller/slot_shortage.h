#pragma once

#include "base/io/timer.h"
#include "cluster/membership/membership.h"

namespace ronde {

// Notices when failed nodes have had more renditions than the remaining nodes have free slots. Recordings
// then get a head start that covers the resume of their senders, which a recording needs before it asks for a
// slot.
class SlotShortage {
 public:
  SlotShortage(Scheduler& scheduler, Membership& membership);

  // Until this time, only recorded composites may take a slot.
  Timestamp GetReservationEndTime() const { return reservation_end_time_; }

 private:
  void HandleRevocation();
  void CompareSlots();

  Scheduler& scheduler_;
  const Membership& membership_;
  int revoked_node_count_ = 0;
  Timestamp first_revocation_time_ = Timestamp::min();
  Timestamp reservation_end_time_ = Timestamp::min();
  Timer comparison_timer_;
  Registration membership_observer_;
};

// Whether the draining and detached nodes have more renditions than the other nodes have free slots.
bool HasHandoverShortage(const Membership& membership);

}  // namespace ronde
