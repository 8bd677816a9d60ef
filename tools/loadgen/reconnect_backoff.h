#pragma once

#include <string_view>

#include "base/io/backoff.h"

namespace ronde::tools {

// The delays and timeouts of one client's reconnects; see docs/integrate/protocol.md. A failover is not
// delayed, and clients that keep failing put less and less load on the cluster.
class ReconnectBackoff {
 public:
  explicit ReconnectBackoff(Scheduler& scheduler) : scheduler_(scheduler) {}

  void RecordJoin();
  // Each returns the delay before the next attempt.
  TimeDelta RecordRefusal();
  TimeDelta RecordUnansweredJoin();
  TimeDelta RecordFailedJoin(std::string_view error_code);  // An empty `error_code` means no answer.
  TimeDelta RecordLostSession();

  TimeDelta GetJoinTimeout() const;

 private:
  TimeDelta RecordFailure();

  Scheduler& scheduler_;
  Timestamp join_time_;
  // Both since the last join.
  int refusal_count_ = 0;
  int unanswered_join_count_ = 0;
  // Lost sessions and unanswered joins since the last stable session.
  int failure_count_ = 0;
};

}  // namespace ronde::tools
