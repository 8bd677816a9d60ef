#pragma once

#include <deque>

#include "cluster/membership/messenger.h"
#include "testing/fake_cluster/fake_membership.h"
#include "testing/simulated_io/simulated_world.h"

namespace ronde::simulation {

// One simulated node. `CrashNode` resets the pointers and `RestartNode` replaces them.
struct FakeNode {
  SimulatedHost& host;
  NodeRecord record;
  Counters counters;
  std::unique_ptr<DatagramSocket> socket;
  std::unique_ptr<FakeMembership> membership;
  std::unique_ptr<Messenger> messenger;
  Registration membership_attachment;
};

// Simulated nodes with real messengers and fake memberships, for the tests of other modules. There is no
// failure detector: the test revokes nodes. Registrations are in the world's metadata store, so
// `MakeRegisteredCondition` and `MakeRevokedCondition` work. Loads are not distributed.
//
//   SimulatedWorld world;
//   FakeCluster cluster(world, 3);
//   FakeNode& node = cluster.GetNode(0);
//   Component component(node.host, *node.messenger, *node.membership, node.counters);
class FakeCluster {
 public:
  // Node i has NodeId i and the zone "zone-<i % 3>".
  FakeCluster(SimulatedWorld& world, size_t node_count, int encoder_slots = 24);

  FakeNode& AddNode(std::string zone, int encoder_slots = 24);
  FakeNode& GetNode(size_t index) { return nodes_.at(index); }
  FakeNode& GetNode(NodeId node_id) { return nodes_.at(ToInteger(node_id)); }
  size_t GetNodeCount() const { return nodes_.size(); }

  // Crashes the host and destroys its messenger and membership, so destroy the node's components first.
  // Other nodes list it as live until `RevokeNode` or `RestartNode`.
  void CrashNode(size_t index);
  // Starts a new incarnation of a crashed node, which revokes the last one.
  void RestartNode(size_t index);
  // Revokes the incarnation in the store and, from a task on each host, in the other nodes' views. The node
  // itself is not told and keeps its lease, like a stale writer; see `FakeMembership::SetLease`.
  void RevokeNode(size_t index);
  // Applies to later incarnations.
  void RaiseGeneration(std::optional<RestoreRecord> restore = {}) {
    ++generation_;
    restore_ = std::move(restore);
  }

 private:
  void StartIncarnation(FakeNode& node);
  void UpdateOtherViews(const FakeNode& node, const std::function<void(FakeMembership&)>& update);

  SimulatedWorld& world_;
  std::deque<FakeNode> nodes_;
  std::set<NodeIdentity> revoked_nodes_;
  uint32_t generation_ = 0;
  std::optional<RestoreRecord> restore_;
};

}  // namespace ronde::simulation
