#pragma once

#include <map>
#include <set>

#include "recording/repair/recording_repair.h"
#include "recording/store/ledger_files.h"

namespace ronde {

// Decides when one node checks the recordings on its disk: after its start, and after a node that shares one
// of them fails or returns. So no node scans the whole catalog, and the work after a failure is spread over
// the nodes that hold the remaining copies.
class RepairScheduler {
 public:
  RepairScheduler(RecordingContext& context, LedgerFiles& files);

  // `nodes` are the other parties to the ledger. If it is empty, a check finds them.
  void AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes);
  // Checks the recording within `delay`, and again until it is healthy.
  void ScheduleCheck(const RecordingId& recording_id, TimeDelta delay);
  // Counts the recordings whose last check found that copies were missing.
  size_t CountDegradedRecordings() const;

 private:
  // Exists from the first request for a check until a check finds the recording healthy.
  struct RepairJob {
    explicit RepairJob(const RecordingId& recording_id) : selector(recording_id) {}

    ReplicaSelector selector;
    std::optional<Timestamp> due_time;
    bool is_queued = false;  // In `ready_jobs_` or running.
    int failed_attempt_count = 0;
    size_t missing_copy_count = 0;
  };
  struct LocalRecording {
    std::set<LedgerId> ledgers;
    std::set<NodeId> nodes;
  };

  Task<Status> LoadLedgers();
  void HandleNodeChange(NodeId node_id);
  void StartDueJobs();
  int CountFailedNodes(const RecordingId& recording_id) const;
  Task<RepairResult> CheckRecording(RecordingId recording_id, RepairJob& job);
  void FinishCheck(const RecordingId& recording_id, const RepairResult& result);

  RecordingContext& context_;
  LedgerFiles& files_;
  std::map<RecordingId, LocalRecording> recordings_;

  std::map<RecordingId, RepairJob> jobs_;
  std::set<std::pair<Timestamp, RecordingId>> waiting_jobs_;
  // By the number of failed nodes, so that the recordings with the fewest copies go first.
  std::set<std::pair<int, RecordingId>, std::greater<>> ready_jobs_;
  size_t running_job_count_ = 0;

  bool has_listed_disk_ = false;

  Timer timer_;
  Registration membership_observer_;
  Registration check_handler_;
  Registration query_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
