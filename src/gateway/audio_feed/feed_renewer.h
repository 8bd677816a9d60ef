#pragma once

#include "base/io/timer.h"
#include "call/protocol/audio_feed_messages.h"
#include "cluster/cells/call_directory.h"
#include "gateway/audio_feed/feed_context.h"

namespace ronde {

// Renews a call's audio feed at its controller, in whichever cell that is. It gives the call no home.
class FeedRenewer {
 public:
  // `on_status` runs about twice a second while the controller answers, and may not destroy this object. A
  // status has no feed while the call has no home.
  FeedRenewer(const FeedContext& context, CallId call_id,
              std::function<void(const AudioFeedStatus&)> on_status);

  // Of the last status, or of the construction.
  Timestamp GetSuccessTime() const { return success_time_; }
  const std::string& GetLastFailure() const { return last_failure_; }
  // How far the clock of a home in another cell is ahead of this node's, or else zero. It errs upwards.
  TimeDelta GetHomeClockLead() const { return home_clock_lead_; }

 private:
  void ResolveHome();
  void SendRenewal();
  void UpdateHomeClockLead(Timestamp request_time, WallTime home_time);
  void HandleResponse(const Result<AudioFeedStatus>& status);

  const FeedContext& context_;
  const CallId call_id_;
  const std::function<void(const AudioFeedStatus&)> on_status_;
  std::optional<CallHome> home_;
  // When the directory last named `home_`, or that cell last had participants of the call.
  Timestamp home_confirmation_time_ = Timestamp::min();
  bool is_resolving_ = false;
  Timestamp success_time_;
  TimeDelta home_clock_lead_{};
  std::string last_failure_ = "no answer";
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
