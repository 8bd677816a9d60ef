#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/io/scheduler.h"
#include "base/io/socket_address.h"
#include "cluster/membership/membership_protocol.h"

namespace ronde {

// The cluster clock has jumped from `previous_time` to `next_time`.
struct ClockStep {
  // A smaller step is not listed.
  static constexpr TimeDelta kMinSize = 1min;

  WallTime previous_time;
  WallTime next_time;

  bool operator==(const ClockStep&) const = default;
  RONDE_SERIALIZE(previous_time, next_time)
};

// A view of a scheduler whose wall time is the median of the monitors' wall clocks, so that the nodes agree
// on it whatever their own clocks show. A monitor that stops answering keeps its last offset.
class ClusterClock final : public Scheduler {
 public:
  explicit ClusterClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns a message for the monitor, and ignores `reply`, if it shows a step that the monitor should slew.
  std::optional<RestoreClockMessage> AddSample(const SocketAddress& monitor_address,
                                               const HeartbeatReply& reply);

  Timestamp GetNow() const override { return scheduler_.GetNow(); }
  // Returns the local wall time before the first sample.
  WallTime GetWallTime() const override;
  // The median of the control hosts' clocks. It follows a backward step that `GetWallTime` slews.
  WallTime GetHostTime() const;
  // The latest ones since this object was created, the oldest first.
  const std::vector<ClockStep>& GetSteps() const { return steps_; }
  uint64_t GenerateRandom() override { return scheduler_.GenerateRandom(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override {
    return scheduler_.ScheduleTask(deadline, std::move(task));
  }
  TaskId ScheduleUrgentTask(Timestamp deadline, std::function<void()> task) override {
    return scheduler_.ScheduleUrgentTask(deadline, std::move(task));
  }
  void CancelTask(TaskId task_id) override { scheduler_.CancelTask(task_id); }

 private:
  struct MonitorClock {
    TimeDelta offset;         // From the local monotonic clock to the monitor's wall time.
    TimeDelta host_offset{};  // To its host's clock.
    std::optional<Timestamp> restore_deadline;
  };

  TimeDelta GetOffset() const;
  TimeDelta ComputeMedian(TimeDelta MonitorClock::* field) const;

  Scheduler& scheduler_;
  std::map<SocketAddress, MonitorClock> monitors_;
  std::optional<TimeDelta> median_offset_;
  std::vector<ClockStep> steps_;
};

// For times that another system compares with its own clock, such as a token's expiry. Returns `GetHostTime`
// of a ClusterClock, and the wall time of any other scheduler.
WallTime GetExternalTime(const Scheduler& scheduler);
// Returns `GetSteps` of a ClusterClock, and nothing for any other scheduler.
std::vector<ClockStep> ListClockSteps(const Scheduler& scheduler);

}  // namespace ronde
