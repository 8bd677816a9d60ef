#pragma once

// Derives what each client should see from the workload's definitions. The cluster's `slots` messages only
// settle the choices that those leave open, such as which 9 of 12 cameras.

#include <optional>
#include <vector>

#include "tools/checker/call_record.h"

namespace ronde::tools {

// A demand for one size. `height` and `frame_rate` are capped at the source's largest layer.
struct DemandPeriod {
  RunTime start{};
  RunTime end{};
  int requested_height = 0;
  int height = 0;
  int frame_rate = 0;
};

// An uninterrupted demand of one viewer for one source.
struct DemandedSubscription {
  RunTime GetStart() const { return periods.front().start; }
  RunTime GetEnd() const { return periods.back().end; }

  // Absent for a position of the view that the cluster should have filled and did not.
  std::optional<PlannedSource> source;
  std::vector<DemandPeriod> periods;  // Adjacent, in time order, never empty.
};

// Returns the subscriptions of `viewer_index` by start time.
std::vector<DemandedSubscription> DeriveDemand(const CallRecord& call, ClientIndex viewer_index);

// Returns the time of the client's first connection attempt, or its planned join time without one. Attempts
// up to a refusal for load do not count, and a client that was refused to the end has its leave time.
RunTime GetFirstAttemptTime(const RunHistory& history, ClientIndex client_index);

}  // namespace ronde::tools
