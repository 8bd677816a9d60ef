#include "cluster/outage_lease.h"

namespace ronde {
namespace {

// Allows four attempts between the last peer's loss of the monitors and the end of the lease.
constexpr TimeDelta kProbeInterval = 50ms;

}  // namespace

std::vector<NodeIdentity> SelectPeerSample(std::span<const NodeRecord> nodes, NodeId self) {
  std::vector<const NodeRecord*> ring;
  for (const NodeRecord& node : nodes) ring.push_back(&node);
  std::ranges::stable_sort(ring, {}, &NodeRecord::zone);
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
      probe_handler_(
          messenger.RegisterHandler<OutageProbe>(std::bind_front(&OutageLease::HandleProbe, this))),
      report_handler_(
          messenger.RegisterHandler<OutageReport>(std::bind_front(&OutageLease::HandleReport, this))),
      probe_timer_(scheduler, [this] { SendProbes(); }) {}

void OutageLease::HandleRenewal() {
  probe_timer_.StartAt(*monitor_client_.GetRenewalTime() + kMonitorLossTimeout);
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
  probe_timer_.StartAfter(kProbeInterval);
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
  if (report.node != membership_.GetSelf().identity || std::ranges::count(sample_, peer) == 0) return;
  // An outage is compared once, since the two clocks drift apart during a long one.
  const auto previous = reports_.find(peer);
  if (previous == reports_.end() || previous->second.peer_renewal_time != report.renewal_time) {
    // A peer that renewed this much later may have enabled a vote against this node.
    const Timestamp latest_peer_renewal_time = scheduler_.GetNow() - report.renewal_age;
    if (latest_peer_renewal_time - (kRenewalLead - kClockMargin) > monitor_client_.GetRenewalTime()) return;
  }
  AcceptedReport& accepted = reports_[peer];
  accepted = {report.renewal_time, std::max(accepted.probe_send_time, report.probe_send_time)};
  UpdateExpiryTime();
}

void OutageLease::UpdateExpiryTime() {
  // The local node completes the majority.
  const size_t required_count = sample_.size() / 2;
  if (required_count == 0 || reports_.size() < required_count) return;
  std::vector<Timestamp> send_times;
  send_times.reserve(reports_.size());
  for (const auto& [peer, report] : reports_) send_times.push_back(report.probe_send_time);
  std::ranges::sort(send_times, std::greater());
  const Timestamp expiry_time = send_times[required_count - 1] + kLeaseDuration;
  if (expiry_time <= expiry_time_) return;
  expiry_time_ = expiry_time;
  on_extended_();
}

}  // namespace ronde
