#pragma once

#include <optional>
#include <span>

#include "base/identifiers.h"

namespace ronde {

struct EdgeCandidate {
  NodeId id{};
  int participant_count = 0;       // Of all calls.
  int call_participant_count = 0;  // Of the call that is joined.
};

// Returns true if a node should take no further participant of the calls that it hosts. `mean_count` is the
// mean participant count of the nodes.
bool IsEdgeOverloaded(int participant_count, double mean_count);

// Returns the node for a call's next participant. `candidates` is not empty, and lists the nodes without the
// call in order of preference. `connected_node` is the node that the participant has reached already.
//
// 1. A node that hosts the call and is not overloaded: `connected_node`, or the one with most of the call.
// 2. The first node without the call whose load is near the mean or below.
// 3. The least loaded node.
NodeId SelectEdgeNode(std::span<const EdgeCandidate> candidates, double mean_count,
                      std::optional<NodeId> connected_node);

}  // namespace ronde
