#include "platform/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "platform/network_thread.h"
#include "platform/time_slice.h"

namespace ronde {
namespace {

constexpr size_t kMaxEventCount = 256;
constexpr TimeDelta kConditionInterval = 10ms;
constexpr TimeDelta kMaxBlockingTime = 1h;
// Marks the IDs of urgent tasks. The slot index in the lower half of an ID never reaches it.
constexpr uint64_t kUrgentTaskBit = uint64_t{1} << 31;

// The meter of the loop whose `Run` is active on this thread.
thread_local LoopMeter* running_loop_meter = nullptr;

}  // namespace

Timestamp ReadMonotonicClock() { return std::chrono::floor<TimeDelta>(std::chrono::steady_clock::now()); }

EventLoop::EventLoop(TimeDelta poll_interval)
    : poll_interval_(poll_interval),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      random_engine_((uint64_t{std::random_device()()} << 32) | std::random_device()()) {
  // An edge-triggered eventfd reports each write without being read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = wake_event_.GetValue()}};
  RONDE_CHECK(epoll_ctl(epoll_.GetValue(), EPOLL_CTL_ADD, wake_event_.GetValue(), &event) == 0);
}

EventLoop::~EventLoop() {
  // Tasks may own connections, which must be destroyed before the I/O context but after its thread ended.
  if (network_thread_) network_thread_->Stop();
  posted_tasks_.clear();
  posted_background_tasks_.clear();
  foreground_tasks_.clear();
  background_tasks_.clear();
  while (tasks_.PopDueTask(Timestamp::max()) || urgent_tasks_.PopDueTask(Timestamp::max())) continue;
  network_thread_.reset();
}

WallTime EventLoop::GetWallTime() const {
  return std::chrono::floor<TimeDelta>(std::chrono::system_clock::now()) + wall_clock_offset_;
}

TaskId EventLoop::ScheduleTask(Timestamp deadline, std::function<void()> task) {
  if (deadline <= now_) due_time_ = std::max(due_time_, deadline);
  return tasks_.AddTask(deadline, std::move(task));
}

TaskId EventLoop::ScheduleUrgentTask(Timestamp deadline, std::function<void()> task) {
  if (deadline <= now_) due_time_ = std::max(due_time_, deadline);
  return TaskId{static_cast<uint64_t>(urgent_tasks_.AddTask(deadline, std::move(task))) | kUrgentTaskBit};
}

void EventLoop::CancelTask(TaskId task_id) {
  const auto value = static_cast<uint64_t>(task_id);
  (value & kUrgentTaskBit ? urgent_tasks_ : tasks_).CancelTask(TaskId{value & ~kUrgentTaskBit});
}

void EventLoop::Run() { RunIterations(nullptr, Timestamp::max()); }

bool EventLoop::RunUntil(const std::function<bool()>& condition, TimeDelta timeout) {
  return RunIterations(condition, ReadMonotonicClock() + timeout);
}

Timestamp EventLoop::RunOnce(bool handles_input) {
  RONDE_CHECK(!std::exchange(is_running_, true));
  UpdateNow();
  const Timestamp start_time = now_;
  if (handles_input) HandleInput(now_, /*may_sleep=*/false);
  RunPostedTasks();
  RunDueTasks();
  RunFlushCallbacks();
  UpdateNow();
  meter_.busy_time_us.Add((now_ - start_time).count());
  if (running_loop_meter != nullptr) running_loop_meter->busy_time_us.Add((start_time - now_).count());
  is_running_ = false;
  return has_backlog_ ? now_ : GetNextDeadline();
}

void EventLoop::Wake() { eventfd_write(wake_event_.GetValue(), 1); }

void EventLoop::Stop() {
  PostTask([this] { is_stopping_ = true; });
}

void EventLoop::PostTask(std::function<void()> task) { EnqueueTask(posted_tasks_, std::move(task)); }

void EventLoop::PostBackgroundTask(std::function<void()> task) {
  EnqueueTask(posted_background_tasks_, std::move(task));
}

void EventLoop::EnqueueTask(std::vector<std::function<void()>>& queue, std::function<void()> task) {
  std::unique_lock lock(mutex_);
  queue.push_back(std::move(task));
  const bool needs_wake_up = std::exchange(is_blocked_, false);
  lock.unlock();
  if (needs_wake_up) Wake();
}

Registration EventLoop::WatchReadable(int descriptor, std::function<void()> callback, bool is_polled) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  RONDE_CHECK(epoll_ctl(epoll_.GetValue(), EPOLL_CTL_ADD, descriptor, &event) == 0);
  readers_.resize(std::max<size_t>(readers_.size(), descriptor + 1));
  readers_[descriptor] = std::make_shared<std::function<void()>>(std::move(callback));
  polled_descriptor_count_ += is_polled;
  return Registration([this, descriptor, is_polled] {
    epoll_ctl(epoll_.GetValue(), EPOLL_CTL_DEL, descriptor, nullptr);
    readers_[descriptor] = nullptr;
    polled_descriptor_count_ -= is_polled;
  });
}

void EventLoop::SetWriteInterest(int descriptor, bool is_set) {
  epoll_event event{.events = is_set ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.fd = descriptor}};
  RONDE_CHECK(epoll_ctl(epoll_.GetValue(), EPOLL_CTL_MOD, descriptor, &event) == 0);
}

