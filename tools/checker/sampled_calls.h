#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "tools/checker/findings.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// A call that has media.
struct SampledCall {
  uint32_t call_index = 0;
  // Set if the media started late: the call as if it had started then.
  std::optional<PlannedCall> late_part;
  // Set if only some of its viewers have media: the call without the others.
  std::optional<PlannedCall> sampled_part;
  bool is_faulted = false;
  // The number of the run's participants that each of its participants stands for.
  double weight = 1;
};

// A sample has all the calls that an event names, usually all that a fault touches, and few of the others. So
// each of these strata, in each group, is weighted by the inverse of its sampled share.
std::vector<SampledCall> ListSampledCalls(const RunHistory& history);

// Multiplies the cases that `analyze_call` adds to the share counters of `findings` by the call's weight. A
// call whose media started late adds no join or switch latency, since its clients did not join as users do.
void AddSampledCall(const SampledCall& call, RunFindings& findings,
                    const std::function<void()>& analyze_call);

}  // namespace ronde::tools
