#pragma once

#include <functional>

#include "base/io/scheduler.h"

namespace ronde {

// Calls a fixed callback at a deadline or periodically. Destruction cancels it; the callback may destroy
// or restart its own timer.
class Timer {
 public:
  enum class Priority : uint8_t { kNormal, kUrgent };  // See Scheduler::ScheduleUrgentTask.

  Timer(Scheduler& scheduler, std::function<void()> callback, Priority priority = Priority::kNormal)
      : scheduler_(scheduler), callback_(std::move(callback)), priority_(priority) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Stop(); }

  void StartAt(Timestamp deadline);
  void StartAfter(TimeDelta delay) { StartAt(scheduler_.GetNow() + delay); }
  // Keeps an earlier pending deadline.
  void StartNoLaterThan(Timestamp deadline);
  // Fires every `period` without drift. Periods that passed while the thread was late are skipped.
  void StartPeriodic(TimeDelta period);
  void Stop();
  bool IsRunning() const { return task_id_ != TaskId{}; }

 private:
  void ScheduleCallback(Timestamp deadline);
  void RunCallback();

  Scheduler& scheduler_;
  std::function<void()> callback_;
  TaskId task_id_{};
  Timestamp deadline_;
  TimeDelta period_{};
  const Priority priority_;
};

}  // namespace ronde
