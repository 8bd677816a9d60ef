#include "rtc/sip/remote_address_latch.h"

#include <utility>

namespace ronde {
namespace {

// A shorter time follows a NAT's new port sooner, and lets a stray stream displace a silent peer sooner.
constexpr TimeDelta kLatchTimeout = 1s;
// A peer may restart its stream when it gets the answer, after more packets of the previous stream.
constexpr TimeDelta kStreamRestartTimeout = 5s;
// More packets than these, after `kLatchTimeout`, show that a source is still in use.
constexpr int kMaxLatePacketCount = 10;
constexpr size_t kMaxSsrcCount = 16;

}  // namespace

void RemoteAddressLatch::SetSignalledAddress(const SocketAddress& address, Timestamp now) {
  has_previous_stream_ = !ssrcs_.empty();
  ssrcs_.clear();
  restart_expiry_time_ = now + kStreamRestartTimeout;
  if (signalled_address_ == address) return;
  // A NAT may give the new address the mapping of the previous one.
  previous_address_expiry_time_ = now + kLatchTimeout;
  remaining_late_packet_count_ = address_ == signalled_address_ ? kMaxLatePacketCount : 0;
  // The stream of a peer that was on hold, or not heard yet, may come from anywhere.
  previous_address_ = last_receive_time_ && address.port != 0 ? address_ : SocketAddress();
  address_ = signalled_address_ = address;
  last_receive_time_.reset();
}

std::optional<SocketAddress> RemoteAddressLatch::FindAlternativeAddress() const {
  if (address_.ip != signalled_address_.ip || address_.port == signalled_address_.port) return std::nullopt;
  return signalled_address_;
}

bool RemoteAddressLatch::CanLatch(const SocketAddress& source, uint32_t ssrc, Trust trust,
                                  Timestamp now) const {
  if (trust == Trust::kNone || (source == previous_address_ && now < previous_address_expiry_time_))
    return false;
  if (!last_receive_time_) return true;
  return address_ != signalled_address_ && now - *last_receive_time_ >= kLatchTimeout &&
         (trust == Trust::kAuthenticated || ssrcs_.empty() ||
          (has_previous_stream_ && now < restart_expiry_time_) || ssrcs_.contains(ssrc));
}

bool RemoteAddressLatch::AcceptSource(const SocketAddress& source, uint32_t ssrc, Trust trust,
                                      Timestamp now) {
  if (source != address_ && source != signalled_address_ && !CanLatch(source, ssrc, trust, now)) return false;
  if (source != address_ && source == previous_address_ && remaining_late_packet_count_-- > 0) return false;
  address_ = source;
  last_receive_time_ = now;
  if (ssrcs_.insert(ssrc).second && ssrcs_.size() > kMaxSsrcCount) ssrcs_ = {ssrc};
  return true;
}

}  // namespace ronde
