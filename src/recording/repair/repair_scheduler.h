#pragma once

#include <deque>
#include <map>
#include <set>

#include "recording/repair/local_recordings.h"

namespace ronde {

// Decides when one node checks the recordings on its disk: after its start, and after a node that shares one
// of them fails or returns. So no node scans the whole catalog, and the work after a failure is spread over
// the nodes that hold the remaining copies.
//
// A job first counts the missing copies, which is quick. If this node must copy, it then waits in a second
// queue.
class RepairScheduler {
 public:
  RepairScheduler(RecordingContext& context, LocalRecordings& recordings);

  // `nodes` are the other parties to the ledger. If it is empty, a check finds them.
  void AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes);
  // Checks the recording within `delay`, and again until it is healthy.
  void ScheduleCheck(const RecordingId& recording_id, TimeDelta delay);
  // The same, except that it can wait for the failover after an outage of many nodes.
  void ScheduleRoutineCheck(const RecordingId& recording_id, TimeDelta delay);
  DegradedRecordings ListDegradedRecordings() const;

 private:
  // Exists from the first request for a check until a check finds the recording healthy.
  struct RepairJob {
    explicit RepairJob(const RecordingId& recording_id) : selector(recording_id) {}

    ReplicaSelector selector;
    std::optional<Timestamp> due_time;
    bool is_queued = false;  // In a queue, or running.
    bool is_urgent = false;
    int failed_attempt_count = 0;
    // Of the last attempt.
    size_t missing_copy_count = 0;
    std::optional<NodeId> reporting_node;
  };
  // The recordings with the fewest copies go first, and among those the newest.
  struct JobKey {
    int negated_failed_node_count = 0;
    TimeDelta negated_creation_time{};
    RecordingId recording_id;

    auto operator<=>(const JobKey&) const = default;
  };
  struct Queue {
    const bool may_copy;
    const size_t max_running_count;
    std::set<JobKey> jobs;
    // The records of jobs that are about to run.
    std::map<RecordingId, Result<StoredRecording>> records;
    Timestamp read_time;
    bool is_reading = false;
    size_t running_count = 0;
  };

  Task<Status> SweepDisk();
  void RememberDeletion(const RecordingId& recording_id);
  void SetDueTime(const RecordingId& recording_id, RepairJob& job, Timestamp due_time);
  void HandleNodeChange(NodeId node_id, bool is_live);
  void CheckChangedNodes();
  void QueueDueJobs();
  void StartJobs(Queue& queue);
  Task<std::vector<Result<StoredRecording>>> ReadRecords(std::vector<RecordingId> recording_ids);
  void FinishJob(const RecordingId& recording_id, const RepairResult& result);
  JobKey MakeJobKey(const RecordingId& recording_id) const;
  int CountFailedNodes(const RecordingId& recording_id) const;
  bool ShouldDefer(const RecordingId& recording_id, const RepairJob& job) const;

  RecordingContext& context_;
  LocalRecordings& recordings_;
  std::map<RecordingId, RepairJob> jobs_;
  // Their writers can still append, after the files were removed.
  std::set<RecordingId> recently_deleted_ids_;
  std::deque<std::pair<Timestamp, RecordingId>> deletions_;
  std::set<std::pair<Timestamp, RecordingId>> waiting_jobs_;
  Queue inspections_;
  Queue repairs_;
  Pacer read_pacer_;

  std::set<NodeId> changed_nodes_;
  std::map<NodeId, Timestamp> revocation_times_;  // Of the nodes that have not returned.
  Timestamp deferral_end_time_ = Timestamp::min();

  Timer due_timer_;
  Timer change_timer_;
  std::vector<Registration> registrations_;
  TaskSet tasks_;
};

}  // namespace ronde
