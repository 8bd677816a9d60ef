#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/io/backoff.h"
#include "base/io/timer.h"
#include "call/protocol/session_messages.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// Has the joins and leaves of one call on one edge committed, by whichever node controls the call.
class SessionLink {
 public:
  using JoinCallback = std::function<void(const Result<JoinOutcome>&)>;

  SessionLink(CallId call_id, Scheduler& scheduler, Messenger& messenger, Membership& membership);

  // Calls back once, from a later task, unless the result is destroyed first. Without a commit within
  // `timeout`, the error is `control_plane_unavailable`. A join that failed or was cancelled may still be
  // committed, so it is followed by a leave.
  Registration CommitJoin(NewSession session, TimeDelta timeout, JoinCallback callback);
  // Repeats the departure until a controller has committed what follows from it. See `Departure`.
  void CommitDeparture(const Participant& participant, Departure::Type type, TimeDelta age = {},
                       TimeDelta uncertainty = {}, const std::optional<ConnectionQuality>& quality = {});
  void HandleMembershipChange();
  bool HasJoins() const { return !joins_.empty(); }
  bool HasJoinWithMicrophone() const;
  bool IsIdle() const { return joins_.empty() && leaves_.empty(); }

 private:
  struct Join {
    JoinCallRequest request;
    Timestamp deadline;
    JoinCallback callback;
  };
  struct Leave {
    Departure departure;
    std::string identity;
    Timestamp time;
  };

  void SendJoin(uint64_t join_number);
  void HandleJoinResponse(uint64_t join_number, const Result<JoinOutcome>& outcome);
  void CancelJoin(uint64_t join_number);
  Departure DescribeLeave(const Leave& leave) const;
  void SendLeaves();

  const CallId call_id_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  Membership& membership_;
  std::map<uint64_t, Join> joins_;
  uint64_t next_join_number_ = 0;
  std::deque<Leave> leaves_;
  bool is_leave_in_flight_ = false;
  Backoff leave_backoff_;
  Timer leave_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
