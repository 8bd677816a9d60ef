#pragma once

#include <map>

#include "cluster/membership/monitor_client.h"

namespace ronde {

inline constexpr size_t kPeerSampleSize = 10;

// Returns up to kPeerSampleSize of `nodes`, starting with `self`, which must be one of them. Each zone is
// represented in proportion to its size, and each node is in equally many samples.
std::vector<NodeIdentity> SelectPeerSample(std::span<const NodeRecord> nodes, NodeId self);

// The control-plane exception: a node keeps its lease without the monitors while a majority of its peer
// sample reports that it has lost them at about the same time. See docs/develop/membership.md.
class OutageLease {
 public:
  // `on_extended` must not destroy this object.
  OutageLease(const Membership& membership, MonitorClient& monitor_client, Scheduler& scheduler,
              Messenger& messenger, std::function<void()> on_extended);

  Timestamp GetExpiryTime() const { return expiry_time_; }
  void HandleRenewal();
  void HandleViewChange();
  // For the nodes that were revoked before this incarnation: the view had `view_size` nodes until now.
  void RecordEarlierViewSize(size_t view_size);

 private:
  struct PeerOutage {
    Timestamp peer_renewal_time;
    // Bounds of that time on the local clock.
    Timestamp min_renewal_time;
    Timestamp max_renewal_time;
    Timestamp probe_send_time;
  };

  void SendProbes();
  void HandleProbe(const MessageSender& sender, const OutageProbe& probe);
  void HandleReport(const MessageSender& sender, const OutageReport& report);
  // The expiry time by the peers whose last renewal is in the outage window that starts at
  // `window_start_time`.
  Timestamp ComputeExpiryTime(Timestamp window_start_time) const;
  Timestamp ComputeUnanimousExpiryTime() const;
  // With the recently revoked nodes, which count as silent.
  size_t GetSampleSize() const;
  void UpdateExpiryTime();

  const Membership& membership_;
  MonitorClient& monitor_client_;
  Scheduler& scheduler_;
  Messenger& messenger_;
  const std::function<void()> on_extended_;
  const Timestamp start_time_;
  // Empty until the first probe after a change of the view.
  std::vector<NodeIdentity> sample_;
  size_t view_size_;
  // The largest recent size of the view, and when the view last shrank.
  size_t peak_view_size_ = 0;
  Timestamp shrink_time_ = Timestamp::min();
  std::map<NodeIdentity, PeerOutage> reports_;
  Timestamp expiry_time_ = Timestamp::min();
  Registration probe_handler_;
  Registration report_handler_;
  Timer probe_timer_;
};

}  // namespace ronde
