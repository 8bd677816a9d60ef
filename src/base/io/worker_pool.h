#pragma once

#include <functional>

#include "base/units.h"

namespace ronde {

struct WorkItem {
  // Runs on a worker thread and shares no mutable state with the scheduler's thread. May be null.
  std::function<void()> work;
  // Thread CPU time that the worker spends after `work`. A simulated pool advances virtual time instead.
  TimeDelta cpu_burn{};
  // Runs on the scheduler's thread afterwards.
  std::function<void()> on_complete;
};

// Threads for CPU-bound work, at a lower priority than the media thread. Items may complete in any order.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  virtual void SubmitWork(WorkItem item) = 0;
  // Returns the sum of the measured `cpu_burn` of all completed items.
  virtual TimeDelta GetBurnedCpuTime() const = 0;
};

}  // namespace ronde
