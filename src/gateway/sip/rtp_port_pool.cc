#include "gateway/sip/rtp_port_pool.h"

#include <fmt/format.h>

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

}  // namespace

RtpPortPool::RtpPortPool(Scheduler& scheduler, const RoomNetwork& network, uint64_t random_seed)
    : scheduler_(scheduler),
      network_(network),
      first_range_pair_((network.rtp_ports.first + 1) / 2),
      range_pair_count_((network.rtp_ports.last + 1) / 2 - first_range_pair_),
      idle_pair_count_(std::min(kMaxIdlePairCount, range_pair_count_ / kRangePairsPerIdlePair)),
      random_engine_(random_seed) {
  static_cast<void>(FillPool(idle_pair_count_));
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
  return pair;
}

// Random ports keep most streams of calls that have ended away from new ones.
Status RtpPortPool::FillPool(size_t pair_count) {
  for (int failure_count = 0; pairs_.size() < pair_count;) {
    const auto port = static_cast<uint16_t>(2 * (first_range_pair_ + random_engine_() % range_pair_count_));
    Result<std::unique_ptr<DatagramSocket>> rtp = network_.bind_rtp_port(port);
    Result<std::unique_ptr<DatagramSocket>> rtcp = rtp ? network_.bind_rtp_port(port + 1) : rtp.GetError();
    if (!rtcp) {
      if (++failure_count < kMaxBindAttempts) continue;
      return Error{ErrorCode::kUnavailable,
                   fmt::format("no free RTP port from {} to {}: {}", network_.rtp_ports.first,
                               network_.rtp_ports.last, rtcp.GetError().message)};
    }
    ObservedPair& pair =
        pairs_.emplace_back(ObservedPair{{port}, scheduler_.GetNow(), {*std::move(rtp), *std::move(rtcp)}});
    const auto add_ssrc = [&pair](const SocketAddress&, MutableByteView datagram, Timestamp) {
      const std::optional<uint32_t> ssrc = ReadSenderSsrc(datagram);
      if (ssrc && pair.foreign_ssrcs.size() < kMaxForeignSsrcCount) pair.foreign_ssrcs.insert(*ssrc);
    };
    pair.sockets.rtp->SetReceiver(add_ssrc);
    pair.sockets.rtcp->SetReceiver(add_ssrc);
  }
  return kOk;
}

}  // namespace ronde
