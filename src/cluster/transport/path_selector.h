#pragma once

#include <optional>

#include "base/io/socket_address.h"
#include "base/units.h"

namespace ronde {

// Decides whether the packets to one peer go directly or through a third process, the indirect route, and
// when the paths are probed. A path is selected only after a round trip on it. See
// docs/develop/peer-transport.md.
class PathSelector {
 public:
  // Below the lifetime of a frame, so that an indirect route saves most frames. A false alarm costs four
  // small probes.
  static constexpr TimeDelta kStallTimeout = 100ms;

  struct Probes {
    bool is_direct_due = false;
    std::optional<int> search_round;  // Present if indirect routes are to be probed too. Counts from zero.
  };

  // For a path to another cell, which is stalled that much later.
  void SetRoundTrip(TimeDelta round_trip) { round_trip_ = round_trip; }

  // No value means the direct path.
  const std::optional<SocketAddress>& GetIndirectRoute() const { return indirect_route_; }

  // Call before each transmission. `is_awaiting_ack` tells whether reliable data is outstanding.
  // `retry_scale` multiplies the time until the next probes.
  Probes PollProbes(bool is_awaiting_ack, int retry_scale, Timestamp now);
  // When the next round of a running search is due.
  Timestamp GetNextRoundTime() const {
    return search_round_ > 0 && wait_start_time_ ? next_probe_time_ : Timestamp::max();
  }
  // Returns to the direct path, and ends a search.
  void Reset();
  void HandleProgress() { wait_start_time_.reset(); }
  void HandleDirectReply(Timestamp now);
  // An indirect route is selected only if one direction of the direct path delivers nothing. For a peer that
  // is slow it would double the packets, and be no faster.
  void HandleIndirectRouteReply(const SocketAddress& indirect_route, bool does_peer_hear_directly,
                                Timestamp now);
  void HandleDirectPacket(Timestamp now) { direct_packet_time_ = now; }
  bool HearsPeerDirectly(Timestamp now) const;
  // Whether the direct path has recently worked, so that this peer can be the indirect route to another.
  bool IsDirectPathActive(Timestamp now) const;
  // The peer has selected `indirect route`, so it may not be receiving this side's acknowledgements.
  void HandleIndirectRoutePacket(const SocketAddress& indirect_route, Timestamp now);

 private:
  bool IsStalled(Timestamp now) const;

  TimeDelta round_trip_{};
  std::optional<SocketAddress> indirect_route_;
  std::optional<Timestamp> wait_start_time_;
  Timestamp next_probe_time_;
  Timestamp direct_reply_time_ = Timestamp::min();
  Timestamp direct_packet_time_ = Timestamp::min();
  int search_round_ = 0;
};

}  // namespace ronde
