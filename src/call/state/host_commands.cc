// Permissions, admissions, the entry policy and moves.

#include <fmt/format.h>

#include <algorithm>

#include "call/state/apply_command.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

// Outlasts every resume token. A later join with a token of the call enters that call.
constexpr TimeDelta kMoveLifetime = 3h;
// A main call still reaches an identity that stays in a breakout for this much longer.
constexpr TimeDelta kBreakoutMoveRetention = 21h;
// About the encoded sizes of the entries without their strings.
constexpr size_t kOverrideOverhead = 24;
constexpr size_t kMoveOverhead = 72;

// Lets the waiting room decide again, and erases an override that says nothing else.
auto ClearWaitingFlag(CallSettings& settings, std::map<std::string, AccessOverride>::iterator entry) {
  if (entry->second.is_waiting.value_or(false)) entry->second.is_waiting.reset();
  return entry->second == AccessOverride() ? settings.overrides.erase(entry) : std::next(entry);
}

size_t GetHostControlSize(const CallSettings& settings) {
  size_t size = 0;
  for (const auto& [identity, entry] : settings.overrides)
    size += kOverrideOverhead + identity.size() + (entry.metadata ? entry.metadata->size() : 0);
  for (const auto& [call_id, expiry_time] : settings.breakout_expiry_times)
    size += kOverrideOverhead + call_id.size();
  for (const auto& [identity, move] : settings.moves)
    size += kMoveOverhead + identity.size() + move.destination.size();
  return size;
}

// A new move would replace the only record of the identity's path, and a late end would close its session.
Status CheckPendingMoves(const Transition& transition, const std::string& identity, const CallId& destination,
                         const CallSettings& settings) {
  if (!transition.head.has_pending_moves) return kOk;
  for (const auto& [moved_identity, move] : settings.moves) {
    const bool is_ending = move.destination == destination && move.sequence < settings.min_session_number;
    if (move.pending_sequence != 0 && (moved_identity == identity || is_ending)) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("call_id={} has not confirmed a change of identity={:?} yet", move.destination,
                               moved_identity)};
    }
  }
  return kOk;
}

}  // namespace

Status CheckModerator(const CallRecord& record, ParticipantId moderator_id) {
  const SessionRecord* session = record.FindSession(moderator_id);
  if (session != nullptr && !record.settings.FindEviction(session->ToParticipant()) &&
      record.settings.GetAccess(session->ToParticipant()).Allows(Permission::kModerator))
    return kOk;
  return Error{ErrorCode::kPermissionDenied,
               fmt::format("participant_id={} is not a moderator of the call", ToInteger(moderator_id))};
}

void AdmitAll(Transition& transition, CallSettings& settings) {
  settings.admission_sequence = transition.TakeSequence();
  for (auto entry = settings.overrides.begin(); entry != settings.overrides.end();) {
    // No moderator sees an identity without an open session.
    const SessionRecord* session = transition.record.FindSession(entry->first);
    entry = session != nullptr && !session->timeout ? ClearWaitingFlag(settings, entry) : std::next(entry);
  }
  transition.AddEvent(CallEventType::kCallAdmitted);
}

void UpdateEntryPolicy(Transition& transition, const EntryPolicyChange& change, CallSettings& settings) {
  const EntryPolicy previous = settings.entry_policy;
  settings.entry_policy = {change.has_waiting_room.value_or(previous.has_waiting_room),
                           change.is_locked.value_or(previous.is_locked),
                           change.max_participant_count.value_or(previous.max_participant_count)};
  if (settings.entry_policy == previous) return;
  transition.AddEvent(CallEventType::kCallUpdated).entry_policy = settings.entry_policy;
  if (previous.has_waiting_room && !settings.entry_policy.has_waiting_room) AdmitAll(transition, settings);
}

void UpdateParticipant(Transition& transition, const std::string& identity, const AccessOverride& change,
                       CallSettings& settings) {
  AccessOverride& entry = settings.overrides[identity];
  entry.permissions.AppendChange(change.permissions);
  if (entry.main_update)
    entry.main_update->mask = entry.main_update->mask - change.permissions.added - change.permissions.removed;
  if (change.permissions.added.Contains(Permission::kModerator)) entry.is_waiting = false;
  if (change.is_waiting) entry.is_waiting = change.is_waiting;
  if (change.metadata) entry.metadata = change.metadata->empty() ? std::nullopt : change.metadata;
  if (entry == AccessOverride()) settings.overrides.erase(identity);
  AddAccessEvent(transition, identity, settings);
}

