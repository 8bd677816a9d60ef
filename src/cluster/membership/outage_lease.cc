#include "cluster/membership/outage_lease.h"

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// Allows four attempts between the last peer's loss of the monitors and the end of the lease.
constexpr TimeDelta kProbeInterval = 50ms;
// Nodes whose last renewals are this close cannot have enabled a vote against one another.
constexpr TimeDelta kOutageWindow = kRenewalLead - kClockMargin;
// Once a peer's renewal time is known this well it is kept, since the clocks drift during a long outage.
constexpr TimeDelta kRenewalTimePrecision = 20ms;
// A cluster of up to this many nodes is one group, and needs no relay.
constexpr size_t kMinGroupSizeLimit = 16;
// A group's relay is probed when most of its reports are older than the first, and is replaced when they are
// older than the second. That leaves the next relays six attempts before the lease ends.
constexpr TimeDelta kRelayedReportRefreshAge = 2 * kProbeInterval;
constexpr TimeDelta kRelayTimeout = 4 * kProbeInterval;
// At up to 65 bytes each, they fit one datagram.
constexpr size_t kMaxRelayedReportsPerMessage = 14;
// An update takes time in proportion to the cluster, so one covers all reports of this interval.
constexpr TimeDelta kRelayedUpdateDelay = 5ms;

