#include "base/io/backoff.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ronde {
namespace {

class RandomOnlyScheduler : public Scheduler {
 public:
  Timestamp GetNow() const override { return {}; }
  WallTime GetWallTime() const override { return {}; }
  uint64_t GenerateRandom() override { return engine_(); }
  TaskId ScheduleTask(Timestamp, std::function<void()>) override { return {}; }
  void CancelTask(TaskId) override {}

 private:
  std::mt19937_64 engine_{1};
};

TEST(BackoffTest, DoublesAfterImmediateRetriesUpToMaxDelay) {
  RandomOnlyScheduler scheduler;
  Backoff backoff({.initial_delay = 100ms, .max_delay = 700ms, .immediate_retry_count = 2});
  for (const TimeDelta expected_max_delay : {0ms, 0ms, 100ms, 200ms, 400ms, 700ms, 700ms}) {
    const TimeDelta delay = backoff.TakeDelay(scheduler);
    EXPECT_GE(delay, expected_max_delay / 2);
    EXPECT_LE(delay, expected_max_delay);
  }
  for (int retry_index = 0; retry_index < 1000; ++retry_index) ASSERT_LE(backoff.TakeDelay(scheduler), 700ms);
  backoff.Reset();
  EXPECT_EQ(backoff.TakeDelay(scheduler), 0us);
}

TEST(BackoffTest, DesynchronizesSimultaneousFailures) {
  RandomOnlyScheduler scheduler;
  std::set<int64_t> delays_ms;
  for (int index = 0; index < 1000; ++index) {
    delays_ms.insert(Backoff({.initial_delay = 100ms, .max_delay = 1s}).TakeDelay(scheduler) / 1ms);
  }
  EXPECT_GE(delays_ms.size(), 50);
}

TEST(RetryBudgetTest, LimitsRetriesToRatioOfFirstAttempts) {
  RetryBudget budget({.retry_ratio = 0.125, .min_retries_per_second = 0, .burst = 5});
  int retry_count = 0;
  for (int index = 0; index < 801; ++index) {
    budget.RecordFirstAttempt();
    while (budget.TakeRetry(Timestamp(1s))) ++retry_count;
  }
  EXPECT_EQ(retry_count, 5 + 100);
}

TEST(RetryBudgetTest, RefillsAtMinRateUpToBurst) {
  RetryBudget budget({.min_retries_per_second = 2, .burst = 3});
  const auto count_retries = [&](TimeDelta time) {
    int retry_count = 0;
    while (budget.TakeRetry(Timestamp(time))) ++retry_count;
    return retry_count;
  };
  EXPECT_EQ(count_retries(10s), 3);
  EXPECT_EQ(count_retries(11s), 2);
  EXPECT_EQ(count_retries(1h), 3);
}

}  // namespace
}  // namespace ronde
