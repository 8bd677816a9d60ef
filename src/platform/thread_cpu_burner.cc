#include "platform/thread_cpu_burner.h"

#include "platform/thread_worker_pool.h"

namespace ronde {
namespace {

// Returns the measured time. Reading the thread's CPU clock is a system call that takes the run queue's
// lock, so the thread spins on the monotonic clock, which advances at least as fast.
std::chrono::nanoseconds BurnCpuTime(std::chrono::nanoseconds duration) {
  const std::chrono::nanoseconds start_time = ReadThreadCpuTime();
  std::chrono::nanoseconds elapsed_time{};
  while (elapsed_time < duration) {
    const auto end_time = std::chrono::steady_clock::now() + (duration - elapsed_time);
    while (std::chrono::steady_clock::now() < end_time) continue;
    elapsed_time = ReadThreadCpuTime() - start_time;
  }
  return elapsed_time;
}

}  // namespace

void ThreadCpuBurner::SubmitWork(WorkItem item, TimeDelta cpu_time) {
  const auto burned_time = std::make_shared<std::chrono::nanoseconds>();
  worker_pool_.SubmitWork(
      {.work =
           [work = std::move(item.work), cpu_time, burned_time] {
             if (work) work();
             *burned_time = BurnCpuTime(cpu_time);
           },
       .on_complete = guard_.Bind([this, burned_time, on_complete = std::move(item.on_complete)] {
         burned_cpu_time_ += *burned_time;
         if (on_complete) on_complete();
       })});
}

}  // namespace ronde
