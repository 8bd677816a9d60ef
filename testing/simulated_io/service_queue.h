#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace ronde::simulation {

// A resource that serves its jobs one at a time, in order: a thread, a network interface or etcd's log.
class ServiceQueue {
 public:
  using Cost = std::chrono::nanoseconds;

  // Returns when a job that arrives at `now` is complete.
  Timestamp AddJob(Timestamp now, Cost cost) {
    end_time_ = std::max<Cost>(end_time_, now.time_since_epoch()) +
                std::chrono::duration_cast<Cost>(cost * slowdown_factor_ * fault_factor_);
    return Timestamp(std::chrono::floor<TimeDelta>(end_time_));
  }

  // Load that is not simulated job by job takes this share of the capacity, and the jobs get the rest. They
  // keep a hundredth under any load.
  void SetBackgroundShare(double share) { slowdown_factor_ = 1 / std::max(1 - share, 0.01); }
  // Each later job takes `factor` times as long.
  void SetSlowdown(double factor) { fault_factor_ = factor; }
  TimeDelta GetBacklog(Timestamp now) const {
    return std::max(std::chrono::floor<TimeDelta>(end_time_) - now.time_since_epoch(), TimeDelta::zero());
  }
  void DropBacklog() { end_time_ = {}; }

 private:
  Cost end_time_{};
  double slowdown_factor_ = 1;
  double fault_factor_ = 1;
};

}  // namespace ronde::simulation
