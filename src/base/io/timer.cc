#include "base/io/timer.h"

namespace ronde {

void Timer::StartAt(Timestamp deadline) {
  Stop();
  ScheduleCallback(deadline);
}

void Timer::StartNoLaterThan(Timestamp deadline) {
  if (!IsRunning() || deadline < deadline_) StartAt(deadline);
}

void Timer::StartPeriodic(TimeDelta period) {
  StartAfter(period);
  period_ = period;
}

void Timer::Stop() {
  if (IsRunning()) scheduler_.CancelTask(task_id_);
  task_id_ = {};
  period_ = {};
}

void Timer::ScheduleCallback(Timestamp deadline) {
  deadline_ = deadline;
  const auto task = [this] { RunCallback(); };
  task_id_ = priority_ == Priority::kUrgent ? scheduler_.ScheduleUrgentTask(deadline, task)
                                            : scheduler_.ScheduleTask(deadline, task);
}

void Timer::RunCallback() {
  task_id_ = {};
  if (period_ > TimeDelta::zero()) {
    ScheduleCallback(deadline_ + ((scheduler_.GetNow() - deadline_) / period_ + 1) * period_);
  }
  // The copy outlives this timer if the callback destroys it.
  const std::function<void()> callback = callback_;
  callback();
}

}  // namespace ronde
