#pragma once

#include <cstddef>

#include "base/units.h"

namespace ronde {

// Discovers whether the direct path to one peer carries full-size packets, without ICMP (RFC 8899). It starts
// with a size that every path carries, so a path with a smaller MTU never interrupts a stream that starts on
// it.
class PacketSizeSelector {
 public:
  // UDP payloads. The first fits the minimum MTU of IPv6.
  static constexpr size_t kBaseSize = 1232;
  static constexpr size_t kFullSize = 1400;

  size_t GetPacketSize() const { return is_full_size_confirmed_ ? kFullSize : kBaseSize; }
  // Call after sending more than `kBaseSize` bytes at once. Returns whether a probe of `kFullSize` is due.
  bool PollProbe(bool has_retransmitted, Timestamp now, TimeDelta round_trip = {});
  void HandleProbeReply();

 private:
  bool is_full_size_confirmed_ = false;
  int unanswered_probe_count_ = 0;
  Timestamp next_probe_time_ = Timestamp::min();
};

}  // namespace ronde
