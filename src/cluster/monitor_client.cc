#include "cluster/monitor_client.h"

namespace ronde {
namespace {

// Added to kSilenceTimeout for a node whose heartbeats arrive while the replies do not.
constexpr TimeDelta kReplyTimeout = 350ms;

}  // namespace

MonitorClient::MonitorClient(NodeIdentity self, const std::vector<SocketAddress>& monitor_addresses,
                             Scheduler& scheduler, Messenger& messenger, Callbacks callbacks)
    : self_(self),
      scheduler_(scheduler),
      messenger_(messenger),
      callbacks_(std::move(callbacks)),
      reply_handler_(
          messenger.RegisterHandler<HeartbeatReply>(std::bind_front(&MonitorClient::HandleReply, this))),
      heartbeat_timer_(scheduler, [this] { SendHeartbeats(); }) {
  RONDE_CHECK(!monitor_addresses.empty());
  for (const SocketAddress& address : monitor_addresses) monitors_.push_back({address});
  load_monitor_index_ = ToInteger(self.id) % monitors_.size();
  for (const MonitorState& monitor : monitors_) SendHeartbeat(monitor);
  heartbeat_timer_.StartPeriodic(kHeartbeatInterval);
}

void MonitorClient::StopHeartbeats() {
  heartbeat_timer_.Stop();
  reply_handler_ = {};
}

NodeLoad MonitorClient::GetLoad(NodeId node_id) const {
  if (node_id == self_.id) return local_load_;
  const auto load = remote_loads_.find(node_id);
  return load != remote_loads_.end() ? load->second : NodeLoad{};
}

bool MonitorClient::IsReplying(const MonitorState& monitor) const {
  return monitor.reply_time > scheduler_.GetNow() - kReplyTimeout;
}

void MonitorClient::SendHeartbeats() {
  // A whole cycle returns to the same monitor.
  for (size_t step = 0; step < monitors_.size(); ++step) {
    if (monitors_[load_monitor_index_].granted_send_time > scheduler_.GetNow() - kReplyTimeout) break;
    load_monitor_index_ = (load_monitor_index_ + 1) % monitors_.size();
  }
  for (const MonitorState& monitor : monitors_) SendHeartbeat(monitor);
}

void MonitorClient::SendHeartbeat(const MonitorState& monitor) {
  const Timestamp now = scheduler_.GetNow();
  Heartbeat heartbeat{.send_time = now, .is_receiving_replies = IsReplying(monitor), .load = local_load_};
  if (renewal_time_ && heartbeat.is_receiving_replies && now >= attestation_start_time_) {
    heartbeat.attested_renewal_time = *renewal_time_ + monitor.min_clock_offset;
  }
  if (&monitor == &monitors_[load_monitor_index_]) heartbeat.load_cursor = load_cursor_;
  messenger_.Send(monitor.address, heartbeat);
}

void MonitorClient::HandleReply(const MessageSender& sender, const HeartbeatReply& reply) {
  const auto monitor = std::ranges::find(monitors_, sender.address, &MonitorState::address);
  if (monitor == monitors_.end() || reply.node != self_) return;
  if (reply.outcome == HeartbeatOutcome::kRevoked) return callbacks_.on_revoked();

  const bool was_replying = IsReplying(*monitor);
  monitor->reply_time = scheduler_.GetNow();
  monitor->min_clock_offset = reply.monitor_time - monitor->reply_time;
  if (reply.load_changes && reply.load_changes->requested_cursor == load_cursor_) {
    load_cursor_ = reply.load_changes->next_cursor;
    for (const auto& [node_id, load] : reply.load_changes->loads) remote_loads_[node_id] = load;
  }
  // The last heartbeat counted as silence, so do not wait for the next one.
  if (!was_replying) SendHeartbeat(*monitor);
  if (reply.outcome == HeartbeatOutcome::kGranted && monitor->granted_send_time < reply.heartbeat_send_time) {
    monitor->granted_send_time = reply.heartbeat_send_time;
    UpdateRenewalTime();
  }
}

void MonitorClient::UpdateRenewalTime() {
  std::vector<std::optional<Timestamp>> send_times;
  send_times.reserve(monitors_.size());
  for (const MonitorState& monitor : monitors_) send_times.push_back(monitor.granted_send_time);
  std::ranges::sort(send_times, std::greater());
  const std::optional<Timestamp> renewal_time = send_times[send_times.size() / 2];
  if (std::exchange(renewal_time_, renewal_time) != renewal_time) callbacks_.on_renewed();
}

}  // namespace ronde
