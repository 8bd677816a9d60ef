#include "recording/repair/local_recordings.h"

#include <spdlog/spdlog.h>

#include "recording/catalog/pacer.h"
#include "recording/catalog/purge_time.h"
#include "recording/model/record_merge.h"
#include "recording/repair/record_copies.h"
#include "recording/repair/record_copy_audit.h"
#include "recording/repair/surplus_copies.h"

namespace ronde {
namespace {

// Bounds the memory that a stalled disk can hold. A later check writes a copy that was dropped.
constexpr size_t kMaxPendingCopyCount = 1024;
// Of all nodes together, for the daily check of old copies.
constexpr int64_t kMaxClusterReadsPerSecond = 1000;

// Returns those of `recording_ids` that the catalog proves deleted. A failed read proves nothing.
Task<std::vector<RecordingId>> ListDeletedRecordings(RecordingContext& context,
                                                     std::vector<RecordingId> recording_ids) {
  std::vector<RecordingId> deleted_ids;
  if (recording_ids.empty()) co_return deleted_ids;
  const Result<WallTime> purge_time = co_await ReadPurgeTime(context.catalog);
  if (!purge_time) co_return deleted_ids;
  Pacer pacer(context.scheduler);
  for (auto next = recording_ids.begin(); next != recording_ids.end();) {
    const auto batch_size = std::min<ptrdiff_t>(RecordingCatalog::kMaxBatchSize, recording_ids.end() - next);
    const std::vector<RecordingId> batch(next, next + batch_size);
    next += batch_size;
    const TimeDelta cost = TimeDelta(1s) * batch_size * std::ssize(context.membership.GetLiveNodes()) /
                           kMaxClusterReadsPerSecond;
    co_await pacer.WaitForTurn(cost, cost);
    const std::vector<Result<StoredRecording>> records = co_await context.catalog.ReadRecordings(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      const Result<StoredRecording>& stored = records[index];
      if (stored ? stored->record.deletion_time.has_value()
                 : stored.GetError().code == ErrorCode::kNotFound &&
                       GetCreationTime(batch[index]) <= *purge_time)
        deleted_ids.push_back(batch[index]);
    }
  }
  co_return deleted_ids;
}

}  // namespace

LocalRecordings::LocalRecordings(RepairContext& context, LedgerFiles& ledger_files, RecordFiles& record_files,
                                 SegmentStore& store, RecordObserver on_record)
    : repair_context_(context),
      context_(context.recording),
      ledger_files_(ledger_files),
      record_files_(record_files),
      store_(store),
      on_record_(std::move(on_record)),
      copy_repair_(context_, record_files),
      files_handler_(context_.messenger.RegisterRequestHandler<QueryFilesRequest>(
          [this](const MessageSender&, const QueryFilesRequest& request, const auto& responder) {
            tasks_.AddTask(HasFiles(request.recording_id), responder);
          })),
      copy_handler_(context_.messenger.RegisterRequestHandler<ReadRecordCopyRequest>(
          [this](const MessageSender&, const ReadRecordCopyRequest& request, const auto& responder) {
            tasks_.AddTask(ReadRecordCopy(request), responder);
          })),
      tasks_(context_.scheduler) {
  context_.catalog.SetReplicaNodeAssigner(std::bind_front(AssignRecordReplicaNodes, std::cref(context_)));
  tasks_.AddTask(AuditRecordCopies(context_));
}

// The result also has a placeholder for each ledger of which the node has only the files. Without a copy, it
// has no storage nodes.
Task<Result<std::optional<RecordingRecord>>> LocalRecordings::ReadRecordCopy(ReadRecordCopyRequest request) {
  const Result<std::optional<RecordCopy>> copy = co_await record_files_.ReadCopy(request.recording_id);
  if (!copy) co_return copy.GetError();
  std::optional<RecordingRecord> record = *copy ? std::optional((*copy)->record) : std::nullopt;
  if (!has_listed_disk_) co_return Error{ErrorCode::kUnavailable, "the disk is not listed yet"};
  for (const LedgerId& ledger_id : ListLedgers(request.recording_id)) {
    if (!record) record.emplace().start_time = GetCreationTime(request.recording_id);
    ReserveLedger(ledger_id, *record);
  }
  co_return record;
}

Task<Result<bool>> LocalRecordings::HasFiles(RecordingId recording_id) {
  if (!has_listed_disk_) co_return Error{ErrorCode::kUnavailable, "the disk is not listed yet"};
  const Result<std::optional<RecordCopy>> copy = co_await record_files_.ReadCopy(recording_id);
  if (!copy) co_return copy.GetError();
  co_return entries_.contains(recording_id) || (*copy && !(*copy)->record.deletion_time);
}

bool LocalRecordings::AddLedger(const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
  Entry& entry = entries_[ledger_id.recording_id];
  entry.ledgers.insert(ledger_id);
  bool has_absent_node = false;
  for (const NodeId node_id : nodes)
    has_absent_node |= entry.watched_nodes.insert(node_id).second && !context_.IsNodeLive(node_id);
  return has_absent_node;
}

Task<Status> LocalRecordings::LoadLedgers() {
  const Result<std::map<LedgerId, uint32_t>> ledgers = co_await ledger_files_.ListLedgers();
  if (!ledgers) co_return ledgers.GetError();
  for (const auto& ledger : *ledgers) AddLedger(ledger.first, {});
  has_listed_disk_ = true;
  co_return kOk;
}

Task<Result<std::vector<RecordCopy>>> LocalRecordings::ListCopiesWithoutLedgers(Status* read_status) {
  std::vector<RecordingId> recording_ids;
  recording_ids.reserve(entries_.size());
  for (const auto& entry : entries_) recording_ids.push_back(entry.first);
  return record_files_.ListCopies(std::move(recording_ids), read_status);
}

Task<Result<std::set<RecordingId>>> LocalRecordings::ListStoredRecordings(Status* read_status) {
  const Status status = co_await LoadLedgers();
  if (!status) co_return status.GetError();
  std::set<RecordingId> recording_ids;
  for (const auto& entry : entries_) recording_ids.insert(entry.first);
  const Result<std::vector<RecordCopy>> copies = co_await ListCopiesWithoutLedgers(read_status);
  if (!copies) co_return copies.GetError();
  for (const RecordCopy& copy : *copies) recording_ids.insert(copy.recording_id);
  co_return recording_ids;
}

Task<Result<std::vector<RecordCopy>>> LocalRecordings::SweepRecordCopies() {
  Result<std::vector<RecordCopy>> copies = co_await ListCopiesWithoutLedgers(nullptr);
  if (!copies) co_return copies.GetError();
  std::vector<RecordCopy> outdated_copies;
  std::vector<RecordingId> expired_ids;
  // This node may have missed their deletion.
  std::vector<RecordingId> unverified_ids;
  for (RecordCopy& copy : *copies) {
    copy_repair_.HandleRecord(copy.recording_id, copy.record);
    if (!has_swept_copies_) copy_repair_.VerifyCopies(copy.recording_id);
    if (copy.cluster_generation != context_.GetClusterGeneration()) {
      outdated_copies.push_back(std::move(copy));
    } else if (context_.scheduler.GetWallTime() - copy.write_time >= kMaxBackupAge) {
      (copy.record.deletion_time ? expired_ids : unverified_ids).push_back(copy.recording_id);
    }
  }
  const std::vector<RecordingId> deleted_ids = co_await ListDeletedRecordings(context_, unverified_ids);
  expired_ids.insert(expired_ids.end(), deleted_ids.begin(), deleted_ids.end());
  for (const RecordingId& recording_id : expired_ids) {
    spdlog::info("event=recording_record_copy_removed recording_id={} reason=expired", recording_id);
    std::ignore = co_await record_files_.RemoveCopy(recording_id);
  }
  has_swept_copies_ = true;
  co_return outdated_copies;
}

bool LocalRecordings::HandleRecordChange(const StoredRecording& recording) {
  const RecordingRecord& record = recording.record;
  if (!IsArchivePage(recording.id) && tasks_.GetTaskCount() < kMaxPendingCopyCount)
    tasks_.AddTask(record_files_.SaveCopy(recording.id, record));
  ObserveRecord(recording);
  const auto entry = entries_.find(recording.id);
  if (entry == entries_.end()) return false;
  bool needs_check = record.deletion_time.has_value();
  for (const LedgerId& ledger_id : entry->second.ledgers)
    needs_check |= !IsFullReplica(record, ledger_id, context_.GetSelfId());
  for (const NodeId node_id : ListInvolvedNodes(record))
    needs_check |= entry->second.watched_nodes.insert(node_id).second && !context_.IsNodeLive(node_id);
  return needs_check;
}

bool LocalRecordings::MayHaveUnlistedSegments(const StoredRecording& recording) const {
  if (context_.GetClusterGeneration() == 0 || recording.record.deletion_time) return false;
  const auto entry = entries_.find(recording.id);
  return !has_listed_disk_ || (entry != entries_.end() && !entry->second.is_reconciled);
}

Task<Result<ReconciledRecording>> LocalRecordings::ReconcileRecording(RecordingId recording_id,
                                                                      Result<StoredRecording> stored) {
  const LocalFiles files = GetLocalFiles(recording_id);
  Result<ReconciledRecording> recording = co_await ReconcileWithLocalFiles(context_, files, stored);
  if (!recording && recording.GetError().code == ErrorCode::kNotFound && !files.ledger_ids.empty())
    co_return Error{ErrorCode::kUnavailable, recording.GetError().message};
  if (!recording) co_return recording;
  if (const auto entry = entries_.find(recording_id); entry != entries_.end())
    entry->second.is_reconciled = recording->unlisted_ledgers.empty();
  ObserveRecord(recording->stored);
  co_return recording;
}

Task<RepairResult> LocalRecordings::CheckRecording(RecordingId recording_id, Result<StoredRecording> stored,
                                                   ReplicaSelector& selector, RepairOptions options) {
  std::set<LedgerId> ledger_ids = ListLedgers(recording_id);
  const Result<ReconciledRecording> recording = co_await ReconcileRecording(recording_id, stored);
  RepairResult result;
  if (!recording) {
    result.is_healthy = recording.GetError().code == ErrorCode::kNotFound;
    co_return result;
  }
  stored = recording->stored;
  if (stored->record.deletion_time) {
    const Status status = co_await RemoveDeletedLedgers(ledger_ids);
    result.is_healthy = status.IsOk();
    co_return result;
  }

  result = co_await RepairRecording(repair_context_, *stored, selector, options);
  const auto entry = entries_.find(recording_id);
  if (entry == entries_.end()) co_return result;
  std::set<NodeId>& watched_nodes = entry->second.watched_nodes;
  // An append may have named newer nodes since the record was read, so only failed nodes are forgotten.
  if (result.is_healthy)
    std::erase_if(watched_nodes, [&](NodeId node_id) { return !context_.IsNodeLive(node_id); });
  watched_nodes.insert(result.nodes.begin(), result.nodes.end());
  if (!result.is_healthy) co_return result;

  // Their segments can be added once the ledger is closed, which the repair may just have done.
  for (const LedgerId& ledger_id : recording->unlisted_ledgers) {
    spdlog::warn("event=recording_ledger_unlisted recording_id={} ledger={} epoch={}", recording_id,
                 ledger_id.number, ToInteger(ledger_id.epoch));
    ledger_ids.erase(ledger_id);
  }
  const Result<std::vector<LedgerId>> removed_ids =
      co_await RemoveSurplusCopies(context_, ledger_files_, store_, *stored, ledger_ids);
  result.is_healthy = removed_ids && recording->unlisted_ledgers.empty();
  if (!removed_ids) co_return result;
  for (const LedgerId& ledger_id : *removed_ids) ForgetLedger(ledger_id);
  co_return result;
}

std::set<LedgerId> LocalRecordings::ListLedgers(const RecordingId& recording_id) const {
  const auto entry = entries_.find(recording_id);
  return entry != entries_.end() ? entry->second.ledgers : std::set<LedgerId>();
}

void LocalRecordings::ObserveRecord(const StoredRecording& recording) {
  const auto entry = entries_.find(recording.id);
  if (entry != entries_.end()) {
    entry->second.is_stopped = recording.record.GetState() == RecordingState::kStopped;
    entry->second.replicas.clear();
    for (const Ledger& ledger : recording.record.ledgers) {
      for (const Fragment& fragment : ledger.fragments)
        entry->second.replicas.insert(fragment.nodes.begin(), fragment.nodes.end());
    }
  }
  copy_repair_.HandleRecord(recording.id, recording.record);
  if (on_record_) on_record_(recording, entry != entries_.end());
}

void LocalRecordings::ForgetLedger(const LedgerId& ledger_id) {
  const auto entry = entries_.find(ledger_id.recording_id);
  if (entry == entries_.end()) return;
  entry->second.ledgers.erase(ledger_id);
  if (entry->second.ledgers.empty()) entries_.erase(entry);
}

Task<Status> LocalRecordings::RemoveDeletedLedgers(std::set<LedgerId> ledger_ids) {
  for (const LedgerId& ledger_id : ledger_ids) {
    LogRemoval(ledger_id, "all", "deleted");
    const Status status = co_await ledger_files_.RemoveLedger(ledger_id);
    if (!status) co_return status;
    ForgetLedger(ledger_id);
  }
  co_return kOk;
}

}  // namespace ronde
