#include "gateway/sip/rtp_port_pool.h"

#include <fmt/format.h>

#include "gateway/sip/room_record_store.h"

namespace ronde {
namespace {

// With nine tenths of the ports in use, all attempts fail for one call in 38,000.
constexpr int kMaxBindAttempts = 100;
// Exceeds the interval of Opus packets during silence. Only calls in a burst wait for it.
constexpr TimeDelta kMinObservationTime = 450ms;
constexpr int kMaxIdlePairCount = 16;
// Several nodes of one machine may share the range.
constexpr int kRangePairsPerIdlePair = 64;
constexpr size_t kMaxForeignSsrcCount = 16;
// Bounds the stored list at about 4 kB. Beyond it, the oldest port is forgotten.
constexpr size_t kMaxAnnouncedPortCount = 2048;

}  // namespace

RtpPortPool::RtpPortPool(Scheduler& scheduler, const RoomNetwork& network, RoomRecordStore& record_store,
                         uint64_t random_seed)
    : scheduler_(scheduler),
      network_(network),
      record_store_(record_store),
      first_range_pair_((network.rtp_ports.first + 1) / 2),
      range_pair_count_((network.rtp_ports.last + 1) / 2 - first_range_pair_),
      idle_pair_count_(std::min(kMaxIdlePairCount, range_pair_count_ / kRangePairsPerIdlePair)),
      random_engine_(random_seed) {
  static_cast<void>(FillPool(idle_pair_count_));
  record_store.ReadAnnouncedPorts(std::bind_front(&RtpPortPool::AddStoredPorts, this));
}

void RtpPortPool::AddStoredPorts(const std::vector<uint16_t>& stored_ports) {
  has_stored_ports_ = true;
  const std::vector<uint16_t> recent_ports = std::exchange(announced_ports_, stored_ports);
  std::erase_if(announced_ports_, [&](uint16_t port) {
    return port < network_.rtp_ports.first || port >= network_.rtp_ports.last ||
           std::ranges::count(recent_ports, port) > 0;
  });
  announced_ports_.insert(announced_ports_.end(), recent_ports.begin(), recent_ports.end());
  if (!recent_ports.empty()) StoreAnnouncedPorts();
  const size_t pair_count = pairs_.size();
  pairs_.remove_if(
      [&](const ObservedPair& pair) { return std::ranges::count(stored_ports, pair.rtp_port) > 0; });
  static_cast<void>(FillPool(pair_count));
}

void RtpPortPool::StoreAnnouncedPorts() {
  if (announced_ports_.size() > kMaxAnnouncedPortCount)
    announced_ports_.erase(announced_ports_.begin(), announced_ports_.end() - kMaxAnnouncedPortCount);
  if (has_stored_ports_) record_store_.StoreAnnouncedPorts(announced_ports_);
}

void RtpPortPool::ReleasePorts(uint16_t rtp_port) {
  if (std::erase(announced_ports_, rtp_port) > 0) StoreAnnouncedPorts();
}

RtpPortPool::Reservation RtpPortPool::ReservePorts() {
  reserved_pair_count_ += kMediaKinds.size();
  const bool has_ports = FillPool(reserved_pair_count_).IsOk();
  Reservation reservation{scheduler_.GetNow(),
                          Registration([this] { reserved_pair_count_ -= kMediaKinds.size(); }), has_ports};
  if (!pairs_.empty()) {
    const auto last_index = static_cast<ptrdiff_t>(std::min(reserved_pair_count_, pairs_.size()) - 1);
    reservation.ready_time = std::next(pairs_.begin(), last_index)->bind_time + kMinObservationTime;
  }
  return reservation;
}

Result<RtpPortPool::PortPair> RtpPortPool::TakePorts() {
  if (const Status status = FillPool(idle_pair_count_ + 1); pairs_.empty()) return status.GetError();
  PortPair pair{pairs_.front().rtp_port, std::move(pairs_.front().foreign_ssrcs)};
  pairs_.pop_front();
  std::erase(announced_ports_, pair.rtp_port);
  announced_ports_.push_back(pair.rtp_port);
  StoreAnnouncedPorts();
  return pair;
}

// Random ports keep most streams of calls that have ended away from new ones.
Status RtpPortPool::FillPool(size_t pair_count) {
  Status status = kOk;
  for (int failure_count = 0; pairs_.size() < pair_count && failure_count < kMaxBindAttempts;) {
    const auto port = static_cast<uint16_t>(2 * (first_range_pair_ + random_engine_() % range_pair_count_));
    const bool is_announced = std::ranges::count(announced_ports_, port) > 0;
    if (!is_announced) status = BindPair(port);
    if (is_announced || !status) ++failure_count;
  }
  for (size_t index = 0; pairs_.size() < pair_count && index < announced_ports_.size(); ++index)
    status = BindPair(announced_ports_[index]);
  if (pairs_.size() >= pair_count) return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("no free RTP port from {} to {}: {}", network_.rtp_ports.first,
                           network_.rtp_ports.last, status ? "all are in use" : status.GetError().message)};
}

Status RtpPortPool::BindPair(uint16_t rtp_port) {
  Result<std::unique_ptr<DatagramSocket>> rtp = network_.bind_rtp_port(rtp_port);
  Result<std::unique_ptr<DatagramSocket>> rtcp = rtp ? network_.bind_rtp_port(rtp_port + 1) : rtp.GetError();
  if (!rtcp) return rtcp.GetError();
  ObservedPair& pair =
      pairs_.emplace_back(ObservedPair{{rtp_port}, scheduler_.GetNow(), {*std::move(rtp), *std::move(rtcp)}});
  const auto add_ssrc = [&pair](const SocketAddress&, MutableByteView datagram, Timestamp) {
    const std::optional<uint32_t> ssrc = ReadSenderSsrc(datagram);
    if (ssrc && pair.foreign_ssrcs.size() < kMaxForeignSsrcCount) pair.foreign_ssrcs.insert(*ssrc);
  };
  pair.sockets.rtp->SetReceiver(add_ssrc);
  pair.sockets.rtcp->SetReceiver(add_ssrc);
  return kOk;
}

}  // namespace ronde
