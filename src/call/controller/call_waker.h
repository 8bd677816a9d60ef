#pragma once

#include <map>
#include <set>

#include "base/io/task.h"
#include "call/controller/controller_context.h"

namespace ronde {

class HomeClaimer;

// Makes a call's controller read the call, and commit what is due.
struct WakeCallMessage {
  static constexpr MessageType kType{"call.wake", PriorityChannel::kControl};

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

// Makes sure that each call with a pending timeout has a controller, although no edge may report it. Two
// nodes of the cluster watch the index of active calls, and wake a call until its controller has claimed it.
// One node sweeps the heads for the calls whose settings and sessions have expired.
class CallWaker {
 public:
  // `home_claimer` is null in a single cell.
  CallWaker(const ControllerContext& context, const HomeClaimer* home_claimer);

 private:
  struct ActiveCall {
    NodeIdentity controller;
    std::optional<Timestamp> check_time;
  };

  void HandleMembershipChange();
  void HandleChanges(const MetadataChanges& changes);
  void SetCheckTime(const CallId& call_id, std::optional<Timestamp> time);
  void CheckDueCalls();
  Task<bool> SweepHeads();

  const ControllerContext& context_;
  const HomeClaimer* const home_claimer_;
  std::map<CallId, ActiveCall> calls_;
  std::set<std::pair<Timestamp, CallId>> check_times_;
  Timestamp next_batch_time_;
  std::optional<Registration> watch_;
  Timer membership_timer_;
  Timer check_timer_;
  Registration membership_observer_;
  Task<bool> sweep_ = SweepHeads();
};

}  // namespace ronde
