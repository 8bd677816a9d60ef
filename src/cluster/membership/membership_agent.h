#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "cluster/membership/membership.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/metadata_access.h"
#include "cluster/membership/monitor_client.h"
#include "cluster/membership/node_directory.h"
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
  // With `is_decommissioned`, the same transaction records that no segment depends on this node.
  void Deregister(bool is_decommissioned = false);

  // Has the samples of a majority of the monitors once the node is registered.
  ClusterClock& GetClusterClock() { return scheduler_; }

  // The store for the roles of the registered node, whose failures detach it.
  MetadataStore& GetMetadataStore() { return *metadata_access_; }

  const NodeRecord& GetSelf() const override;
  const std::vector<NodeRecord>& GetLiveNodes() const override;
  bool IsRevoked(const NodeIdentity& node) const override;
  bool HasLease() const override;
  Timestamp GetLeaseExpiryTime() const override;
  bool IsControlPlaneReachable() const override;
  ViewVersion GetViewVersion() const override { return directory_.GetVersion(); }
  bool HasCurrentView() const override { return view_follower_.IsCurrent(); }
  void SetLocalSlotsUsed(int slots_used) override;
  void SetLocalParticipantCount(int participant_count) override;
  NodeLoad GetLoad(NodeId node_id) const override;

 private:
  enum class State { kRegistering, kAwaitingView, kRegistered, kLeaving, kRevoked };

  // A node that reaches the metadata store but not the monitors would be listed as live without a lease, and
  // be chosen as a controller, again after each revocation. So it registers once a majority of monitors
  // answers.
  void ProbeMonitors();
  void HandleProbeReply(const MessageSender& sender, const HeartbeatReply& reply);
  void HandleKeyRead(Result<MetadataResponse> response);
  void ReportRegistrationFailure(const Error& error);
  // The write is conditional on both revisions, so an attempt that is applied late cannot replace a newer
  // one.
  void Register(uint32_t generation, Revision generation_key_revision, Revision node_key_revision);
  // Sends the write again while it is unanswered. Its conditions let at most one copy succeed.
  void SendRegistration();
  void HandleWriteResponse(const Result<MetadataResponse>& response);
  void HandleRegistrationResponse(uint32_t generation, const Result<MetadataResponse>& response);
  void HandleDirectoryUpdate();
  void StartLease();
  void HandleRevocation();
  void UpdateLeaseState();
  void StopLease(State next_state);
  Timestamp GetMonitorLeaseExpiryTime() const;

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
  std::optional<MetadataAccess> metadata_access_;  // Set once the node is registered.
  // Both are set once the node is registered. The second is reset when the lease is lost for good.
  std::optional<MonitorClient> monitor_client_;
  std::optional<OutageLease> outage_lease_;
  bool notified_has_lease_ = false;
  Registration probe_reply_handler_;
  Timestamp probe_time_;
  std::set<SocketAddress> replying_monitors_;
  MetadataTransaction registration_write_;
  uint32_t registration_generation_ = 0;
  int unanswered_write_count_ = 0;
  Timer write_repeat_timer_;
  Timer registration_timer_;
  Timer registered_timer_;
  Timer revoked_timer_;
  Timer lease_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
