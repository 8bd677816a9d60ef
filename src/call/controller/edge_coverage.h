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
  // Adds what the controller of `call_id` cannot know.
  SettingsOutcome CompleteOutcome(const CallId& call_id, SettingsOutcome outcome) const;

 private:
  void HandleDeparture(NodeId node_id);

  const ControllerContext& context_;
  // Since when this node has been a candidate for controllers.
  Timestamp start_time_;
  // The nodes that have recently ceased to be candidates, the oldest first.
  std::deque<std::pair<Timestamp, NodeId>> departures_;
  std::set<NodeIdentity> silent_edges_;
  Registration membership_observer_;
};

}  // namespace ronde
