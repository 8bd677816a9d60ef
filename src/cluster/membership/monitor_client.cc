#include "cluster/membership/monitor_client.h"

#include "cluster/membership/slewing_clock.h"

namespace ronde {
namespace {

// Added to kSilenceTimeout for a node whose heartbeats arrive while the replies do not.
constexpr TimeDelta kReplyTimeout = 350ms;
// Exceeded after one missed reply, which leaves three forwarded heartbeats before the lease ends.
constexpr TimeDelta kDirectReplyTimeout = kHeartbeatInterval * 3 / 2;
// A monitor that has replied on no path for kSilenceTimeout is probably down, so only one heartbeat in this
// many is forwarded to it.
constexpr uint32_t kRoundsPerForwardedProbe = 10;
// A smaller lead of a monitor over the cluster clock can be an error of the samples.
constexpr TimeDelta kMinLimitedClockLead = 50ms;

}  // namespace

MonitorClient::MonitorClient(NodeIdentity self, const std::vector<SocketAddress>& monitor_addresses,
                             ClusterClock& scheduler, Messenger& messenger, Callbacks callbacks)
    : self_(self),
      scheduler_(scheduler),
      messenger_(messenger),
      callbacks_(std::move(callbacks)),
      reply_handler_(messenger.RegisterHandler<HeartbeatReply>(
          [this](const MessageSender& sender, const HeartbeatReply& reply) {
            HandleReply(sender.address, reply, true);
          })),
      forwarded_reply_handler_(messenger.RegisterHandler<ForwardedHeartbeatReply>(
          [this](const MessageSender&, const ForwardedHeartbeatReply& forwarded) {
            HandleReply(forwarded.monitor_address, forwarded.reply, false);
          })),
      heartbeat_timer_(scheduler, [this] { SendHeartbeats(); }, Timer::Priority::kUrgent) {
  RONDE_CHECK(!monitor_addresses.empty());
  for (const SocketAddress& address : monitor_addresses) monitors_.push_back({address});
  load_monitor_index_ = ToInteger(self.id) % monitors_.size();
  for (MonitorState& monitor : monitors_) SendHeartbeat(monitor);
  heartbeat_timer_.StartPeriodic(kHeartbeatInterval);
}

void MonitorClient::StopHeartbeats() {
  heartbeat_timer_.Stop();
  reply_handler_ = {};
  forwarded_reply_handler_ = {};
}

bool MonitorClient::HasLostMajority() const {
  const size_t lost_count = std::ranges::count_if(monitors_, [](const MonitorState& monitor) {
    return monitor.ungranted_round_count * kHeartbeatInterval >= kIsolationTimeout;
  });
  return 2 * lost_count >= monitors_.size();
}

NodeLoad MonitorClient::GetLoad(NodeId node_id) const {
  if (node_id == self_.id) return local_load_;
  const auto load = remote_loads_.find(node_id);
  return load != remote_loads_.end() ? load->second : NodeLoad{};
}

bool MonitorClient::IsReplying(const MonitorState& monitor) const {
  return monitor.reply_time > scheduler_.GetNow() - kReplyTimeout;
}

bool MonitorClient::IsReplyingDirectly(const MonitorState& monitor) const {
  return monitor.direct_reply_time > scheduler_.GetNow() - kDirectReplyTimeout;
}

// The forwarders take turns, since one of them may be cut from the other monitors too.
void MonitorClient::SelectForwarder() {
  const size_t previous_index = std::exchange(forwarder_index_, std::nullopt).value_or(load_monitor_index_);
  // A monitor that has voted replies without a grant, and cannot withdraw its vote while etcd is down.
  const size_t direct_count = std::ranges::count_if(monitors_, [this](const MonitorState& monitor) {
    return IsReplyingDirectly(monitor) && monitor.granted_send_time > scheduler_.GetNow() - kReplyTimeout;
  });
  has_direct_majority_ = 2 * direct_count > monitors_.size();
  for (size_t offset = 1; offset <= monitors_.size() && !forwarder_index_; ++offset) {
    const size_t index = (previous_index + offset) % monitors_.size();
    if (IsReplyingDirectly(monitors_[index])) forwarder_index_ = index;
  }
}

// A majority suffices for the lease. But a monitor that does not hear this node votes against it, and once it
// is needed for a majority, it must first withdraw that vote in etcd.
bool MonitorClient::NeedsForwarding(const MonitorState& monitor) const {
  if (!forwarder_index_ || IsReplyingDirectly(monitor)) return false;
  if (!has_direct_majority_) return true;
  const Timestamp now = scheduler_.GetNow();
  return monitor.direct_reply_time <= now - kReplyTimeout &&
         (monitor.reply_time > now - kSilenceTimeout || round_count_ % kRoundsPerForwardedProbe == 0);
}

void MonitorClient::SendHeartbeats() {
  ++round_count_;
  SelectForwarder();
  for (MonitorState& monitor : monitors_) ++monitor.ungranted_round_count;
  // A whole cycle returns to the same monitor.
  for (size_t step = 0; step < monitors_.size(); ++step) {
    const MonitorState& monitor = monitors_[load_monitor_index_];
    const Timestamp min_time = scheduler_.GetNow() - kReplyTimeout;
    if (monitor.granted_send_time > min_time && monitor.direct_reply_time > min_time) break;
    load_monitor_index_ = (load_monitor_index_ + 1) % monitors_.size();
  }
  for (MonitorState& monitor : monitors_) SendHeartbeat(monitor);
}

void MonitorClient::SendHeartbeat(MonitorState& monitor) {
  const Timestamp now = scheduler_.GetNow();
  Heartbeat heartbeat{.send_time = now, .is_receiving_replies = IsReplying(monitor), .load = local_load_};
  heartbeat.outage_quorum = PackOutageQuorum(callbacks_.get_outage_quorum());
  heartbeat.voter_count_sequence = callbacks_.get_voter_count_sequence();
  if (renewal_time_ && heartbeat.is_receiving_replies) {
    heartbeat.renewal_time = *renewal_time_ + monitor.min_clock_offset;
    heartbeat.is_attesting = now >= attestation_start_time_;
    // No majority of votes precedes the end of a lease, so a restarted monitor accepts it as a renewal.
    const Timestamp expiry_time = callbacks_.get_lease_expiry_time();
    if (!monitor.has_view && expiry_time > *renewal_time_ + kSilenceTimeout) {
      heartbeat.renewal_time = expiry_time - kSilenceTimeout + monitor.min_clock_offset;
      heartbeat.is_attesting = false;
      monitor.extension_request_time = now;
    }
  }
  if (NeedsForwarding(monitor)) {
    messenger_.Send(monitors_[*forwarder_index_].address,
                    ForwardedHeartbeat{.monitor_address = monitor.address, .heartbeat = heartbeat});
  }
  if (&monitor == &monitors_[load_monitor_index_]) heartbeat.load_cursor = load_cursor_;
  messenger_.Send(monitor.address, heartbeat);
}

void MonitorClient::HandleReply(const SocketAddress& monitor_address, const HeartbeatReply& reply,
                                bool is_direct) {
  const auto monitor = std::ranges::find(monitors_, monitor_address, &MonitorState::address);
  if (monitor == monitors_.end() || reply.node != self_) return;
  if (reply.outcome == HeartbeatOutcome::kRevoked) return callbacks_.on_revoked();

  if (is_direct) callbacks_.on_direct_reply(monitor_address, reply.view_version);
  if (const auto message = scheduler_.AddSample(monitor_address, reply))
    messenger_.Send(monitor_address, *message);
  const bool was_replying = IsReplying(*monitor);
  monitor->reply_time = scheduler_.GetNow();
  if (reply.clock_lead_ms > 0 && reply.monitor_wall_time >= scheduler_.GetWallTime() + kMinLimitedClockLead) {
    const size_t replying_count =
        std::ranges::count_if(monitors_, std::bind_front(&MonitorClient::IsReplying, this));
    // The median of the first few replies, or of outdated ones, need not be the cluster's.
    if (round_count_ * kHeartbeatInterval >= kReplyTimeout && 2 * replying_count > monitors_.size())
      messenger_.Send(monitor_address, LimitClockMessage{reply.monitor_time, scheduler_.GetWallTime()});
  }
  if (is_direct) monitor->direct_reply_time = monitor->reply_time;
  monitor->min_clock_offset = reply.monitor_time - monitor->reply_time;
  monitor->has_view = reply.view_version != ViewVersion{};
  if (reply.load_changes && reply.load_changes->requested_cursor == load_cursor_) {
    load_cursor_ = reply.load_changes->next_cursor;
    for (const auto& [node_id, load] : reply.load_changes->loads) remote_loads_[node_id] = load;
  }
  // The last heartbeat counted as silence, so do not wait for the next one.
  if (!was_replying) SendHeartbeat(*monitor);
  if (reply.outcome == HeartbeatOutcome::kGranted) HandleGrant(*monitor, reply.heartbeat_send_time);
}

void MonitorClient::HandleGrant(MonitorState& monitor, Timestamp send_time) {
  monitor.ungranted_round_count = 0;
  if (send_time <= monitor.granted_send_time) return;
  monitor.granted_send_time = send_time;
  if (send_time > monitor.extension_request_time) monitor.renewed_send_time = send_time;
  const std::optional<Timestamp> previous_grant_time =
      std::exchange(grant_time_, ComputeMajorityTime(&MonitorState::granted_send_time));
  const std::optional<Timestamp> previous_renewal_time =
      std::exchange(renewal_time_, ComputeMajorityTime(&MonitorState::renewed_send_time));
  if (renewal_time_ != previous_renewal_time) callbacks_.on_renewed();
  if (grant_time_ != previous_grant_time) callbacks_.on_granted();
}

std::optional<Timestamp> MonitorClient::ComputeMajorityTime(
    std::optional<Timestamp> MonitorState::* field) const {
  std::vector<std::optional<Timestamp>> times;
  times.reserve(monitors_.size());
  for (const MonitorState& monitor : monitors_) times.push_back(monitor.*field);
  std::ranges::sort(times, std::greater());
  return times[times.size() / 2];
}

}  // namespace ronde
