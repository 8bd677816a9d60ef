#include "recording/repair/catalog_restore.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/known_node.h"
#include "cluster/membership/restore_time.h"
#include "recording/catalog/purge_time.h"
#include "recording/model/record_merge.h"
#include "recording/repair/record_copies.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// After a restore, an active recording waits this long for each of its storage nodes. It then continues
// without up to two of them, since each change is on three, or without any number that three others replace.
constexpr TimeDelta kRegistrationTimeout = 20s;
// It applies instead once two nodes have answered with a copy. A longer wait is reported as a save fault.
constexpr TimeDelta kShortRegistrationTimeout = 2s;
// If three stay away for this long, the recording is stopped. Their return still adds its segments.
constexpr TimeDelta kConfirmationTimeout = 10min;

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

// The catalog lacks the recording because of a restore, or because its tombstone has expired and the local
// files are from an old disk. Only a copy of that tombstone proves the latter.
Task<Result<StoredRecording>> RestoreRecord(RecordingContext& context, RecordingId recording_id,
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
  co_return co_await InsertLostRecord(context, recording);
}

// Returns the ends of the local ledgers for which `record` may lack segments.
Task<Result<std::vector<StoredSegments>>> FindLocalEnds(RecordingContext& context, LocalFiles files,
                                                        RecordingRecord record) {
  std::vector<StoredSegments> ends;
  for (const LedgerId& ledger_id : files.ledger_ids) {
    const Ledger* ledger = record.FindLedger(ledger_id);
    // A writer of this generation has registered with this store, which has therefore lost nothing of it.
    if (record.deletion_time || (ledger != nullptr && ledger->writer != NodeIdentity() &&
                                 GetGeneration(ledger->writer.incarnation) == context.GetClusterGeneration()))
      continue;
    const Result<uint32_t> end_index = co_await files.ledger_files.FindEndIndex(ledger_id, 0);
    if (!end_index) co_return end_index.GetError();
    const Result<bool> is_confirmed = co_await files.ledger_files.HasConfirmation(ledger_id, *end_index);
    if (!is_confirmed) co_return is_confirmed.GetError();
    ends.push_back({ledger_id, *end_index, *is_confirmed});
  }
  co_return ends;
}

// A restore restarts every node, so it is at least as old as the local node.
bool MayFollowRestore(const RecordingContext& context, TimeDelta max_age) {
  return context.GetClusterGeneration() > 0 && context.scheduler.GetNow() - context.start_time < max_age;
}

// For a recording that the catalog lacks. Fails unless the disks lack it too.
Task<Status> ConfirmAbsence(RecordingContext& context, RecordingId recording_id) {
  if (!MayFollowRestore(context, kConfirmationTimeout)) co_return kOk;
  const bool may_lack_nodes = MayAwaitRegistrations(context);
  const ReadRecordCopyRequest request{recording_id};
  const std::set<NodeId> nodes = ListLiveNodeIds(context);
  const CollectedCopies collected = co_await CollectRecordCopies(context, request, nodes);
  for (const auto& entry : collected.copies) {
    if (entry.second.deletion_time) co_return kOk;
    context.messenger.Send(entry.first, CheckRecordingMessage{recording_id});
  }
  if (!may_lack_nodes && collected.copies.empty() && collected.failed_nodes.size() < kReplicaCount)
    co_return kOk;
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("recording_id={} is not in the restored catalog, but a node may still add it",
                              recording_id)};
}

struct RestoreState {
  TimeDelta age;
  // Without the decommissioned ones.
  std::set<NodeId> known_nodes;
};

