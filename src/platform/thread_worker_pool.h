#pragma once

#include <atomic>

#include "base/io/worker_pool.h"
#include "platform/event_loop.h"
#include "platform/thread_pool.h"

namespace ronde {

// A WorkerPool of threads at a lowered priority. Destruction skips the items that have not started.
class ThreadWorkerPool final : public WorkerPool {
 public:
  ThreadWorkerPool(EventLoop& loop, int thread_count);
  ~ThreadWorkerPool() override { is_stopping_ = true; }

  void SubmitWork(WorkItem item) override;
  TimeDelta GetBurnedCpuTime() const override { return std::chrono::floor<TimeDelta>(burned_cpu_time_); }

 private:
  EventLoop& loop_;
  std::chrono::nanoseconds burned_cpu_time_{};
  std::atomic<bool> is_stopping_ = false;
  CallbackGuard guard_;
  ThreadPool threads_;
};

}  // namespace ronde
