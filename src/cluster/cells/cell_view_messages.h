#pragma once

// How the view of one cell reaches the others. See docs/develop/remote-edges.md.

#include "cluster/cells/cell_table.h"
#include "cluster/membership/view_messages.h"

namespace ronde {

// From a monitor to those of the other cells, after each change of its view.
struct CellViewUpdate {
  static constexpr MessageType kType{"cells.view_update", PriorityChannel::kControl};

  CellId cell{};
  ViewVersion base_version{};
  ViewChanges changes;

  RONDE_SERIALIZE(cell, base_version, changes)
};

// Between monitors. The receiver sends a CellViewUpdate if its view is newer.
struct CellViewPoll {
  static constexpr MessageType kType{"cells.view_poll", PriorityChannel::kControl};

  ViewVersion known_version{};

  RONDE_SERIALIZE(known_version)
};

// From a node to a monitor of its own cell, which then sends it a CellViewNotice for each newer view.
struct CellViewSubscription {
  static constexpr MessageType kType{"cells.view_subscription", PriorityChannel::kUnreliable};
  // To the next monitor each time, so three of them hold a subscription.
  static constexpr TimeDelta kInterval = 500ms;
  static constexpr TimeDelta kLifetime = 3 * kInterval;
  // Keeps the message within one datagram.
  static constexpr size_t kMaxCellCount = 48;

  std::map<CellId, ViewVersion> known_versions;

  RONDE_SERIALIZE(known_versions)
};

struct CellViewNotice {
  static constexpr MessageType kType{"cells.view_notice", PriorityChannel::kControl};

  CellId cell{};
  ViewVersion version{};
  // Present if the round trip to `cell` has changed.
  std::optional<TimeDelta> round_trip;

  RONDE_SERIALIZE(cell, version, round_trip)
};

struct RemoteNodeAnswer {
  ViewVersion version{};
  // The live ones of the requested and of the selected nodes, sorted by ID.
  std::vector<NodeRecord> nodes;
  // For each key. Empty if the cell has no node.
  std::vector<NodeId> selected_node_ids;
  TimeDelta round_trip{};

  RONDE_SERIALIZE(version, nodes, selected_node_ids, round_trip)
};

// From a node to a monitor of its own cell. Fails if that has no view of `cell`.
struct RemoteNodeQuery {
  static constexpr MessageType kType{"cells.node_query", PriorityChannel::kControl};
  using Response = RemoteNodeAnswer;

  CellId cell{};
  std::vector<NodeId> node_ids;
  // Each selects one of the cell's schedulable nodes by rendezvous hash.
  std::vector<std::string> keys;

  RONDE_SERIALIZE(cell, node_ids, keys)
};

}  // namespace ronde
