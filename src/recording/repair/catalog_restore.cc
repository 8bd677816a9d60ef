#include "recording/repair/catalog_restore.h"

#include <spdlog/spdlog.h>

#include "recording/model/record_merge.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// The nodes register again within this time after a restore. Those that have not are taken for lost.
constexpr TimeDelta kRegistrationTimeout = 20s;

// Only a recording that started before some deletion whose tombstone is gone can itself have been purged. A
// restored or empty store has an older purge time, or none.
Task<Result<bool>> WasPurged(RecordingContext& context, RecordingId recording_id) {
  MetadataTransaction transaction;
  transaction.reads = {{.key = std::string(kPurgeTimeKey)}};
  const Result<MetadataResponse> response = co_await context.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  co_return GetCreationTime(recording_id) <= DecodePurgeTime(response->reads.at(0));
}

// A call has one active recording, so of two the earlier was stopped.
Task<Result<StoredRecording>> InsertLostRecord(RecordingContext& context, StoredRecording recording) {
  while (true) {
    const Result<RecordingId> id = co_await context.catalog.InsertRecording(recording);
    if (!id) co_return id.GetError();
    if (*id == recording.id) co_return co_await context.catalog.ReadRecording(recording.id);
    if (recording.id < *id) {
      recording.record.SetStopTime(GetCreationTime(*id), StopReason::kCatalogRestored);
      continue;
    }
    const RecordingCatalog::Mutation stop = [&](RecordingRecord& record) -> Result<Change> {
      return record.SetStopTime(recording.record.start_time, StopReason::kCatalogRestored) ? Change::kWrite
                                                                                           : Change::kNone;
    };
    const Result<StoredRecording> earlier = co_await context.catalog.UpdateRecording(*id, stop);
    if (!earlier) co_return earlier;
  }
}

Task<Result<StoredRecording>> RestoreRecord(RecordingContext& context, RecordingId recording_id,
                                            std::optional<RecordCopy> copy) {
  const Result<bool> was_purged = co_await WasPurged(context, recording_id);
  if (!was_purged) co_return was_purged.GetError();
  if (*was_purged) co_return CreateNotFoundError(recording_id);
  StoredRecording recording{recording_id, {.start_time = GetCreationTime(recording_id)}};
  if (copy) {
    recording.record = copy->record;
  } else {
    recording.record.SetStopTime(recording.record.start_time, StopReason::kCatalogRestored);
  }
  spdlog::warn("event=recording_restored_from_disk recording_id={}", recording_id);
  context.counters.Increment("recording_records_restored");
  Result<StoredRecording> stored = co_await InsertLostRecord(context, recording);
  // Never kNotFound, which would have the files removed.
  if (!stored) co_return Error{ErrorCode::kUnavailable, stored.GetError().message};
  co_return stored;
}

// Returns the ends of the local ledgers for which `record` may lack segments.
Task<Result<std::map<LedgerId, uint32_t>>> FindLocalEnds(RecordingContext& context, LocalFiles files,
                                                         RecordingRecord record) {
  std::map<LedgerId, uint32_t> end_indexes;
  for (const LedgerId& ledger_id : files.ledger_ids) {
    const Ledger* ledger = record.FindLedger(ledger_id);
    // A writer of this generation has registered with this store, which has therefore lost nothing of it.
    if (ledger != nullptr && ledger->writer != NodeIdentity() &&
        GetGeneration(ledger->writer.incarnation) == context.GetClusterGeneration())
      continue;
    const Result<uint32_t> end_index = co_await files.ledger_files.FindEndIndex(ledger_id, 0);
    if (!end_index) co_return end_index.GetError();
    end_indexes[ledger_id] = *end_index;
  }
  co_return end_indexes;
}

}  // namespace

Task<Result<StoredRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                      Result<StoredRecording> stored) {
  if (!stored && stored.GetError().code != ErrorCode::kNotFound) co_return stored;
  const Result<std::optional<RecordCopy>> copy = co_await files.record_files.ReadCopy(files.recording_id);
  if (!copy) co_return copy.GetError();
  if (!*copy && files.ledger_ids.empty()) co_return stored;
  if (!stored) stored = co_await RestoreRecord(context, files.recording_id, *copy);
  // The record of a page loses its stop time when it is put into use, so it cannot be merged.
  if (!stored || IsArchivePage(files.recording_id)) co_return stored;

  const Result<std::map<LedgerId, uint32_t>> end_indexes =
      co_await FindLocalEnds(context, files, stored->record);
  if (!end_indexes) co_return end_indexes.GetError();
  bool has_changed = false;
  const RecordingCatalog::Mutation merge_files = [&](RecordingRecord& record) -> Result<Change> {
    has_changed = *copy && MergeRecord((*copy)->record, record);
    for (const auto& [ledger_id, end_index] : *end_indexes)
      has_changed |= AddStoredSegments(ledger_id, end_index, context.GetSelfId(), record);
    return has_changed ? Change::kWrite : Change::kNone;
  };
  if (RecordingRecord merged = stored->record; *merge_files(merged) == Change::kWrite)
    stored = co_await context.catalog.UpdateRecording(files.recording_id, merge_files);
  if (stored && has_changed) context.counters.Increment("recording_records_merged");
  // A full disk must not prevent the repair. The next check writes the copy.
  if (stored) std::ignore = co_await files.record_files.SaveCopy(stored->id, stored->record);
  co_return stored;
}

Task<Result<StoredRecording>> ConfirmGeneration(RecordingContext& context, StoredRecording recording) {
  if (recording.record.stop_time || recording.record.cluster_generation >= context.GetClusterGeneration())
    co_return recording;
  const ReadRecordCopyRequest request{recording.id};
  std::vector<Task<Result<std::optional<RecordingRecord>>>> calls;
  calls.reserve(recording.record.storage_nodes.size());
  for (const NodeId node_id : recording.record.storage_nodes)
    calls.push_back(context.CallNode(node_id, request, kStoreTimeout));
  std::vector<RecordingRecord> copies;
  size_t error_count = 0;
  for (const auto& call : calls) {
    const Result<std::optional<RecordingRecord>> copy = co_await call;
    error_count += copy ? 0 : 1;
    if (copy && *copy) copies.push_back(**copy);
  }
  if (error_count >= kReplicaCount &&
      context.scheduler.GetNow() < context.start_time + kRegistrationTimeout) {
    co_return Error{
        ErrorCode::kUnavailable,
        fmt::format("the replicas of recording_id={} have not answered since the restore", recording.id)};
  }
  const RecordingCatalog::Mutation merge_copies = [&](RecordingRecord& record) -> Result<Change> {
    for (const RecordingRecord& copy : copies) MergeRecord(copy, record);
    record.cluster_generation = context.GetClusterGeneration();
    return Change::kWrite;
  };
  co_return co_await context.catalog.UpdateRecording(recording.id, merge_copies);
}

}  // namespace ronde
