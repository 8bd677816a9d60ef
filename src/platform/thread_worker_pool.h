#pragma once

#include <atomic>

#include "base/io/worker_pool.h"
#include "platform/event_loop.h"
#include "platform/thread_pool.h"

namespace ronde {

std::chrono::nanoseconds ReadThreadCpuTime();

// A WorkerPool of threads at a lowered priority. Destruction skips the items that have not started.
class ThreadWorkerPool final : public WorkerPool {
 public:
  ThreadWorkerPool(EventLoop& loop, int thread_count);
  ~ThreadWorkerPool() override { is_stopping_ = true; }

  void SubmitWork(WorkItem item) override;
  TimeDelta GetCpuTime() const override { return std::chrono::floor<TimeDelta>(cpu_time_); }

 private:
  EventLoop& loop_;
  std::chrono::nanoseconds cpu_time_{};
  std::atomic<bool> is_stopping_ = false;
  CallbackGuard guard_;
  ThreadPool threads_;
  ThreadPool background_threads_;
};

}  // namespace ronde
