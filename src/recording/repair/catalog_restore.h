#pragma once

// A metadata store that was restored from a backup lacks the later starts, ledgers, stops and deletions.
// These functions return them to it from the nodes' disks.

#include "recording/store/ledger_files.h"
#include "recording/store/record_files.h"

namespace ronde {

// What one node's disk holds of a recording.
struct LocalFiles {
  RecordFiles& record_files;
  LedgerFiles& ledger_files;
  RecordingId recording_id;
  std::set<LedgerId> ledger_ids;
};

struct ReconciledRecording {
  StoredRecording stored;
  // The local ledgers with saved segments that the record does not contain yet.
  std::set<LedgerId> unlisted_ledgers;
};

// Adds what only `files` know to `stored`, the result of reading the catalog, and then updates the local copy
// of the record. Returns kNotFound only if neither the catalog nor the disk has anything of the recording.
Task<Result<ReconciledRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                          Result<StoredRecording> stored);

// True if `record` is active and has not been compared with its copies since the last restore.
bool PredatesRestore(const RecordingContext& context, const RecordingRecord& record);

// Returns `recording` once it is known not to predate a restore: an active one may have been stopped after
// the backup, and must then record nothing more. It may also have later ledgers, whose numbers are taken.
Task<Result<StoredRecording>> ConfirmGeneration(RecordingContext& context, StoredRecording recording);

// True while the nodes may still be registering after a restore.
bool MayAwaitRegistrations(const RecordingContext& context);

// `RecordingCatalog::UpdateRecording` for every change that a client or a controller decides. It returns
// kUnavailable instead of applying `mutation` to a record that predates a restore, and instead of kNotFound
// if a disk may have the recording.
Task<Result<StoredRecording>> UpdateConfirmedRecording(RecordingContext& context, RecordingId recording_id,
                                                       RecordingCatalog::Mutation mutation);

// False while a disk may have a recording, or a change of one, that a recent restore has removed from the
// catalog.
Task<bool> IsCatalogComplete(RecordingContext& context);

enum class CallMerge : uint8_t {
  kComplete,
  kPending,  // A disk may still have an active recording that the catalog lacks.
  kOverdue,  // Likewise, but only on nodes that have missed the registration timeout.
};

// Precedes a request by call ID. After a recent restore, it makes the nodes insert the call's active
// recording.
Task<CallMerge> MergeCallRecordings(RecordingContext& context, CallId call_id);
Error CreateUnmergedCallError(const CallId& call_id);

// Precedes a client's read. It fails if a restore may have removed the recording from the catalog, the
// location of its segments, or segments whose absence no gap marks.
Task<Status> ConfirmBeforeRead(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
