#include "call/state/write_budget.h"

#include <fmt/format.h>

namespace ronde {
namespace {

// A join waits for it, and so does a removal.
constexpr TimeDelta kMaxWriteSpacing = 100ms;
// A measurement takes time in proportion to the call's size.
constexpr TimeDelta kMeasurementInterval = 100ms;

TimeDelta GetWriteDuration(size_t size) {
  return TimeDelta(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(WriteBudget::kRate);
}

// Returns the excess from which `command` is refused.
std::optional<size_t> FindMaxExcess(const CallRecord& record, const CallCommand& command) {
  if (const auto* change = std::get_if<ChangeSettings>(&command.action))
    return IsRestriction(*change) ? std::nullopt : std::optional(WriteBudget::kMaxChangeExcess);
  const auto* join = std::get_if<JoinCall>(&command.action);
  const bool is_start = join != nullptr ? record.FindSession(join->participant.id) == nullptr
                                        : std::holds_alternative<BeginRecording>(command.action) ||
                                              std::holds_alternative<BeginDial>(command.action) ||
                                              std::holds_alternative<BeginLiveStream>(command.action);
  return is_start ? std::optional(WriteBudget::kMaxExcess) : std::nullopt;
}

}  // namespace

// A flood of these cannot alternate, since the commands that undo them are refused.
bool IsRestriction(const ChangeSettings& change) {
  switch (change.action) {
    case SettingsAction::kEnd:
    case SettingsAction::kRemove:
    // These pass on what the main call has committed.
    case SettingsAction::kUpdateBreakout:
    case SettingsAction::kConfirmMoves:
      return true;
    case SettingsAction::kMute:
      return change.is_muted;
    case SettingsAction::kUpdateCall:
      return change.entry_policy.is_locked.value_or(false);
    case SettingsAction::kUpdateParticipant:
      return change.access.permissions.added.IsEmpty() && !change.access.metadata &&
             change.access.is_waiting.value_or(true);
    default:
      return false;
  }
}

void WriteBudget::AddWrites(const std::vector<MetadataWrite>& writes, Timestamp now) {
  size_t size = 0;
  for (const MetadataWrite& write : writes)
    size += write.key.size() + (write.value ? write.value->size() : 0);
  zero_excess_time_ = std::max(zero_excess_time_, now) + GetWriteDuration(size);
  if (GetExcess(now) >= kPacingExcess + GetSessionAllowance())
    next_write_time_ = now + std::min(GetWriteDuration(size), kMaxWriteSpacing);
}

size_t WriteBudget::GetExcess(Timestamp now) const {
  return std::max(zero_excess_time_ - now, TimeDelta()) * static_cast<int64_t>(kRate) / 1s;
}

void WriteBudget::MeasureSessions(const CallRecord& record, Timestamp now) {
  if (now < next_measurement_time_) return;
  next_measurement_time_ = now + kMeasurementInterval;
  size_t size = 0;
  for (const auto& [participant_id, session] : record.GetSessions()) {
    if (!session.timeout) size += kSessionSize + (session.dialog ? session.dialog->ciphertext.size() : 0);
  }
  peak_session_size_ = std::max(peak_session_size_, size);
}

Status WriteBudget::CheckCommand(const CallRecord& record, const CallCommand& command, Timestamp now) {
  const size_t excess = GetExcess(now);
  if (excess >= kPatchExcess) MeasureSessions(record, now);
  std::optional<size_t> max_excess = FindMaxExcess(record, command);
  if (max_excess) *max_excess += GetSessionAllowance();
  if (!max_excess || excess < *max_excess) return kOk;
  return Error{
      ErrorCode::kResourceExhausted,
      fmt::format("the call changes too fast: it has stored {} bytes beyond its rate of {} per second, "
                  "and the limit is {}",
                  excess, kRate, *max_excess),
      GetWriteDuration(excess - *max_excess) + 1s};
}

}  // namespace ronde
