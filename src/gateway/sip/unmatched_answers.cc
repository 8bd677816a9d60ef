#include "gateway/sip/unmatched_answers.h"

#include "call/controller/command_client.h"
#include "gateway/sip/dial_attempt.h"
#include "gateway/sip/room_record.h"
#include "gateway/sip/room_responses.h"

namespace ronde {
namespace {

constexpr std::string_view kCause = "the node that dialled has failed";

}  // namespace

UnmatchedAnswers::UnmatchedAnswers(const RoomContext& context, const ControllerContext& controller_context,
                                   SentDials& sent_dials)
    : context_(context),
      controller_context_(controller_context),
      sent_dials_(sent_dials),
      start_timer_(context.scheduler, [this] {
        for (auto& [sip_call_id, dial] : sent_dials_) {
          const auto answer = std::exchange(dial.answer, std::nullopt);
          if (answer && dial.expiry_time > context_.scheduler.GetNow())
            HandleAnswer(answer->first, answer->second);
        }
      }) {
  start_timer_.StartAfter({});
}

void UnmatchedAnswers::RecordAnswer(const SipMessage& response, const SipPeer& peer) {
  if (const auto dial = sent_dials_.find(response.call_id); dial != sent_dials_.end())
    dial->second.answer = {response, peer};
}

void UnmatchedAnswers::AddDial(const std::string& sip_call_id, const CallId& call_id, ParticipantId id,
                               TimeDelta ring_timeout) {
  const Timestamp now = context_.scheduler.GetNow();
  std::erase_if(sent_dials_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  sent_dials_[sip_call_id] = {call_id, id, now + ring_timeout + 2 * kSipTransactionTimeout};
}

// After an error, the next retransmission of the answer repeats the command.
void UnmatchedAnswers::HandleAnswer(const SipMessage& response, const SipPeer& peer) {
  const auto dial = sent_dials_.find(response.call_id);
  if (dial == sent_dials_.end() || !checked_call_ids_.insert(response.call_id).second) return;
  const UpdateDial end{dial->second.id, {.state = DialState::kUnknown, .reason = std::string(kCause)}};
  tasks_.AddTask(ExecuteCommand(controller_context_, dial->second.call_id, end),
                 [this, response, peer](const Result<CommandResponse>& result) {
                   checked_call_ids_.erase(response.call_id);
                   if (result && (!result->dial || result->dial->progress.state != DialState::kAnswered))
                     HangUp(response, peer);
                 });
}

void UnmatchedAnswers::HangUp(const SipMessage& response, const SipPeer& peer) {
  const SipMessage invite{.request_uri = {response.to.uri},
                          .from = response.from,
                          .to = response.to,
                          .call_id = response.call_id,
                          .sequence_number = response.sequence_number};
  SipDialog dialog = SipDialog::CreateForCaller(invite, response, peer);
  context_.counters.Increment("sip_unmatched_answers");
  context_.endpoint.SendAck(dialog.CreateAck(invite), dialog.next_hop);
  // The callee may have refused another node's BYE, and would take that number for a retransmission.
  dialog.local_sequence_number += kSequenceNumbersPerTerm;
  SendRequestWithDigest(context_, CreateBye(dialog, kCause), dialog.next_hop, [](const SipMessage&) {});
}

}  // namespace ronde
