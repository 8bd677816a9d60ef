#pragma once

#include "call/state/call_record.h"

namespace ronde {

// Whether an open session does not wait.
inline bool HasAdmittedSession(const CallRecord& record) {
  return std::ranges::any_of(record.GetSessions(), [&](const auto& entry) {
    return !entry.second.timeout && record.IsAdmitted(entry.second);
  });
}

// Whether "admit all" has passed over the session while no moderator could see it. It must join again.
inline bool HasMissedAdmission(const CallSettings& settings, const SessionRecord& session) {
  return session.timeout && session.timeout->was_waiting &&
         session.timeout->sequence < settings.admission_sequence &&
         settings.GetAccess({.identity = session.identity, .has_joined_waiting = true}).is_waiting &&
         !settings.GetAccess(session.ToParticipant()).is_waiting;
}

}  // namespace ronde
