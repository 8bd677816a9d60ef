#pragma once

#include <functional>

#include "call/protocol/call_state.h"
#include "cluster/membership/messenger.h"
#include "media/policy/placement_strategy.h"

namespace ronde {

// Asks which node a call's next participant should join.
struct PlacementRequest {
  static constexpr MessageType kType{"call.placement", Lane::kControl};
  using Response = NodeId;

  CallId call_id;
  PlacementStrategy strategy = PlacementStrategy::kTogether;
  // The node that the participant has reached already.
  std::optional<NodeId> connected_node;

  RONDE_SERIALIZE(call_id, strategy, connected_node)
};

// Calls back with a live node, which is the local one if the call's controller does not answer in time.
// `membership` must outlive `guard`.
void RequestPlacement(Messenger& messenger, const Membership& membership, const PlacementRequest& request,
                      CallbackGuard& guard, std::function<void(const NodeRecord&)> callback);

}  // namespace ronde