Task<Result<RestoreState>> ReadRestoreState(RecordingContext& context) {
  MetadataTransaction transaction;
  transaction.reads = {{GetRestoreTimeKey(context.GetClusterGeneration())},
                       {std::string(kKnownNodePrefix), true}};
  const Result<MetadataResponse> response = co_await context.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  RestoreState state{context.scheduler.GetNow() - context.start_time};
  for (const MetadataEntry& entry : response->reads.at(0)) {
    if (const Result<RestoreTime> record = RestoreFormat::Decode(entry.value, entry.key))
      state.age = std::max(state.age, context.scheduler.GetWallTime() - record->start_time);
  }
  for (const MetadataEntry& entry : response->reads.at(1)) {
    const Result<KnownNode> node = DecodeKnownNode(entry);
    if (node && node->exit != NodeExit::kDecommissioned) state.known_nodes.insert(node->record.identity.id);
  }
  co_return state;
}

// Fails while a segment is only on nodes that its fragment does not name, and makes them repair it.
Task<Status> ConfirmReplicas(RecordingContext& context, StoredRecording recording) {
  const RecordingRecord& record = recording.record;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    const LedgerId ledger_id = record.GetLedgerId(recording.id, number);
    for (const Fragment& fragment : record.ledgers[number].fragments) {
      std::vector<NodeId> nodes = fragment.nodes;
      std::ranges::set_difference(record.storage_nodes, fragment.nodes, std::back_inserter(nodes));
      if (fragment.nodes.empty() || nodes == fragment.nodes) continue;
      SegmentListing segments;
      for (size_t index = 0;
           index < nodes.size() && segments.size() < fragment.end_index - fragment.begin_index; ++index) {
        Result<SegmentListing> listing = co_await ListDurableSegments(
            context, ledger_id, fragment.begin_index, fragment.end_index, nodes[index]);
        const size_t previous_count = segments.size();
        if (listing) segments.merge(*listing);
        if (index < fragment.nodes.size() || segments.size() == previous_count) continue;
        context.messenger.Send(nodes[index], CheckRecordingMessage{recording.id});
        co_return Error{
            ErrorCode::kUnavailable,
            fmt::format("segments of recording_id={} were moved after the backup, and await repair",
                        recording.id)};
      }
    }
  }
  co_return kOk;
}

// A recording that had stopped at the backup may since have been finished, moved, uploaded or deleted.
Task<Status> ConfirmStoppedRecording(RecordingContext& context, StoredRecording recording) {
  const ReadRecordCopyRequest request{recording.id};
  std::set<NodeId> nodes = ListLiveNodeIds(context);
  nodes.insert(recording.record.storage_nodes.begin(), recording.record.storage_nodes.end());
  const CollectedCopies collected = co_await CollectRecordCopies(context, request, nodes);
  const RecordingCatalog::Mutation merge_copies = [&](RecordingRecord& record) -> Result<Change> {
    bool has_changed = false;
    for (const auto& entry : collected.copies) has_changed |= MergeRecord(entry.second, record);
    return has_changed ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored = co_await context.catalog.UpdateRecording(recording.id, merge_copies);
  if (!stored) co_return stored.GetError();
  const Status status = co_await ConfirmReplicas(context, *stored);
  if (!status || MayAwaitRegistrations(context) || collected.failed_nodes.size() >= kReplicaCount)
    co_return status;
  // Later reads then skip the comparison.
  const RecordingCatalog::Mutation set_generation = [&](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time || record.cluster_generation >= context.GetClusterGeneration())
      return Change::kNone;
    record.cluster_generation = context.GetClusterGeneration();
    return Change::kWrite;
  };
  std::ignore = co_await context.catalog.UpdateRecording(recording.id, set_generation);
  co_return kOk;
}

}  // namespace

