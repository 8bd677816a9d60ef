#pragma once

#include <string>

#include "base/io/backoff.h"

namespace ronde::tools {

// The SDK has the same values in web/sdk/src/reconnect_policy.ts, and a test compares the two.

// One immediate retry for each standby. A refusal is cheap for a node, and this delay is part of the time to
// resume after an outage.
inline constexpr BackoffPolicy kRefusalBackoff{100ms, 400ms, 4};
// For lost sessions and unanswered joins, until a session has lasted for kStableSessionDuration.
inline constexpr BackoffPolicy kFailureBackoff{250ms, 8s, 2};
// A longer one would delay the resumes of a call whose nodes fail one after another.
inline constexpr TimeDelta kStableSessionDuration = 3s;
// Limits the delay after a lost session to 1 s, so that video resumes within 3 s after each of several
// failures.
inline constexpr int kMaxLostSessionRetryIndex = 4;
// By the number of unanswered joins, so that a slow link succeeds too.
inline constexpr BackoffPolicy kJoinTimeouts{1s, 4s};
// In units of the node's retry time. It spreads the joins that have waited through an outage.
inline constexpr int kMaxJoinRetrySpread = 2;

// The delay before a standby connection. The first precedes a new participant's, and the second one that follows a
// failure: its handshake must not compete with the failover.
inline constexpr TimeDelta kFirstStandbyDelay = 2s;
inline constexpr BackoffPolicy kStandbyBackoff{6s, 30s};
inline constexpr TimeDelta kStandbyTimeout = 8s;

// Why a join or a session has ended.
struct SessionFailure {
  std::string error_code;   // That of an `error` message, "redirect", or empty.
  TimeDelta retry_after{};  // Positive for a refusal for load, or for the control plane.
  std::string cause;
  bool is_connection_closed = false;
};

// The delays and timeouts of one client's reconnects; see docs/integrate/protocol.md. A failover is not
// delayed, and clients that keep failing put less and less load on the cluster.
class ReconnectBackoff {
 public:
  explicit ReconnectBackoff(Scheduler& scheduler) : scheduler_(scheduler) {}

  void RecordJoin();
  // Each returns the delay before the next attempt.
  TimeDelta RecordFailedJoin(const SessionFailure& failure);
  TimeDelta RecordLostSession();
  // No node has completed a handshake.
  TimeDelta RecordFailedConnection(bool has_timed_out);

  TimeDelta GetJoinTimeout() const { return kJoinTimeouts.GetMaxDelay(unanswered_join_count_); }

 private:
  TimeDelta TakeFailureDelay();

  Scheduler& scheduler_;
  Timestamp join_time_;
  int unanswered_join_count_ = 0;
  int outage_refusal_count_ = 0;
  Backoff refusal_backoff_{kRefusalBackoff};
  int failure_count_ = 0;
};

}  // namespace ronde::tools