// Fibonacci hashing, which spreads consecutive IDs evenly.
size_t ComputeGroupIndex(NodeId node_id, size_t group_count) {
  return uint64_t{static_cast<uint32_t>(ToInteger(node_id) * 2'654'435'769U)} * group_count >> 32;
}

Incarnation FindMaxIncarnation(std::span<const NodeRecord> nodes) {
  Incarnation max_incarnation{};
  for (const NodeRecord& node : nodes) max_incarnation = std::max(max_incarnation, node.identity.incarnation);
  return max_incarnation;
}

}  // namespace

std::vector<std::vector<NodeIdentity>> GroupPeers(std::span<const NodeRecord> nodes, NodeId self) {
  size_t group_count = 1;
  while (nodes.size() > group_count * std::max(kMinGroupSizeLimit, 2 * group_count)) group_count *= 2;
  const NodeRecord* self_record = FindNodeById(nodes, self);
  RONDE_CHECK(self_record != nullptr);
  // Each node has its own order, which spreads the work of the relays.
  std::vector<const NodeRecord*> peers = RankNodesByHash(nodes, std::to_string(ToInteger(self)));
  std::erase(peers, self_record);
  std::vector<std::vector<NodeIdentity>> groups(group_count);
  for (const NodeRecord* peer : peers)
    groups[ComputeGroupIndex(peer->identity.id, group_count)].push_back(peer->identity);
  std::swap(groups.front(), groups[ComputeGroupIndex(self, group_count)]);
  return groups;
}

OutageLease::OutageLease(const Membership& membership, MonitorClient& monitor_client, Scheduler& scheduler,
                         Messenger& messenger, std::function<void()> on_extended)
    : membership_(membership),
      monitor_client_(monitor_client),
      scheduler_(scheduler),
      messenger_(messenger),
      on_extended_(std::move(on_extended)),
      start_time_(scheduler.GetNow()),
      view_size_(membership.GetLiveNodes().size()),
      max_incarnation_(FindMaxIncarnation(membership.GetLiveNodes())),
      probe_handler_(
          messenger.RegisterHandler<OutageProbe>(std::bind_front(&OutageLease::HandleProbe, this))),
      report_handler_(
          messenger.RegisterHandler<OutageReport>(std::bind_front(&OutageLease::HandleReport, this))),
      probe_timer_(scheduler, [this] { SendProbes(); }),
      update_timer_(scheduler, [this] { UpdateExpiryTime(); }) {}

OutageQuorum OutageLease::GetQuorum() const {
  return {max_incarnation_, static_cast<uint32_t>(GetClusterSize(scheduler_.GetNow()))};
}

void OutageLease::HandleRenewal() {
  std::erase_if(earlier_views_,
                [this](const auto& entry) { return entry.first < *monitor_client_.GetRenewalTime(); });
  probe_timer_.StartAt(*monitor_client_.GetRenewalTime() + kMonitorLossTimeout);
}

void OutageLease::HandleViewChange() {
  groups_.clear();
  RecordCurrentView();
  max_incarnation_ = std::max(max_incarnation_, FindMaxIncarnation(membership_.GetLiveNodes()));
  view_size_ = membership_.GetLiveNodes().size();
}

void OutageLease::SetVoterCount(const std::optional<VoterCount>& count) {
  const auto required_count = count ? std::optional(count->required) : std::nullopt;
  if (required_count == required_voter_count_) return;
  RecordCurrentView();
  required_voter_count_ = required_count;
}

void OutageLease::RecordCurrentView() {
  earlier_views_.emplace_back(
      scheduler_.GetNow(),
      OutageQuorum{max_incarnation_, static_cast<uint32_t>(GetClusterSize(Timestamp::max()))});
}

void OutageLease::SendProbes() {
  if (groups_.empty()) {
    groups_ = GroupPeers(membership_.GetLiveNodes(), membership_.GetSelf().identity.id);
    std::erase_if(reports_, [this](const auto& entry) { return !membership_.IsLive(entry.first); });
  }
  for (const NodeIdentity& peer : groups_.front()) messenger_.Send(peer.id, OutageProbe{scheduler_.GetNow()});
  for (std::vector<NodeIdentity>& group : std::span(groups_).subspan(1)) ProbeRelay(group);
  probe_timer_.StartAfter(std::max(kProbeInterval, messenger_.GetCongestionDelay()));
}

void OutageLease::ProbeRelay(std::vector<NodeIdentity>& group) {
  if (group.empty() || HasRecentReports(group, kRelayedReportRefreshAge)) return;
  if (!HasRecentReports(group, kRelayTimeout)) std::ranges::rotate(group, group.begin() + 1);
  messenger_.Send(group.front().id, OutageProbe{scheduler_.GetNow(), /*should_relay=*/true});
}

bool OutageLease::HasRecentReports(std::span<const NodeIdentity> group, TimeDelta max_age) const {
  const size_t recent_count = std::ranges::count_if(group, [&](const NodeIdentity& peer) {
    const auto report = reports_.find(peer);
    return report != reports_.end() && report->second.probe_send_time > scheduler_.GetNow() - max_age;
  });
  return 2 * recent_count > group.size();
}

void OutageLease::HandleProbe(const MessageSender& sender, const OutageProbe& probe) {
  const Timestamp now = scheduler_.GetNow();
  const Timestamp renewal_time = monitor_client_.GetRenewalTime().value_or(start_time_);
  if (now - renewal_time < kMonitorLossTimeout || membership_.IsRevoked(sender)) return;
  monitor_client_.SuspendAttestation(now + kLeaseDuration + kClockMargin);
  OutageReport report{sender, probe.send_time, renewal_time, now - renewal_time};
  if (probe.should_relay && !groups_.empty()) {
    for (const NodeIdentity& peer : groups_.front()) {
      const auto entry = reports_.find(peer);
      if (entry == reports_.end() || now - entry->second.probe_send_time >= kLeaseDuration) continue;
      if (report.relayed_reports.size() == kMaxRelayedReportsPerMessage) {
        messenger_.Send(sender.address, report);
        report.relayed_reports.clear();
      }
      const PeerOutage& outage = entry->second;
      report.relayed_reports.push_back({peer, outage.peer_renewal_time, now - outage.max_renewal_time,
                                        now - outage.min_renewal_time, now - outage.probe_send_time});
    }
  }
  messenger_.Send(sender.address, report);
}

// The sender measured each age between `report.probe_send_time` and now.
void OutageLease::HandleReport(const MessageSender& sender, const OutageReport& report) {
  if (report.node != membership_.GetSelf().identity || groups_.empty()) return;
  const Timestamp now = scheduler_.GetNow();
  RecordOutage(sender, {report.renewal_time, report.probe_send_time - report.renewal_age,
                        now - report.renewal_age, report.probe_send_time});
  for (const RelayedOutageReport& relayed : report.relayed_reports) {
    RecordOutage(relayed.peer, {relayed.renewal_time, report.probe_send_time - relayed.max_renewal_age,
                                now - relayed.min_renewal_age, report.probe_send_time - relayed.probe_age});
  }
  groups_.size() == 1 ? UpdateExpiryTime() : update_timer_.StartNoLaterThan(now + kRelayedUpdateDelay);
}

void OutageLease::RecordOutage(const NodeIdentity& peer, const PeerOutage& outage) {
  if (peer == membership_.GetSelf().identity || !membership_.IsLive(peer)) return;
  PeerOutage& known = reports_.try_emplace(peer, outage).first->second;
  if (outage.probe_send_time < known.probe_send_time) return;
  const bool is_precise = known.max_renewal_time - known.min_renewal_time <= kRenewalTimePrecision;
  if (is_precise && known.peer_renewal_time == outage.peer_renewal_time) {
    known.probe_send_time = outage.probe_send_time;
  } else {
    known = outage;
  }
}

size_t OutageLease::GetClusterSize(Timestamp renewal_time) const {
  size_t size = std::max<size_t>(view_size_, required_voter_count_.value_or(0));
  for (const auto& [change_time, view] : earlier_views_) {
    if (change_time >= renewal_time) size = std::max<size_t>(size, view.cluster_size);
  }
  return size;
}

// The window has a lower end because a peer with an older renewal may have been revoked. The local node can
// have renewed after the window: a vote against it needs an attestation from within that majority too.
Timestamp OutageLease::ComputeExpiryTime(Timestamp window_start_time) const {
  const auto is_in_window = [&](Timestamp min_time, Timestamp max_time) {
    return min_time >= window_start_time && max_time <= window_start_time + kOutageWindow;
  };
  // The monitors may not know that this node counts a peer that registered after the last renewal.
  const Incarnation max_incarnation =
      earlier_views_.empty() ? max_incarnation_ : earlier_views_.front().second.max_incarnation;
  std::vector<Timestamp> send_times;
  for (const auto& [peer, outage] : reports_) {
    if (peer.incarnation <= max_incarnation && is_in_window(outage.min_renewal_time, outage.max_renewal_time))
      send_times.push_back(outage.probe_send_time);
  }
  const Timestamp renewal_time = *monitor_client_.GetRenewalTime();
  const size_t required_count =
      GetClusterSize(renewal_time) / 2 + (is_in_window(renewal_time, renewal_time) ? 0 : 1);
  if (send_times.size() < required_count) return Timestamp::min();
  std::ranges::sort(send_times, std::greater());
  return send_times[required_count - 1] + kLeaseDuration;
}

void OutageLease::UpdateExpiryTime() {
  // After a change of the view, `reports_` may have revoked nodes until the next probe.
  if (groups_.empty() || reports_.empty() || !required_voter_count_) return;
  const Timestamp renewal_time = *monitor_client_.GetRenewalTime();
  std::vector<Timestamp> window_start_times{renewal_time};
  Timestamp max_end_time = Timestamp::min();
  for (const auto& [peer, outage] : reports_) {
    if (outage.min_renewal_time < renewal_time) window_start_times.push_back(outage.min_renewal_time);
    if (outage.max_renewal_time <= renewal_time + kOutageWindow)
      max_end_time = std::max(max_end_time, outage.max_renewal_time);
  }
  std::ranges::sort(window_start_times);
  Timestamp expiry_time = Timestamp::min();
  Timestamp previous_end_time = Timestamp::min();
  for (const Timestamp start_time : window_start_times) {
    const Timestamp end_time = start_time + kOutageWindow;
    // Any other window has a subset of the previous one's nodes.
    if (previous_end_time < max_end_time || (previous_end_time < renewal_time && end_time >= renewal_time))
      expiry_time = std::max(expiry_time, ComputeExpiryTime(start_time));
    previous_end_time = end_time;
  }
  if (expiry_time <= expiry_time_) return;
  expiry_time_ = expiry_time;
  on_extended_();
}

}  // namespace ronde
