#pragma once

#include <sched.h>

#include <functional>

#include "base/units.h"

namespace ronde {

// Decides when a thread is bound to one core. Unbound, it moves whenever another thread is on its core as it
// wakes up, and loses its cache. Bound, it preempts that thread, but must sometimes wait for it while other
// cores are idle. See journal/decisions/core_binding.md.
class CoreBindingPolicy {
 public:
  static constexpr TimeDelta kSampleInterval = 100ms;

  // Takes the shares of the last interval in which the thread ran, and in which it waited for a core.
  // Returns whether it is bound during the next interval.
  bool AddSample(double running_share, double waiting_share);

 private:
  bool is_bound_ = false;
  // The intervals that the thread stays unbound after its next failed binding, and after the last one.
  int backoff_sample_count_ = 1;
  int remaining_sample_count_ = 0;
};

// Runs `task` on a new thread, which is bound to a core as `CoreBindingPolicy` decides, and returns once it
// has ended. The calling thread keeps the affinity mask of the process, and `select_cores` returns the part
// of that mask to which the new thread may be bound. A thread that `task` starts inherits the binding.
void RunWithCoreBinding(const std::function<cpu_set_t(const cpu_set_t&)>& select_cores,
                        const std::function<void()>& task);

}  // namespace ronde
