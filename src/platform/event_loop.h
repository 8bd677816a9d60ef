#pragma once

#include <sys/epoll.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <vector>

#include "base/io/scheduler.h"
#include "base/lifetime.h"
#include "platform/file_descriptor.h"
#include "platform/loop_meter.h"
#include "platform/task_queue.h"

namespace ronde {

class NetworkThread;

// Reads the monotonic clock, which all threads and processes of a machine share.
Timestamp ReadMonotonicClock();

// The real scheduler. Waking a thread costs about three times as much as sending a datagram, so a busy
// loop is not woken by input: it handles all input and due tasks once per `poll_interval`. An idle loop
// blocks until there is work.
//
// One thread at a time uses a loop, except for `PostTask` and `Stop`. The loop outlives its users.
class EventLoop final : public Scheduler {
 public:
  // Raising it saves CPU and adds up to the same amount of delay to each hop and timer.
  static constexpr TimeDelta kDefaultPollInterval = 1ms;

  // Each socket, the posted tasks, the background tasks and the due tasks yield to the others after this
  // time, so an iteration is short at any load, and urgent tasks are never far behind.
  static constexpr TimeDelta kMaxPhaseDuration = 5ms;

  explicit EventLoop(TimeDelta poll_interval = kDefaultPollInterval);
  ~EventLoop() override;

  // While the loop runs, this is the time at which the current task or batch of input started.
  Timestamp GetNow() const override { return is_running_ ? now_ : ReadMonotonicClock(); }
  WallTime GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_engine_(); }
  TaskId ScheduleTask(Timestamp deadline, std::function<void()> task) override;
  TaskId ScheduleUrgentTask(Timestamp deadline, std::function<void()> task) override;
  void CancelTask(TaskId task_id) override;

  // Runs until `Stop`.
  void Run();
  // Runs until `condition` holds, `timeout` passes or `Stop` is called, and returns the condition's value.
  // The condition is evaluated after each iteration, and at least every 10 ms.
  bool RunUntil(const std::function<bool()>& condition, TimeDelta timeout);
  // Ends the current run, or the next one. Thread-safe.
  void Stop();
  // Runs one iteration without waiting, and reads no input unless `handles_input`. Returns the
  // time by which it must be called again with `handles_input`. For a loop that another loop drives.
  Timestamp RunOnce(bool handles_input);
  // True if the last iteration had no time for some posted tasks.
  bool HasWaitingTasks() const { return !foreground_tasks_.empty(); }
  // Is readable while the loop has input, and after `Wake`.
  int GetDescriptor() const { return epoll_.GetValue(); }
  // Thread-safe.
  void Wake();
  // Runs `task` on the loop's thread, in the order of posting. Thread-safe.
  void PostTask(std::function<void()> task);
  // Like `PostTask`, but ordered only among background tasks, which get a few milliseconds per iteration. For
  // clients' messages, so that a burst of joins does not delay media.
  void PostBackgroundTask(std::function<void()> task);

  // Calls `callback` in each iteration in which `descriptor` is readable. Destroy the registration before
  // closing the descriptor. While a descriptor with `is_polled` is watched, the loop never blocks on input.
  Registration WatchReadable(int descriptor, std::function<void()> callback, bool is_polled = false);
  // For a callback of `WatchReadable`: whether its descriptor has an error or an entry in its error queue.
  bool HasSocketError() const { return (current_events_ & EPOLLERR) != 0; }
  // While set, the callback of the watched `descriptor` also runs when the descriptor is writable.
  void SetWriteInterest(int descriptor, bool is_set);
  // Calls `callback` once, at the latest before the thread sleeps. It only
  // writes queued output, and does not call this method.
  void ScheduleFlush(std::function<void()> callback) { flush_callbacks_.push_back(std::move(callback)); }
  // The same, after the callbacks of `ScheduleFlush`. For one that may take long.
  void ScheduleLateFlush(std::function<void()> callback) {
    late_flush_callbacks_.push_back(std::move(callback));
  }
  // Starts the next iteration without a delay. For a reader that left input unread.
  void SkipNextSleep() { has_backlog_ = true; }
  TimeDelta GetPollInterval() const { return poll_interval_; }
  void SetPollInterval(TimeDelta interval) { poll_interval_ = interval; }
  // The time at which a busy loop starts its next iteration, unless the current one takes longer.
  Timestamp GetNextPollTime() const { return iteration_start_time_ + poll_interval_; }
  // Without the wait that followed it.
  TimeDelta GetLastIterationDuration() const { return last_iteration_duration_; }
  // Advances `GetNow` to the current time.
  void UpdateNow() {
    now_ = ReadMonotonicClock();
    meter_.progress_count.Add(1);
  }
  LoopMeter& GetMeter() { return meter_; }
  const LoopMeter& GetMeter() const { return meter_; }

  // Returns the thread that serves this loop's TCP connections, and starts it on first use.
  NetworkThread& GetNetworkThread();

  // Shifts `GetWallTime`, for fault injection.
  void SetWallClockOffset(TimeDelta offset) { wall_clock_offset_ = offset; }
  TimeDelta GetWallClockOffset() const { return wall_clock_offset_; }

 private:
  bool RunIterations(const std::function<bool()>& condition, Timestamp deadline);
  void HandleInput(Timestamp wake_deadline, bool may_sleep = true);
  int WaitForInput(std::span<epoll_event> events, Timestamp wake_deadline);
  void EnqueueTask(std::vector<std::function<void()>>& queue, std::function<void()> task);
  void RunPostedTasks();
  void RunTasksForPhase(std::deque<std::function<void()>>& tasks);
  void RunDueTasks();
  Timestamp GetNextDeadline() { return std::min(tasks_.GetNextDeadline(), urgent_tasks_.GetNextDeadline()); }
  void RunFlushCallbacks();

  TimeDelta poll_interval_;
  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;
  std::mt19937_64 random_engine_;
  TimeDelta wall_clock_offset_{};
  std::unique_ptr<NetworkThread> network_thread_;

  bool is_running_ = false;
  bool is_busy_ = false;
  bool has_backlog_ = false;
  Timestamp now_;
  Timestamp iteration_start_time_;
  TimeDelta last_iteration_duration_{};
  Timestamp due_time_;  // Tasks with deadlines up to this time run before the thread sleeps.
  bool is_stopping_ = false;

  std::vector<std::shared_ptr<std::function<void()>>> readers_;  // Indexed by descriptor.
  int polled_descriptor_count_ = 0;
  uint32_t current_events_ = 0;
  TaskQueue tasks_;
  TaskQueue urgent_tasks_;
  LoopMeter meter_;
  std::vector<std::function<void()>> flush_callbacks_;
  std::vector<std::function<void()>> late_flush_callbacks_;

  // Those that were posted, and that an earlier iteration had no time for.
  std::deque<std::function<void()>> foreground_tasks_;
  std::deque<std::function<void()>> background_tasks_;

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_background_tasks_;  // Guarded by `mutex_`.
  std::vector<std::function<void()>> posted_tasks_;             // Guarded by `mutex_`.
  bool is_blocked_ = false;                                     // Guarded by `mutex_`.
};

}  // namespace ronde
