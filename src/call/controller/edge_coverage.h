#pragma once

#include <deque>
#include <set>

#include "call/controller/controller_context.h"
#include "call/protocol/inspection_messages.h"

namespace ronde {

// Tracks where participants may be that this node's controllers do not know of, so that a change of a call's
// settings is not confirmed on their behalf.
class EdgeCoverage {
 public:
  explicit EdgeCoverage(const ControllerContext& context);

  // A controller has dropped a live edge with participants for its silence.
  void AddSilentEdge(const NodeIdentity& node) { silent_edges_.insert(node); }
  void HandleReport(const NodeIdentity& node) { silent_edges_.erase(node); }
  // Adds what the controller of `call_id` cannot know or confirm. `state` is null if there is no controller.
  SettingsOutcome CompleteOutcome(const CallId& call_id, SettingsOutcome outcome, const CallState* state);
  // Whether `call_id` may have moved here so recently that the first report of an edge is still on its way.
  bool IsCallMoving(const CallId& call_id) const;
  // Likewise for any call and any node.
  bool AreCallsMoving() const;

  // An edge reports as soon as its view changes, and retries a refused report within 400 ms.
  static constexpr TimeDelta kFirstReportDelay = 800ms;

 private:
  void RecordChange(NodeId node_id);
  void HandleDeparture(NodeId node_id);
  // Whether a node that has departed since `min_time` was the controller of `call_id`.
  bool HasControllerDeparted(const CallId& call_id, Timestamp min_time) const;
  bool MayHaveMovedSince(const CallId& call_id, Timestamp min_time) const;
  // Advances `coverage_time_` if every live node confirms its reports. One round runs at a time.
  void RequestCoverage();

  const ControllerContext& context_;
  // Since when this node has been a candidate for controllers.
  Timestamp start_time_;
  // Of the last change of the candidates.
  Timestamp change_time_;
  // Every edge has reported the calls that had moved here by then.
  Timestamp coverage_time_ = Timestamp::min();
  size_t pending_response_count_ = 0;
  bool is_round_confirmed_ = false;
  // When each node last ceased to be a candidate, the oldest first.
  std::deque<std::pair<Timestamp, NodeId>> departures_;
  std::set<NodeIdentity> silent_edges_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
