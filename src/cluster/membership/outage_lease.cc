#include "cluster/membership/outage_lease.h"

#include <tuple>

namespace ronde {
namespace {

// Allows four attempts between the last peer's loss of the monitors and the end of the lease.
constexpr TimeDelta kProbeInterval = 50ms;
// Nodes whose last renewals are this close cannot have enabled a vote against one another.
constexpr TimeDelta kOutageWindow = kRenewalLead - kClockMargin;
// Once a peer's renewal time is known this well it is kept, since the clocks drift during a long outage.
constexpr TimeDelta kRenewalTimePrecision = 20ms;
// A revoked node counts as a silent peer for this long. It may return on the other side of a partition, and a
// zone that has become the majority of a shrunken view would otherwise keep its leases and its clients.
constexpr TimeDelta kRevokedPeerRetention = 30s;

}  // namespace

std::vector<NodeIdentity> SelectPeerSample(std::span<const NodeRecord> nodes, NodeId self) {
  std::vector<const NodeRecord*> ring;
  for (const NodeRecord& node : nodes) ring.push_back(&node);
  std::ranges::sort(ring, {}, [](const NodeRecord* node) { return std::tie(node->zone, node->identity); });
  const size_t self_index = std::ranges::find(ring, FindNodeById(nodes, self)) - ring.begin();
  RONDE_CHECK(self_index < ring.size());
  std::vector<NodeIdentity> sample(std::min(kPeerSampleSize, ring.size()));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = ring[(self_index + index * ring.size() / sample.size()) % ring.size()]->identity;
  }
  return sample;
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
      probe_handler_(
          messenger.RegisterHandler<OutageProbe>(std::bind_front(&OutageLease::HandleProbe, this))),
      report_handler_(
          messenger.RegisterHandler<OutageReport>(std::bind_front(&OutageLease::HandleReport, this))),
      probe_timer_(scheduler, [this] { SendProbes(); }) {}

void OutageLease::HandleRenewal() {
  probe_timer_.StartAt(*monitor_client_.GetRenewalTime() + kMonitorLossTimeout);
}

void OutageLease::HandleViewChange() {
  sample_.clear();
  const size_t previous_size = std::exchange(view_size_, membership_.GetLiveNodes().size());
  RecordEarlierViewSize(previous_size);
}

void OutageLease::RecordEarlierViewSize(size_t view_size) {
  if (view_size_ >= view_size) return;
  const Timestamp now = scheduler_.GetNow();
  peak_view_size_ = std::max(view_size, shrink_time_ > now - kRevokedPeerRetention ? peak_view_size_ : 0);
  shrink_time_ = now;
}

void OutageLease::SendProbes() {
  if (sample_.empty()) {
    sample_ = SelectPeerSample(membership_.GetLiveNodes(), membership_.GetSelf().identity.id);
    std::erase_if(reports_,
                  [this](const auto& entry) { return std::ranges::count(sample_, entry.first) == 0; });
  }
  for (const NodeIdentity& peer : std::span(sample_).subspan(1)) {
    messenger_.Send(peer.id, OutageProbe{scheduler_.GetNow()});
  }
  probe_timer_.StartAfter(std::max(kProbeInterval, messenger_.GetCongestionDelay()));
}

void OutageLease::HandleProbe(const MessageSender& sender, const OutageProbe& probe) {
  const Timestamp now = scheduler_.GetNow();
  const Timestamp renewal_time = monitor_client_.GetRenewalTime().value_or(start_time_);
  if (now - renewal_time < kMonitorLossTimeout || membership_.IsRevoked(sender)) return;
  monitor_client_.SuspendAttestation(now + kLeaseDuration + kClockMargin);
  messenger_.Send(sender.address, OutageReport{sender, probe.send_time, renewal_time, now - renewal_time});
}

void OutageLease::HandleReport(const MessageSender& sender, const OutageReport& report) {
  const NodeIdentity& peer = sender;
  const bool is_sampled = !sample_.empty() && std::ranges::count(std::span(sample_).subspan(1), peer) > 0;
  if (report.node != membership_.GetSelf().identity || !is_sampled) return;
  const PeerOutage outage{report.renewal_time, report.probe_send_time - report.renewal_age,
                          scheduler_.GetNow() - report.renewal_age, report.probe_send_time};
  PeerOutage& known = reports_.try_emplace(peer, outage).first->second;
  if (outage.probe_send_time < known.probe_send_time) return;
  const bool is_precise = known.max_renewal_time - known.min_renewal_time <= kRenewalTimePrecision;
  if (is_precise && known.peer_renewal_time == outage.peer_renewal_time) {
    known.probe_send_time = outage.probe_send_time;
  } else {
    known = outage;
  }
  UpdateExpiryTime();
}

size_t OutageLease::GetSampleSize() const {
  const bool has_shrunk = shrink_time_ > *monitor_client_.GetRenewalTime() - kRevokedPeerRetention;
  return std::max(sample_.size(), has_shrunk ? std::min(peak_view_size_, kPeerSampleSize) : 0);
}

// A majority's window has a lower end because peers with an old renewal may have been revoked, and the rest
// may then attest. With reports from all peers there is no rest. This keeps the lease of a node that renewed
// once more than the others, in a moment between two outages.
Timestamp OutageLease::ComputeUnanimousExpiryTime() const {
  if (reports_.size() + 1 < GetSampleSize()) return Timestamp::min();
  Timestamp send_time = scheduler_.GetNow();
  for (const auto& [peer, outage] : reports_) {
    if (outage.max_renewal_time > *monitor_client_.GetRenewalTime() + kOutageWindow) return Timestamp::min();
    send_time = std::min(send_time, outage.probe_send_time);
  }
  return send_time + kLeaseDuration;
}

Timestamp OutageLease::ComputeExpiryTime(Timestamp window_start_time) const {
  const auto is_in_window = [&](Timestamp min_time, Timestamp max_time) {
    return min_time >= window_start_time && max_time <= window_start_time + kOutageWindow;
  };
  std::vector<Timestamp> send_times;
  for (const auto& [peer, outage] : reports_) {
    if (is_in_window(outage.min_renewal_time, outage.max_renewal_time))
      send_times.push_back(outage.probe_send_time);
  }
  const Timestamp renewal_time = *monitor_client_.GetRenewalTime();
  // The local node completes the majority.
  const size_t required_count = GetSampleSize() / 2;
  if (send_times.size() < required_count || !is_in_window(renewal_time, renewal_time))
    return Timestamp::min();
  std::ranges::sort(send_times, std::greater());
  return send_times[required_count - 1] + kLeaseDuration;
}

void OutageLease::UpdateExpiryTime() {
  Timestamp expiry_time =
      std::max(ComputeUnanimousExpiryTime(), ComputeExpiryTime(*monitor_client_.GetRenewalTime()));
  for (const auto& [peer, outage] : reports_) {
    expiry_time = std::max(expiry_time, ComputeExpiryTime(outage.min_renewal_time));
  }
  if (expiry_time <= expiry_time_) return;
  expiry_time_ = expiry_time;
  on_extended_();
}

}  // namespace ronde
