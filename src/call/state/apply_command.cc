#include "call/state/apply_command.h"

#include <algorithm>

#include "call/state/meter_confirmation.h"
#include "call/state/transition.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

Status Apply(Transition& /*transition*/, const Barrier& /*command*/) { return kOk; }

Status Apply(Transition& transition, const ClaimCall& command) {
  CallHead& head = transition.head;
  const NodeIdentity predecessor = std::exchange(head.controller, command.controller);
  const bool is_restored = head.sequence != 0 && GetGeneration(predecessor.incarnation) <
                                                     GetGeneration(head.controller.incarnation);
  if (head.sequence == 0) head.id = command.min_sequence;
  head.sequence = std::max(head.sequence + 1, command.min_sequence);
  head.is_metered = command.is_metered;
  if (is_restored) {
    SkipUnknownUsage(transition);
    StopActiveRecording(transition, StopReason::kCatalogRestored, transition.now);
    head.end_sequence = transition.TakeSequence();
    // They belong to the meeting that ends here, and may have been reversed since the backup.
    if (!transition.record.settings.moves.empty()) {
      CallSettings settings = transition.record.settings;
      settings.moves.clear();
      StoreSettings(transition, std::move(settings));
    }
    return kOk;
  }
  if (command.has_predecessor_failed && head.meeting_number != 0)
    transition.AddEvent(CallEventType::kCallRecovered);
  if (command.has_predecessor_failed && head.meter &&
      transition.now - GetConfirmationTime(*head.meter) > kMaxUnconfirmedMeterAge)
    SkipUnknownUsage(transition);
  if (predecessor != head.controller) MarkUnconfirmedAbsence(transition, command.resume_time);
  return kOk;
}

}  // namespace

Result<CallChanges> ApplyCommand(const CallRecord& record, const CallCommand& command, WallTime now,
                                 std::optional<CallSettings>* spare_settings) {
  Transition transition{
      record, now, command.limits, command.verdict, spare_settings, command.request_time.value_or(now)};
  CallChanges& changes = transition.changes;
  auto& results = changes.head.recent_results;
  if (const auto repeated = std::ranges::find(results, command.id, &RecentResult::command_id);
      repeated != results.end()) {
    changes.result = repeated->result;
    return std::move(changes);
  }
  const auto has_expired = [now](const RecentResult& entry) {
    return std::chrono::abs(now - entry.time) > kResultRetention;
  };
  const Status status =
      std::visit([&](const auto& action) { return Apply(transition, action); }, command.action);
  if (!status) return status.GetError();
  UpdateMeter(transition);
  if (command.id != 0) results.push_back({command.id, changes.result, now, command.request_time});
  if (changes.head != record.head || !changes.sessions.empty() || !changes.dials.empty() ||
      !changes.live_streams.empty() || !changes.recording_edits.empty()) {
    std::erase_if(results, has_expired);
    transition.TakeSequence();
    changes.head.expiry_time = std::max(changes.head.expiry_time, now + kHeadRetention);
  }
  return std::move(changes);
}

}  // namespace ronde
