#pragma once

#include <array>

#include "base/io/timer.h"
#include "cluster/cells/cell_table_follower.h"
#include "cluster/cells/cell_view_messages.h"
#include "cluster/membership/messenger.h"
#include "cluster/membership/node_directory.h"
#include "cluster/transport/round_trip_estimator.h"

namespace ronde {

// A monitor's copy of the other cells' views. It answers the lookups of its own cell's nodes, which therefore
// take no round trip between regions, and it needs no link to a node of another cell.
class CellViewMirror {
 public:
  // The references must outlive this object. `messenger` is the monitor's.
  CellViewMirror(const CellRecord& cell, Scheduler& scheduler, Messenger& messenger,
                 MetadataStore& cell_store);

 private:
  struct View {
    ViewVersion version{};
    std::vector<NodeRecord> nodes;
    // Empty if all are, or none is.
    std::vector<NodeRecord> schedulable_nodes;
    // Of the last answered probes. They cover 2 s, so a route that has become longer shows within that time.
    std::array<TimeDelta, 4> round_trips{kMaxRemoteRoundTrip, kMaxRemoteRoundTrip, kMaxRemoteRoundTrip,
                                         kMaxRemoteRoundTrip};
    size_t sample_count = 0;
    TimeDelta announced_round_trip = kMaxRemoteRoundTrip;
    // The expiry of each local node's subscription.
    std::map<SocketAddress, Timestamp> subscribers;

    TimeDelta GetRoundTrip() const { return std::ranges::min(round_trips); }
  };

  template <typename Message>
  void SendToMonitor(const SocketAddress& address, const Message& message);
  void PublishView();
  void PollMonitors();
  void AddRoundTrip(CellId cell_id, TimeDelta round_trip);
  void HandleUpdate(const MessageSender& sender, const CellViewUpdate& update);
  void HandleSubscription(const MessageSender& sender, const CellViewSubscription& subscription);
  Result<RemoteNodeAnswer> AnswerQuery(const RemoteNodeQuery& query) const;

  Scheduler& scheduler_;
  Messenger& messenger_;
  CellTable table_;
  std::map<CellId, View> views_;
  ViewVersion published_version_{};
  Timestamp publication_time_;
  uint64_t poll_count_;
  Timer publication_timer_;
  Timer poll_timer_;
  NodeDirectory directory_;
  CellTableFollower table_follower_;
  std::vector<Registration> handlers_;
  CallbackGuard guard_;
};

}  // namespace ronde
