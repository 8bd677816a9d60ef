#pragma once

#include <variant>

#include "gateway/webhook/call_event_log.h"

namespace ronde {

// What an event owner learns before it has fetched its call's log. The fetch can last for a whole outage, so
// each input keeps its time, and a report that repeats a participant only extends that participant's entry.
class ReportBacklog {
 public:
  explicit ReportBacklog(Scheduler& scheduler)
      : scheduler_(scheduler), start_time_(scheduler.GetNow()), last_tick_time_(start_time_) {}

  void AddReport(const EdgeReport& report, const CallSettings& settings);
  void AddSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault);
  // Call several times a second while this node holds a lease. In a longer pause, no timeout runs.
  void RecordTick();

  Timestamp GetStartTime() const { return start_time_; }
  std::vector<Departure> ListDepartures() const;
  // Causes the events that `log` would have had. Its replay must have started at `GetStartTime`.
  void ReplayInputs(CallEventLog& log) const;

 private:
  struct Report {
    std::vector<Participant> participants;
    std::vector<Timestamp> last_report_times;  // One per participant.
    std::vector<Departure> departures;
  };
  struct SaveFaultChange {
    RecordingId recording_id;
    std::optional<SaveFault> fault;
  };
  struct Pause {
    Timestamp end_time;
  };

  Scheduler& scheduler_;
  const Timestamp start_time_;
  Timestamp last_tick_time_;
  std::multimap<Timestamp, std::variant<Report, CallSettings, SaveFaultChange, Pause>> inputs_;
  // Each participant's latest entry in `inputs_`, and its index there.
  std::map<std::pair<ParticipantId, uint32_t>, std::pair<Report*, size_t>> entries_by_connection_;
  Epoch settings_version_{};
  size_t departure_count_ = 0;
};

}  // namespace ronde
