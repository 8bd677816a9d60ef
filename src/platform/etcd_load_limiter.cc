#include "platform/etcd_load_limiter.h"

#include <algorithm>

namespace ronde {
namespace {

// A healthy etcd answers within 70 ms, even in a zone loss.
constexpr TimeDelta kMinSlowResponseTime = 120ms;
constexpr int kMaxSlowReadCount = 2;
// Higher, because a write that is lost with etcd's leader waits for 5 s.
constexpr int kMaxSlowWriteCount = 4;

}  // namespace

bool EtcdLoadLimiter::CanStartAttempt(bool is_read_only, size_t group_index) const {
  return GetSlowResponseTime() == 0us ||
         running_counts_[group_index][is_read_only] < (is_read_only ? kMaxSlowReadCount : kMaxSlowWriteCount);
}

void EtcdLoadLimiter::AddResponseTime(TimeDelta response_time) {
  response_times_[response_count_++ % response_times_.size()] = response_time;
}

TimeDelta EtcdLoadLimiter::GetSlowResponseTime() const {
  auto times = response_times_;
  const auto median = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, median);
  return *median >= kMinSlowResponseTime ? *median : 0us;
}

}  // namespace ronde
