#pragma once

#include <spdlog/async.h>

#include "base/counters.h"
#include "base/io/timer.h"

namespace ronde {

// While it exists, the default logger writes from a thread of its own, so that a stalled reader of the log
// stalls no other thread. When kMaxQueuedLineCount lines wait, the oldest are dropped, and counted as
// "log_dropped_lines". Create it after any fork.
class AsyncLog {
 public:
  static constexpr size_t kMaxQueuedLineCount = 4096;

  AsyncLog(Scheduler& scheduler, Counters& counters);
  // Waits until the queued lines are written.
  ~AsyncLog();

 private:
  const std::shared_ptr<spdlog::logger> previous_logger_;
  const std::shared_ptr<spdlog::details::thread_pool> thread_;
  Timer counter_timer_;
};

}  // namespace ronde
