#include "gateway/sip/rtp_port_pool.h"

#include <fmt/format.h>

#include "call/protocol/control_plane_error.h"

namespace ronde {
namespace {

// Bounds the system calls if other processes use the range. With nine tenths of the ports in their use, all
// attempts fail for one call in 38,000.
constexpr int kMaxBindAttempts = 100;
// Exceeds the interval of Opus packets during silence. Only calls in a burst wait for it.
constexpr TimeDelta kMinObservationTime = 450ms;
constexpr int kMaxIdlePairCount = 16;
// Several nodes of one machine may share the range.
constexpr int kRangePairsPerIdlePair = 64;
// The loss of one zone of three adds half to a node's rooms, so a larger part could not be used.
constexpr int kRangePairsPerStandbyPair = 3;
// With more of the range announced or quarantined, a node has no idle pairs until its first call.
constexpr int kRangePairsPerAnnouncedPair = 4;
// Per call of `PrepareTakeovers`. Each pair takes two sockets, about 30 us.
constexpr size_t kMaxStandbyPairChange = 128;
constexpr size_t kMaxForeignSsrcCount = 16;

int CountAnnouncedPairs(const AnnouncedPorts& ports, int first_pair, int pair_count) {
  int announced_count = 0;
  for (int pair = first_pair; pair < first_pair + pair_count; ++pair)
    announced_count += ports.Contains(static_cast<uint16_t>(2 * pair)) ? 1 : 0;
  return announced_count;
}

}  // namespace

RtpPortPool::RtpPortPool(Scheduler& scheduler, const RoomNetwork& network, MetadataStore& metadata_store,
                         Disk& disk, NodeIdentity self, PortQuarantine& ports, uint64_t random_seed)
    : scheduler_(scheduler),
      network_(network),
      first_range_pair_((network.rtp_ports.first + 1) / 2),
      range_pair_count_((network.rtp_ports.last + 1) / 2 - first_range_pair_),
      idle_pair_count_(std::min(kMaxIdlePairCount, range_pair_count_ / kRangePairsPerIdlePair)),
      random_engine_(random_seed),
      announced_ports_(scheduler, metadata_store, self, ports,
                       [this] {
                         // Each restart quarantines the idle pairs, so a node that keeps restarting would use
                         // up the range.
                         if (CountAnnouncedPairs(announced_ports_, first_range_pair_, range_pair_count_) <
                             range_pair_count_ / kRangePairsPerAnnouncedPair)
                           std::ignore = FillPool(idle_pair_count_);
                       }),
      used_port_file_(scheduler, disk, std::bind_front(&RtpPortPool::InheritPorts, this)) {}

// The disk may answer after the metadata store.
void RtpPortPool::InheritPorts(const std::map<uint16_t, WallTime>& end_times) {
  const auto is_inherited = [&](const ObservedPair& pair) { return end_times.contains(pair.rtp_port); };
  const size_t pair_count = pairs_.size();
  pairs_.remove_if(is_inherited);
  standby_pairs_.remove_if(is_inherited);
  for (const auto& [rtp_port, end_time] : end_times) {
    if (!taken_ports_.contains(rtp_port)) announced_ports_.InheritPort(rtp_port, end_time);
  }
  std::ignore = FillPool(pair_count);
}

bool RtpPortPool::PrepareTakeovers(size_t pair_count) {
  pair_count = std::min<size_t>(pair_count, range_pair_count_ / kRangePairsPerStandbyPair);
  for (size_t index = 0; index < kMaxStandbyPairChange && standby_pairs_.size() > pair_count; ++index)
    standby_pairs_.pop_back();
  std::ignore = BindStandbyPairs(std::min(pair_count, standby_pairs_.size() + kMaxStandbyPairChange));
  return !standby_pairs_.empty();
}

RtpPortPool::Reservation RtpPortPool::ReservePorts(size_t pair_count) {
  reserved_pair_count_ += pair_count;
  Reservation reservation{Registration([this, pair_count] { reserved_pair_count_ -= pair_count; }),
                          pair_count};
  AssignPairs(reservation);
  return reservation;
}

void RtpPortPool::AssignPairs(Reservation& reservation) {
  if (!announced_ports_.IsLoaded()) return;
  // A room can do without the pair for its slides.
  reservation.has_ports =
      FillPool(reserved_pair_count_).IsOk() ||
      pairs_.size() + reservation.pair_count >= reserved_pair_count_ + kMainStreamKinds.size();
  reservation.ready_time = Timestamp::min();
  if (pairs_.empty()) return;
  const auto last_index = static_cast<ptrdiff_t>(std::min(reserved_pair_count_, pairs_.size()) - 1);
  const ObservedPair& pair = *std::next(pairs_.begin(), last_index);
  reservation.ready_time = pair.bind_time + kMinObservationTime;
  reservation.change_number = pair.change_number;
  if (scheduler_.GetNow() >= reservation.ready_time && !IsCommitted(pair.change_number))
    announced_ports_.ExpediteCommit();
}

bool RtpPortPool::IsReady(Reservation& reservation) {
  if (!reservation.ready_time) AssignPairs(reservation);
  if (!reservation.ready_time || scheduler_.GetNow() < *reservation.ready_time) return false;
  // Another call may have taken the reserved pairs.
  if (pairs_.size() >= reservation.pair_count) {
    const auto last_pair = std::next(pairs_.begin(), static_cast<ptrdiff_t>(reservation.pair_count) - 1);
    reservation.change_number = std::max(reservation.change_number, last_pair->change_number);
  }
  if (announced_ports_.IsCommitted(reservation.change_number)) return true;
  announced_ports_.ExpediteCommit();
  return false;
}

Result<RtpPortPool::PortPair> RtpPortPool::TakePorts() {
  if (const Status status = FillPool(idle_pair_count_ + 1); pairs_.empty()) return status.GetError();
  if (!announced_ports_.IsCommitted(pairs_.front().change_number)) {
    announced_ports_.ExpediteCommit();
    return MakeControlPlaneError("etcd has not committed an RTP port");
  }
  PortPair pair{pairs_.front().rtp_port, std::move(pairs_.front().foreign_ssrcs)};
  pairs_.pop_front();
  taken_ports_.insert(pair.rtp_port);
  used_port_file_.AddPort(pair.rtp_port);
  return pair;
}

void RtpPortPool::ReleasePorts(uint16_t rtp_port) {
  announced_ports_.RemovePort(rtp_port);
  used_port_file_.RemovePort(rtp_port);
}

Status RtpPortPool::ReleaseInheritedPorts(const std::vector<uint16_t>& rtp_ports) {
  if (!announced_ports_.IsLoaded() || !used_port_file_.IsLoaded())
    return Error{ErrorCode::kUnavailable, "the RTP ports of earlier incarnations are not loaded"};
  for (const uint16_t rtp_port : rtp_ports) {
    if (!taken_ports_.contains(rtp_port) && announced_ports_.IsQuarantined(rtp_port)) ReleasePorts(rtp_port);
  }
  return kOk;
}

void RtpPortPool::QuarantinePorts(uint16_t rtp_port) {
  announced_ports_.QuarantinePort(rtp_port);
  used_port_file_.QuarantinePort(rtp_port);
}

uint64_t RtpPortPool::RetainPorts(uint16_t rtp_port) {
  const uint64_t change_number = announced_ports_.AddPort(rtp_port);
  announced_ports_.ExpediteCommit();
  used_port_file_.AddPort(rtp_port);
  return change_number;
}

Status RtpPortPool::FillPool(size_t pair_count) {
  if (pairs_.size() >= pair_count) return kOk;
  Status status = BindStandbyPairs(pair_count - pairs_.size());
  while (pairs_.size() < pair_count && !standby_pairs_.empty()) {
    pairs_.splice(pairs_.end(), standby_pairs_, standby_pairs_.begin());
    pairs_.back().change_number = announced_ports_.AddPort(pairs_.back().rtp_port);
  }
  return status;
}

// Random ports keep most streams of calls that have ended away from new ones.
Status RtpPortPool::BindStandbyPairs(size_t pair_count) {
  Status status = kOk;
  for (int failure_count = 0; standby_pairs_.size() < pair_count && failure_count < kMaxBindAttempts;) {
    const std::optional<uint16_t> port = SelectUnannouncedPort();
    if (!port) break;
    status = BindPair(*port);
    if (!status) ++failure_count;
  }
  if (standby_pairs_.size() >= pair_count) return kOk;
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("no free RTP port from {} to {}: {}", network_.rtp_ports.first, network_.rtp_ports.last,
                  status ? "all are in use, or their rooms have not confirmed the end of their calls"
                         : status.GetError().message)};
}

