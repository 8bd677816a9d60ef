// The part of RoomSession that calls a room.

#include "gateway/sip/room_responses.h"
#include "gateway/sip/room_session.h"

namespace ronde {

void RoomSession::Dial(DialAttempt::Options options,
                       std::function<void(const OutgoingInvite::Answer&)> on_answered) {
  state_ = State::kDialling;
  media_.DeferCall();
  dial_.emplace(context_, std::move(options),
                [this, on_answered = std::move(on_answered)](std::optional<OutgoingInvite::Answer> answer) {
                  if (!answer) return EndSession("the room did not answer");
                  on_answered(*answer);
                  HandleDialAnswer(*answer);
                });
  WaitForPorts(context_.port_pool.ReservePorts(media_.CountPortPairs()));
}

void RoomSession::SendFirstInvite() {
  if (const Status status = media_.Initialize(); !status) return HangUp(status.GetError().message);
  SipMessage headers;
  AddSessionHeaders(headers);
  dial_->SendInvite(media_.CreateFullOffer(), std::move(headers.extra_headers), record_.dialog);
}

// A 481 or a timeout would end the early dialog (RFC 3261, section 12.2.1.2). Each fork has one, and none has
// state here: the 2xx repeats its Contact and its answer.
void RoomSession::HandleEarlyRequest(const SipMessage& request, const SipPeer& peer) {
  const std::string& method = request.method;
  if (method == "ACK") return;
  SipMessage response = CreateSipResponse(request, 200);
  if (method == "INVITE" || (method == "UPDATE" && request.HasSdp())) {
    // RFC 3311, section 5.2. Without reliable provisional responses, only the 2xx completes that offer.
    response = CreateRefusal(request, 491, "the offer of the first INVITE is pending");
  } else if (method == "UPDATE") {
    AddSessionHeaders(response);
  } else if (method == "BYE") {
    response = CreateRefusal(request, 481, "the dialog is not confirmed");
  } else if (method != "INFO" && method != "OPTIONS") {
    response = CreateRefusal(request, 405, "the method is not supported");
  }
  context_.endpoint.SendStatelessResponse(response, peer);
}

void RoomSession::HandleDialAnswer(const OutgoingInvite::Answer& answer) {
  record_.dialog = answer.dialog;
  record_.unsent_ack = answer.ack;
  answer_branch_ = answer.response.branch;
  state_ = State::kEstablished;
  RestartSessionTimer();
  const SipMessage& response = answer.response;
  media_.AddPeerAddresses({SocketAddress{record_.dialog.next_hop.address.ip}});
  const Status status = dial_->IsStopped()  ? Error{ErrorCode::kConflict, "the call was cancelled"}
                        : response.HasSdp() ? media_.ApplyDescription(response.body, SdpRole::kAnswer)
                                            : Error{ErrorCode::kInvalidArgument, "the answer has no SDP"};
  // No standby knows of the dialog, so this does not wait for the lease.
  if (!status) {
    SendBye(status.GetError().message);
    return EndSession(status.GetError().message);
  }
  if (const std::optional<SessionExpires>& expires = response.session_expires)
    record_.session_timer = {std::max(expires->seconds, kMinSessionSeconds) * 1s,
                             expires->refresher != "uas"};
  record_.admission.participant.join_time = context_.scheduler.GetWallTime();
  Establish();
  CommitJoin();
}

void RoomSession::SendAnswerAck() {
  if (record_.unsent_ack)
    context_.endpoint.SendAck(*record_.unsent_ack, record_.dialog.next_hop, answer_branch_);
}

// The callback uses the session only if it still exists: a BYE outlives it.
void RoomSession::SendAuthorizedRequest(SipMessage request,
                                        std::function<void(const SipMessage&)> on_response) {
  const SipPeer& next_hop = record_.dialog.next_hop;
  if (record_.AnswersChallenges()) {
    return SendRequestWithDigest(context_, std::move(request), next_hop, std::move(on_response),
                                 guard_.Bind([this](SipMessage& repetition) {
                                   repetition.sequence_number = ++record_.dialog.local_sequence_number;
                                 }));
  }
  context_.endpoint.SendRequest(std::move(request), next_hop, std::move(on_response));
}

void RoomSession::StopDial(std::string_view cause) {
  if (state_ == State::kDialling) dial_->Stop(DialState::kFailed, cause);
}

}  // namespace ronde
