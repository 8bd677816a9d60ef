#pragma once

#include "base/io/task.h"

namespace ronde {

// Spaces the work of several tasks so that its sum stays below a rate.
class Pacer {
 public:
  explicit Pacer(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns once work that takes `cost` at the rate may proceed. After an idle time, work with a total cost
  // of `burst` is not delayed.
  Task<bool> WaitForTurn(TimeDelta cost, TimeDelta burst) {
    const Timestamp now = scheduler_.GetNow();
    idle_time_ = std::max(idle_time_, now) + cost;
    if (idle_time_ - now > burst) co_await SleepFor(scheduler_, idle_time_ - now - burst);
    co_return true;
  }

 private:
  Scheduler& scheduler_;
  Timestamp idle_time_ = Timestamp::min();
};

}  // namespace ronde
