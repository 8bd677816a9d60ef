#include "cluster/transport/path_selector.h"

#include "base/io/backoff.h"

namespace ronde {
namespace {

constexpr TimeDelta kProbeInterval = 100ms;
// Of a search for a peer that is heard, and so is probably only slow. The undelayed rounds try all
// candidates.
constexpr BackoffPolicy kSlowPeerBackoff{.initial_delay = 100ms, .max_delay = 1s, .immediate_retry_count = 5};
// Gives the peer the time to probe the direct path too. Otherwise each side would follow the other back to
// the indirect route forever.
constexpr TimeDelta kDirectHoldTime = 500ms;
// An edge reports to its call's controller more often.
constexpr TimeDelta kMaxActivePacketAge = 3s;

}  // namespace

bool PathSelector::IsStalled(Timestamp now) const {
  return wait_start_time_ && now - *wait_start_time_ >= kStallTimeout + 2 * round_trip_;
}

PathSelector::Probes PathSelector::PollProbes(bool is_awaiting_ack, int retry_scale, Timestamp now) {
  if (is_awaiting_ack && !wait_start_time_) wait_start_time_ = now;
  const bool is_stalled = is_awaiting_ack && IsStalled(now);
  if (!IsStalled(now)) search_round_ = 0;
  if ((!is_stalled && !indirect_route_) || now < next_probe_time_) return {};
  next_probe_time_ = now + kProbeInterval * retry_scale;
  if (HearsPeerDirectly(now)) next_probe_time_ += kSlowPeerBackoff.GetMaxDelay(search_round_);
  // The third round is the first with the monitors, and must start within the resume deadline.
  if (retry_scale > 1 && search_round_ == 1) ++search_round_;
  return {true, is_stalled ? std::optional(search_round_++) : std::nullopt};
}

void PathSelector::Reset() {
  indirect_route_.reset();
  HandleProgress();
}

void PathSelector::HandleDirectReply(Timestamp now) {
  Reset();
  direct_reply_time_ = now;
}

bool PathSelector::HearsPeerDirectly(Timestamp now) const {
  return direct_packet_time_ > now - kStallTimeout - round_trip_;
}

bool PathSelector::IsDirectPathActive(Timestamp now) const {
  return !indirect_route_ && !IsStalled(now) && direct_packet_time_ > now - kMaxActivePacketAge;
}

void PathSelector::HandleIndirectRouteReply(const SocketAddress& indirect_route, bool does_peer_hear_directly,
                                            Timestamp now) {
  if (!IsStalled(now) || (does_peer_hear_directly && HearsPeerDirectly(now))) return;
  indirect_route_ = indirect_route;
  HandleProgress();
}

void PathSelector::HandleIndirectRoutePacket(const SocketAddress& indirect_route, Timestamp now) {
  if (direct_reply_time_ < now - kDirectHoldTime - round_trip_) indirect_route_ = indirect_route;
}

}  // namespace ronde
