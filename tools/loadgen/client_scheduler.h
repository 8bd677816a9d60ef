#pragma once

#include "base/io/scheduler.h"

namespace ronde::tools {

// One client's view of a shared scheduler, with a wall clock of its own.
class ClientScheduler : public Scheduler {
 public:
  explicit ClientScheduler(Scheduler& scheduler) : scheduler_(scheduler) {}

  Timestamp GetNow() const override { return scheduler_.GetNow(); }
  WallTime GetWallTime() const override { return scheduler_.GetWallTime() + wall_clock_offset_; }
  uint64_t GenerateRandom() override { return scheduler_.GenerateRandom(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override {
    return scheduler_.ScheduleTask(deadline, std::move(task));
  }
  void CancelTask(TaskId task_id) override { scheduler_.CancelTask(task_id); }

  void SetWallClockOffset(TimeDelta offset) { wall_clock_offset_ = offset; }

 private:
  Scheduler& scheduler_;
  TimeDelta wall_clock_offset_{};
};

}  // namespace ronde::tools
