#pragma once

// Adds to the catalog what only one node's disk knows of a recording. It never makes a recording active.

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
// of the record. Returns kNotFound if the catalog lacks the recording, and the disk has nothing of it or only
// the files of a deleted one.
Task<Result<ReconciledRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                          Result<StoredRecording> stored);

}  // namespace ronde
