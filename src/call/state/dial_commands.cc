// Dial-out. A dial is claimed once, and nothing returns it to the queue, so no failover rings a room twice.

#include <fmt/format.h>

#include "call/state/transition.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr size_t kMaxPendingDialCount = 50;
constexpr size_t kMaxDialCount = 1000;

void StoreProgress(Transition& transition, DialRecord dial, DialProgress progress) {
  CallHead& head = transition.head;
  if (progress.cancellation.empty()) progress.cancellation = dial.progress.cancellation;
  const bool is_new = transition.record.FindDial(dial.id) == nullptr;
  const bool has_new_state = std::exchange(dial.progress, std::move(progress)).state != dial.progress.state;
  dial.update_time = transition.now;
  if (is_new) ++head.pending_dial_count;
  if (!dial.progress.IsPending()) --head.pending_dial_count;
  head.expiry_time = std::max(head.expiry_time, transition.now + kDialRetention);
  if (is_new || has_new_state) {
    CallEvent& event = transition.AddEvent(CallEventType::kDialUpdated);
    event.dial = dial;
    event.dial->progress.cancellation.clear();
  }
  transition.changes.dials[dial.id] = std::move(dial);
}

}  // namespace

Status Apply(Transition& transition, const BeginDial& command) {
  const CallRecord& record = transition.record;
  const DialParameters& parameters = command.parameters;
  if (Status status = command.moderator_id ? CheckModerator(record, *command.moderator_id) : kOk; !status)
    return status;
  for (const auto& [id, dial] : record.dials) {
    if (id != command.id &&
        (parameters.idempotency_key.empty() || parameters.idempotency_key != dial.parameters.idempotency_key))
      continue;
    if (dial.parameters != parameters) {
      return Error{ErrorCode::kConflict,
                   fmt::format("dial_id={} has this idempotency_key, and other fields", ToInteger(id))};
    }
    transition.changes.result.dial_id = id;
    return kOk;
  }
  if (const auto eviction =
          record.settings.FindEviction({.id = command.id, .identity = parameters.identity})) {
    return Error{
        .code = ErrorCode::kConflict,
        .message =
            eviction == DepartureReason::kRemoved
                ? fmt::format("identity={:?} was removed from the call: readmit it before you dial it again",
                              parameters.identity)
                : MakeEvictionError(*eviction).message,
        .cause = std::string(GetName(*eviction))};
  }
  for (const auto& [id, dial] : record.dials) {
    if (dial.progress.IsPending() && dial.parameters.identity == parameters.identity) {
      return Error{ErrorCode::kConflict, fmt::format("dial_id={} is already calling identity={:?}",
                                                     ToInteger(id), parameters.identity)};
    }
  }
  if (transition.ExceedsTenantLimit({.identity = parameters.identity})) {
    Error error = MakeEvictionError(DepartureReason::kTenantFull);
    error.code = ErrorCode::kResourceExhausted;
    return error;
  }
  if (transition.head.pending_dial_count >= kMaxPendingDialCount || record.dials.size() >= kMaxDialCount) {
    return Error{ErrorCode::kResourceExhausted,
                 fmt::format("a call may have {} pending dials, and {} within {} hours", kMaxPendingDialCount,
                             kMaxDialCount, kDialRetention / 1h)};
  }
  transition.changes.result.dial_id = command.id;
  StoreProgress(transition,
                {.id = command.id,
                 .parameters = parameters,
                 .sequence = transition.TakeSequence(),
                 .generation = GetGeneration(transition.head.controller.incarnation),
                 .creation_time = transition.now},
                {});
  return kOk;
}

Status Apply(Transition& transition, const ClaimDial& command) {
  transition.changes.result.dial_id = command.id;
  const DialRecord* stored = transition.record.FindDial(command.id);
  if (stored == nullptr || stored->progress.state != DialState::kQueued) return kOk;
  DialRecord dial = *stored;
  dial.owner = command.claimant;
  dial.claim_id = command.claim_id;
  StoreProgress(transition, std::move(dial), {DialState::kDialling});
  return kOk;
}

Status Apply(Transition& transition, const UpdateDial& command) {
  transition.changes.result.dial_id = command.id;
  const DialRecord* dial = transition.record.FindDial(command.id);
  if (dial == nullptr || !dial->progress.IsPending() || command.progress.state < dial->progress.state ||
      command.progress == dial->progress)
    return kOk;
  StoreProgress(transition, *dial, command.progress);
  return kOk;
}

Status Apply(Transition& transition, const ExpireDial& command) {
  const DialRecord* dial = transition.record.FindDial(command.id);
  if (dial != nullptr && !dial->progress.IsPending()) transition.changes.dials[command.id] = std::nullopt;
  return kOk;
}

Status MarkDialAsAnswered(Transition& transition, ParticipantId participant_id) {
  const DialRecord* dial = transition.record.FindDial(participant_id);
  // A room that has answered can return from a breakout.
  if (dial == nullptr || dial->progress.state == DialState::kAnswered) return kOk;
  if (!dial->progress.IsPending()) {
    return Error{ErrorCode::kConflict,
                 fmt::format("the dial has ended with state={}", GetName(dial->progress.state))};
  }
  StoreProgress(transition, *dial, {DialState::kAnswered, 200});
  return kOk;
}

}  // namespace ronde
