#pragma once

#include <deque>
#include <map>

#include "call/controller/controller_context.h"
#include "call/protocol/cell_placement.h"
#include "media/policy/edge_placement.h"

namespace ronde {

// Answers placement requests. Its answers are advice: any node accepts any join.
class CallPlacer {
 public:
  using ParticipantCounts = std::map<NodeId, int>;

  explicit CallPlacer(const ControllerContext& context) : context_(context) {}

  // `call_counts` has the call's participants on each edge that has reported.
  NodeId PlaceParticipant(const PlacementRequest& request, ParticipantCounts call_counts);
  Result<CellPlacement> PlaceFromOtherCell(const CallId& call_id, ParticipantCounts call_counts);

 private:
  struct Assignment {
    Timestamp time;
    NodeId node_id{};
  };

  NodeId SelectCallNode(const PlacementRequest& request, ParticipantCounts call_counts) const;
  NodeId SelectLightlyLoadedNode() const;
  int EstimateLoad(NodeId node_id) const;
  void RemoveExpiredAssignments();

  const ControllerContext& context_;
  // The assignments that the nodes' loads do not show yet, and their number for each node.
  std::deque<Assignment> pending_assignments_;
  ParticipantCounts pending_counts_;
  // Keeps a call together until its first participant has connected.
  std::map<CallId, Assignment> last_assignments_;
  Timestamp next_sweep_time_;
};

}  // namespace ronde
