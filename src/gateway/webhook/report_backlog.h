#pragma once

#include "gateway/webhook/backlog_record.h"

namespace ronde {

// Records what an event owner learns while it cannot apply it to its call's log. That can last for a whole
// outage, so each input keeps its time, and a report that only repeats its participants adds none.
class ReportBacklog {
 public:
  ReportBacklog(Scheduler& scheduler, const NodeIdentity& owner)
      : scheduler_(scheduler), start_time_(scheduler.GetNow()), record_{scheduler.GetWallTime(), owner} {}

  void AddReport(BacklogRecord::Report report, const CallSettings& settings);
  void AddSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault);
  // Call several times a second while this node holds a lease. In a longer pause, no timeout runs.
  void RecordTick();
  void MarkCommitted() { record_.is_committed = true; }

  Timestamp GetStartTime() const { return start_time_; }
  const BacklogRecord& GetRecord() const { return record_; }
  // Ends the record, and causes the events that `log` would have had.
  void ReplayInputs(CallEventLog& log);

 private:
  struct Presence {
    TimeDelta last_report_offset;
    bool is_dialling;
    bool is_unconfirmed;
  };

  TimeDelta GetOffset() const { return scheduler_.GetNow() - start_time_; }
  void AppendInput(BacklogRecord::Input input);
  // Ends the presence of the connections that no report has named for `min_duration`.
  void RecordSilences(TimeDelta min_duration);

  Scheduler& scheduler_;
  const Timestamp start_time_;
  BacklogRecord record_;
  TimeDelta last_tick_offset_{};
  TimeDelta last_input_offset_{};
  std::map<BacklogRecord::Connection, Presence> presences_;
  Epoch settings_version_{};
  size_t departure_count_ = 0;
};

}  // namespace ronde
