#include "base/io/rate_limiter.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr TimeDelta kSweepInterval = 250ms;
constexpr size_t kIpv6PrefixSize = 8;

}  // namespace

std::string GetClientKey(const SocketAddress& address) {
  SocketAddress prefix{address.ip};
  if (!address.IsIpv4()) std::fill(prefix.ip.begin() + kIpv6PrefixSize, prefix.ip.end(), 0);
  return prefix.FormatIp();
}

RateLimiter::RateLimiter(RateLimit limit)
    : token_interval_(TimeDelta(1s) / limit.per_second), burst_(limit.burst) {}

bool RateLimiter::HasTokens(const std::string& key, Timestamp now, int token_count) const {
  const auto entry = refill_times_.find(key);
  const Timestamp refill_time = entry == refill_times_.end() ? now : std::max(entry->second, now);
  return refill_time - now <= (burst_ - token_count) * token_interval_;
}

bool RateLimiter::TakeTokens(const std::string& key, Timestamp now, int token_count) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    std::erase_if(refill_times_, [now](const auto& entry) { return entry.second <= now; });
  }
  if (!HasTokens(key, now, token_count)) return false;
  if (refill_times_.size() < kMaxKeyCount || refill_times_.contains(key)) {
    Timestamp& refill_time = refill_times_.try_emplace(key, now).first->second;
    refill_time = std::max(refill_time, now) + token_count * token_interval_;
  }
  return true;
}

}  // namespace ronde
