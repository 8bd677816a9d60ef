#include "testing/fake_cluster/fake_membership.h"

namespace ronde::simulation {

void FakeMembership::AddNode(const NodeRecord& node) {
  if (IsLive(node.identity)) return;
  if (const NodeRecord* previous = FindNode(node.identity.id)) RevokeNode(previous->identity);
  live_nodes_.insert(std::ranges::lower_bound(live_nodes_, node.identity.id, {}, GetNodeId), node);
  NotifyNodeAdded(node);
  NotifyViewChanged();
}

void FakeMembership::RevokeNode(NodeIdentity node) {
  revoked_nodes_.insert(node);
  if (std::erase_if(live_nodes_, [&](const NodeRecord& live) { return live.identity == node; }) > 0) {
    NotifyNodeRevoked(node);
    NotifyViewChanged();
  }
}

void FakeMembership::SetDrainState(NodeId node_id, DrainState state) {
  NodeRecord& node = *std::ranges::find(live_nodes_, node_id, GetNodeId);
  node.drain_state = state;
  NotifySchedulabilityChanged(node);
  NotifyViewChanged();
}

void FakeMembership::SetLease(bool has_lease) {
  if (std::exchange(has_lease_, has_lease) != has_lease) NotifyLeaseChanged(has_lease);
}

NodeLoad FakeMembership::GetLoad(NodeId node_id) const {
  const auto load = loads_.find(node_id);
  return load != loads_.end() ? load->second : NodeLoad{};
}

}  // namespace ronde::simulation
