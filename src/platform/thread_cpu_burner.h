#pragma once

#include "base/io/cpu_burner.h"
#include "base/lifetime.h"

namespace ronde {

// Spins on the threads of a WorkerPool, which must outlive it.
class ThreadCpuBurner final : public CpuBurner {
 public:
  explicit ThreadCpuBurner(WorkerPool& worker_pool) : worker_pool_(worker_pool) {}

  void SubmitWork(WorkItem item, TimeDelta cpu_time) override;
  TimeDelta GetBurnedCpuTime() const override { return std::chrono::floor<TimeDelta>(burned_cpu_time_); }

 private:
  WorkerPool& worker_pool_;
  std::chrono::nanoseconds burned_cpu_time_{};
  CallbackGuard guard_;
};

}  // namespace ronde