NetworkThread& EventLoop::GetNetworkThread() {
  if (!network_thread_) network_thread_ = std::make_unique<NetworkThread>();
  return *network_thread_;
}

bool EventLoop::RunIterations(const std::function<bool()>& condition, Timestamp deadline) {
  RONDE_CHECK(!is_running_);
  is_running_ = true;
  RequestShortTimeSlice();
  UpdateNow();
  iteration_start_time_ = now_;
  LoopMeter* const outer_loop_meter = std::exchange(running_loop_meter, &meter_);
  bool is_satisfied = false;
  while (true) {
    is_satisfied = condition && condition();
    RunFlushCallbacks();
    if (is_satisfied || is_stopping_ || now_ >= deadline) break;
    UpdateNow();
    const Timestamp wake_deadline = now_ + (condition ? kConditionInterval : kMaxBlockingTime);
    // Input comes first, so that after a stall no timeout fires for a message that has already arrived.
    HandleInput(std::min({deadline, wake_deadline, GetNextDeadline()}));
    RunPostedTasks();
    RunDueTasks();
  }
  running_loop_meter = outer_loop_meter;
  is_running_ = false;
  is_stopping_ = false;
  return is_satisfied;
}

void EventLoop::HandleInput(Timestamp wake_deadline, bool may_sleep) {
  last_iteration_duration_ = now_ - iteration_start_time_;
  meter_.iteration_count.Add(1);
  if (may_sleep) meter_.busy_time_us.Add(last_iteration_duration_.count());
  if (may_sleep && (is_busy_ || polled_descriptor_count_ > 0) && !has_backlog_) {
    const Timestamp wake_time = std::max(GetNextPollTime(), now_);
    std::this_thread::sleep_for(wake_time - now_);
    UpdateNow();
    // The thread has waited for a core meanwhile.
    meter_.busy_time_us.Add(std::max(now_ - wake_time, 0us).count());
  }
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = WaitForInput(events, wake_deadline);
  has_backlog_ = event_count == kMaxEventCount;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const auto descriptor = static_cast<size_t>(event.data.fd);
    current_events_ = event.events;
    // The copy outlives a callback that destroys its own registration.
    if (const auto reader = descriptor < readers_.size() ? readers_[descriptor] : nullptr) (*reader)();
  }
}

int EventLoop::WaitForInput(std::span<epoll_event> events, Timestamp wake_deadline) {
  const Timestamp wait_start_time = now_;
  bool should_block = polled_descriptor_count_ == 0 && !has_backlog_ && wake_deadline > now_;
  if (should_block) {
    const std::lock_guard lock(mutex_);
    should_block = is_blocked_ = posted_tasks_.empty() && posted_background_tasks_.empty();
  }
  const TimeDelta timeout = should_block ? wake_deadline - now_ : 0us;
  const timespec native_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
  const int event_count = epoll_pwait2(epoll_.GetValue(), events.data(), static_cast<int>(events.size()),
                                       &native_timeout, nullptr);
  RONDE_CHECK(event_count >= 0 || errno == EINTR);
  UpdateNow();
  iteration_start_time_ = now_;
  is_busy_ = now_ - wait_start_time < poll_interval_;
  // SIGCONT interrupts the wait, and input has probably arrived during the pause.
  if (event_count < 0)
    return epoll_wait(epoll_.GetValue(), events.data(), static_cast<int>(events.size()), 0);
  return event_count;
}

void EventLoop::RunPostedTasks() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(posted_tasks_, std::back_inserter(foreground_tasks_));
    posted_tasks_.clear();
    std::ranges::move(posted_background_tasks_, std::back_inserter(background_tasks_));
    posted_background_tasks_.clear();
    is_blocked_ = false;
  }
  RunTasksForPhase(foreground_tasks_);
  RunTasksForPhase(background_tasks_);
}

void EventLoop::RunTasksForPhase(std::deque<std::function<void()>>& tasks) {
  if (tasks.empty()) return;
  UpdateNow();
  for (const Timestamp yield_time = now_ + kMaxPhaseDuration; !tasks.empty(); UpdateNow()) {
    if (now_ >= yield_time) return SkipNextSleep();
    std::exchange(tasks.front(), nullptr)();
    tasks.pop_front();
  }
}

void EventLoop::RunDueTasks() {
  // A task that became due after the input was read waits for the next iteration.
  due_time_ = std::max(due_time_, iteration_start_time_);
  UpdateNow();
  const Timestamp yield_time = now_ + kMaxPhaseDuration;
  while (true) {
    std::function<void()> task = urgent_tasks_.PopDueTask(due_time_);
    if (!task) task = tasks_.PopDueTask(due_time_);
    if (!task) return;
    task();
    // Each polled socket belongs to one client, so waiting batches nothing, and delays its packets beyond
    // the send times that it records.
    if (polled_descriptor_count_ > 0) RunFlushCallbacks();
    UpdateNow();
    if (now_ >= yield_time && urgent_tasks_.GetNextDeadline() > due_time_) return SkipNextSleep();
  }
}

void EventLoop::RunFlushCallbacks() {
  for (auto* callbacks : {&flush_callbacks_, &late_flush_callbacks_}) {
    for (const std::function<void()>& callback : *callbacks) callback();
    callbacks->clear();
  }
}

}  // namespace ronde
