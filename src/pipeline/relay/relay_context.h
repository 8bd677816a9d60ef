#pragma once

#include "base/counters.h"
#include "cluster/membership/messenger.h"
#include "pipeline/relay/remote_clocks.h"
#include "pipeline/relay/stream_router.h"

namespace ronde {

// The relay counts its timeouts in ticks, not in elapsed time: a node that was stalled then reads its input
// before it suspects a peer. The refreshes of one tick share datagrams.
inline constexpr TimeDelta kRelayTickInterval = 200ms;

// What the streams of one router share.
struct RelayContext {
  Scheduler& scheduler;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
  const StreamRouterOptions options;
  const NodeIdentity self;
  uint64_t last_frame_sequence = 0;
  RemoteClocks remote_clocks;

  // For `FrameMessage::send_time`.
  std::optional<WallTime> GetSendTime() const {
    return membership.GetRemoteNodes() != nullptr ? std::optional(scheduler.GetWallTime()) : std::nullopt;
  }
};

}  // namespace ronde
