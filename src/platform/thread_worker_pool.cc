#include "platform/thread_worker_pool.h"

#include <ctime>

namespace ronde {
namespace {

// A third of the scheduler weight of a forwarding thread. At 19, which has 1.5% of it, any busy process on
// the same cores lowers the frame rate of running renditions; see journal/decisions/fault_scenarios.md.
constexpr int kNiceness = 5;
// A tenth of the weight of kNiceness.
constexpr int kBackgroundNiceness = 15;

}  // namespace

std::chrono::nanoseconds ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

ThreadWorkerPool::ThreadWorkerPool(EventLoop& loop, int thread_count)
    : loop_(loop),
      threads_(thread_count, "ronde-worker", kNiceness),
      background_threads_((thread_count + 1) / 2, "ronde-batch", kBackgroundNiceness) {}

void ThreadWorkerPool::SubmitWork(WorkItem item) {
  auto complete = guard_.Bind([this, is_background = item.is_background,
                               on_complete = std::move(item.on_complete)](std::chrono::nanoseconds cpu_time) {
    if (!is_background) cpu_time_ += cpu_time;
    if (on_complete) on_complete();
  });
  ThreadPool& threads = item.is_background ? background_threads_ : threads_;
  threads.PostTask([this, work = std::move(item.work), complete = std::move(complete)]() mutable {
    const std::chrono::nanoseconds start_time = ReadThreadCpuTime();
    if (work && !is_stopping_) work();
    // Both callbacks return to the loop's thread, so that their captures are destroyed there.
    loop_.PostTask([cpu_time = ReadThreadCpuTime() - start_time, work = std::move(work),
                    complete = std::move(complete)]() mutable { complete(cpu_time); });
  });
}

}  // namespace ronde
