#pragma once

#include <array>
#include <vector>

#include "base/units.h"

namespace ronde {

// Tells an etcd that answers late from one whose member has failed, and bounds the requests that a slow one
// has to work on. See journal/decisions/slow_etcd.md.
class EtcdLoadLimiter {
 public:
  // The attempts with one `group_index` share a limit.
  explicit EtcdLoadLimiter(size_t group_count = 1) : running_counts_(group_count) {}

  bool CanStartAttempt(bool is_read_only, size_t group_index = 0) const;
  void StartAttempt(bool is_read_only, size_t group_index = 0) {
    ++running_counts_[group_index][is_read_only];
  }
  // An attempt runs until its connection is free, which can be long after its timeout.
  void EndAttempt(bool is_read_only, size_t group_index = 0) { --running_counts_[group_index][is_read_only]; }

  // For each answer, also one that arrives after its timeout.
  void AddResponseTime(TimeDelta response_time);
  // Zero unless most recent answers were slow. Then another member or a new connection would be no faster.
  TimeDelta GetSlowResponseTime() const;

 private:
  std::vector<std::array<int, 2>> running_counts_;
  // A leader election delays fewer than half of these.
  std::array<TimeDelta, 9> response_times_{};
  size_t response_count_ = 0;
};

}  // namespace ronde
