#include "platform/thread_worker_pool.h"

#include <ctime>

namespace ronde {
namespace {

// A third of the scheduler weight of a forwarding thread. At 19, which has 1.5% of it, any busy process on
// the same cores lowers the frame rate of running renditions; see journal/fault_scenarios.md.
constexpr int kNiceness = 5;

std::chrono::nanoseconds ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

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

ThreadWorkerPool::ThreadWorkerPool(EventLoop& loop, int thread_count)
    : loop_(loop), threads_(thread_count, "ronde-worker", kNiceness) {}

void ThreadWorkerPool::SubmitWork(WorkItem item) {
  auto complete =
      guard_.Bind([this, on_complete = std::move(item.on_complete)](std::chrono::nanoseconds burned_time) {
        burned_cpu_time_ += burned_time;
        if (on_complete) on_complete();
      });
  threads_.PostTask([this, work = std::move(item.work), cpu_burn = item.cpu_burn,
                     complete = std::move(complete)]() mutable {
    if (work && !is_stopping_) work();
    // Both callbacks return to the loop's thread, so that their captures are destroyed there.
    loop_.PostTask([burned_time = BurnCpuTime(is_stopping_ ? 0us : cpu_burn), work = std::move(work),
                    complete = std::move(complete)]() mutable { complete(burned_time); });
  });
}

}  // namespace ronde
