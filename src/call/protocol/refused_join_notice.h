#pragma once

#include "base/identifiers.h"
#include "cluster/membership/message.h"

namespace ronde {

// From an overloaded edge to the call's controller. A meeting continues while its last participant repeats a
// refused join.
struct RefusedJoinNotice {
  static constexpr MessageType kType{"call.refused_join", PriorityChannel::kControl};

  CallId call_id;
  std::string identity;
  TimeDelta retry_after{};

  RONDE_SERIALIZE(call_id, identity, retry_after)
};

}  // namespace ronde
