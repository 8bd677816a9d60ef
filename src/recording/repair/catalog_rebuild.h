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
//   recording-rebuilds/<cluster generation>/nodes/<node ID>       empty
//   recording-rebuilds/<cluster generation>/delays/<node ID>      the error that keeps it from reporting
//   recording-rebuilds/<cluster generation>/complete              empty
//   recording-rebuilds/<cluster generation>/stops/<recording ID>  empty, until its call has reported the stop
class CatalogRebuild {
 public:
  // See `RecordingObserver::on_restored_stop`.
  using StopReporter = std::function<void(const RecordingId&, std::function<void(Status)>)>;

  // The references must outlive this object.
  CatalogRebuild(RecordingContext& context, MetadataStore& store, LocalRecordings& recordings,
                 StopReporter report_stop);

  // Once each node has reported or is declared lost, stops the active recordings and completes the catalog.
  // Before that, it only drops the pages of the archive that no awaited node has. Idempotent.
  Task<Result<RebuildProgress>> CompleteCatalog(RebuildRequest request);

 private:
  Task<bool> LogUntilComplete();
  Task<bool> ReportDisk();
  // Removes from `recording_ids` those that it has merged, and returns the last error.
  Task<Status> MergeRecordings(std::vector<RecordingId>& recording_ids);
  Task<Status> MergeRecording(RecordingId recording_id, Result<StoredRecording> stored);
  Task<Status> AddLocalReplicas(StoredRecording recording);
  // Adds the live and the known nodes to `request.nodes`, and removes the lost ones.
  Task<Result<RebuildProgress>> ReadProgress(RebuildRequest& request);
  Task<Status> StopActiveRecordings(std::optional<WallTime> takeover_time);
  Task<bool> ReportStops();
  Task<Status> ReportStop(std::string key);
  // Deletes `key` if there is no `value`.
  Task<Status> WriteKey(std::string key, std::optional<std::string> value);

  RecordingCatalog& public_catalog_;
  // Its catalog does not wait for the completion.
  RecordingContext context_;
  LocalRecordings& recordings_;
  const StopReporter report_stop_;
  Pacer read_pacer_;
  bool may_have_delay_key_ = true;
  // One of them has each page of the archive.
  std::set<NodeId> page_nodes_;
  TaskSet tasks_;
};

}  // namespace ronde
