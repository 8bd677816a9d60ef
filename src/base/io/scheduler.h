#pragma once

#include <cstdint>
#include <functional>

#include "base/units.h"

namespace ronde {

enum class TaskId : uint64_t {};

// Clock, timers and randomness of one thread. Every interface in io/ calls back on the thread of the
// scheduler that it was created with, and never from inside the call that started the operation.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  virtual Timestamp GetNow() const = 0;
  virtual WallTime GetWallTime() const = 0;

  // Seeded in simulation. Not suitable for keys.
  virtual uint64_t GenerateRandom() = 0;

  // Tasks with equal deadlines run in the order of scheduling. A task that is already due runs after the
  // current batch of input and before the thread sleeps, so it can flush batched output. IDs are nonzero.
  virtual TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) = 0;

  // As `ScheduleTask`, but a thread that is behind runs the task before the other due ones. For heartbeats.
  virtual TaskId ScheduleUrgentTask(Timestamp deadline, std::function<void()> task) {
    return ScheduleTask(deadline, std::move(task));
  }

  // Does nothing if the task has run or was cancelled.
  virtual void CancelTask(TaskId task_id) = 0;
};

}  // namespace ronde
