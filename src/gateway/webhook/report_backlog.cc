#include "gateway/webhook/report_backlog.h"

namespace ronde {
namespace {

// Those beyond the limit leave by timeout.
constexpr size_t kMaxDepartureCount = 20'000;
constexpr TimeDelta kMaxTickInterval = 1s;

}  // namespace

void ReportBacklog::AddReport(const EdgeReport& report, const CallSettings& settings) {
  const Timestamp now = scheduler_.GetNow();
  if (settings.version > settings_version_) {
    settings_version_ = settings.version;
    inputs_.emplace(now, settings);
  }
  const auto input = inputs_.emplace(now, Report());
  auto& changes = std::get<Report>(input->second);
  for (const Participant& participant : report.participants) {
    auto& [entry, index] = entries_by_connection_[{participant.id, participant.generation}];
    if (entry != nullptr && now - entry->last_report_times[index] < kParticipantTimeout &&
        entry->participants[index].is_dialling == participant.is_dialling &&
        entry->participants[index].is_unconfirmed == participant.is_unconfirmed) {
      entry->last_report_times[index] = now;
      continue;
    }
    entry = &changes;
    index = changes.participants.size();
    changes.participants.push_back(participant);
    changes.last_report_times.push_back(now);
  }
  for (const Departure& departure : report.departures) {
    if (departure_count_++ < kMaxDepartureCount) changes.departures.push_back(departure);
    entries_by_connection_.erase({departure.participant.id, departure.participant.generation});
  }
  if (changes.participants.empty() && changes.departures.empty()) inputs_.erase(input);
}

void ReportBacklog::AddSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) {
  inputs_.emplace(scheduler_.GetNow(), SaveFaultChange{recording_id, fault});
}

void ReportBacklog::RecordTick() {
  const Timestamp now = scheduler_.GetNow();
  if (now - last_tick_time_ > kMaxTickInterval) inputs_.emplace(last_tick_time_, Pause{now});
  last_tick_time_ = now;
}

std::vector<Departure> ReportBacklog::ListDepartures() const {
  std::vector<Departure> departures;
  for (const auto& [time, input] : inputs_) {
    if (const auto* report = std::get_if<Report>(&input))
      std::ranges::copy(report->departures, std::back_inserter(departures));
  }
  return departures;
}

void ReportBacklog::ReplayInputs(CallEventLog& log) const {
  for (const auto& [time, input] : inputs_) {
    log.AdvanceReplay(time);
    if (const auto* report = std::get_if<Report>(&input)) {
      log.ApplyReport(report->participants, report->departures);
      for (size_t index = 0; index < report->participants.size(); ++index)
        log.ExtendTimeout(report->participants[index], report->last_report_times[index]);
    } else if (const auto* settings = std::get_if<CallSettings>(&input)) {
      log.ApplySettings(*settings);
    } else if (const auto* change = std::get_if<SaveFaultChange>(&input)) {
      log.ReportRecordingStart(change->recording_id);
      log.ReportSaveFault(change->recording_id, change->fault);
    } else {
      log.RestartTimeouts(std::get<Pause>(input).end_time);
    }
  }
}

}  // namespace ronde
