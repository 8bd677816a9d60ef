#pragma once

#include <boost/container/flat_map.hpp>

#include "base/io/timer.h"
#include "cluster/membership/cluster_clock.h"
#include "cluster/membership/membership_protocol.h"
#include "cluster/membership/messenger.h"

namespace ronde {

// Sends one incarnation's heartbeats, and collects the monitors' grants and the other nodes' loads.
class MonitorClient {
 public:
  // None may destroy the client.
  struct Callbacks {
    std::function<void()> on_granted;
    std::function<void()> on_renewed;
    std::function<void()> on_revoked;
    std::function<void(const SocketAddress& monitor_address, ViewVersion)> on_direct_reply;
    std::function<OutageQuorum()> get_outage_quorum;
    std::function<uint8_t()> get_voter_count_sequence;
    std::function<Timestamp()> get_lease_expiry_time;
  };

  MonitorClient(NodeIdentity self, const std::vector<SocketAddress>& monitor_addresses,
                ClusterClock& scheduler, Messenger& messenger, Callbacks callbacks);

  // The latest time such that a majority of the monitors granted a heartbeat that was sent then or later.
  std::optional<Timestamp> GetGrantTime() const { return grant_time_; }
  // The same without extensions: the grants of a restarted monitor that rest on a running lease. A node with
  // only those still answers outage probes, because its peers may get none.
  std::optional<Timestamp> GetRenewalTime() const { return renewal_time_; }
  // Heartbeats attest no renewal before `end_time`.
  void SuspendAttestation(Timestamp end_time) { attestation_start_time_ = end_time; }
  // Whether a majority of the monitors has granted nothing, however late, for kIsolationTimeout. It counts
  // heartbeats, so a pause of this process does not add to it.
  bool HasLostMajority() const;
  void StopHeartbeats();

  NodeLoad& GetLocalLoad() { return local_load_; }
  NodeLoad GetLoad(NodeId node_id) const;

 private:
  struct MonitorState {
    SocketAddress address;
    Timestamp reply_time = Timestamp::min();
    Timestamp direct_reply_time = Timestamp::min();
    TimeDelta min_clock_offset{};  // A lower bound of the monitor's clock minus the local one.
    std::optional<Timestamp> granted_send_time;
    std::optional<Timestamp> renewed_send_time;
    Timestamp extension_request_time = Timestamp::min();
    bool has_view = true;               // False if its process has not reached the metadata store yet.
    int64_t ungranted_round_count = 0;  // Since the last grant arrived.
  };

  bool IsReplying(const MonitorState& monitor) const;
  bool IsReplyingDirectly(const MonitorState& monitor) const;
  void SelectForwarder();
  bool NeedsForwarding(const MonitorState& monitor) const;
  void SendHeartbeats();
  void SendHeartbeat(MonitorState& monitor);
  void HandleReply(const SocketAddress& monitor_address, const HeartbeatReply& reply, bool is_direct);
  void HandleGrant(MonitorState& monitor, Timestamp send_time);
  // The latest time such that `field` is at or after it for a majority of the monitors.
  std::optional<Timestamp> ComputeMajorityTime(std::optional<Timestamp> MonitorState::* field) const;

  const NodeIdentity self_;
  ClusterClock& scheduler_;
  Messenger& messenger_;
  const Callbacks callbacks_;
  std::vector<MonitorState> monitors_;
  std::optional<Timestamp> grant_time_;
  std::optional<Timestamp> renewal_time_;
  Timestamp attestation_start_time_;
  NodeLoad local_load_;
  size_t load_monitor_index_;
  // Present while any monitor replies directly.
  std::optional<size_t> forwarder_index_;
  bool has_direct_majority_ = false;
  uint32_t round_count_ = 0;
  LoadCursor load_cursor_;
  boost::container::flat_map<NodeId, NodeLoad> remote_loads_;  // Each placement reads all of it.
  Registration reply_handler_;
  Registration forwarded_reply_handler_;
  Timer heartbeat_timer_;
};

}  // namespace ronde
