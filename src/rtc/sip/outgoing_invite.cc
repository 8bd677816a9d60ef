#include "rtc/sip/outgoing_invite.h"

#include <fmt/format.h>

namespace ronde {
namespace {

// Bounds the challenges, redirects and 422 responses.
constexpr uint32_t kMaxInviteCount = 8;
constexpr size_t kMaxEarlyDialogCount = 16;

}  // namespace

OutgoingInvite::OutgoingInvite(SipEndpoint& endpoint, const DialPolicy& policy, SipMessage invite,
                               std::string contact_user, Callbacks callbacks)
    : endpoint_(endpoint),
      policy_(policy),
      invite_(std::move(invite)),
      contact_user_(std::move(contact_user)),
      callbacks_(std::move(callbacks)) {}

void OutgoingInvite::Start(const DialTarget& target) {
  invite_.to = {target.text};
  SendToTarget(target);
}

void OutgoingInvite::SendToTarget(const DialTarget& target) {
  const SipTransport& transport = endpoint_.GetTransport();
  const Result<SipPeer> next_hop = policy_.SelectNextHop(target, transport.GetListeners());
  RONDE_CHECK(next_hop);
  next_hop_ = *next_hop;
  tried_uris_.push_back(target.text);
  invite_.request_uri = {target.text};
  invite_.contact = transport.CreateContact(next_hop_.protocol, contact_user_, target.is_secure);
  // A digest covers the Request-URI.
  std::erase_if(invite_.extra_headers,
                [](const auto& header) { return header.first.ends_with("Authorization"); });
  SendInvite();
}

void OutgoingInvite::SendInvite() {
  ++invite_.sequence_number;
  early_sdps_by_tag_.clear();
  branch_ = endpoint_.SendRequest(
      invite_, next_hop_, guard_.Bind(std::bind_front(&OutgoingInvite::HandleResponse, this)),
      guard_.Bind(std::bind_front(&OutgoingInvite::HandleProvisionalResponse, this)));
}

void OutgoingInvite::HandleProvisionalResponse(const SipMessage& response,
                                               const SipCancellation& cancellation) {
  if (response.HasSdp() && early_sdps_by_tag_.size() < kMaxEarlyDialogCount)
    early_sdps_by_tag_[response.to.tag] = response.body;
  callbacks_.on_provisional_response(response.status, cancellation);
}

void OutgoingInvite::Cancel() {
  is_cancelled_ = true;
  endpoint_.CancelInvite(branch_);
}

void OutgoingInvite::HandleResponse(const SipMessage& response) {
  if (response.IsSuccess()) return HandleAnswer(response);
  if (response.is_local) return callbacks_.on_failed({0, "the destination or the proxy did not respond"});
  const int status = response.status;
  Failure failure{status, std::string(GetSipReasonPhrase(status))};
  if (is_cancelled_ || invite_.sequence_number >= kMaxInviteCount || !callbacks_.may_send())
    return callbacks_.on_failed(failure);
  if (status == 401 || status == 407) {
    const Status authorized = policy_.AuthorizeRequest(invite_, response, next_hop_.address);
    if (authorized) return SendInvite();
    failure.reason = authorized.GetError().message;
  } else if (status == 422 && response.min_session_seconds > invite_.min_session_seconds) {
    // A proxy may have added a Session-Expires that a later hop finds too short (RFC 4028, section 7.3).
    invite_.SetMinSessionInterval(response.min_session_seconds);
    return SendInvite();
  } else if (status >= 300 && status <= 302) {
    const Status followed = FollowRedirect(response);
    if (followed) return;
    failure.reason = "the redirect was not followed: " + followed.GetError().message;
  }
  callbacks_.on_failed(failure);
}

// The 2xx should repeat an answer that came in a provisional response (RFC 3261, section 13.2.1). Some
// gateways omit it.
void OutgoingInvite::HandleAnswer(SipMessage response) {
  if (const auto early_sdp = early_sdps_by_tag_.find(response.to.tag);
      !response.HasSdp() && early_sdp != early_sdps_by_tag_.end())
    response.SetBody(kSdpContentType, early_sdp->second);
  // A callee that omits the header leaves the refresh to this side (RFC 4028, section 7.2).
  if (!response.session_expires) response.session_expires = invite_.session_expires;
  const SipDialog dialog = SipDialog::CreateForCaller(invite_, response, next_hop_);
  callbacks_.on_answered({dialog, std::move(response), dialog.CreateAck(invite_)});
}

Status OutgoingInvite::FollowRedirect(const SipMessage& response) {
  const Result<DialTarget> target = DialTarget::Parse(response.contact.value_or(SipUri()).text);
  const Result<SipPeer> next_hop =
      target ? policy_.SelectNextHop(*target, endpoint_.GetTransport().GetListeners()) : target.GetError();
  if (!next_hop) return next_hop.GetError();
  if (std::ranges::count(tried_uris_, target->text) > 0)
    return Error{ErrorCode::kConflict, fmt::format("uri={:?} was tried already", target->text)};
  // The offer has SRTP keys exactly if the first hop has TLS.
  if ((next_hop_.protocol == SipProtocol::kTls && next_hop->protocol != SipProtocol::kTls) ||
      (invite_.request_uri.IsSecure() && !target->is_secure))
    return Error{ErrorCode::kPermissionDenied, fmt::format("uri={:?} is less secure", target->text)};
  SendToTarget(*target);
  return kOk;
}

}  // namespace ronde
