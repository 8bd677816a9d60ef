#pragma once

#include <map>
#include <string>

#include "base/io/socket_address.h"
#include "base/units.h"

namespace ronde {

struct RateLimit {
  int per_second = 0;
  int burst = 0;
};

// Of the requests of one client address to one port. It admits a NAT whose 10,000 clients reconnect at once.
inline constexpr RateLimit kClientRequestLimit = {.per_second = 2000, .burst = 20'000};

// Returns an IPv4 address, or the /64 prefix of an IPv6 address, because one client may own all of that.
std::string GetClientKey(const SocketAddress& address);

// A token bucket for each key. A full bucket takes no memory.
class RateLimiter {
 public:
  // Further keys are not limited: refusing them would let forged addresses lock everyone out.
  static constexpr size_t kMaxKeyCount = 1 << 17;

  explicit RateLimiter(RateLimit limit);

  bool HasTokens(const std::string& key, Timestamp now, int token_count = 1) const;
  // Takes nothing and returns false if the bucket has too few.
  bool TakeTokens(const std::string& key, Timestamp now, int token_count = 1);

  size_t GetKeyCount() const { return refill_times_.size(); }

 private:
  const TimeDelta token_interval_;
  const int burst_;
  std::map<std::string, Timestamp> refill_times_;  // When each bucket is full again.
  Timestamp next_sweep_time_ = Timestamp::min();
};

}  // namespace ronde
