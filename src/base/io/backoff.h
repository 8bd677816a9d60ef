#pragma once

#include "base/io/scheduler.h"

// The delays and the budget of every retry loop. See docs/operate/overload.md.

namespace ronde {

// Returns a uniformly distributed delay between half of `max_delay` and `max_delay`.
TimeDelta AddJitter(TimeDelta max_delay, Scheduler& scheduler);

struct BackoffPolicy {
  TimeDelta initial_delay;  // Positive.
  TimeDelta max_delay;
  // Retries without a delay, before the first with `initial_delay`.
  int immediate_retry_count = 0;

  // Returns the delay without jitter before the retry with the zero-based `retry_index`.
  constexpr TimeDelta GetMaxDelay(int retry_index) const {
    if (retry_index < immediate_retry_count) return TimeDelta::zero();
    TimeDelta delay = initial_delay;
    for (int index = immediate_retry_count; index < retry_index && delay < max_delay; ++index) delay *= 2;
    return delay < max_delay ? delay : max_delay;
  }
};

// Exponential back-off with jitter, for the retries of one operation.
class Backoff {
 public:
  explicit constexpr Backoff(BackoffPolicy policy) : policy_(policy) {}

  // Counts a failure, and returns the delay before its retry.
  TimeDelta TakeDelay(Scheduler& scheduler);
  // Call it after a success, or when the cause of the failures has gone.
  void Reset() { retry_count_ = 0; }
  int GetRetryCount() const { return retry_count_; }

 private:
  BackoffPolicy policy_;
  int retry_count_ = 0;
};

struct RetryBudgetPolicy {
  // Retries per first attempt.
  double retry_ratio = 0.1;
  // Allowed without any first attempt, so that every operation is retried eventually.
  double min_retries_per_second = 10;
  // The initial and the maximum balance.
  int burst = 100;
};

// Bounds the sum of the retries of all operations that share a destination, which Backoff alone does not:
// its rate grows with the number of failing operations.
class RetryBudget {
 public:
  explicit RetryBudget(RetryBudgetPolicy policy = {}) : policy_(policy), balance_(policy.burst) {}

  void RecordFirstAttempt() { AddBalance(policy_.retry_ratio); }
  // Returns false if the budget is exhausted. The caller then waits for another back-off delay, or fails.
  [[nodiscard]] bool TakeRetry(Timestamp now);

 private:
  void AddBalance(double retry_count);

  RetryBudgetPolicy policy_;
  double balance_;
  Timestamp refill_time_;
};

}  // namespace ronde