std::optional<uint16_t> RtpPortPool::SelectUnannouncedPort() {
  if (!announced_ports_.IsLoaded()) return std::nullopt;
  const auto first_index = static_cast<int>(random_engine_() % range_pair_count_);
  for (int offset = 0; offset < range_pair_count_; ++offset) {
    const auto port =
        static_cast<uint16_t>(2 * (first_range_pair_ + (first_index + offset) % range_pair_count_));
    if (!announced_ports_.Contains(port)) return port;
  }
  return std::nullopt;
}

Status RtpPortPool::BindPair(uint16_t rtp_port) {
  Result<std::unique_ptr<DatagramSocket>> rtp = network_.bind_rtp_port(rtp_port);
  Result<std::unique_ptr<DatagramSocket>> rtcp = rtp ? network_.bind_rtp_port(rtp_port + 1) : rtp.GetError();
  if (!rtcp) return rtcp.GetError();
  ObservedPair& pair = standby_pairs_.emplace_back(
      ObservedPair{{rtp_port}, scheduler_.GetNow(), 0, {*std::move(rtp), *std::move(rtcp)}});
  const auto add_ssrc = [&pair](const SocketAddress&, MutableByteView datagram, Timestamp) {
    const std::optional<uint32_t> ssrc = ReadSenderSsrc(datagram);
    if (ssrc && pair.foreign_ssrcs.size() < kMaxForeignSsrcCount) pair.foreign_ssrcs.insert(*ssrc);
  };
  pair.sockets.rtp->SetReceiver(add_ssrc);
  pair.sockets.rtcp->SetReceiver(add_ssrc);
  return kOk;
}

}  // namespace ronde
