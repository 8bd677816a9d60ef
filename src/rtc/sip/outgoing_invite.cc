#include "rtc/sip/outgoing_invite.h"

#include <fmt/format.h>

namespace ronde {
namespace {

// Bounds the challenges, redirects and 422 responses.
constexpr uint32_t kMaxInviteCount = 16;
constexpr size_t kMaxRedirectUriCount = 16;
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
  SendToTarget({target});
}

void OutgoingInvite::SendToTarget(const RedirectTarget& redirect) {
  const DialTarget& target = redirect.target;
  const SipTransport& transport = endpoint_.GetTransport();
  const Result<SipPeer> next_hop = policy_.SelectNextHop(target, transport.GetListeners());
  RONDE_CHECK(next_hop);
  next_hop_ = *next_hop;
  tried_uris_.push_back(target.text);
  invite_.request_uri = {target.text};
  invite_.contact = transport.CreateContact(next_hop_.protocol, contact_user_, target.is_secure);
  // The previous target's credentials and headers are not for this one.
  digest_client_.ClearChallenges();
  invite_.extra_headers.resize(own_header_count_);
  for (const auto& [name, value] : redirect.headers) invite_.AddHeader(name, value);
  if (invite_.min_session_seconds != 0) invite_.SetMinSessionInterval(invite_.min_session_seconds);
  SendInvite();
}

void OutgoingInvite::SendInvite() {
  ++invite_.sequence_number;
  digest_client_.AuthorizeRequest(invite_);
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
  const int status = response.is_local ? 0 : response.status;
  Failure failure{status, std::string(GetSipReasonPhrase(response.status))};
  if (response.is_local)
    failure.reason =
        response.warning.empty() ? "the destination or the proxy did not respond" : response.warning;
  if (is_cancelled_ || invite_.sequence_number >= kMaxInviteCount || !callbacks_.may_send())
    return callbacks_.on_failed(failure);
  if (status == 401 || status == 407) {
    const Status authorized = digest_client_.AddChallenge(response, next_hop_.address);
    if (authorized) return SendInvite();
    failure.reason = authorized.GetError().message;
  } else if (status == 422 && response.min_session_seconds > invite_.min_session_seconds) {
    // A proxy may have added a Session-Expires that a later hop finds too short (RFC 4028, section 7.3).
    invite_.SetMinSessionInterval(response.min_session_seconds);
    return SendInvite();
  } else if (status / 100 == 3 && status != 305 && status != 380) {
    // Those two name a proxy and another service, and no destination.
    failure.reason = "the redirect has no Contact";
    redirect_uris_.insert(redirect_uris_.begin(), response.redirect_uris.begin(),
                          response.redirect_uris.end());
    redirect_uris_.resize(std::min(redirect_uris_.size(), kMaxRedirectUriCount));
  }
  // A 6xx is the answer for all of the callee's addresses (RFC 3261, section 21.6).
  for (; status < 600 && !redirect_uris_.empty(); redirect_uris_.pop_front()) {
    const Status followed = FollowRedirect(redirect_uris_.front().text);
    if (followed) return redirect_uris_.pop_front();
    if (status / 100 == 3) failure.reason = "the redirect was not followed: " + followed.GetError().message;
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
  SipMessage ack = dialog.CreateAck(invite_);
  // Only the host that has asked for a digest gets one.
  if (dialog.next_hop.address.ip != next_hop_.address.ip) RemoveCredentials(ack);
  callbacks_.on_answered({dialog, std::move(response), std::move(ack)});
}

Status OutgoingInvite::FollowRedirect(std::string_view uri) {
  const Result<RedirectTarget> redirect = RedirectTarget::Parse(uri);
  if (!redirect) return redirect.GetError();
  const DialTarget& target = redirect->target;
  const Result<SipPeer> next_hop = policy_.SelectNextHop(target, endpoint_.GetTransport().GetListeners());
  if (!next_hop) return next_hop.GetError();
  if (std::ranges::count(tried_uris_, target.text) > 0)
    return Error{ErrorCode::kConflict, fmt::format("uri={:?} was tried already", target.text)};
  // The offer has SRTP keys exactly if the first hop has TLS.
  if ((next_hop_.protocol == SipProtocol::kTls && next_hop->protocol != SipProtocol::kTls) ||
      (invite_.request_uri.IsSecure() && !target.is_secure))
    return Error{ErrorCode::kPermissionDenied, fmt::format("uri={:?} is less secure", target.text)};
  SendToTarget(*redirect);
  return kOk;
}

}  // namespace ronde
