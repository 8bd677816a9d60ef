#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"

namespace ronde {

// The joins of one call that the cluster has refused as unavailable, as series of attempts by one identity.
class RefusedJoins {
 public:
  // Its consecutive attempts are at most `kRejoinTimeout` apart.
  struct Series {
    WallTime first_time;
    WallTime last_time;
    WallTime retry_time;  // Until then the client was told to wait, which counts as a further attempt.
  };

  // Edges report their attempts in any order.
  void AddAttempt(const std::string& identity, WallTime time, TimeDelta retry_after);
  // Returns the series that a join of `identity` at `time` would belong to, or that soon follows that time.
  std::optional<Series> FindSeries(const std::string& identity, WallTime time) const;
  // Extends the series of waiting clients, and removes the expired ones.
  void RunMaintenance(WallTime now);
  bool IsEmpty() const { return series_.empty(); }

 private:
  // By `GetCallerKey`, since a room with a PIN has a new identity in each attempt.
  std::multimap<std::string, Series> series_;
};

}  // namespace ronde
