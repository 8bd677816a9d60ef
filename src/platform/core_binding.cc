#include "platform/core_binding.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <optional>

#include "platform/core_count.h"
#include "platform/event_loop.h"

namespace ronde {
namespace {

// Below this share, a binding saves nothing. A thread that never gets its core also stays below it, because
// the kernel counts a wait only once it has ended.
constexpr double kMinRunningShare = 0.05;
// Preempting a batch thread takes less. Two busy event loops on one core wait longer.
constexpr double kMaxWaitingShare = 0.06;
// On a saturated machine, a thread is bound for one interval in this many.
constexpr int kMaxBackoffSampleCount = 64;

struct ThreadTimes {
  Timestamp sample_time = ReadMonotonicClock();
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
};

// Both times are zero on a kernel without CONFIG_SCHED_INFO, so the thread is never bound there.
ThreadTimes ReadThreadTimes(pid_t thread_id) {
  ThreadTimes times;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> times.running_ns >>
      times.waiting_ns;
  return times;
}

// Returns the core on which the thread ran last. The thread's name must have no space.
int ReadLastCore(pid_t thread_id) {
  constexpr int kProcessorFieldIndex = 38;  // proc_pid_stat(5)
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread_id));
  std::string field;
  for (int index = 0; index < kProcessorFieldIndex; ++index) file >> field;
  int core = 0;
  file >> core;
  return core;
}

// Returns the first of `cores` from `preferred_core` on, cyclically.
std::optional<cpu_set_t> SelectOneCore(const cpu_set_t& cores, int preferred_core) {
  for (int offset = 0; offset < CPU_SETSIZE; ++offset) {
    const int core = (preferred_core + offset) % CPU_SETSIZE;
    if (!CPU_ISSET(core, &cores)) continue;
    cpu_set_t selection{};
    CPU_SET(core, &selection);
    return selection;
  }
  return std::nullopt;
}

}  // namespace

bool CoreBindingPolicy::AddSample(double running_share, double waiting_share) {
  if (is_bound_ && (waiting_share > kMaxWaitingShare || running_share < kMinRunningShare)) {
    remaining_sample_count_ = backoff_sample_count_;
    backoff_sample_count_ = std::min(2 * backoff_sample_count_, kMaxBackoffSampleCount);
    is_bound_ = false;
  } else if (is_bound_) {
    backoff_sample_count_ = std::max(backoff_sample_count_ * 3 / 4, 1);
  } else {
    remaining_sample_count_ = std::max(remaining_sample_count_ - 1, 0);
    is_bound_ = remaining_sample_count_ == 0 && running_share >= kMinRunningShare &&
                waiting_share <= kMaxWaitingShare;
  }
  return is_bound_;
}

void RunWithCoreBinding(const std::function<cpu_set_t(const cpu_set_t&)>& select_cores,
                        const std::function<void()>& task) {
  std::promise<pid_t> started_thread_id;
  std::future<void> completion = std::async(std::launch::async, [&] {
    pthread_setname_np(pthread_self(), "ronde-main");
    started_thread_id.set_value(gettid());
    task();
  });
  const pid_t thread_id = started_thread_id.get_future().get();
  CoreBindingPolicy policy;
  ThreadTimes times = ReadThreadTimes(thread_id);
  std::optional<cpu_set_t> process_cores = ReadProcessCores();
  bool is_bound = false;
  while (completion.wait_for(CoreBindingPolicy::kSampleInterval) == std::future_status::timeout) {
    const ThreadTimes previous = std::exchange(times, ReadThreadTimes(thread_id));
    const double interval_ns = 1e9 * ToSeconds(times.sample_time - previous.sample_time);
    const bool should_bind =
        policy.AddSample(static_cast<double>(times.running_ns - previous.running_ns) / interval_ns,
                         static_cast<double>(times.waiting_ns - previous.waiting_ns) / interval_ns);
    // An operator or a container runtime may change the cores of a running process.
    const std::optional<cpu_set_t> cores = ReadProcessCores();
    if (!cores || (should_bind == is_bound && process_cores && CPU_EQUAL(&*cores, &*process_cores))) continue;
    process_cores = cores;
    is_bound = should_bind;
    const cpu_set_t mask =
        is_bound ? SelectOneCore(select_cores(*cores), ReadLastCore(thread_id)).value_or(*cores) : *cores;
    // After a failure the thread keeps the cores that it has.
    sched_setaffinity(thread_id, sizeof(mask), &mask);
  }
  completion.get();
}

}  // namespace ronde
