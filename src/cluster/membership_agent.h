#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/membership.h"
#include "cluster/messenger.h"

namespace ronde {

// Registers one incarnation of a node, sends its heartbeats and keeps its lease. It runs on the media
// thread, so a heartbeat attests that this thread makes progress.
class MembershipAgent : public Membership {
 public:
  struct Config {
    NodeRecord self;  // The incarnation is ignored.
    std::vector<SocketAddress> monitor_addresses;
  };

  // Each is called at most once, from a task of its own, and may destroy the agent and the messenger.
  struct Callbacks {
    // The Membership interface is usable from here on. The lease follows a round trip later.
    std::function<void()> on_registered;
    // The lease is lost for good. Create a new messenger and agent to join again.
    std::function<void()> on_revoked;
  };

  // Starts to register, and retries until it succeeds.
  MembershipAgent(Config config, Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
                  Counters& counters, Callbacks callbacks);
  ~MembershipAgent() override;

  // Gives up the lease and revokes this incarnation without waiting for the monitors. `on_revoked` follows.
  void Deregister();

  const NodeRecord& GetSelf() const override;
  const std::vector<NodeRecord>& GetLiveNodes() const override;
  bool IsRevoked(const NodeIdentity& node) const override;
  bool HasLease() const override;
  bool IsControlPlaneReachable() const override;
  void SetLocalSlotsUsed(int slots_used) override;
  void SetLocalParticipantCount(int participant_count) override;
  NodeLoad GetLoad(NodeId node_id) const override;
};

}  // namespace ronde
