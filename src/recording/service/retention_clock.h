#pragma once

// The age of a recording, without the steps that the cluster clock has made since its stop. The metadata
// store keeps the steps, because the node that sweeps may have started after them.

#include "cluster/membership/cluster_clock.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

// Answered with `ListClockSteps`.
struct ClockStepsRequest {
  static constexpr MessageType kType{"recording.clock_steps", PriorityChannel::kControl};
  using Response = std::vector<ClockStep>;
};

// Adds the steps that this node has observed to the stored ones, and returns all, the oldest first.
Task<Result<std::vector<ClockStep>>> SynchronizeClockSteps(RecordingContext& context);
// Stores the steps that any live node has observed, of which some may precede this node's start. Fails unless
// each node answers.
Task<Status> CollectClockSteps(RecordingContext& context);

// Returns the time that has passed since the clock showed `time`, or the least if it did so repeatedly.
TimeDelta MeasureAge(WallTime time, WallTime now, std::span<const ClockStep> steps);

}  // namespace ronde
