#pragma once

#include <span>

#include "tools/loadgen/link_model.h"
#include "tools/loadgen/sender_conditions.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// The combined effect of a client's profile and of the client actions that are in effect.
struct ClientConditions {
  AccessLinkConditions uplink;
  AccessLinkConditions downlink;
  TimeDelta wall_clock_offset{};
  double keyframe_requests_per_second = 0;
  SenderConditions sender;
};

// An event is in effect from its time until, and excluding, its undo. Among overlapping events the latest
// rate limit and the strongest impairment apply; clock offsets and request rates add up.
ClientConditions ComputeClientConditions(const ClientProfile& profile,
                                         std::span<const WorkloadEvent* const> events, RunTime time);

}  // namespace ronde::tools
