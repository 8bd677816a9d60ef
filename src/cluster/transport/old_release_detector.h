#pragma once

#include <map>

#include "base/crypto/key_ring.h"
#include "base/io/socket_address.h"
#include "base/units.h"

namespace ronde {

// Recognizes the processes of release 0.2 that have the cluster key, so that their refusal can name its
// cause.
class OldReleaseDetector {
 public:
  explicit OldReleaseDetector(KeyRing cluster_key) : cluster_key_(std::move(cluster_key)) {}

  // Returns a packet that such a process answers, and that this class ignores.
  Bytes CreateProbe() const;
  // `packet` starts with `kOldPeerProtocolVersion`.
  void HandlePacket(const SocketAddress& source, MutableByteView packet, Timestamp now);
  // True if such a process has sent a packet from `address` within the last second.
  bool RunsOldRelease(const SocketAddress& address, Timestamp now) const;

 private:
  const KeyRing cluster_key_;
  std::map<SocketAddress, Timestamp> arrival_times_;
  Timestamp next_log_time_ = Timestamp::min();
};

}  // namespace ronde
