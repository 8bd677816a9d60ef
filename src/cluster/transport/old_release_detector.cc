#include "cluster/transport/old_release_detector.h"

#include <spdlog/spdlog.h>

#include "cluster/transport/peer_session.h"

namespace ronde {
namespace {

constexpr TimeDelta kArrivalLifetime = 1s;
constexpr TimeDelta kLogInterval = 10s;
constexpr size_t kMaxAddressCount = 8192;
// A packet of release 0.2 with this size is ignored too, but its answer to a probe has no payload.
constexpr size_t kProbePayloadSize = 1;

}  // namespace

Bytes OldReleaseDetector::CreateProbe() const {
  PeerSession session(cluster_key_, kOldPeerProtocolVersion);
  const Bytes payload(kProbePayloadSize);
  Bytes packet(session.GetOverhead() + payload.size());
  session.SealPacket(payload, packet);
  return packet;
}

void OldReleaseDetector::HandlePacket(const SocketAddress& source, MutableByteView packet, Timestamp now) {
  if (packet.size() == PeerSession::kMaxOverhead + kProbePayloadSize ||
      PeerSession(cluster_key_, kOldPeerProtocolVersion).OpenPacket(packet).outcome !=
          PeerSession::Outcome::kAuthentic)
    return;
  if (arrival_times_.size() == kMaxAddressCount) arrival_times_.erase(arrival_times_.begin());
  arrival_times_[source] = now;
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::error(
      "event=old_release_refused address={}: that process runs release 0.2, which cannot join a cluster of "
      "this release. Stop and upgrade it",
      source.ToString());
}

bool OldReleaseDetector::RunsOldRelease(const SocketAddress& address, Timestamp now) const {
  const auto entry = arrival_times_.find(address);
  return entry != arrival_times_.end() && now - entry->second < kArrivalLifetime;
}

}  // namespace ronde