Task<Result<ReconciledRecording>> ReconcileWithLocalFiles(RecordingContext& context, LocalFiles files,
                                                          Result<StoredRecording> stored) {
  if (!stored && stored.GetError().code != ErrorCode::kNotFound) co_return stored.GetError();
  const Result<std::optional<RecordCopy>> copy = co_await files.record_files.ReadCopy(files.recording_id);
  if (!copy) co_return copy.GetError();
  const bool has_files = *copy || !files.ledger_ids.empty();
  if (!stored && has_files) stored = co_await RestoreRecord(context, files.recording_id, *copy);
  if (!stored)
    co_return Error{has_files ? ErrorCode::kUnavailable : ErrorCode::kNotFound, stored.GetError().message};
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

// It asks every node, since the record in the backup need not name those that got its later changes.
Task<Result<StoredRecording>> ConfirmGeneration(RecordingContext& context, StoredRecording recording) {
  if (!PredatesRestore(context, recording.record)) co_return recording;
  const ReadRecordCopyRequest request{recording.id};
  std::set<NodeId> holders = recording.record.storage_nodes;
  std::set<NodeId> nodes = ListLiveNodeIds(context);
  nodes.insert(holders.begin(), holders.end());
  const CollectedCopies collected = co_await CollectRecordCopies(context, request, nodes);
  for (const auto& entry : collected.copies)
    holders.insert(entry.second.storage_nodes.begin(), entry.second.storage_nodes.end());
  std::vector<uint32_t> absent_ids;
  size_t copy_count = 0;
  for (const NodeId node_id : holders) {
    // An answer without storage nodes describes only ledger files, which know nothing of a stop.
    const auto copy = collected.copies.find(node_id);
    copy_count += copy != collected.copies.end() && !copy->second.storage_nodes.empty() ? 1 : 0;
    if (collected.failed_nodes.contains(node_id)) absent_ids.push_back(ToInteger(node_id));
  }
  const TimeDelta elapsed_time = context.scheduler.GetNow() - context.start_time;
  const bool is_overdue =
      elapsed_time >= (copy_count >= 2 ? kShortRegistrationTimeout : kRegistrationTimeout);
  const bool is_confirmed =
      (!holders.empty() && copy_count == holders.size()) ||
      (is_overdue && (copy_count >= kReplicaCount ||
                      absent_ids.size() < std::clamp<size_t>(holders.size(), 1, kReplicaCount)));

  const RecordingCatalog::Mutation merge_copies = [&](RecordingRecord& record) -> Result<Change> {
    bool has_changed = false;
    for (const auto& entry : collected.copies) has_changed |= MergeRecord(entry.second, record);
    if (!PredatesRestore(context, record)) return has_changed ? Change::kWrite : Change::kNone;
    if (is_confirmed) {
      record.cluster_generation = context.GetClusterGeneration();
      if (record.save_fault == SaveFault::kStorageUnavailable) record.save_fault.reset();
    } else if (elapsed_time >= kConfirmationTimeout) {
      record.SetStopTime(context.scheduler.GetWallTime(), StopReason::kCatalogRestored);
    } else if (elapsed_time >= kShortRegistrationTimeout && !record.save_fault) {
      record.save_fault = SaveFault::kStorageUnavailable;
    } else if (!has_changed) {
      return Change::kNone;
    }
    return Change::kWrite;
  };
  Result<StoredRecording> stored = co_await context.catalog.UpdateRecording(recording.id, merge_copies);
  if (!stored || !PredatesRestore(context, stored->record)) co_return stored;
  co_return Error{
      ErrorCode::kUnavailable,
      fmt::format("recording_id={} waits for its storage nodes after a restore; absent node_ids={}",
                  recording.id, absent_ids)};
}

bool MayAwaitRegistrations(const RecordingContext& context) {
  return MayFollowRestore(context, kRegistrationTimeout);
}

Task<Result<StoredRecording>> UpdateConfirmedRecording(RecordingContext& context, RecordingId recording_id,
                                                       RecordingCatalog::Mutation mutation) {
  bool needs_confirmation = false;
  const RecordingCatalog::Mutation apply_if_confirmed = [&](RecordingRecord& record) -> Result<Change> {
    needs_confirmation = PredatesRestore(context, record) && !IsArchivePage(recording_id);
    if (needs_confirmation) return Change::kNone;
    return mutation(record);
  };
  Result<StoredRecording> stored = co_await context.catalog.UpdateRecording(recording_id, apply_if_confirmed);
  if (!stored && stored.GetError().code == ErrorCode::kNotFound) {
    const Status status = co_await ConfirmAbsence(context, recording_id);
    if (!status) co_return status.GetError();
  }
  if (!stored || !needs_confirmation) co_return stored;
  stored = co_await ConfirmGeneration(context, *stored);
  if (!stored) co_return stored;
  co_return co_await context.catalog.UpdateRecording(recording_id, mutation);
}

Task<bool> IsCatalogComplete(RecordingContext& context) {
  if (!MayFollowRestore(context, kConfirmationTimeout)) co_return true;
  const Result<RestoreState> restore = co_await ReadRestoreState(context);
  if (!restore || restore->age < kRegistrationTimeout) co_return false;
  if (restore->age >= kConfirmationTimeout) co_return true;

  std::set<NodeId> absent_nodes = restore->known_nodes;
  std::vector<std::pair<NodeId, Task<Result<bool>>>> calls;
  for (const NodeId node_id : ListLiveNodeIds(context)) {
    absent_nodes.insert(node_id);
    calls.emplace_back(node_id, context.CallNode(node_id, QueryMergeRequest(), kStoreTimeout));
  }
  for (const auto& call : calls) {
    const Result<bool> is_merged = co_await call.second;
    if (is_merged && !*is_merged) co_return false;
    if (is_merged) absent_nodes.erase(call.first);
  }
  co_return absent_nodes.size() < kReplicaCount;
}

Task<CallMerge> MergeCallRecordings(RecordingContext& context, CallId call_id) {
  if (!MayFollowRestore(context, kConfirmationTimeout)) co_return CallMerge::kComplete;
  const Result<RestoreState> restore = co_await ReadRestoreState(context);
  if (!restore) co_return CallMerge::kPending;
  if (restore->age >= kConfirmationTimeout) co_return CallMerge::kComplete;

  const std::set<NodeId> live_nodes = ListLiveNodeIds(context);
  std::set<NodeId> nodes = restore->known_nodes;
  Channel<Result<bool>> answers;
  for (const NodeId node_id : live_nodes) {
    nodes.insert(node_id);
    context.messenger.Call(node_id, MergeCallRequest{call_id}, kStoreTimeout, answers.CreateCallback());
  }
  // Each start is on three disks, so two answers are not awaited.
  size_t absent_count = nodes.size();
  for (size_t answer_count = 0; answer_count < live_nodes.size(); ++answer_count) {
    const Result<bool> is_merged = co_await answers.Receive();
    if (is_merged && !*is_merged) co_return CallMerge::kPending;
    if (is_merged && --absent_count < kReplicaCount) co_return CallMerge::kComplete;
  }
  co_return restore->age < kRegistrationTimeout ? CallMerge::kPending : CallMerge::kOverdue;
}

Error CreateUnmergedCallError(const CallId& call_id) {
  return {
      ErrorCode::kUnavailable,
      fmt::format("a node may still add an active recording of call_id={} to the restored catalog", call_id)};
}

Task<Status> ConfirmBeforeRead(RecordingContext& context, RecordingId recording_id) {
  if (!MayFollowRestore(context, kConfirmationTimeout)) co_return kOk;
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored && stored.GetError().code == ErrorCode::kNotFound)
    co_return co_await ConfirmAbsence(context, recording_id);
  if (!stored) co_return stored.GetError();
  if (const RecordingRecord& record = stored->record;
      record.stop_time && !record.deletion_time && record.cluster_generation < context.GetClusterGeneration())
    co_return co_await ConfirmStoppedRecording(context, *stored);
  // Later, an unconfirmed record gets a save fault, which the timeline shows as a gap.
  const bool is_unmarked = MayFollowRestore(context, kShortRegistrationTimeout);
  stored = co_await ConfirmGeneration(context, *stored);
  if (!stored && is_unmarked) co_return stored.GetError();
  co_return kOk;
}

bool PredatesRestore(const RecordingContext& context, const RecordingRecord& record) {
  return record.PredatesGeneration(context.GetClusterGeneration());
}

}  // namespace ronde
