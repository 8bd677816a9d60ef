#include "call/state/call_record.h"

#include "call/protocol/pin_identity.h"

namespace ronde {

const SessionRecord* CallRecord::FindSession(ParticipantId participant_id) const {
  const auto entry = sessions_.find(participant_id);
  return entry != sessions_.end() ? &entry->second : nullptr;
}

const SessionRecord* CallRecord::FindSession(const std::string& identity) const {
  const auto entry = participant_ids_by_identity_.find(identity);
  return entry != participant_ids_by_identity_.end() ? FindSession(entry->second) : nullptr;
}

const SessionRecord* CallRecord::FindRoom(const std::string& identity,
                                          const std::function<bool(const SessionRecord&)>& predicate) const {
  const auto is_match = [&](const SessionRecord& session) {
    return session.dialog && IsSameCaller(session.identity, identity) && predicate(session);
  };
  if (!ParsePinIdentity(identity)) {
    const SessionRecord* session = FindSession(identity);
    return session != nullptr && is_match(*session) ? session : nullptr;
  }
  for (const auto& [participant_id, session] : sessions_) {
    if (is_match(session)) return &session;
  }
  return nullptr;
}

void CallRecord::SetSession(ParticipantId participant_id, const std::optional<SessionRecord>& session) {
  if (const auto previous = sessions_.extract(participant_id)) {
    if (!previous.mapped().timeout) --open_session_count_;
    // The successor of a replaced session may have been set first.
    const auto entry = participant_ids_by_identity_.find(previous.mapped().identity);
    if (entry != participant_ids_by_identity_.end() && entry->second == participant_id)
      participant_ids_by_identity_.erase(entry);
  }
  if (!session) return;
  sessions_.emplace(participant_id, *session);
  participant_ids_by_identity_[session->identity] = participant_id;
  if (!session->timeout) ++open_session_count_;
}

}  // namespace ronde
