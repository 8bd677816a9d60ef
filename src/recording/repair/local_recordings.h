#pragma once

#include <map>
#include <set>

#include "recording/repair/disk_merge.h"
#include "recording/repair/record_copy_repair.h"
#include "recording/repair/recording_repair.h"
#include "recording/store/segment_store.h"

namespace ronde {

// The recordings on one node's disk, and the check that makes the disk and the catalog agree on one of them.
class LocalRecordings {
 public:
  struct Entry {
    std::set<LedgerId> ledgers;
    // Whose failure or return calls for a check.
    std::set<NodeId> watched_nodes;
    // As of the last record that this node saw.
    std::set<NodeId> replicas;
    bool is_stopped = false;
    // The catalog was found to list all segments in `ledgers`.
    bool is_reconciled = false;
  };
  // Runs for each record that the node learns of.
  using RecordObserver = std::function<void(const StoredRecording&, bool has_ledgers)>;

  LocalRecordings(RepairContext& context, LedgerFiles& ledger_files, RecordFiles& record_files,
                  SegmentStore& store, RecordObserver on_record);

  const std::map<RecordingId, Entry>& GetEntries() const { return entries_; }
  // `nodes` are the other parties to the ledger. Returns true if one of them is new and not live.
  bool AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes);
  // Adds the ledgers on the disk.
  Task<Status> LoadLedgers();
  bool HasListedDisk() const { return has_listed_disk_; }
  // Lists the recordings with a ledger or a copy of their record on the disk. See `RecordFiles::ListCopies`
  // for `read_status`.
  Task<Result<std::set<RecordingId>>> ListStoredRecordings(Status* read_status = nullptr);
  LocalFiles GetLocalFiles(const RecordingId& recording_id) const {
    return {record_files_, ledger_files_, recording_id, ListLedgers(recording_id)};
  }
  // Of the record copies without ledgers, it returns those that predate a restore, and removes old
  // ones of deleted recordings.
  Task<Result<std::vector<RecordCopy>>> SweepRecordCopies();
  // Stores a record that another node has written. Returns true if it calls for a check.
  bool HandleRecordChange(const StoredRecording& recording);

  // False if the catalog lists all local segments of the recording, which needs no access to the disk.
  bool MayHaveUnlistedSegments(const StoredRecording& recording) const;
  // `stored` is the result of reading the catalog.
  Task<Result<ReconciledRecording>> ReconcileRecording(RecordingId recording_id,
                                                       Result<StoredRecording> stored);
  // `stored` is the result of reading the catalog. `selector` must outlive the task.
  Task<RepairResult> CheckRecording(RecordingId recording_id, Result<StoredRecording> stored,
                                    ReplicaSelector& selector, RepairOptions options);

 private:
  std::set<LedgerId> ListLedgers(const RecordingId& recording_id) const;
  void ObserveRecord(const StoredRecording& recording);
  void ForgetLedger(const LedgerId& ledger_id);
  Task<Result<std::vector<RecordCopy>>> ListCopiesWithoutLedgers(Status* read_status);
  Task<Result<std::optional<RecordingRecord>>> ReadRecordCopy(ReadRecordCopyRequest request);
  Task<Result<bool>> HasFiles(RecordingId recording_id);
  Task<Status> RemoveDeletedLedgers(std::set<LedgerId> ledger_ids);

  RepairContext& repair_context_;
  RecordingContext& context_;
  LedgerFiles& ledger_files_;
  RecordFiles& record_files_;
  SegmentStore& store_;
  const RecordObserver on_record_;
  RecordCopyRepair copy_repair_;
  std::map<RecordingId, Entry> entries_;
  bool has_listed_disk_ = false;
  bool has_swept_copies_ = false;
  Registration files_handler_;
  Registration copy_handler_;
  TaskSet tasks_;
};

}  // namespace ronde
