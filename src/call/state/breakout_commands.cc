// Carries a main call's removals, permissions and end to its breakouts. The commit in the main call marks a
// move as pending, each breakout on the identity's path commits a BreakoutUpdate, and the main call then
// commits the confirmation.

#include "call/state/breakout_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "call/state/transition.h"

namespace ronde {
namespace {

using enum SettingsAction;

// As long as a move to the breakout is kept.
constexpr TimeDelta kBreakoutRetention = 24h;

uint64_t GetFilterBit(const CallId& breakout_id) {
  return uint64_t{1} << ComputeHash(AsBytes(breakout_id)) % 64;
}

bool IsRestriction(const ChangeSettings& command) {
  if (command.action != kUpdateParticipant) return command.action == kRemove;
  return !SelectRestrictions(command.access.permissions).IsEmpty() || command.access.is_waiting == true;
}

bool IsGrant(const ChangeSettings& command) {
  if (command.action != kUpdateParticipant) return command.action == kReadmit;
  return SelectRestrictions(command.access.permissions) != command.access.permissions ||
         command.access.is_waiting == false;
}

void MarkPending(Transition& transition, Move& move, bool is_recall) {
  // The number before it is that of the updates for the identity's other breakouts.
  transition.TakeSequence();
  move.pending_sequence = transition.TakeSequence();
  transition.head.has_pending_moves = true;
  if (!is_recall) return;
  move.has_returned = true;
  move.recall_time = move.recall_time.value_or(transition.now);
}

BreakoutUpdate CreateUpdate(const CallSettings& settings, const std::string& identity, const Move& move) {
  const auto entry = settings.overrides.find(identity);
  const auto readmission = settings.min_session_numbers.find(identity);
  const bool has_ended = move.sequence < settings.min_session_number;
  // A repeat after the confirmation could reach a breakout of the next meeting.
  const bool is_ending = has_ended && move.return_number < settings.min_session_number;
  return {.identity = identity,
          .breakout_id = move.destination,
          .move_number = move.number,
          .move_sequence = move.sequence,
          .sequence = move.pending_sequence,
          .permissions = entry != settings.overrides.end() ? entry->second.permissions : PermissionChange(),
          .is_recall = move.recall_time && !has_ended,
          .is_readmission = readmission != settings.min_session_numbers.end() &&
                            readmission->second > move.sequence && !settings.removals.contains(identity),
          .end_sequence = is_ending ? settings.min_session_number : 0};
}

// Returns the move with which the identity has left the breakout since the move of `update`, or null.
const Move* FindLaterMove(const CallSettings& settings, const BreakoutUpdate& update) {
  const auto entry = settings.moves.find(update.identity);
  if (update.is_last || entry == settings.moves.end() || entry->second.sequence <= update.move_number)
    return nullptr;
  // The main call forwards this follower again, since its own move is the later one.
  const bool is_earlier_return = entry->second.destination == GetMainCallId(update.breakout_id) &&
                                 entry->second.number < update.move_sequence;
  return is_earlier_return ? nullptr : &entry->second;
}

// The breakout stays open, or ended, as it was: the main call's next meeting uses it again.
void EndBreakoutMeeting(Transition& transition, uint64_t end_sequence, CallSettings& settings) {
  if (std::exchange(settings.main_end_sequence, end_sequence) == end_sequence) return;
  const auto times = std::pair(settings.creation_time, settings.end_time);
  EndCall(transition, settings);
  std::tie(settings.creation_time, settings.end_time) = times;
}

void ApplyUpdate(Transition& transition, const BreakoutUpdate& update, CallSettings& settings) {
  AccessOverride& entry = settings.overrides[update.identity];
  if (entry.main_update && !entry.IsLaterVisit(update.move_number) &&
      update.sequence + (update.is_last ? 1 : 0) <= entry.main_update->sequence)
    return;
  // The identity may not have arrived yet.
  entry.BeginVisit(update.move_number);
  entry.permissions.AppendChange(update.permissions);
  const Permissions mask = entry.main_update.value_or(MainCallUpdate()).mask;
  entry.main_update = {mask | update.permissions.added | update.permissions.removed, update.sequence,
                       transition.TakeSequence()};
  if (!update.is_recall) AddAccessEvent(transition, update.identity, settings);
  if (update.is_readmission) {
    settings.removals.erase(update.identity);
    settings.min_session_numbers[update.identity] = transition.TakeSequence();
  }

  const Move* later_move = FindLaterMove(settings, update);
  const bool has_left = later_move != nullptr && !later_move->has_returned;
  if (!update.is_recall || update.end_sequence != 0 || has_left) return;
  // A follower on its way is forwarded as well.
  if (const auto move = settings.moves.find(update.identity); move != settings.moves.end())
    move->second.has_returned = true;
  StoreMove(transition, update.identity, CallId(GetMainCallId(update.breakout_id)), update.move_sequence,
            settings);
  Move& recall = settings.moves.at(update.identity);
  recall.recall_time = transition.now;
  recall.is_visitor = true;
}

}  // namespace

PermissionChange SelectRestrictions(const PermissionChange& change) {
  const Permissions hidden{Permission::kHidden};
  return {.added = change.added - (change.added - hidden), .removed = change.removed - hidden};
}

Result<std::optional<ChangeSettings>> FilterRelayedChange(const CallRecord& record, ChangeSettings command) {
  const CallSettings& settings = record.settings;
  const auto move = settings.moves.find(command.identity);
  if (move == settings.moves.end() || !IsBreakoutOf(move->second.destination, command.call_id) ||
      (command.action == kUpdateParticipant && move->second.sequence < settings.min_session_number))
    return std::optional<ChangeSettings>();
  // A grant for an identity that has returned prepares its next visit, and applies only there.
  if (!move->second.IsOutstanding())
    command.access.permissions = SelectRestrictions(command.access.permissions);
  command.access.metadata.reset();
  command.is_relayed = false;
  if (!command.moderator_identity.empty()) {
    // A breakout's moderator has no power over those who were back in the main call.
    if (IsRestriction(command) && !move->second.IsOutstanding() && !command.was_in_breakout)
      return std::optional<ChangeSettings>();
    // The breakout has its own moderators, and may have authorized one before this call has demoted it. Their
    // grants stay in the breakout.
    const Participant moderator{.identity = command.moderator_identity,
                                .permissions = {Permission::kModerator}};
    if (settings.removals.contains(moderator.identity) ||
        !settings.GetAccess(moderator).Allows(Permission::kModerator)) {
      command.access.permissions = SelectRestrictions(command.access.permissions);
      if (IsGrant(command) && !command.was_in_breakout) {
        return Error{ErrorCode::kPermissionDenied,
                     fmt::format("identity={:?} is not a moderator of the main call", moderator.identity)};
      }
      if (command.access.is_waiting == false) command.access.is_waiting.reset();
    }
  }
  if (!IsRestriction(command) && !IsGrant(command)) return std::optional<ChangeSettings>();
  return std::optional(std::move(command));
}

void RecordBreakout(const Transition& transition, const CallId& breakout_id, Move& move,
                    CallSettings& settings) {
  settings.breakout_expiry_times[breakout_id] = transition.now + kBreakoutRetention;
  move.breakout_filter |= GetFilterBit(breakout_id);
}

void MarkPendingMoves(Transition& transition, const ChangeSettings& command, CallSettings& settings) {
  const auto find_move = [&](const std::string& identity) -> Move* {
    const auto entry = settings.moves.find(identity);
    const bool is_own =
        entry != settings.moves.end() && IsBreakoutOf(entry->second.destination, command.call_id);
    return is_own ? &entry->second : nullptr;
  };
  if (command.action == kEnd) {
    // A breakout whose visitors have returned can still have a dialled room or a recording.
    for (auto& [identity, move] : settings.moves) {
      if (IsBreakoutOf(move.destination, command.call_id)) MarkPending(transition, move, /*is_recall=*/true);
    }
    return;
  }
  for (const auto& [identity, destination] : command.destinations) {
    Move* move = destination.empty() ? find_move(identity) : nullptr;
    if (move != nullptr && move->IsOutstanding()) MarkPending(transition, *move, /*is_recall=*/true);
  }
  Move* move = find_move(command.identity);
  if (move == nullptr) return;
  if (!command.relay_source_id.empty()) RecordBreakout(transition, command.relay_source_id, *move, settings);
  if (command.action == kReadmit && transition.record.settings.removals.contains(command.identity))
    MarkPending(transition, *move, /*is_recall=*/false);
  const bool is_update = command.action == kUpdateParticipant;
  if (!move->IsOutstanding()) {
    // A breakout may have its own grant for the next visit.
    if (is_update && !SelectRestrictions(command.access.permissions).IsEmpty())
      MarkPending(transition, *move, /*is_recall=*/false);
    return;
  }
  const bool is_recall = command.action == kRemove || (is_update && command.access.is_waiting == true);
  if (is_recall || (is_update && !command.access.permissions.IsEmpty()))
    MarkPending(transition, *move, is_recall);
}

void UpdateBreakout(Transition& transition, const ChangeSettings& command, CallSettings& settings) {
  for (const BreakoutUpdate& update : command.breakout_updates) {
    if (update.is_linked) continue;
    if (update.end_sequence != 0) EndBreakoutMeeting(transition, update.end_sequence, settings);
    if (update.end_sequence == 0 || update.is_readmission) ApplyUpdate(transition, update, settings);
  }
  // A recall closes its session first.
  for (const BreakoutUpdate& update : command.breakout_updates) {
    if (update.is_linked) ApplyLinkUpdate(transition, update, settings);
  }
}

void ConfirmMoves(Transition& transition, const ChangeSettings& command, CallSettings& settings) {
  for (const BreakoutUpdate& update : command.breakout_updates) {
    const auto move = settings.moves.find(update.identity);
    if (move == settings.moves.end() || move->second.pending_sequence != update.sequence) continue;
    move->second.pending_sequence = 0;
    move->second.return_number = std::max(move->second.return_number, update.end_sequence);
  }
  transition.head.has_pending_moves = std::ranges::any_of(
      settings.moves, [](const auto& entry) { return entry.second.pending_sequence != 0; });
}

std::vector<BreakoutUpdate> ListPendingUpdates(const CallId& call_id, const CallRecord& record) {
  std::vector<BreakoutUpdate> updates;
  if (!record.head.has_pending_moves) return updates;
  for (const auto& [identity, move] : record.settings.moves) {
    if (move.pending_sequence == 0 || !IsBreakoutOf(move.destination, call_id)) continue;
    BreakoutUpdate update = updates.emplace_back(CreateUpdate(record.settings, identity, move));
    // Its earlier breakouts recall nobody. Their update is the older one, in case its path leads there too.
    update.move_number = 0;
    update.is_recall = false;
    --update.sequence;
    for (const auto& [breakout_id, expiry_time] : record.settings.breakout_expiry_times) {
      if (breakout_id == move.destination || (move.breakout_filter & GetFilterBit(breakout_id)) == 0)
        continue;
      updates.push_back(update);
      updates.back().breakout_id = breakout_id;
    }
  }
  return updates;
}

std::vector<BreakoutUpdate> ListNextUpdates(const CallId& call_id, const CallRecord& record,
                                            const ChangeSettings& command) {
  std::vector<BreakoutUpdate> updates;
  if (command.action == kUpdateBreakout) {
    for (BreakoutUpdate update : command.breakout_updates) {
      const Move* move = FindLaterMove(record.settings, update);
      if (move == nullptr || !IsBreakoutOf(move->destination, GetMainCallId(call_id))) continue;
      update.breakout_id = move->destination;
      update.move_number = move->number;
      update.may_have_breakout_pin = false;
      updates.push_back(std::move(update));
    }
    return updates;
  }
  updates = ListPendingUpdates(call_id, record);
  std::erase_if(updates, [&](const BreakoutUpdate& update) {
    // A recall that a moderator has requested takes effect before that moderator's removal is answered.
    const bool is_earlier_recall =
        IsRestriction(command) && update.is_recall && !record.settings.removals.contains(update.identity);
    return !command.Affects(update.identity) && !is_earlier_recall;
  });
  std::ranges::move(ListLinkUpdates(record.settings, command), std::back_inserter(updates));
  return updates;
}

}  // namespace ronde
