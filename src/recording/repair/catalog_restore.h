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

// Adds what only `files` know to `stored`, the result of reading the catalog, and then updates the local copy
// of the record. Returns kNotFound if the recording was deleted so long ago that its tombstone is gone.
Task<Result<StoredRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                      Result<StoredRecording> stored);

// Returns `recording` once it is known not to predate a restore: an active one may have been stopped after
// the backup, and must then record nothing more.
Task<Result<StoredRecording>> ConfirmGeneration(RecordingContext& context, StoredRecording recording);

}  // namespace ronde
