#pragma once

// The age of a recording, without the steps that the cluster clock has made since its stop. The metadata
// store keeps the steps, because the node that sweeps may have started after them.

#include "cluster/membership/cluster_clock.h"
#include "recording/catalog/recording_catalog.h"

namespace ronde {

// Adds the steps that this node has observed to the stored ones, and returns all, the oldest first.
Task<Result<std::vector<ClockStep>>> SynchronizeClockSteps(RecordingCatalog& catalog,
                                                           const Scheduler& scheduler);

// Returns the time that has passed since the clock showed `time`, or the least if it did so repeatedly.
TimeDelta MeasureAge(WallTime time, WallTime now, std::span<const ClockStep> steps);

}  // namespace ronde
