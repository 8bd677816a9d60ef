#pragma once

#include <map>
#include <set>

#include "recording/upload/bucket_agreement.h"

namespace ronde {

// Uploads the stopped recordings of which this node holds copies, and deletes the objects of deleted ones.
// Every step is derived from the record, so any replica node continues after another has failed:
//
//   1. Claim the next attempt number, by compare-and-swap.
//   2. Write the attempt's objects, and read them back.
//   3. Record the copy, if the claim still holds.
//   4. Queue the webhook, and delete the objects of earlier attempts and the uploads that got no claim.
//   5. Record that. With `should_drop_replicas`, wait for `drop_delay`, read the objects once more and drop
//   the replicas.
class UploadScheduler {
 public:
  // Calls back with success once the webhook can no longer be lost.
  using Announcer = std::function<void(const RecordingId&, const UploadedCopy&, std::function<void(Status)>)>;

  UploadScheduler(UploadContext context, Announcer announce);

  // For each record that this node learns of.
  void HandleRecord(const StoredRecording& recording, bool has_ledgers);
  // Deletes the objects of a deleted recording, and then says so in its tombstone.
  Task<Status> RemoveObjects(StoredRecording tombstone);
  // The recordings for which this node is the first choice, and that are not uploaded yet.
  size_t CountPendingUploads() const;

 private:
  struct Job {
    Timestamp due_time;
    // Of this node among the live replica nodes, which take their turns in this order.
    size_t rank = 0;
    WallTime start_time;  // Of the recording.
    // The first omits the failures that followed another one of this node.
    int failure_count = 0;
    int total_failure_count = 0;
    // After a failed attempt, until when the other replica nodes get a turn that its claim may have denied
    // them.
    Timestamp min_retry_time = Timestamp::min();
    bool is_running = false;
    bool has_new_work = false;  // As of the last record that arrived while it ran.
    // When this node may drop the replicas for the copy of `observed_attempt`, or checks the buckets again.
    Timestamp drop_time = Timestamp::min();
    uint32_t observed_attempt = 0;
  };
  enum class Outcome : uint8_t { kDone, kClaimedElsewhere, kDropDelayed };

  // The fewest failures go first, and then the latest recording, so no number of failing jobs delays a new
  // one.
  using Priority = std::tuple<int, TimeDelta, RecordingId>;

  static Priority GetPriority(const RecordingId& recording_id, const Job& job);
  // True if a step remains that needs the copy, which is in another bucket than this node's.
  bool NeedsRelocation(const RecordingRecord& record) const;
  bool NeedsFinish(const RecordingRecord& record) const;
  bool CanDropReplicas(const RecordingRecord& record) const;
  // True if a restore may have removed attempts, or their outcomes, from the record.
  bool MayLackAttempts(const RecordingRecord& record) const;
  bool IsClaimedElsewhere(const RecordingRecord& record) const;
  size_t ComputeRank(const StoredRecording& recording) const;
  // The first call for the record's copy starts the running job's `delay`.
  bool HasDelayElapsed(const StoredRecording& recording, TimeDelta delay);
  void SetDueTime(const RecordingId& recording_id, Job& job, Timestamp due_time);
  void DequeueJob(const RecordingId& recording_id, const Job& job);
  void StartDueJobs();
  void FinishJob(const RecordingId& recording_id, const Result<Outcome>& outcome);

  Task<Result<Outcome>> RunJob(RecordingId recording_id);
  // Moves the running job's `drop_time`, and returns true, unless all live nodes have this node's bucket.
  Task<bool> DelayUnlessBucketsAgree(RecordingId recording_id);
  Task<Result<bool>> ShouldUpload(StoredRecording recording);
  Task<Result<uint32_t>> FindUnusedAttempt(StoredRecording recording, UploadState upload);
  // Keeps those that a restore has hidden and that have more segments than the record's copy.
  Task<Status> DeleteEarlierAttempts(StoredRecording recording);
  // Steps 1 to 3. kConflict means that another node has the claim.
  Task<Result<StoredRecording>> UploadRecording(StoredRecording recording);
  // Steps 4 and 5. kDataCorrupted means that the store has lost or changed the copy.
  Task<Result<Outcome>> FinishUpload(StoredRecording recording);

  UploadContext context_;
  RecordingContext& recording_context_;
  const Announcer announce_;
  BucketAgreement bucket_agreement_{context_};
  std::map<RecordingId, Job> jobs_;
  std::set<std::pair<Timestamp, RecordingId>> waiting_jobs_;
  std::set<Priority> due_jobs_;
  // While the store fails, one job at a time tries it, so neither it nor the metadata store sees the whole
  // queue.
  Backoff backoff_;
  Timestamp next_start_time_;
  Timer timer_;
  TaskSet tasks_;
};

}  // namespace ronde
