#pragma once

#include <optional>
#include <vector>

#include "cluster/membership/message.h"
#include "media/model/source.h"
#include "pipeline/relay/source_state.h"

namespace ronde {

// From a child to its parent. Attaches the child or refreshes it, and is answered with a RouteMessage.
struct SubscribeMessage {
  static constexpr MessageType kType{"relay.subscribe", PriorityChannel::kControl};

  StreamLocation location;
  // The highest position that the child's subtree has seen.
  std::optional<FramePosition> position;
  // Applies only if the receiver accepts the child.
  bool needs_keyframe = false;
  // Parents that failed for this child. The receiver does not redirect to them.
  std::vector<NodeId> excluded_nodes;
  // Each of the child's consumers has `SubscriptionCallbacks::accepts_replay`.
  bool accepts_replay = false;

  RONDE_SERIALIZE(location, position, needs_keyframe, excluded_nodes, accepts_replay)
};

struct UnsubscribeMessage {
  static constexpr MessageType kType{"relay.unsubscribe", PriorityChannel::kControl};

  StreamId stream_id{};

  RONDE_SERIALIZE(stream_id)
};

// From a node that cannot decode a stream to its origin. Repeated while that lasts.
struct DecodeErrorMessage {
  static constexpr MessageType kType{"relay.decode_error", PriorityChannel::kControl};

  StreamLocation location;
  std::string cause;

  RONDE_SERIALIZE(location, cause)
};

// From the future origin of a stream to the present one, which answers with an InheritedChildrenMessage.
struct SuccessorMessage {
  static constexpr MessageType kType{"relay.successor", PriorityChannel::kControl};

  StreamLocation location;

  RONDE_SERIALIZE(location)
};

// The nodes that receive a stream from its origin. The publisher at `location` sends them its first frames
// unasked, since a subscription from another region would take a round trip.
struct InheritedChildrenMessage {
  static constexpr MessageType kType{"relay.inherited_children", PriorityChannel::kControl};

  StreamLocation location;
  std::vector<NodeIdentity> nodes;

  RONDE_SERIALIZE(location, nodes)
};

// How a stream reaches a node.
struct Route {
  // The nodes that frames pass before they reach this one, the origin first if `is_connected`.
  std::vector<NodeId> ancestors;
  bool is_connected = false;
  SourceState source_state;

  bool operator==(const Route&) const = default;
  RONDE_SERIALIZE(ancestors, is_connected, source_state)
};

// From a parent to a child: the answer to a SubscribeMessage, or a change of the parent's location or route.
struct RouteMessage {
  static constexpr MessageType kType{"relay.route", PriorityChannel::kControl};

  StreamLocation location;
  Route parent_route;
  // Set if the parent has no capacity: the child subscribes to this node instead.
  std::optional<NodeIdentity> redirect_node;
  // In an answer: `FrameMessage::sequence` of the parent's newest frame, or zero.
  uint64_t last_sequence = 0;

  RONDE_SERIALIZE(location, parent_route, redirect_node, last_sequence)
};

struct FrameMessage {
  static constexpr MessageType kType{"relay.frame", PriorityChannel::kRealtime};

  StreamId stream_id{};
  NodeIdentity origin;
  // Increases with each frame that the origin's incarnation publishes, on any stream.
  uint64_t sequence = 0;
  FramePointer frame;
  // On the sender's cluster clock, as the wall times of `frame` are. Absent in a single cell.
  std::optional<WallTime> send_time;

  RONDE_SERIALIZE(stream_id, origin, sequence, frame, send_time)
};

}  // namespace ronde
