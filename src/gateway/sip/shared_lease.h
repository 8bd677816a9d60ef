#pragma once

#include <atomic>

#include "base/io/timer.h"
#include "cluster/membership/membership.h"

namespace ronde {

// A copy of the time at which the node's lease expires, for other threads. It is never later than the
// original, and it expires when this object is destroyed.
class SharedLease {
 public:
  using ExpiryTime = std::shared_ptr<const std::atomic<Timestamp>>;

  SharedLease(Scheduler& scheduler, Membership& membership)
      : membership_(membership),
        timer_(scheduler, [this] { CopyExpiryTime(); }),
        observer_(membership.AddObserver({.on_lease_changed = [this](bool) { CopyExpiryTime(); }})) {}
  ~SharedLease() { *expiry_time_ = Timestamp::min(); }

  // The copy is renewed while any result of this method exists.
  ExpiryTime ShareExpiryTime() {
    ExpiryTime expiry_time = expiry_time_;
    CopyExpiryTime();
    return expiry_time;
  }

 private:
  // Far below the lease's duration, so that the copy of a valid lease does not expire.
  static constexpr TimeDelta kRenewalInterval = 50ms;

  void CopyExpiryTime() {
    *expiry_time_ = membership_.GetLeaseExpiryTime();
    if (expiry_time_.use_count() > 1) timer_.StartAfter(kRenewalInterval);
  }

  const Membership& membership_;
  const std::shared_ptr<std::atomic<Timestamp>> expiry_time_ = std::make_shared<std::atomic<Timestamp>>();
  Timer timer_;
  const Registration observer_;
};

}  // namespace ronde
