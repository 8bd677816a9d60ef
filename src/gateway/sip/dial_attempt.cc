#include "gateway/sip/dial_attempt.h"

#include <fmt/format.h>

#include "base/serialization.h"
#include "gateway/sip/room_responses.h"

namespace ronde {
namespace {

// A proxy and a server each ask, and may each renew a nonce.
constexpr int kMaxChallengeCount = 4;

struct ChallengedRequest {
  SipMessage request;
  SipPeer next_hop;
  std::function<void(const SipMessage&)> on_response;
  std::function<void(SipMessage&)> edit_repetition;
  DigestClient digest_client;
  int challenge_count = 0;
};

// NOLINTNEXTLINE(misc-no-recursion): each response runs from a task of its own.
void SendChallengedRequest(SipEndpoint& endpoint, const ChallengedRequest& sent) {
  endpoint.SendRequest(sent.request, sent.next_hop,
                       [&endpoint, next = sent](const SipMessage& response) mutable {
                         if ((response.status != 401 && response.status != 407) ||
                             ++next.challenge_count > kMaxChallengeCount ||
                             !next.digest_client.AddChallenge(response, next.next_hop.address))
                           return next.on_response(response);
                         ++next.request.sequence_number;
                         next.digest_client.AuthorizeRequest(next.request);
                         if (next.edit_repetition) next.edit_repetition(next.request);
                         SendChallengedRequest(endpoint, next);
                       });
}

}  // namespace

DialAttempt::DialAttempt(const RoomContext& context, Options options,
                         std::function<void(std::optional<OutgoingInvite::Answer>)> on_finished)
    : context_(context),
      options_(std::move(options)),
      on_finished_(std::move(on_finished)),
      ring_timer_(context.scheduler, [this] { HandleTimeout(); }) {
  ring_timer_.StartAfter(options_.ring_timeout);
}

void DialAttempt::SendInvite(std::string offer, std::vector<std::pair<std::string, std::string>> headers,
                             const SipDialog& dialog) {
  // The controller may have declared the outcome unknown, upon which an application may dial again.
  if (!context_.membership.HasLease())
    return Stop(DialState::kFailed, "the node is cut off from the cluster");
  SipMessage invite{.method = "INVITE",
                    .from = dialog.local,
                    .call_id = dialog.call_id,
                    .extra_headers = std::move(headers)};
  // It ends the ringing also if no node is left to cancel it (RFC 3261, section 13.3.1).
  invite.AddHeader("Expires", fmt::to_string(options_.ring_timeout / 1s + 1));
  invite.SetBody(kSdpContentType, std::move(offer));
  invite_.emplace(context_.endpoint, context_.network.dial_policy, std::move(invite),
                  FormatContactUser(context_.membership.GetSelf().identity.incarnation),
                  OutgoingInvite::Callbacks{.on_provisional_response = std::bind_front(
                                                &DialAttempt::HandleProvisionalResponse, this),
                                            .on_answered =
                                                [this](OutgoingInvite::Answer answer) {
                                                  ring_timer_.Stop();
                                                  on_finished_(std::move(answer));
                                                },
                                            .on_failed = std::bind_front(&DialAttempt::HandleFailure, this),
                                            .may_send = [this] { return context_.membership.HasLease(); }});
  context_.counters.Increment("sip_dials");
  invite_->Start(options_.target);
}

void DialAttempt::HandleProvisionalResponse(int status, const SipCancellation& cancellation) {
  has_response_ = true;
  // A telephone network sends 183, and plays the ringback tone itself.
  has_rung_ |= status == 180 || status == 183;
  if (!is_stopped_) {
    options_.report_progress({.state = has_rung_ ? DialState::kRinging : DialState::kDialling,
                              .cancellation = Serialize(cancellation)});
  }
}

void DialAttempt::HandleFailure(const OutgoingInvite::Failure& failure) {
  const int status = failure.status;
  DialState state = DialState::kFailed;
  if (status == 486 || status == 600) state = DialState::kBusy;
  if (status == 603) state = DialState::kDeclined;
  if (has_rung_ && (status == 408 || status == 480 || status == 487)) state = DialState::kNoAnswer;
  Stop(state, failure.reason, status);
  on_finished_(std::nullopt);
}

void DialAttempt::HandleTimeout() {
  const int64_t seconds = options_.ring_timeout / 1s;
  if (has_rung_) return Stop(DialState::kNoAnswer, fmt::format("nobody answered within {} s", seconds));
  Stop(DialState::kFailed, has_response_ ? fmt::format("the destination did not ring within {} s", seconds)
                                         : "the destination or the proxy did not respond");
}

void DialAttempt::Stop(DialState state, std::string_view reason, int sip_status) {
  if (std::exchange(is_stopped_, true)) return;
  ring_timer_.Stop();
  options_.report_progress({state, sip_status, std::string(reason)});
  invite_ ? invite_->Cancel() : on_finished_(std::nullopt);
}

void SendRequestWithDigest(const RoomContext& context, SipMessage request, const SipPeer& next_hop,
                           std::function<void(const SipMessage&)> on_response,
                           std::function<void(SipMessage&)> edit_repetition) {
  SendChallengedRequest(context.endpoint,
                        {std::move(request), next_hop, std::move(on_response), std::move(edit_repetition),
                         DigestClient(context.network.dial_policy)});
}

}  // namespace ronde
