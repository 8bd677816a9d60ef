#pragma once

// Coroutines for the multi-step protocols of this module. They run on one thread and resume only from
// callbacks of the io/ interfaces, so they are as deterministic as those callbacks.
//
// g++ 12 destroys aggregate and lambda temporaries twice if they are part of a co_await expression (GCC bugs
// 99576 and 101367). Pass only named variables and scalars to a call that is awaited in place.

#include <coroutine>
#include <cstdlib>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "base/io/timer.h"
#include "base/lifetime.h"

namespace ronde {

// A coroutine that starts when it is called, so tasks that are created before any is awaited run
// concurrently. Destruction cancels it, together with the tasks that it owns.
template <typename T>
class [[nodiscard]] Task {
 public:
  struct Promise {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) const noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<Promise>::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_value(T value) { result.emplace(std::move(value)); }
    void unhandled_exception() { std::terminate(); }

    std::optional<T> result;
    std::coroutine_handle<> continuation = std::noop_coroutine();
  };
  using promise_type = Promise;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // A separate awaiter, since g++ 12 copies an awaiter that a function returns by reference.
  auto operator co_await() const {
    struct Awaiter {
      bool await_ready() const { return handle.done(); }
      void await_suspend(std::coroutine_handle<> continuation) {
        handle.promise().continuation = continuation;
      }
      T await_resume() { return std::move(*handle.promise().result); }
      std::coroutine_handle<Promise> handle;
    };
    return Awaiter{handle_};
  }

 private:
  explicit Task(std::coroutine_handle<Promise> handle) : handle_(handle) {}

  std::coroutine_handle<Promise> handle_;
};

// Carries the values of callbacks to one coroutine, in order of arrival. Its capacity is the number of
// callbacks that were created. Values that arrive after its destruction are discarded.
template <typename T>
class Channel {
 public:
  auto CreateCallback() {
    return guard_.Bind([this](T value) {
      values_.push_back(std::move(value));
      if (receiver_) std::exchange(receiver_, nullptr).resume();
    });
  }

  auto Receive() {
    struct Awaiter {
      bool await_ready() const { return !channel->values_.empty(); }
      void await_suspend(std::coroutine_handle<> receiver) { channel->receiver_ = receiver; }
      T await_resume() {
        T value = std::move(channel->values_.front());
        channel->values_.pop_front();
        return value;
      }
      Channel* channel;
    };
    return Awaiter{this};
  }

 private:
  std::deque<T> values_;
  std::coroutine_handle<> receiver_;
  CallbackGuard guard_;
};

inline Task<bool> SleepFor(Scheduler& scheduler, TimeDelta duration) {
  Channel<bool> expiry;
  Timer timer(scheduler, [callback = expiry.CreateCallback()]() mutable { callback(true); });
  timer.StartAfter(duration);
  co_return co_await expiry.Receive();
}

// Owns the tasks that no other task awaits.
class TaskSet {
 public:
  explicit TaskSet(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Passes the result of `task` to `callback` from the scheduler, so `callback` may destroy this set.
  template <typename T, typename Callback>
  void AddTask(Task<T> task, Callback callback) {
    const uint64_t key = next_key_++;
    tasks_.emplace(key, AwaitTask(key, std::move(task), std::move(callback)));
  }
  template <typename T>
  void AddTask(Task<T> task) {
    AddTask(std::move(task), [](const T&) {});
  }
  size_t GetTaskCount() const { return tasks_.size(); }

 private:
  template <typename T, typename Callback>
  Task<bool> AwaitTask(uint64_t key, Task<T> task, Callback callback) {
    T result = co_await task;
    ScheduleCallback(key, std::move(result), std::move(callback));
    co_return true;
  }

  template <typename T, typename Callback>
  void ScheduleCallback(uint64_t key, T result, Callback callback) {
    scheduler_.ScheduleTask(scheduler_.GetNow(), guard_.Bind([this, key, result = std::move(result),
                                                              callback = std::move(callback)]() mutable {
      tasks_.erase(key);
      callback(std::move(result));
    }));
  }

  Scheduler& scheduler_;
  uint64_t next_key_ = 0;
  std::map<uint64_t, Task<bool>> tasks_;
  CallbackGuard guard_;
};

}  // namespace ronde
