#pragma once

#include "base/io/backoff.h"
#include "call/edge/admission.h"
#include "call/edge/edge_call.h"

namespace ronde {

// Joins the call to which a participant was moved. It follows further moves. If the destination has ended or
// has removed the participant, it joins the call from which the participant came, unless that is one of the
// destination's breakouts. Destruction cancels it.
class MoveFollower {
 public:
  struct Callbacks {
    std::function<EdgeCall&(const CallId&)> get_call;
    // Runs for each attempt.
    std::function<NewSession(const Admission& admission)> create_session;
    // Runs once, from a later task, and may destroy the follower. With `outcome.eviction`, no call on the
    // path accepts the participant.
    std::function<void(Admission admission, const Result<JoinOutcome>& outcome)> on_finished;
  };

  // `origin` is the participant in the call that forwards it, with or without a session.
  MoveFollower(const EdgeContext& context, Admission origin, const Forwarding& forwarding,
               Callbacks callbacks);

 private:
  void FollowForwarding(const Forwarding& forwarding);
  void ResolveHome();
  void CommitJoin();
  void HandleOutcome(const Result<JoinOutcome>& outcome);

  const EdgeContext& context_;
  const Callbacks callbacks_;
  const Timestamp deadline_;
  Admission admission_;
  // Each call that has forwarded the participant, with the `Forwarding::source_sequence`.
  std::vector<std::pair<CallId, uint64_t>> path_;
  // The token of the first call in `path_` passes its waiting room.
  bool is_member_ = false;
  int forwarding_count_ = 0;
  Backoff backoff_;
  Timer attempt_timer_{context_.scheduler, [this] { ResolveHome(); }};
  Registration pending_join_;
  CallbackGuard guard_;
};

}  // namespace ronde
