#pragma once

#include <map>
#include <set>

#include "cluster/membership/membership.h"

namespace ronde::simulation {

// A membership whose view, lease and loads a test sets directly. It starts with the local node and a lease.
class FakeMembership : public Membership {
 public:
  explicit FakeMembership(NodeRecord self) : self_(std::move(self)), live_nodes_{self_} {}

  using Membership::SetRestore;
  // Revokes an earlier incarnation of the node first.
  void AddNode(const NodeRecord& node);
  void RevokeNode(NodeIdentity node);
  void SetDrainState(NodeId node_id, DrainState state);
  void SetLease(bool has_lease);
  void SetControlPlaneReachable(bool is_reachable) { is_control_plane_reachable_ = is_reachable; }
  void SetViewVersion(ViewVersion version) { view_version_ = version; }
  void SetLoad(NodeId node_id, NodeLoad load) { loads_[node_id] = load; }

  const NodeRecord& GetSelf() const override { return self_; }
  const std::vector<NodeRecord>& GetLiveNodes() const override { return live_nodes_; }
  bool IsRevoked(const NodeIdentity& node) const override { return revoked_nodes_.contains(node); }
  bool HasLease() const override { return has_lease_; }
  Timestamp GetLeaseExpiryTime() const override { return has_lease_ ? Timestamp::max() : Timestamp::min(); }
  bool IsIsolated() const override { return !has_lease_; }
  bool IsControlPlaneReachable() const override { return is_control_plane_reachable_; }
  ViewVersion GetViewVersion() const override { return view_version_; }
  bool HasCurrentView() const override { return true; }
  void SetLocalSlotsUsed(int slots_used, int provisional_slot_count) override {
    loads_[self_.identity.id].slots_used = slots_used;
    loads_[self_.identity.id].provisional_slot_count = provisional_slot_count;
  }
  void SetLocalParticipantCount(int participant_count) override {
    loads_[self_.identity.id].participant_count = participant_count;
  }
  void SetLocalRefusals(bool is_refusing_clients, bool is_refusing_renditions,
                        int unusable_slot_count) override {
    loads_[self_.identity.id].is_refusing_clients = is_refusing_clients;
    loads_[self_.identity.id].is_refusing_renditions = is_refusing_renditions;
    loads_[self_.identity.id].unusable_slot_count = unusable_slot_count;
  }
  void SetLocalLoadPercent(int load_percent, int reserved_percent, int capacity,
                           int client_cost_percent) override {
    loads_[self_.identity.id].load_percent = load_percent;
    loads_[self_.identity.id].reserved_percent = reserved_percent;
    loads_[self_.identity.id].capacity = capacity;
    loads_[self_.identity.id].client_cost_percent = client_cost_percent;
  }
  NodeLoad GetLoad(NodeId node_id) const override;

 private:
  const NodeRecord self_;
  std::vector<NodeRecord> live_nodes_;
  std::set<NodeIdentity> revoked_nodes_;
  std::map<NodeId, NodeLoad> loads_;
  ViewVersion view_version_{};
  bool has_lease_ = true;
  bool is_control_plane_reachable_ = true;
};

}  // namespace ronde::simulation
