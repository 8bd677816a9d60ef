#pragma once

#include <map>
#include <optional>

#include "base/io/scheduler.h"
#include "base/io/socket_address.h"

namespace ronde {

// A view of a scheduler whose wall time is the median of the monitors' wall clocks, so that the nodes agree
// on it whatever their own clocks show. A monitor that stops answering keeps its last offset.
class ClusterClock final : public Scheduler {
 public:
  explicit ClusterClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The monitor read `wall_time` between `send_time` and now.
  void AddSample(const SocketAddress& monitor_address, Timestamp send_time, WallTime wall_time);

  Timestamp GetNow() const override { return scheduler_.GetNow(); }
  // Returns the local wall time before the first sample.
  WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return scheduler_.GenerateRandom(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override {
    return scheduler_.ScheduleTask(deadline, std::move(task));
  }
  TaskId ScheduleUrgentTask(Timestamp deadline, std::function<void()> task) override {
    return scheduler_.ScheduleUrgentTask(deadline, std::move(task));
  }
  void CancelTask(TaskId task_id) override { scheduler_.CancelTask(task_id); }

 private:
  TimeDelta GetOffset() const;

  Scheduler& scheduler_;
  // From the local monotonic clock to each monitor's wall clock, and to their median.
  std::map<SocketAddress, TimeDelta> monitor_offsets_;
  std::optional<TimeDelta> median_offset_;
};

}  // namespace ronde
