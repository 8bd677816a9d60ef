#pragma once

#include <functional>

#include "base/units.h"

namespace ronde {

struct WorkItem {
  // Runs on a worker thread and shares no mutable state with the scheduler's thread. May be null.
  std::function<void()> work;
  // Runs on the scheduler's thread afterwards.
  std::function<void()> on_complete;
  // It has no real-time deadline. It delays no other item, and GetCpuTime omits it.
  bool is_background = false;
};

// Threads for CPU-bound work, at a lower priority than the media thread. Items may complete in any order.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  virtual void SubmitWork(WorkItem item) = 0;
  // Returns the thread CPU time that the `work` of all completed items took.
  virtual TimeDelta GetCpuTime() const = 0;
};

}  // namespace ronde
