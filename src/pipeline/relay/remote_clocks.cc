#include "pipeline/relay/remote_clocks.h"

#include <algorithm>

namespace ronde {
namespace {

// Outlasts a queue between regions. A backward step of the other clock shows within two windows.
constexpr TimeDelta kWindowDuration = 5s;
// For the transmission of a keyframe, which can be a node's only message.
constexpr TimeDelta kMaxQueueDelay = 100ms;
// Between synchronized clocks.
constexpr TimeDelta kMaxClockError = 20ms;

}  // namespace

TimeDelta RemoteClocks::AddMessage(NodeId node_id, TimeDelta apparent_delay, TimeDelta round_trip,
                                   Timestamp now) {
  Window& window = windows_.try_emplace(node_id, now, apparent_delay, apparent_delay).first->second;
  if (now - window.start_time >= kWindowDuration) window = {now, apparent_delay, window.min_delay};
  window.min_delay = std::min(window.min_delay, apparent_delay);
  const TimeDelta delay = std::min(window.min_delay, window.previous_min_delay);
  // The two directions can share the round trip in any way.
  return delay >= -kMaxClockError && delay <= round_trip + kMaxQueueDelay ? 0us : delay - round_trip / 2;
}

void RemoteClocks::RemoveSilentNodes(Timestamp now) {
  std::erase_if(windows_, [now](const auto& entry) { return now - entry.second.start_time > 1min; });
}

}  // namespace ronde
