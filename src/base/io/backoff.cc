#include "base/io/backoff.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace ronde {

TimeDelta AddJitter(TimeDelta max_delay, Scheduler& scheduler) {
  if (max_delay <= TimeDelta::zero()) return TimeDelta::zero();
  return max_delay - TimeDelta(scheduler.GenerateRandom() % (max_delay.count() / 2 + 1));
}

TimeDelta Backoff::TakeDelay(Scheduler& scheduler) {
  const TimeDelta max_delay = policy_.GetMaxDelay(retry_count_);
  if (retry_count_ < std::numeric_limits<int>::max()) ++retry_count_;
  return AddJitter(max_delay, scheduler);
}

bool RetryBudget::TakeRetry(Timestamp now) {
  AddBalance(ToSeconds(now - std::exchange(refill_time_, now)) * policy_.min_retries_per_second);
  if (balance_ < 1) return false;
  balance_ -= 1;
  return true;
}

void RetryBudget::AddBalance(double retry_count) {
  balance_ = std::min<double>(balance_ + retry_count, policy_.burst);
}

}  // namespace ronde
