#pragma once

#include <map>

#include "gateway/sip/room_context.h"

namespace ronde {

// The rooms that have used these ports of an earlier incarnation of the recipient have accepted other ports.
struct ReleasePortsRequest {
  static constexpr MessageType kType{"room.release_ports", PriorityChannel::kControl};
  using Response = std::monostate;

  std::vector<uint16_t> rtp_ports;
  RONDE_SERIALIZE(rtp_ports)
};

// Ends the quarantine of a failed node's ports after the takeover of their rooms, once that node has
// returned.
class PortReleaser {
 public:
  explicit PortReleaser(const RoomContext& context);

  // Call once a room has accepted an offer that replaces `sdp`, the last description of `failed_owner`.
  void ReleasePorts(const NodeIdentity& failed_owner, std::string_view sdp);

 private:
  struct PendingRelease {
    NodeIdentity failed_owner;
    Timestamp expiry_time;
    ReleasePortsRequest request;
  };

  void SendRequests();

  const RoomContext& context_;
  std::map<uint64_t, PendingRelease> releases_;  // By a serial number.
  uint64_t release_count_ = 0;
  Timer timer_;
  Registration handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
