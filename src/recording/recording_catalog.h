#pragma once

#include <functional>

#include "io/metadata_store.h"
#include "recording/ledger.h"
#include "recording/task.h"

namespace ronde {

struct StoredRecording {
  RecordingId id;
  RecordingRecord record;
  Revision revision = 0;
};

// The recordings' keys in the metadata store. A failed transaction is retried for about 2 s, which covers
// the election of an etcd leader.
class RecordingCatalog {
 public:
  enum class Change : uint8_t { kNone, kWrite };
  // Edits the current record. It runs again after each conflict or unknown outcome, and must then
  // recognise its own earlier edit.
  using Mutation = std::function<Result<Change>(RecordingRecord&)>;

  RecordingCatalog(Scheduler& scheduler, MetadataStore& store) : scheduler_(scheduler), store_(store) {}

  // Returns the call's active recording, which it creates if there is none.
  Task<Result<StoredRecording>> CreateRecording(CallId call_id);
  Task<Result<std::optional<RecordingId>>> FindActiveRecording(CallId call_id);
  // Also returns the tombstone of a deleted recording.
  Task<Result<StoredRecording>> ReadRecording(RecordingId recording_id);
  // Applies `mutation` by compare-and-swap. Setting `stop_time` also ends the recording's being active.
  Task<Result<StoredRecording>> UpdateRecording(RecordingId recording_id, Mutation mutation);
  Task<Status> RemoveTombstone(StoredRecording tombstone);
  // Includes tombstones.
  Task<Result<std::vector<StoredRecording>>> ListRecordings(std::optional<CallId> call_id,
                                                            std::optional<RecordingId> start_after,
                                                            int limit);

 private:
  Task<Result<MetadataResponse>> ExecuteTransaction(MetadataTransaction transaction);

  Scheduler& scheduler_;
  MetadataStore& store_;
};

Error CreateNotFoundError(const RecordingId& recording_id);

}  // namespace ronde
