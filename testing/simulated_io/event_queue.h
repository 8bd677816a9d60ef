#pragma once

#include <functional>
#include <vector>

#include "base/io/scheduler.h"

namespace ronde::simulation {

struct ScheduledTask {
  Timestamp deadline;
  uint64_t sequence = 0;
  TaskId task_id{};

  auto operator<=>(const ScheduledTask&) const = default;
};

// Tasks that are paused and cancelled together: those of one host.
class TaskGroup {
 public:
  bool IsPaused() const { return is_paused_; }
  // A closed group drops the tasks that are scheduled in it.
  bool IsClosed() const { return is_closed_; }
  void SetClosed(bool is_closed) { is_closed_ = is_closed; }

 private:
  friend class EventQueue;

  bool is_paused_ = false;
  bool is_closed_ = false;
  std::vector<ScheduledTask> deferred_entries_;
};

// The virtual clock and its pending tasks. Tasks with equal deadlines run in the order of scheduling.
class EventQueue {
 public:
  Timestamp GetNow() const { return now_; }

  // A deadline in the past counts as now. `group` may be null.
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task, TaskGroup* group = nullptr);
  void CancelTask(TaskId task_id);

  // Runs the earliest task that is due by `limit`. If there is none, advances the clock to `limit` and
  // returns false.
  bool RunNextTask(Timestamp limit);

  // No task starts before `time`, because the thread that this queue stands for is busy until then.
  void SetBusyUntil(Timestamp time) { busy_end_time_ = time; }

  // `callback` gets each task's estimated work (base/work_estimate.h), after a task that has any.
  void SetWorkCallback(std::function<void(std::chrono::nanoseconds)> callback) {
    on_work_ = std::move(callback);
  }

  // The tasks of a paused group that become due run, in order, when it resumes.
  void SetGroupPaused(TaskGroup& group, bool is_paused);
  void CancelGroup(const TaskGroup& group);
  // Also cancels the tasks that the destructors of cancelled tasks schedule. Returns false if there was none.
  bool CancelAllTasks();

 private:
  struct Slot {
    std::function<void()> task;
    TaskGroup* group = nullptr;
    uint32_t version = 1;  // The upper half of the task ID; increases when the slot is released.
  };

  Slot* FindSlot(TaskId task_id);
  std::function<void()> ReleaseSlot(Slot& slot);
  void PushEntry(const ScheduledTask& entry);
  void CancelMatchingTasks(const std::function<bool(const Slot&)>& predicate);

  // Starts well above zero, so that a default-constructed Timestamp is in the distant past.
  Timestamp now_{1000s};
  Timestamp busy_end_time_;
  std::function<void(std::chrono::nanoseconds)> on_work_;
  uint64_t next_sequence_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  // A min-heap. Entries of cancelled tasks are removed lazily.
  std::vector<ScheduledTask> heap_;
};

}  // namespace ronde::simulation
