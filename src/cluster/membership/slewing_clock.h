#pragma once

#include "base/io/scheduler.h"

namespace ronde {

// The wall time that a monitor reports. After a small backward step of the host's clock it runs slow until
// they agree, because the nodes cannot tell such a step from the age of a frame or a resume token. It follows
// any other step.
class SlewingClock {
 public:
  // `scheduler` must outlive this object.
  explicit SlewingClock(const Scheduler& scheduler)
      : scheduler_(scheduler), sample_time_(scheduler.GetNow()) {}

  // Must run periodically. Two calls are needed before a step is slewed, and one to follow a large step back.
  void SampleHostClock();
  WallTime GetWallTime() const;

 private:
  const Scheduler& scheduler_;
  Timestamp sample_time_;
  // From the monotonic clock to the host's wall clock at `sample_time_`, and to the reported time.
  TimeDelta sampled_offset_ = TimeDelta::min();
  TimeDelta offset_ = TimeDelta::min();
};

}  // namespace ronde
