#pragma once

#include <deque>

#include "base/lifetime.h"
#include "rtc/sip/digest_client.h"
#include "rtc/sip/redirect_target.h"
#include "rtc/sip/sip_dialog.h"
#include "rtc/sip/sip_endpoint.h"

namespace ronde {

// Calls one destination: sends the INVITE, and repeats it after a challenge, a redirect or a 422.
// Destruction sends nothing.
class OutgoingInvite {
 public:
  struct Answer {
    SipDialog dialog;
    // Without a session description of its own, it has that of its dialog's provisional responses.
    SipMessage response;
    SipMessage ack;  // The receiver sends it, with `SipEndpoint::SendAck`.
  };
  struct Failure {
    int status = 0;  // Zero without a final response.
    std::string reason;
  };
  // None may destroy this object. One of the last two runs, once.
  struct Callbacks {
    // `cancellation` stops this INVITE when another node sends it.
    std::function<void(int status, const SipCancellation& cancellation)> on_provisional_response;
    std::function<void(Answer)> on_answered;
    std::function<void(const Failure&)> on_failed;
    // Asked before each INVITE after the first.
    std::function<bool()> may_send;
  };

  // `invite` has an offer, and lacks the Request-URI, the To header and the Contact. The references must
  // outlive this object.
  OutgoingInvite(SipEndpoint& endpoint, const DialPolicy& policy, SipMessage invite, std::string contact_user,
                 Callbacks callbacks);

  void Start(const DialTarget& target);
  // `on_answered` can still follow.
  void Cancel();

 private:
  void SendToTarget(const RedirectTarget& redirect);
  void SendInvite();
  void HandleProvisionalResponse(const SipMessage& response, const SipCancellation& cancellation);
  void HandleResponse(const SipMessage& response);
  void HandleAnswer(SipMessage response);
  // Returns why the redirect is not followed.
  Status FollowRedirect(std::string_view uri);

  SipEndpoint& endpoint_;
  const DialPolicy& policy_;
  SipMessage invite_;
  const std::string contact_user_;
  const Callbacks callbacks_;
  const size_t own_header_count_ = invite_.extra_headers.size();
  DigestClient digest_client_{policy_};
  SipPeer next_hop_;
  std::deque<SipUri> redirect_uris_;  // Not tried yet, the preferred one first.
  std::vector<std::string> tried_uris_;
  std::string branch_;
  std::map<std::string, std::string> early_sdps_by_tag_;  // Of the current INVITE.
  bool is_cancelled_ = false;
  CallbackGuard guard_;
};

}  // namespace ronde
