#pragma once

#include "base/io/worker_pool.h"

namespace ronde {

// Stands in for the cost of a real encoder. Only the synthetic encoder uses it.
class CpuBurner {
 public:
  virtual ~CpuBurner() = default;

  // Runs `item` on a worker, which spends `cpu_time` after its `work`. A simulation advances virtual time.
  virtual void SubmitWork(WorkItem item, TimeDelta cpu_time) = 0;
  // Returns the sum of the measured `cpu_time` of all completed items.
  virtual TimeDelta GetBurnedCpuTime() const = 0;
};

}  // namespace ronde
