#include "gateway/webhook/backlog_record.h"

#include <numeric>

#include "base/hash.h"
#include "base/serialization.h"
#include "gateway/webhook/event_pages.h"

namespace ronde {
namespace {

using Report = BacklogRecord::Report;

// Returns when each connection's reports ended, by the index of the input that says so.
auto FindReportEnds(std::span<const BacklogRecord::Input> inputs) {
  std::map<std::pair<BacklogRecord::Connection, size_t>, TimeDelta> end_offsets;
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (const auto* silence = std::get_if<BacklogRecord::Silence>(&inputs[index].change)) {
      end_offsets[{silence->connection, index}] = silence->last_report_offset;
    } else if (const auto* report = std::get_if<Report>(&inputs[index].change)) {
      for (const Departure& departure : report->departures)
        end_offsets[{{departure.participant.id, departure.participant.generation}, index}] =
            inputs[index].offset;
    }
  }
  return end_offsets;
}

// The stays that ended before a controller knew them. Their edges report in any order after an outage.
class UnreportedStays {
 public:
  explicit UnreportedStays(std::span<const BacklogRecord::Input> inputs) {
    for (const BacklogRecord::Input& input : inputs) {
      const auto* report = std::get_if<Report>(&input.change);
      if (report == nullptr) continue;
      for (const Participant& participant : report->participants) {
        if (report->lost_ids.contains(participant.id)) AddStay({participant, DepartureReason::kTimeout});
      }
      for (const Departure& departure : report->departures) {
        if (departure.reason == DepartureReason::kLeft) AddStay(departure);
      }
    }
  }

  // Applies those that precede a stay of their identity in `report`.
  void ApplyPredecessors(const Report& report, CallEventLog& log) {
    for (const Participant& participant : report.participants) ApplyPredecessors(participant, log);
    for (const Departure& departure : report.departures) {
      if (departure.reason == DepartureReason::kLeft) ApplyPredecessors(departure.participant, log);
    }
  }

 private:
  void AddStay(const Departure& stay) {
    if (!stay.participant.meeting && !stay.participant.IsResumed())
      stays_.emplace(std::pair(stay.participant.identity, stay.participant.GetJoinOrder()), stay);
  }

  void ApplyPredecessors(const Participant& successor, CallEventLog& log) {
    if (successor.is_dialling || successor.is_unconfirmed) return;
    auto entry = stays_.lower_bound({successor.identity, {WallTime::min(), {}}});
    while (entry != stays_.end() && entry->first.first == successor.identity &&
           entry->second.participant.join_time <= successor.join_time) {
      const Departure& stay = entry->second;
      // Of two joins with the same time, the one that lost its connection is the first.
      const bool is_earlier = stay.reason == DepartureReason::kLeft
                                  ? stay.participant.HasJoinedBefore(successor)
                                  : !successor.HasJoinedBefore(stay.participant);
      if (!is_earlier || stay.participant.id == successor.id) {
        ++entry;
        continue;
      }
      stay.reason == DepartureReason::kLeft ? log.ApplyReport({}, {&stay, 1})
                                            : log.ApplyReport({&stay.participant, 1}, {});
      entry = stays_.erase(entry);
    }
  }

  std::map<std::pair<std::string, std::pair<WallTime, ParticipantId>>, Departure> stays_;
};

}  // namespace

BacklogRecord BacklogRecord::CreatePage(size_t start_index) const {
  BacklogRecord page{id, owner, is_committed, {}, start_index};
  size_t size = 0;
  for (size_t index = start_index; index < inputs.size(); ++index) {
    if (size >= kMaxEventPageSize) return page;
    size += Serialize(inputs[index]).size();
    page.inputs.push_back(inputs[index]);
    page.duration = std::max(page.duration, inputs[index].offset);
  }
  page.duration = duration;
  return page;
}

bool BacklogRecord::AddPage(BacklogRecord page) {
  id = page.id;
  owner = page.owner;
  if (page.first_index > inputs.size()) return false;
  is_committed |= page.is_committed;
  duration = std::max(duration, page.duration);
  for (size_t index = inputs.size() - page.first_index; index < page.inputs.size(); ++index)
    inputs.push_back(std::move(page.inputs[index]));
  return true;
}

std::vector<Departure> BacklogRecord::ListDepartures(size_t start_index) const {
  std::vector<Departure> departures;
  for (const Input& input : std::span(inputs).subspan(start_index)) {
    if (const auto* report = std::get_if<Report>(&input.change))
      std::ranges::copy(report->departures, std::back_inserter(departures));
  }
  return departures;
}

void BacklogRecord::ReplayInputs(CallEventLog& log, Timestamp start_time) const {
  const auto end_offsets = FindReportEnds(inputs);
  UnreportedStays unreported_stays(inputs);
  std::vector<size_t> indexes(inputs.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [this](size_t index) { return std::pair(inputs[index].offset, index); });
  for (const size_t index : indexes) {
    const auto& [offset, input] = inputs[index];
    log.AdvanceReplay(start_time + offset);
    log.SetReplaySeed(ComputeHash(Serialize(std::tuple(id, owner, index))));
    if (const auto* report = std::get_if<Report>(&input)) {
      unreported_stays.ApplyPredecessors(*report, log);
      log.ApplyReport(report->participants, report->departures);
      log.RemoveReplacedMembers(report->lost_ids);
      for (const Participant& participant : report->participants) {
        const Connection connection{participant.id, participant.generation};
        const auto end = end_offsets.lower_bound({connection, index});
        const bool has_ended = end != end_offsets.end() && end->first.first == connection;
        log.ExtendTimeout(participant, start_time + (has_ended ? end->second : duration));
      }
    } else if (const auto* settings = std::get_if<CallSettings>(&input)) {
      log.ApplySettings(*settings);
    } else if (const auto* change = std::get_if<SaveFaultChange>(&input)) {
      log.ReportRecordingStart(change->recording_id);
      log.ReportSaveFault(change->recording_id, change->fault);
    } else if (const auto* pause = std::get_if<Pause>(&input)) {
      log.RestartTimeouts(start_time + pause->end_offset);
    }
  }
  log.AdvanceReplay(start_time + duration);
}

}  // namespace ronde
