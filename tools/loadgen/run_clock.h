#pragma once

#include "base/io/scheduler.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {

// Converts between a scheduler's time and the time since the start of the run.
class RunClock {
 public:
  RunClock(const Scheduler& scheduler, Timestamp start_time)
      : scheduler_(scheduler), start_time_(start_time) {}

  RunTime GetNow() const { return ToRunTime(scheduler_.GetNow()); }
  RunTime ToRunTime(Timestamp time) const { return time - start_time_; }
  Timestamp ToTimestamp(RunTime time) const { return start_time_ + time; }

 private:
  const Scheduler& scheduler_;
  Timestamp start_time_;
};

}  // namespace ronde::tools
