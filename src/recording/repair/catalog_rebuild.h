#pragma once

#include "recording/model/rebuild_request.h"
#include "recording/repair/local_recordings.h"

namespace ronde {

// Returns the key without which the catalog is incomplete, if the cluster generation began with a restore.
std::optional<std::string> GetRebuildCompletionKey(const Membership& membership);

// Rebuilds the catalog of a restored metadata store. Each node merges its disk into the catalog and reports
// that, and the operator completes the catalog. Until then no other code can read or write it, so nothing is
// repaired, uploaded or deleted.
//
//   recording-rebuilds/<cluster generation>/nodes/<node ID>  empty
//   recording-rebuilds/<cluster generation>/complete         empty
class CatalogRebuild {
 public:
  // The arguments must outlive this object.
  CatalogRebuild(RecordingContext& context, MetadataStore& store, LocalRecordings& recordings);

  // Once each node has reported or is declared lost, stops the active recordings and completes the catalog.
  // Otherwise it changes nothing. Idempotent.
  Task<Result<RebuildProgress>> CompleteCatalog(RebuildRequest request);

 private:
  Task<bool> LogUntilComplete();
  Task<bool> ReportDisk();
  // Removes from `recording_ids` those that it has merged, and returns the last error.
  Task<Status> MergeRecordings(std::vector<RecordingId>& recording_ids);
  Task<Status> MergeRecording(RecordingId recording_id, Result<StoredRecording> stored);
  Task<Status> AddLocalReplicas(StoredRecording recording);
  Task<Result<RebuildProgress>> ReadProgress(RebuildRequest request);
  Task<Status> StopActiveRecordings();
  Task<Status> WriteKey(std::string key);

  RecordingCatalog& public_catalog_;
  // Its catalog does not wait for the completion.
  RecordingContext context_;
  LocalRecordings& recordings_;
  Pacer read_pacer_;
  TaskSet tasks_;
};

}  // namespace ronde
