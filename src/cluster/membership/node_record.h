#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>

#include "base/identifiers.h"
#include "base/io/socket_address.h"

namespace ronde {

// Stored values: append only. The state of an incarnation only increases. See docs/operate/maintenance.md.
enum class DrainState : uint8_t { kNone, kDraining, kDecommissioning, kDecommissioned };

// The cluster generation and the store's revision as of which a view of the membership is exact. Views with
// equal versions are equal.
enum class ViewVersion : uint64_t {};

// What a node registers. It is constant for one incarnation, except for the fields that are not serialized.
struct NodeRecord {
  NodeIdentity identity;
  std::string zone;
  SocketAddress peer_address;
  std::string public_url;
  int encoder_slots = 0;
  DrainState drain_state = DrainState::kNone;  // From a key of its own, so it is not serialized.
  // The node cannot reach the metadata store, although the monitors can. Likewise from a key of its own.
  bool is_detached = false;
  std::optional<bool> unused_flag;  // Only release 0.2.1 sets it, and nothing reads it.
  // It obeys `RecordingRecord::plays_all_speech`. Absent up to release 0.3.0.
  std::optional<bool> can_play_all_speech;

  bool IsDraining() const { return drain_state != DrainState::kNone; }
  bool IsSchedulable() const { return !IsDraining() && !is_detached; }
  bool operator==(const NodeRecord&) const = default;
  RONDE_SERIALIZE(identity, zone, peer_address, public_url, encoder_slots, unused_flag, can_play_all_speech)
};

inline NodeId GetNodeId(const NodeRecord& node) { return node.identity.id; }

// `nodes` is sorted by node ID. Returns null if `node_id` is absent.
inline const NodeRecord* FindNodeById(std::span<const NodeRecord> nodes, NodeId node_id) {
  const auto node = std::ranges::lower_bound(nodes, node_id, {}, GetNodeId);
  return node != nodes.end() && node->identity.id == node_id ? &*node : nullptr;
}

struct NodeLoad {
  int slots_used = 0;
  int participant_count = 0;
  // Of the capacity of the packet path or the link, whichever is fuller. At most 200.
  int load_percent = 0;
  // For a load that `load_percent` and `slots_used` do not show: that of the encoders or the network.
  bool is_refusing_clients = false;
  bool is_refusing_renditions = false;
  // The free slots for which the cores have no time.
  int unusable_slot_count = 0;
  // The used slots that a recording which lost its node may still preempt.
  int provisional_slot_count = 0;
  // The clients that its cores and its link carry at an assumed cost. It only compares nodes. Zero if
  // unknown.
  int capacity = 0;
  // What a client costs on one of its cores, in percent of the assumed cost. Zero while it is nearly idle.
  int client_cost_percent = 0;
  // The part of `load_percent` that new calls have reserved for participants who have not joined.
  int reserved_percent = 0;

  double GetShare() const { return load_percent / 100.0; }
  bool operator==(const NodeLoad&) const = default;
  RONDE_SERIALIZE(slots_used, participant_count, load_percent, is_refusing_clients, is_refusing_renditions,
                  unusable_slot_count, provisional_slot_count, capacity, client_cost_percent,
                  reserved_percent)
};

}  // namespace ronde
