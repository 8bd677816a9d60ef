#include "cluster/transport/packet_size_selector.h"

#include "base/io/backoff.h"

namespace ronde {
namespace {

// A lower value follows a reduced MTU sooner, and reduces the size more often after ordinary loss.
constexpr int kMaxUnansweredProbeCount = 3;
constexpr BackoffPolicy kProbeBackoff{.initial_delay = 50ms, .max_delay = 10s};

}  // namespace

bool PacketSizeSelector::PollProbe(bool has_retransmitted, Timestamp now, TimeDelta round_trip) {
  if (now < next_probe_time_ || (is_full_size_confirmed_ && !has_retransmitted)) return false;
  if (unanswered_probe_count_ >= kMaxUnansweredProbeCount) is_full_size_confirmed_ = false;
  next_probe_time_ = now + round_trip + kProbeBackoff.GetMaxDelay(unanswered_probe_count_++);
  return true;
}

void PacketSizeSelector::HandleProbeReply() {
  is_full_size_confirmed_ = true;
  unanswered_probe_count_ = 0;
}

}  // namespace ronde
