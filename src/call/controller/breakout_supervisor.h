#pragma once

#include "call/controller/controller_context.h"
#include "call/state/breakout_commands.h"

namespace ronde {

// Asks the local node to deliver and confirm a main call's pending updates.
struct PendingUpdatesMessage {
  static constexpr MessageType kType{"call.pending_updates", PriorityChannel::kControl};

  CallId call_id;
  std::vector<BreakoutUpdate> updates;

  RONDE_SERIALIZE(call_id, updates)
};

// A request delivers its own updates. This repeats those that it has left pending, as after its node's crash.
class BreakoutSupervisor {
 public:
  BreakoutSupervisor(const ControllerContext& context, const CallId& call_id)
      : context_(context), call_id_(call_id) {}

  void RunMaintenance(const CallRecord& record) {
    if (!record.head.has_pending_moves) return retry_time_.reset();
    const Timestamp now = context_.scheduler.GetNow();
    if (retry_time_ && now < *retry_time_) return;
    if (!std::exchange(retry_time_, now + kRetryInterval)) return;
    context_.messenger.Send(context_.membership.GetSelf().identity.id,
                            PendingUpdatesMessage{call_id_, ListPendingUpdates(call_id_, record)});
  }

 private:
  static constexpr TimeDelta kRetryInterval = 1s;

  const ControllerContext& context_;
  const CallId& call_id_;
  std::optional<Timestamp> retry_time_;
};

}  // namespace ronde
