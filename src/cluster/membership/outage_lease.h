#pragma once

#include <map>

#include "cluster/membership/monitor_client.h"
#include "cluster/membership/voter_count.h"

namespace ronde {

// Partitions `nodes`, without `self`, into about as many groups as each has members. The first is the group
// of `self`, which must be one of `nodes`. A node's group depends only on its ID and on the number of groups,
// a power of two, so slightly different views agree.
std::vector<std::vector<NodeIdentity>> GroupPeers(std::span<const NodeRecord> nodes, NodeId self);

// The control-plane exception: a node keeps its lease without the monitors while a majority of all nodes
// reports that it has lost them at about the same time. It probes its own group, and one relay in each other
// group. See docs/develop/membership.md.
class OutageLease {
 public:
  // `on_extended` must not destroy this object.
  OutageLease(const Membership& membership, MonitorClient& monitor_client, Scheduler& scheduler,
              Messenger& messenger, std::function<void()> on_extended);

  Timestamp GetExpiryTime() const { return expiry_time_; }
  // At most the quorum that applies if a heartbeat that is sent now is the last renewal.
  OutageQuorum GetQuorum() const;
  void HandleRenewal();
  void HandleViewChange();
  // Of the view. Without a value, the lease is not extended.
  void SetVoterCount(const std::optional<VoterCount>& count);

 private:
  struct PeerOutage {
    Timestamp peer_renewal_time;
    // Bounds of that time on the local clock.
    Timestamp min_renewal_time;
    Timestamp max_renewal_time;
    Timestamp probe_send_time;
  };

  void SendProbes();
  void ProbeRelay(std::vector<NodeIdentity>& group);
  // Whether most of `group` has answered a probe that was sent within `max_age`.
  bool HasRecentReports(std::span<const NodeIdentity> group, TimeDelta max_age) const;
  void HandleProbe(const MessageSender& sender, const OutageProbe& probe);
  void HandleReport(const MessageSender& sender, const OutageReport& report);
  void RecordOutage(const NodeIdentity& peer, const PeerOutage& outage);
  // The expiry time by the peers whose last renewal is in the outage window that starts at
  // `window_start_time`.
  Timestamp ComputeExpiryTime(Timestamp window_start_time) const;
  void RecordCurrentView();
  // The largest size of the view, or required voter count, since `renewal_time`.
  size_t GetClusterSize(Timestamp renewal_time) const;
  void UpdateExpiryTime();

  const Membership& membership_;
  MonitorClient& monitor_client_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  const std::function<void()> on_extended_;
  const Timestamp start_time_;
  // Empty until the first probe after a change of the view. Another group's first member is its relay.
  std::vector<std::vector<NodeIdentity>> groups_;
  size_t view_size_;
  Incarnation max_incarnation_;
  std::optional<uint32_t> required_voter_count_;
  // The view before each of its changes since the last renewal. A monitor may have any of them as declared.
  std::vector<std::pair<Timestamp, OutageQuorum>> earlier_views_;
  std::map<NodeIdentity, PeerOutage> reports_;
  Timestamp expiry_time_ = Timestamp::min();
  Registration probe_handler_;
  Registration report_handler_;
  Timer probe_timer_;
  Timer update_timer_;
};

}  // namespace ronde
