#include "recording/repair/disk_merge.h"

#include <spdlog/spdlog.h>

#include "recording/catalog/purge_time.h"
#include "recording/model/record_merge.h"
#include "recording/repair/record_copies.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// The catalog lacks the recording because of a restore, or because its tombstone has expired and the local
// files are from an old disk. Only a copy of that tombstone proves the latter.
Task<Result<StoredRecording>> InsertMissingRecord(RecordingContext& context, RecordingId recording_id,
                                                  std::optional<RecordCopy> copy) {
  const bool predates_restore = copy && copy->cluster_generation != context.GetClusterGeneration();
  std::optional<RecordingRecord> record = copy ? std::optional(copy->record) : std::nullopt;
  if (!IsArchivePage(recording_id) && !(record && record->deletion_time)) {
    const ReadRecordCopyRequest request{recording_id};
    const std::set<NodeId> nodes = predates_restore ? record->storage_nodes : ListLiveNodeIds(context);
    const CollectedCopies collected = co_await CollectRecordCopies(context, request, nodes);
    for (const auto& entry : collected.copies) {
      if (entry.second.storage_nodes.empty()) continue;
      if (!record) record = entry.second;
      MergeRecord(entry.second, *record);
    }
  }
  if (!record) {
    record.emplace().start_time = GetCreationTime(recording_id);
    record->SetStopTime(record->start_time, StopReason::kCatalogRestored);
  }
  const std::optional<RestoreRecord>& restore = context.membership.GetRestore();
  record->SetStopTime(restore && predates_restore ? restore->time : context.scheduler.GetWallTime(),
                      StopReason::kCatalogRestored);
  const StoredRecording recording{recording_id, *record};
  if (record->deletion_time && !predates_restore) co_return recording;
  // The catalog of this generation had the recording. Every copy of its tombstone may be gone.
  if (!IsArchivePage(recording_id) && (copy ? !predates_restore : context.GetClusterGeneration() == 0)) {
    const Result<WallTime> purge_time = co_await ReadPurgeTime(context.catalog);
    if (!purge_time) co_return purge_time.GetError();
    if (GetCreationTime(recording_id) <= *purge_time) {
      spdlog::warn("event=recording_files_orphaned recording_id={}", recording_id);
      co_return CreateNotFoundError(recording_id);
    }
  }
  spdlog::warn("event=recording_restored_from_disk recording_id={}", recording_id);
  context.counters.Increment("recording_records_restored");
  const Status status = co_await context.catalog.InsertRecording(recording);
  if (!status) co_return status.GetError();
  co_return co_await context.catalog.ReadRecording(recording_id);
}

// Returns the ends of the local ledgers for which `record` may lack segments.
Task<Result<std::vector<StoredSegments>>> FindLocalEnds(RecordingContext& context, LocalFiles files,
                                                        RecordingRecord record) {
  std::vector<StoredSegments> ends;
  for (const LedgerId& ledger_id : files.ledger_ids) {
    const Ledger* ledger = record.FindLedger(ledger_id);
    // A writer of this generation has registered with this store, which has therefore lost nothing of it. But
    // a recovery that is final may have asked this node while it ran with another disk.
    const bool is_current = ledger != nullptr && ledger->writer != NodeIdentity() &&
                            GetGeneration(ledger->writer.incarnation) == context.GetClusterGeneration();
    if (record.deletion_time || (is_current && !(ledger->HasFailed() && ledger->IsFinal()))) continue;
    const Result<uint32_t> end_index = co_await files.ledger_files.FindEndIndex(ledger_id, 0);
    if (!end_index) co_return end_index.GetError();
    const Result<bool> is_confirmed = co_await files.ledger_files.HasConfirmation(ledger_id, *end_index);
    if (!is_confirmed) co_return is_confirmed.GetError();
    const StoredSegments segments{ledger_id, *end_index, *is_confirmed};
    if (!is_current || !ContainsSegments(record, segments)) ends.push_back(segments);
  }
  co_return ends;
}

}  // namespace

Task<Result<ReconciledRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                          Result<StoredRecording> stored) {
  if (!stored && stored.GetError().code != ErrorCode::kNotFound) co_return stored.GetError();
  const Result<std::optional<RecordCopy>> copy = co_await files.record_files.ReadCopy(files.recording_id);
  if (!copy) co_return copy.GetError();
  const bool has_files = *copy || !files.ledger_ids.empty();
  if (!stored && has_files) stored = co_await InsertMissingRecord(context, files.recording_id, *copy);
  if (!stored) co_return stored.GetError();
  // The record of a page loses its stop time when it is put into use, so it cannot be merged.
  if (!has_files || IsArchivePage(files.recording_id)) co_return ReconciledRecording{*stored};

  const Result<std::vector<StoredSegments>> ends = co_await FindLocalEnds(context, files, stored->record);
  if (!ends) co_return ends.GetError();
  bool has_changed = false;
  const RecordingCatalog::Mutation merge_files = [&](RecordingRecord& record) -> Result<Change> {
    has_changed = *copy && MergeRecord((*copy)->record, record);
    if (*copy && (*copy)->cluster_generation != context.GetClusterGeneration())
      has_changed |= AddObjectsToTombstone((*copy)->record, record);
    for (const StoredSegments& segments : *ends)
      has_changed |= AddStoredSegments(segments, context.GetSelfId(), record);
    return has_changed ? Change::kWrite : Change::kNone;
  };
  if (RecordingRecord merged = stored->record; *merge_files(merged) == Change::kWrite)
    stored = co_await context.catalog.UpdateRecording(files.recording_id, merge_files);
  if (!stored) co_return Error{ErrorCode::kUnavailable, stored.GetError().message};
  if (has_changed) context.counters.Increment("recording_records_merged");
  // A full disk must not prevent the repair. The next check writes the copy.
  std::ignore = co_await files.record_files.SaveCopy(stored->id, stored->record);
  ReconciledRecording result{*std::move(stored)};
  for (const StoredSegments& segments : *ends) {
    if (!ContainsSegments(result.stored.record, segments)) result.unlisted_ledgers.insert(segments.ledger_id);
  }
  co_return result;
}

}  // namespace ronde
