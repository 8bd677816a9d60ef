// Whether a join enters the call, waits, is forwarded or is refused. No rule visits the sessions.

#include <algorithm>

#include "base/hash.h"
#include "call/state/apply_command.h"
#include "call/state/tenant_entrant.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

// Covers a reload with a stop in the lobby.
constexpr TimeDelta kLeaverRetention = 30s;
constexpr size_t kMaxLeaverCount = 64;

// One who has left the waiting room passes the lock, and waits again.
uint64_t ComputeLeaverHash(const std::string& identity, bool was_waiting) {
  return ComputeHash(AsBytes(identity)) ^ (was_waiting ? 1 : 0);
}

bool IsRecentLeaver(const Transition& transition, const std::string& identity, bool was_waiting = false) {
  // It may have been reloading the page in a breakout when the host recalled it.
  const CallSettings& settings = transition.record.settings;
  if (const auto entry = settings.moves.find(identity); entry != settings.moves.end()) {
    const Move& move = entry->second;
    if (move.recall_time && IsBreakout(move.destination) && move.return_number < move.sequence &&
        move.sequence > GetMinSessionNumber(settings, identity) &&
        std::chrono::abs(transition.now - *move.recall_time) <= kLeaverRetention)
      return true;
  }
  const uint64_t hash = ComputeLeaverHash(identity, was_waiting);
  return std::ranges::any_of(transition.head.recent_leavers, [&](const auto& leaver) {
    return leaver.first == hash && std::chrono::abs(transition.now - leaver.second) <= kLeaverRetention;
  });
}

const Move* FindMoveToFollow(const Transition& transition, const Participant& participant) {
  const CallSettings& settings = transition.record.settings;
  const auto entry = settings.moves.find(participant.identity);
  if (entry == settings.moves.end() || settings.removals.contains(participant.identity)) return nullptr;
  // A host who dials a room expects it in this call.
  if (participant.entry_right == EntryRight::kInvited && participant.move_number == 0) return nullptr;
  const Move& move = entry->second;
  // A breakout cannot undo a recall for those who were on their way to it.
  const bool is_recall = move.recall_time && !IsBreakout(move.destination) && participant.move_number != 0;
  if ((move.has_returned && !is_recall) || move.expiry_time <= transition.now ||
      move.sequence <= participant.move_number)
    return nullptr;
  // A move does not revive a session from before an end or a removal.
  const uint64_t min_session_number = GetMinSessionNumber(settings, participant.identity);
  if (participant.IsFollower() && participant.move_number < min_session_number &&
      min_session_number < move.sequence)
    return nullptr;
  // An end refuses the call's own tokens. It does not break the path of a participant who passes through.
  const bool has_ended = settings.end_time || move.sequence < settings.min_session_number;
  return has_ended && participant.move_number == 0 ? nullptr : &move;
}

// A resume token follows the moves of its session, unless that session has ended in this call since.
Status CheckFollower(const CallRecord& record, const Participant& participant) {
  const SessionRecord* session = record.FindSession(participant.identity);
  if (!participant.IsFollower() || session == nullptr) return kOk;
  const auto get_permissions = [&](Permissions permissions) {
    return record.settings.GetAccess({.identity = participant.identity, .permissions = permissions})
        .permissions;
  };
  // A path from before a withdrawal can lead here without passing the call that has stored it.
  const bool has_outdated_rights =
      participant.move_number < session->move_number &&
      !(get_permissions(participant.permissions) - get_permissions(session->permissions)).IsEmpty();
  if (participant.move_number > session->closed_move_number && !has_outdated_rights) return kOk;
  return Error{ErrorCode::kConflict, "the resume token's participant has left the call, or was replaced"};
}

}  // namespace

uint64_t GetMinSessionNumber(const CallSettings& settings, const std::string& identity) {
  const auto readmission = settings.min_session_numbers.find(identity);
  return std::max(settings.min_session_number,
                  readmission != settings.min_session_numbers.end() ? readmission->second : 0);
}

