// The SIP dialogs of sessions. A dialog is committed with its join, and deleted with its session.

#include "base/hash.h"
#include "call/protocol/pin_identity.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

// Returns null unless the participant has a dialog in `term`.
const SessionRecord* FindSessionInTerm(const CallRecord& record, ParticipantId participant_id,
                                       uint32_t term) {
  const SessionRecord* session = record.FindSession(participant_id);
  return session != nullptr && session->dialog && session->dialog->term == term ? session : nullptr;
}

}  // namespace

Status Apply(Transition& transition, const UpdateDialog& command) {
  const SessionRecord* stored = FindSessionInTerm(transition.record, command.participant_id, command.term);
  if (stored == nullptr || stored->dialog->version >= command.version) return kOk;
  SessionRecord session = *stored;
  session.dialog->version = command.version;
  session.dialog->ciphertext = command.ciphertext;
  if (command.ciphertext.empty()) session.dialog.reset();
  transition.changes.sessions[command.participant_id] = std::move(session);
  return kOk;
}

Status Apply(Transition& transition, const ClaimDialog& command) {
  const SessionRecord* stored =
      FindSessionInTerm(transition.record, command.participant_id, command.previous_term);
  if (stored == nullptr) return kOk;
  SessionRecord session = *stored;
  session.dialog = {.owner = command.claimant,
                    .term = command.previous_term + 1,
                    .claim_id = command.claim_id,
                    .ciphertext = stored->dialog->ciphertext};
  transition.changes.sessions[command.participant_id] = std::move(session);
  return kOk;
}

bool AddRoomToMeeting(Transition& transition, const std::string& identity) {
  const uint64_t hash =
      ReadCallerHash(identity).value_or(static_cast<uint32_t>(ComputeHash(AsBytes(identity))));
  const uint64_t bit = uint64_t{1} << hash % 64;
  uint64_t& filter = transition.head.room_filter;
  if (transition.head.meeting_number == 0) filter = 0;
  return (std::exchange(filter, filter | bit) & bit) != 0;
}

}  // namespace ronde
