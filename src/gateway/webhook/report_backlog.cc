#include "gateway/webhook/report_backlog.h"

namespace ronde {
namespace {

// Those beyond the limit leave by timeout.
constexpr size_t kMaxDepartureCount = 20'000;
constexpr TimeDelta kMaxTickInterval = 1s;
// Each step of the record's duration costs a request per holder.
constexpr TimeDelta kDurationStep = 1s;
// After this time without an input, no timeout is left that could cause an event.
constexpr TimeDelta kMaxEventDelay = kParticipantTimeout + kEmptyCallTimeout;

}  // namespace

void ReportBacklog::AppendInput(BacklogRecord::Input input) {
  record_.inputs.push_back(std::move(input));
  record_.duration = last_input_offset_ = GetOffset();
}

void ReportBacklog::AddReport(BacklogRecord::Report report, const CallSettings& settings) {
  const TimeDelta offset = GetOffset();
  if (settings.version > settings_version_) {
    settings_version_ = settings.version;
    AppendInput({offset, settings});
  }
  std::erase_if(report.participants, [&](const Participant& participant) {
    const Presence presence{offset, participant.is_dialling, participant.is_unconfirmed};
    const auto [entry, is_new] = presences_.try_emplace({participant.id, participant.generation}, presence);
    const Presence previous = std::exchange(entry->second, presence);
    const bool has_timed_out = offset - previous.last_report_offset >= kParticipantTimeout;
    if (has_timed_out)
      AppendInput({offset, BacklogRecord::Silence{entry->first, previous.last_report_offset}});
    return !is_new && !has_timed_out && previous.is_dialling == presence.is_dialling &&
           previous.is_unconfirmed == presence.is_unconfirmed;
  });
  report.departures.resize(std::min(report.departures.size(), kMaxDepartureCount - departure_count_));
  departure_count_ += report.departures.size();
  for (const Departure& departure : report.departures)
    presences_.erase({departure.participant.id, departure.participant.generation});
  if (!report.participants.empty() || !report.departures.empty()) AppendInput({offset, std::move(report)});
}

void ReportBacklog::AddSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) {
  AppendInput({GetOffset(), BacklogRecord::SaveFaultChange{recording_id, fault}});
}

void ReportBacklog::RecordSilences(TimeDelta min_duration) {
  const TimeDelta offset = GetOffset();
  std::erase_if(presences_, [&](const auto& entry) {
    if (offset - entry.second.last_report_offset < min_duration) return false;
    AppendInput({offset, BacklogRecord::Silence{entry.first, entry.second.last_report_offset}});
    return true;
  });
}

void ReportBacklog::RecordTick() {
  const TimeDelta offset = GetOffset();
  if (offset - last_tick_offset_ > kMaxTickInterval)
    AppendInput({last_tick_offset_, BacklogRecord::Pause{offset}});
  last_tick_offset_ = offset;
  RecordSilences(kParticipantTimeout);
  if (offset - record_.duration >= kDurationStep && record_.duration <= last_input_offset_ + kMaxEventDelay)
    record_.duration = offset;
}

void ReportBacklog::ReplayInputs(CallEventLog& log) {
  RecordSilences({});
  record_.ReplayInputs(log, start_time_);
}

}  // namespace ronde
