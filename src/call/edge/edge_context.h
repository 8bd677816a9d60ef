#pragma once

#include "cluster/membership/messenger.h"
#include "media/policy/placement_strategy.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

// The services of one incarnation that the edge uses. They outlive it.
struct EdgeContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  StreamRouter& router;
  Counters& counters;
  PlacementStrategy placement = PlacementStrategy::kTogether;
};

}  // namespace ronde