void AddAccessEvent(Transition& transition, const std::string& identity, const CallSettings& settings) {
  const SessionRecord* session = transition.record.FindSession(identity);
  if (session == nullptr || session->timeout) return;
  const ParticipantAccess previous = transition.record.settings.GetAccess(session->ToParticipant());
  const ParticipantAccess access = settings.GetAccess(session->ToParticipant());
  if (access == previous) return;
  const bool is_admission = previous.is_waiting && !access.is_waiting;
  AddSessionEvent(transition,
                  is_admission ? CallEventType::kParticipantAdmitted : CallEventType::kParticipantUpdated,
                  *session)
      .access = access;
}

Status MoveParticipants(Transition& transition, const ChangeSettings& command, CallSettings& settings) {
  RONDE_CHECK(command.destinations.size() <= kMaxMovesPerCommand);
  for (const auto& [identity, destination] : command.destinations) {
    if (destination.empty()) {
      if (const auto move = settings.moves.find(identity); move != settings.moves.end())
        move->second.has_returned = true;
      continue;
    }
    if (settings.removals.contains(identity))
      return Error{ErrorCode::kConflict, fmt::format("identity={:?} was removed from the call", identity)};
    if (const Status status = CheckPendingMoves(transition, identity, destination, settings); !status)
      return status;
    Move& move = settings.moves[identity];
    // It has not arrived yet, as when it is offline.
    if (const auto number = command.return_numbers.find(identity);
        number != command.return_numbers.end() && move.sequence != 0 && number->second >= move.sequence)
      move.has_returned = true;
    if (!move.has_returned && move.expiry_time > transition.now &&
        move.sequence > settings.min_session_number) {
      if (move.destination == destination) continue;
      return Error{ErrorCode::kConflict,
                   fmt::format("identity={:?} was moved to call_id={}: move it from there", identity,
                               move.destination)};
    }
    StoreMove(transition, identity, destination, command.destination_sequences.at(destination), settings);
    const SessionRecord* session = transition.record.FindSession(identity);
    move.is_visitor =
        IsBreakout(command.call_id) && (session == nullptr || session->timeout || session->move_number != 0);
    if (IsBreakoutOf(destination, command.call_id)) RecordBreakout(transition, destination, move, settings);
  }
  return kOk;
}

void StoreMove(Transition& transition, const std::string& identity, const CallId& destination,
               uint64_t number, CallSettings& settings) {
  Move& move = settings.moves[identity];
  const SessionRecord* session = transition.record.FindSession(identity);
  // A client may have missed several moves, and still have the resume token of its first session.
  const bool continues_path = move.has_returned && move.sequence > GetMinSessionNumber(settings, identity) &&
                              (session == nullptr || session->move_number > session->closed_move_number);
  if (session != nullptr && session->IsTombstone()) session = nullptr;
  move.number = std::max<uint64_t>(number, 1);
  move.sequence = transition.TakeSequence();
  if (!continues_path) move.first_session_number = session != nullptr ? session->number : move.sequence;
  move.destination = destination;
  move.expiry_time = transition.now + kMoveLifetime;
  move.has_returned = false;
  move.permissions = {};
  move.recall_time.reset();
  move.is_visitor = false;
  if (session != nullptr)
    move.credentials =
        session->credentials.pin_hashes.empty() ? std::nullopt : std::optional(session->credentials);
  const bool is_waiting =
      settings.GetAccess(session != nullptr ? session->ToParticipant() : Participant{.identity = identity})
          .is_waiting;
  move.was_waiting = session != nullptr || is_waiting ? std::optional(is_waiting) : std::nullopt;
  if (const auto entry = settings.overrides.find(identity); entry != settings.overrides.end())
    ClearWaitingFlag(settings, entry);
  if (session != nullptr) CloseMovedSession(transition, *session, destination);
}

void EndHostControls(CallSettings& settings) {
  for (const auto& [identity, entry] : std::exchange(settings.overrides, {})) {
    if (const auto move = settings.moves.find(identity); move != settings.moves.end())
      move->second.permissions.AppendChange(move->second.SelectCarriedChange(entry, entry.permissions));
  }
  settings.entry_policy.is_locked = false;
}

Status LimitHostControls(const Transition& transition, CallSettings& settings) {
  std::erase_if(settings.moves, [&](const auto& entry) {
    const Move& move = entry.second;
    const bool is_retained = move.IsOutstanding() && IsBreakout(move.destination);
    return move.expiry_time + (is_retained ? kBreakoutMoveRetention : 0s) <= transition.now;
  });
  std::erase_if(settings.breakout_expiry_times,
                [&](const auto& entry) { return entry.second <= transition.now; });
  const size_t size = GetHostControlSize(settings);
  // Returns from a move add overrides, which cannot be refused.
  if (size <= kMaxHostControlSize || size <= GetHostControlSize(transition.record.settings)) return kOk;
  return Error{ErrorCode::kResourceExhausted,
               fmt::format("the call's permissions, admissions, metadata and moves would take {} bytes, and "
                           "the limit is {}",
                           size, kMaxHostControlSize)};
}

}  // namespace ronde