Result<bool> DecideEntry(Transition& transition, const JoinCall& command) {
  const CallRecord& record = transition.record;
  const CallSettings& settings = record.settings;
  const Participant& participant = command.participant;
  CommandResult& result = transition.changes.result;
  const auto refuse = [&](DepartureReason reason) {
    result.eviction = reason;
    return false;
  };
  const ParticipantAccess access =
      settings.GetAccess({.identity = participant.identity, .permissions = participant.permissions});
  if (const Status status = CheckFollower(record, participant); !status) return status.GetError();
  if (const Move* move = FindMoveToFollow(transition, participant)) {
    result.forwarding = settings.CreateForwarding(*move, participant);
    return refuse(DepartureReason::kMoved);
  }
  if (const auto reason = settings.FindEviction({.id = participant.id, .identity = participant.identity}))
    return refuse(*reason);
  const bool is_moved = participant.move_number != 0;
  if (is_moved && participant.move_number < settings.min_session_number)
    return refuse(DepartureReason::kCallEnded);
  if (is_moved && participant.IsFollower() &&
      participant.move_number < GetMinSessionNumber(settings, participant.identity))
    return refuse(DepartureReason::kRemoved);
  // A room that is moved has dialled before, and so stays like one that is in the call.
  if (!is_moved && IsPinRemoved(transition.record, command.credentials))
    return refuse(DepartureReason::kRemoved);
  // A source that only a host has forbidden is dropped like a muted one, since the client could not know.
  if (!(command.required_permissions - participant.permissions - access.permissions).IsEmpty()) {
    return Error{
        ErrorCode::kPermissionDenied,
        R"(an enabled source needs a permission that the join token lacks, as with "can_publish": false)"};
  }
  if (transition.ExceedsTenantLimit(GetTenantEntrant(participant)))
    return refuse(DepartureReason::kTenantFull);
  const auto get_waiting = [&](bool is_waiting) {
    return settings.GetAccess({.identity = participant.identity, .has_joined_waiting = is_waiting})
        .is_waiting;
  };
  const auto move = is_moved ? settings.moves.find(participant.identity) : settings.moves.end();
  const bool is_repeated_return =
      move != settings.moves.end() && participant.move_number <= move->second.return_number;
  const bool is_invited = participant.entry_right == EntryRight::kInvited;
  if (is_invited && !is_repeated_return) return access.is_waiting;
  // Its destination has refused it, so it continues as it was.
  if (!is_invited && move != settings.moves.end() && !is_repeated_return && move->second.was_waiting)
    return get_waiting(*move->second.was_waiting);
  if (access.Allows(Permission::kModerator)) return false;

  const EntryPolicy& policy = settings.entry_policy;
  const SessionRecord* predecessor = record.FindSession(participant.identity);
  const bool is_present = predecessor != nullptr && !predecessor->timeout;
  const bool is_recent_leaver = IsRecentLeaver(transition, participant.identity);
  const bool is_new = !is_present && !is_recent_leaver &&
                      !IsRecentLeaver(transition, participant.identity, /*was_waiting=*/true);
  if (policy.is_locked && is_new) return refuse(DepartureReason::kLocked);
  if (policy.max_participant_count != 0 && is_new &&
      record.GetOpenSessionCount() >= policy.max_participant_count)
    return refuse(DepartureReason::kFull);
  const bool was_admitted =
      is_present ? !settings.GetAccess(predecessor->ToParticipant()).is_waiting : is_recent_leaver;
  return get_waiting(policy.has_waiting_room && !was_admitted &&
                     participant.entry_right != EntryRight::kMember);
}

EntryForecast ForecastEntry(const CallRecord& record, const Participant& participant, WallTime now) {
  Transition transition{record, now};
  const Result<bool> is_waiting = DecideEntry(transition, {.participant = participant});
  const CommandResult& result = transition.changes.result;
  return {!is_waiting || *is_waiting, result.eviction, result.forwarding};
}

void RecordReturn(Transition& transition, const Participant& participant) {
  const CallSettings& previous = transition.record.settings;
  const auto entry = previous.moves.find(participant.identity);
  const bool ends_move =
      entry != previous.moves.end() &&
      (!entry->second.has_returned || participant.move_number > entry->second.return_number);
  const auto access = previous.overrides.find(participant.identity);
  const bool ends_visit = access != previous.overrides.end() &&
                          access->second.IsLaterVisit(participant.move_number) &&
                          !access->second.main_update->mask.IsEmpty();
  if (!ends_move && !ends_visit) return;
  CallSettings settings = transition.CopySettings();
  if (ends_visit) settings.overrides.at(participant.identity).BeginVisit(participant.move_number);
  if (!ends_move) return StoreSettings(transition, std::move(settings));
  Move& move = settings.moves.at(participant.identity);
  // After a refusal by its destination, it must also wait in later sessions. The move has cleared the
  // override.
  if (participant.entry_right != EntryRight::kInvited && participant.move_number > move.return_number &&
      move.was_waiting.value_or(false)) {
    std::optional<bool>& is_waiting = settings.overrides[participant.identity].is_waiting;
    is_waiting = is_waiting.value_or(true);
  }
  move.has_returned = true;
  move.return_number = std::max(move.return_number, participant.move_number);
  StoreSettings(transition, std::move(settings));
}

void RecordLeaver(Transition& transition, const SessionRecord& session) {
  const CallSettings& settings = transition.record.settings;
  auto& leavers = transition.head.recent_leavers;
  std::erase_if(leavers,
                [&](const auto& leaver) { return leaver.second + kLeaverRetention < transition.now; });
  if (settings.entry_policy == EntryPolicy() || session.timeout) return;
  const bool is_waiting = settings.GetAccess(session.ToParticipant()).is_waiting;
  // Guests who only wait do not displace those who were in the call.
  if (is_waiting && leavers.size() >= kMaxLeaverCount / 2) return;
  if (leavers.size() == kMaxLeaverCount) leavers.erase(leavers.begin());
  leavers.emplace_back(ComputeLeaverHash(session.identity, is_waiting), transition.now);
}

}  // namespace ronde
