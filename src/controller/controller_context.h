#pragma once

#include "base/counters.h"
#include "cluster/membership.h"
#include "cluster/messenger.h"
#include "io/scheduler.h"

namespace ronde {

// The services of one incarnation that controllers use. They outlive them.
struct ControllerContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
};

}  // namespace ronde
