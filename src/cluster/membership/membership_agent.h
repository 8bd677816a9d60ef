#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/membership/generation_fence.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/metadata_access.h"
#include "cluster/membership/monitor_client.h"
#include "cluster/membership/node_directory.h"
#include "cluster/membership/node_registration.h"
#include "cluster/membership/outage_lease.h"
#include "cluster/membership/view_follower.h"

namespace ronde {

// Registers one incarnation of a node, sends its heartbeats and keeps its lease. It runs on the media
// thread, so a heartbeat attests that this thread makes progress.
class MembershipAgent : public Membership {
 public:
  struct Config {
    NodeRecord self;  // The incarnation is ignored.
    std::vector<SocketAddress> monitor_addresses;
    // For the RestoreRecord, if this node is the first of a cluster generation.
    NodeRegistration::FingerprintLister list_key_fingerprints = [] { return std::vector<std::string>(); };
  };

  // Each is called at most once, from a task of its own, and may destroy the agent and the messenger.
  struct Callbacks {
    // The Membership interface is usable from here on. The lease follows a few round trips later.
    std::function<void()> on_registered;
    // The lease is lost for good. Create a new messenger and agent to join again.
    std::function<void()> on_revoked;
  };

  // Starts to register, and retries until it succeeds.
  MembershipAgent(Config config, Scheduler& scheduler, Messenger& messenger, MetadataStore& metadata_store,
                  Counters& counters, Callbacks callbacks);
  ~MembershipAgent() override;

  // Gives up the lease and revokes this incarnation without waiting for the monitors. `on_revoked` follows.
  // The same transaction records `exit`. kDecommissioned states that no segment depends on this node.
  void Deregister(NodeExit exit = NodeExit::kStopped);
  // The lease ends at `limit` at the latest, and the node is isolated from then on. For the lease of its
  // cell.
  void LimitLease(Timestamp limit);
  // Like `HasLease`, without that limit.
  bool HasNodeLease() const { return scheduler_.GetNow() < GetNodeLeaseExpiryTime(); }

  // Why the node is not registered yet, or empty.
  const std::string& GetRegistrationProblem() const { return registration_.GetProblem(); }

  // Has the samples of a majority of the monitors once the node is registered.
  ClusterClock& GetClusterClock() { return scheduler_; }

  // The store for the roles of the registered node, whose failures detach it.
  MetadataStore& GetMetadataStore() { return *metadata_access_; }
  bool IsMetadataStoreReachable() const { return metadata_access_->IsStoreReachable(); }

  const NodeRecord& GetSelf() const override;
  const std::vector<NodeRecord>& GetLiveNodes() const override;
  bool IsRevoked(const NodeIdentity& node) const override;
  bool HasLease() const override;
  Timestamp GetLeaseExpiryTime() const override;
  bool IsIsolated() const override;
  bool IsControlPlaneReachable() const override;
  ViewVersion GetViewVersion() const override { return directory_.GetVersion(); }
  bool HasCurrentView() const override { return view_follower_.IsCurrent(); }
  void SetLocalSlotsUsed(int slots_used, int provisional_slot_count) override;
  void SetLocalParticipantCount(int participant_count) override;
  void SetLocalLoadPercent(int load_percent, int reserved_percent, int capacity,
                           int client_cost_percent) override;
  void SetLocalRefusals(bool is_refusing_clients, bool is_refusing_renditions,
                        int unusable_slot_count) override;
  NodeLoad GetLoad(NodeId node_id) const override;

 private:
  enum class State { kRegistering, kAwaitingView, kRegistered, kLeaving, kRevoked };

  void HandleRegistration(Incarnation incarnation);
  void HandleDirectoryUpdate();
  void StartLease();
  void HandleRevocation();
  void UpdateLeaseState();
  void StopLease(State next_state);
  Timestamp GetMonitorLeaseExpiryTime() const;
  Timestamp GetNodeLeaseExpiryTime() const;

  Config config_;
  ClusterClock scheduler_;
  Messenger& messenger_;
  MetadataStore& metadata_store_;
  Counters& counters_;
  const Callbacks callbacks_;
  State state_ = State::kRegistering;
  NodeDirectory directory_;
  ViewFollower view_follower_;
  Registration messenger_attachment_;
  std::optional<GenerationFence> generation_fence_;  // Set once the node is registered.
  std::optional<MetadataAccess> metadata_access_;    // Likewise.
  // Both are set once the node is registered. The second is reset when the lease is lost for good.
  std::optional<MonitorClient> monitor_client_;
  std::optional<OutageLease> outage_lease_;
  std::optional<Timestamp> lease_limit_;
  bool notified_has_lease_ = false;
  NodeRegistration registration_;
  Timer registered_timer_;
  Timer revoked_timer_;
  Timer lease_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
