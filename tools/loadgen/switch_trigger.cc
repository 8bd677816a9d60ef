#include "tools/loadgen/switch_trigger.h"

#include "base/failover_budget.h"

namespace ronde::tools {

SwitchTrigger::SwitchTrigger(Scheduler& scheduler, Callbacks callbacks)
    : scheduler_(scheduler), callbacks_(std::move(callbacks)) {
  timer_.StartAfter(kSilenceBeforeSwitchPing);
}

void SwitchTrigger::RecordStandbyPong() {
  if (pending_pong_count_ == 0 || --pending_pong_count_ > 0 || !suspicion_ || !suspicion_->has_pinged_standby)
    return;
  // After an outage of the link, the two connections recover in either order. So a late pong needs a second one.
  const Timestamp now = scheduler_.GetNow();
  const bool is_late =
      now - suspicion_->standby_ping_time > callbacks_.get_round_trip() + kSilenceBeforeSwitchPing;
  suspicion_->is_confirmed = ++suspicion_->pong_count > 1 || !is_late;
  suspicion_->has_pinged_standby = suspicion_->is_confirmed;
  suspicion_->standby_ping_time = now;
  timer_.StartNoLaterThan(now);
}

void SwitchTrigger::CheckSilence() {
  const Timestamp now = scheduler_.GetNow();
  const Timestamp activity_time = std::max(frame_time_, message_time_);
  const TimeDelta round_trip = callbacks_.get_round_trip();
  if (suspicion_ && activity_time > suspicion_->ping_time) suspicion_.reset();
  if (!suspicion_) {
    if (now < activity_time + kSilenceBeforeSwitchPing)
      return timer_.StartAt(activity_time + kSilenceBeforeSwitchPing);
    const bool has_media_stopped = now - frame_time_ < 2 * kSilenceBeforeSwitchPing;
    if (!has_media_stopped && !callbacks_.has_video()) return timer_.StartAfter(kSilenceBeforeSwitchPing);
    // A client that receives no media pings all the time, and spares its standby that.
    suspicion_ = {now, now + kStandbyPingDelay + (has_media_stopped ? 0us : round_trip)};
    callbacks_.ping_node();
  }
  timer_.StartAfter(kSilenceBeforeSwitchPing);
  if (!suspicion_->has_pinged_standby) {
    if (now < suspicion_->standby_ping_time) return timer_.StartNoLaterThan(suspicion_->standby_ping_time);
    suspicion_->has_pinged_standby = true;
    ++pending_pong_count_;
    callbacks_.ping_standby();
  }
  if (!suspicion_->is_confirmed) return;
  const Timestamp switch_time =
      std::max(suspicion_->ping_time + round_trip + kStandbyPingDelay, activity_time + kMinSilenceBeforeSwitch);
  if (now < switch_time) return timer_.StartAt(switch_time);
  if (now - callbacks_.get_last_packet_time() >= kMinSilenceBeforeSwitch) return std::function(callbacks_.on_switch)();
  // Only the WebSocket stalls.
  suspicion_.reset();
  timer_.StartAfter(kStandbyPingDelay);
}

}  // namespace ronde::tools
