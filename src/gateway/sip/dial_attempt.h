#pragma once

#include "base/io/timer.h"
#include "call/protocol/dial_messages.h"
#include "gateway/sip/room_context.h"
#include "rtc/sip/outgoing_invite.h"

namespace ronde {

// One claimed dial on its owner, until the room has answered or the INVITE has failed.
class DialAttempt {
 public:
  struct Options {
    DialTarget target;
    TimeDelta ring_timeout{};
    // Gets each change but the answer, which the room's join commits. Only the first final one counts.
    std::function<void(DialProgress)> report_progress;
  };

  // `on_finished` runs once, with the answer if there is one. That can happen after `Stop` too.
  DialAttempt(const RoomContext& context, Options options,
              std::function<void(std::optional<OutgoingInvite::Answer>)> on_finished);

  void SendInvite(std::string offer, std::vector<std::pair<std::string, std::string>> headers,
                  const SipDialog& dialog);
  // Reports the end, and cancels the INVITE.
  void Stop(DialState state, std::string_view reason, int sip_status = 0);
  bool IsStopped() const { return is_stopped_; }

 private:
  void HandleProvisionalResponse(int status, const SipCancellation& cancellation);
  void HandleFailure(const OutgoingInvite::Failure& failure);
  void HandleTimeout();

  const RoomContext& context_;
  const Options options_;
  const std::function<void(std::optional<OutgoingInvite::Answer>)> on_finished_;
  bool has_response_ = false;
  bool has_rung_ = false;
  bool is_stopped_ = false;
  std::optional<OutgoingInvite> invite_;
  Timer ring_timer_;
};

// Sends a request in a dialog that this side or a trunk has started, and answers its challenges.
// `edit_repetition` gets each authorized request, which has the next sequence number.
void SendRequestWithDigest(const RoomContext& context, SipMessage request, const SipPeer& next_hop,
                           std::function<void(const SipMessage&)> on_response,
                           std::function<void(SipMessage&)> edit_repetition = nullptr);

}  // namespace ronde
