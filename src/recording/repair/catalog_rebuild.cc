#include "recording/repair/catalog_rebuild.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/known_node.h"
#include "recording/repair/lost_pages.h"
#include "recording/repair/replica_client.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// Of all nodes together: under half of what etcd reads in batches, since calls start meanwhile.
constexpr int64_t kMaxClusterReadsPerSecond = 16'000;
constexpr int kMaxRangeKeyCount = 256;
// Below the metadata store's limit of 128 operations.
constexpr int kMaxStopBatchSize = 64;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 250ms, .max_delay = 8s};
constexpr TimeDelta kLogInterval = 60s;

std::string GetKeyPrefix(const Membership& membership) {
  return fmt::format("recording-rebuilds/{}/", GetGeneration(membership.GetSelf().identity.incarnation));
}

std::string GetReportKey(const Membership& membership, NodeId node_id) {
  return fmt::format("{}nodes/{}", GetKeyPrefix(membership), ToInteger(node_id));
}

std::string GetDelayKey(const Membership& membership, NodeId node_id) {
  return fmt::format("{}delays/{}", GetKeyPrefix(membership), ToInteger(node_id));
}

std::string GetStopPrefix(const Membership& membership) { return GetKeyPrefix(membership) + "stops/"; }

const MetadataEntry* FindEntry(const std::vector<MetadataEntry>& entries, const std::string& key) {
  const auto entry = std::ranges::lower_bound(entries, key, {}, &MetadataEntry::key);
  return entry != entries.end() && entry->key == key ? &*entry : nullptr;
}

}  // namespace

std::optional<std::string> GetRebuildCompletionKey(const Membership& membership) {
  if (!membership.GetRestore()) return std::nullopt;
  return GetKeyPrefix(membership) + "complete";
}

CatalogRebuild::CatalogRebuild(RecordingContext& context, MetadataStore& store, LocalRecordings& recordings,
                               StopReporter report_stop)
    : public_catalog_(context.catalog),
      context_{context.scheduler, context.messenger, context.membership, context.counters,
               RecordingCatalog(
                   context.scheduler, store,
                   [this](const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
                     return FetchSegment(context_, {ledger_id}, nodes);
                   },
                   // Each node checks its recordings once the catalog is complete, and so updates its copies.
                   [](const StoredRecording&) {})},
      recordings_(recordings),
      report_stop_(std::move(report_stop)),
      read_pacer_(context.scheduler),
      tasks_(context.scheduler) {
  if (public_catalog_.IsKnownComplete()) return;
  tasks_.AddTask(ReportStops());
  tasks_.AddTask(LogUntilComplete());
  tasks_.AddTask(ReportDisk());
}

Task<bool> CatalogRebuild::LogUntilComplete() {
  while (true) {
    const Status status = co_await public_catalog_.CheckCompleteness();
    if (status) co_return true;
    spdlog::error("event=recordings_unavailable cause={:?}", status.GetError().message);
    co_await SleepFor(context_.scheduler, kLogInterval);
  }
}

// After the completion, the repair's check of each local recording merges it instead.
Task<bool> CatalogRebuild::ReportDisk() {
  const std::string report_key = GetReportKey(context_.membership, context_.GetSelfId());
  const std::string delay_key = GetDelayKey(context_.membership, context_.GetSelfId());
  const std::optional<std::string> empty_value = "";
  bool is_listed = false;
  std::vector<RecordingId> unmerged_ids;
  for (Backoff backoff(kRetryPolicy);;) {
    const Status completeness = co_await public_catalog_.CheckCompleteness();
    if (completeness) co_return true;
    Status status = kOk;
    if (!is_listed) {
      const Result<std::set<RecordingId>> ids = co_await recordings_.ListStoredRecordings(&status);
      if (!ids) status = ids.GetError();
      is_listed = status.IsOk();
      if (ids) unmerged_ids.assign(ids->begin(), ids->end());
      // The other records may be in a page that only this node has.
      std::ranges::stable_partition(unmerged_ids, IsArchivePage);
    }
    const Status merge_status = co_await MergeRecordings(unmerged_ids);
    if (status) status = merge_status;
    if (status) status = co_await WriteKey(report_key, empty_value);
    if (status) break;
    spdlog::warn("event=catalog_rebuild_delayed unmerged_count={} cause={:?}", unmerged_ids.size(),
                 status.GetError().message);
    const std::optional<std::string> cause = status.GetError().message;
    may_have_delay_key_ = true;
    std::ignore = co_await WriteKey(delay_key, cause);
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
  spdlog::info("event=catalog_rebuild_reported");
  co_return true;
}

Task<Status> CatalogRebuild::MergeRecordings(std::vector<RecordingId>& recording_ids) {
  const std::vector<RecordingId> pending_ids = std::exchange(recording_ids, {});
  const std::string delay_key = GetDelayKey(context_.membership, context_.GetSelfId());
  const std::optional<std::string> no_value;
  Status result = kOk;
  for (auto next = pending_ids.begin(); next != pending_ids.end() && !public_catalog_.IsKnownComplete();) {
    const auto batch_size = std::min<ptrdiff_t>(RecordingCatalog::kMaxBatchSize, pending_ids.end() - next);
    const std::vector<RecordingId> batch(next, next + batch_size);
    next += batch_size;
    const TimeDelta cost = TimeDelta(1s) * batch_size * std::ssize(context_.membership.GetLiveNodes()) /
                           kMaxClusterReadsPerSecond;
    co_await read_pacer_.WaitForTurn(cost, cost);
    const std::vector<Result<StoredRecording>> records = co_await context_.catalog.ReadRecordings(batch);
    std::vector<Task<Status>> merges;
    merges.reserve(batch.size());
    for (size_t index = 0; index < batch.size(); ++index)
      merges.push_back(MergeRecording(batch[index], records[index]));
    const size_t earlier_failure_count = recording_ids.size();
    for (size_t index = 0; index < batch.size(); ++index) {
      const Status status = co_await merges[index];
      if (status) continue;
      recording_ids.push_back(batch[index]);
      result = Error{ErrorCode::kUnavailable,
                     fmt::format("recording_id={}: {}", batch[index], status.GetError().message)};
    }
    const bool has_progressed = recording_ids.size() - earlier_failure_count < batch.size();
    if (has_progressed && may_have_delay_key_ && next != pending_ids.end()) {
      const Status status = co_await WriteKey(delay_key, no_value);
      may_have_delay_key_ = !status;
    }
  }
  if (public_catalog_.IsKnownComplete()) co_return Error{ErrorCode::kConflict, "this node was declared lost"};
  co_return result;
}

Task<Status> CatalogRebuild::MergeRecording(RecordingId recording_id, Result<StoredRecording> stored) {
  // No retry helps, and the repair merges the local files once the record can be decoded.
  if (!stored && stored.GetError().code == ErrorCode::kDataCorrupted) {
    spdlog::error("event=recording_record_unreadable recording_id={} error={:?}", recording_id,
                  stored.GetError().message);
    co_return kOk;
  }
  const LocalFiles files = recordings_.GetLocalFiles(recording_id);
  const Result<ReconciledRecording> recording = co_await ReconcileWithLocalFiles(context_, files, stored);
  if (recording) co_return co_await AddLocalReplicas(recording->stored);
  if (recording.GetError().code == ErrorCode::kNotFound) co_return kOk;
  co_return recording.GetError();
}

// The copies of a record order neither the moves of a fragment, nor the write sets that have sealed nothing.
// So either names each node that has any of its segments, until recovery and repair have chosen three.
Task<Status> CatalogRebuild::AddLocalReplicas(StoredRecording recording) {
  const LocalFiles files = recordings_.GetLocalFiles(recording.id);
  const NodeId self_id = context_.GetSelfId();
  const auto lacks_local_node = [&](const Fragment& fragment) {
    return !fragment.nodes.empty() && !std::ranges::binary_search(fragment.nodes, self_id);
  };
  const auto write_set_lacks_local_node = [&](const Ledger& ledger) {
    return !ledger.write_set.empty() && std::ranges::count(ledger.write_set, self_id, &NodeIdentity::id) == 0;
  };
  std::vector<std::pair<LedgerId, Fragment>> local_fragments;
  std::vector<LedgerId> unsealed_ids;
  for (const LedgerId& ledger_id : files.ledger_ids) {
    const Ledger* ledger = recording.record.FindLedger(ledger_id);
    if (ledger == nullptr) continue;
    if (write_set_lacks_local_node(*ledger)) {
      const Result<uint32_t> end_index = co_await files.ledger_files.FindEndIndex(ledger_id, 0);
      if (!end_index) co_return end_index.GetError();
      if (*end_index > ledger->GetSealedCount()) unsealed_ids.push_back(ledger_id);
    }
    for (const Fragment& fragment : ledger->fragments) {
      for (uint32_t index = fragment.begin_index; lacks_local_node(fragment) && index < fragment.end_index;
           index += LedgerFiles::kMaxListedSegments) {
        const Result<std::vector<SegmentInfo>> segments =
            co_await files.ledger_files.ReadIndex(ledger_id, index, fragment.end_index);
        if (!segments) co_return segments.GetError();
        if (segments->empty()) continue;
        local_fragments.emplace_back(ledger_id, fragment);
        break;
      }
    }
  }
  if (local_fragments.empty() && unsealed_ids.empty()) co_return kOk;

  const RecordingCatalog::Mutation add_local_node = [&](RecordingRecord& record) -> Result<Change> {
    Change change = Change::kNone;
    for (const LedgerId& ledger_id : unsealed_ids) {
      Ledger* ledger = record.FindLedger(ledger_id);
      if (ledger == nullptr || !write_set_lacks_local_node(*ledger)) continue;
      // Not as the current incarnation, whose answer alone would end the recovery.
      ledger->write_set.push_back({self_id});
      change = Change::kWrite;
    }
    for (const auto& [ledger_id, local_fragment] : local_fragments) {
      Ledger* ledger = record.FindLedger(ledger_id);
      if (ledger == nullptr) continue;
      for (Fragment& fragment : ledger->fragments) {
        if (!lacks_local_node(fragment) || fragment.begin_index >= local_fragment.end_index ||
            fragment.end_index <= local_fragment.begin_index)
          continue;
        fragment.nodes.insert(std::ranges::lower_bound(fragment.nodes, self_id), self_id);
        change = Change::kWrite;
      }
    }
    return change;
  };
  const Result<StoredRecording> stored =
      co_await context_.catalog.UpdateRecording(recording.id, add_local_node);
  if (!stored) co_return stored.GetError();
  co_return kOk;
}

Task<Result<RebuildProgress>> CatalogRebuild::CompleteCatalog(RebuildRequest request) {
  const std::optional<std::string> completion_key = GetRebuildCompletionKey(context_.membership);
  if (!completion_key) {
    co_return Error{
        ErrorCode::kConflict,
        fmt::format("generation={} did not begin with a restore. If etcd was restored, raise key={}",
                    context_.GetClusterGeneration(), kClusterGenerationKey)};
  }
  Status status = co_await public_catalog_.CheckCompleteness();
  if (status) co_return RebuildProgress();
  Result<RebuildProgress> progress = co_await ReadProgress(request);
  if (!progress || !progress->absent_nodes.empty()) co_return progress;
  if (page_nodes_ != request.nodes) {
    const Result<bool> is_final = co_await DropLostPages(context_, request.nodes);
    if (!is_final) co_return is_final.GetError();
    if (*is_final) page_nodes_ = request.nodes;
  }
  if (!progress->IsComplete()) co_return progress;
  status = co_await StopActiveRecordings(request.takeover_time);
  const std::optional<std::string> empty_value = "";
  if (status) status = co_await WriteKey(*completion_key, empty_value);
  if (status) status = co_await public_catalog_.CheckCompleteness();
  if (!status) co_return status.GetError();
  std::vector<uint32_t> lost_ids;
  lost_ids.reserve(request.lost_nodes.size());
  for (const NodeId node_id : request.lost_nodes) lost_ids.push_back(ToInteger(node_id));
  spdlog::info("event=catalog_rebuild_completed lost_node_ids={}", lost_ids);
  co_return progress;
}

Task<Result<RebuildProgress>> CatalogRebuild::ReadProgress(RebuildRequest& request) {
  MetadataTransaction transaction;
  transaction.reads = {{GetKeyPrefix(context_.membership), true}, {std::string(kKnownNodePrefix), true}};
  const Result<MetadataResponse> response = co_await context_.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  for (const NodeRecord& node : context_.membership.GetLiveNodes()) request.nodes.insert(node.identity.id);
  for (const MetadataEntry& entry : response->reads.at(1)) {
    const Result<KnownNode> node = DecodeKnownNode(entry);
    if (!node) co_return node.GetError();
    if (node->exit != NodeExit::kDecommissioned) request.nodes.insert(node->record.identity.id);
  }
  for (const NodeId node_id : request.lost_nodes) request.nodes.erase(node_id);
  RebuildProgress progress;
  const std::vector<MetadataEntry>& entries = response->reads.at(0);
  for (const NodeId node_id : request.nodes) {
    if (FindEntry(entries, GetReportKey(context_.membership, node_id)) != nullptr) continue;
    const bool is_live = context_.IsNodeLive(node_id);
    (is_live ? progress.merging_nodes : progress.absent_nodes).insert(node_id);
    const MetadataEntry* delay = FindEntry(entries, GetDelayKey(context_.membership, node_id));
    if (is_live && delay != nullptr) progress.delay_causes[node_id] = delay->value;
  }
  co_return progress;
}

// No recording starts before the completion, so each that is active then predates the restore, and its
// call reports its stop. The calls do not know the recordings that the merge has inserted and stopped. In a
// lost cell, all of them stopped at the takeover, and the partner has reported that.
Task<Status> CatalogRebuild::StopActiveRecordings(std::optional<WallTime> takeover_time) {
  const WallTime restore_time = context_.membership.GetRestore()->time;
  const auto is_stopped_by_restore = [restore_time](const RecordingRecord& record) {
    return record.stop_time >= restore_time && record.stop_reason == StopReason::kCatalogRestored;
  };
  const RecordingCatalog::Mutation stop = [&](RecordingRecord& record) -> Result<Change> {
    if (takeover_time && is_stopped_by_restore(record)) record.stop_time.reset();
    const bool has_changed = takeover_time ? record.SetStopTime(*takeover_time, StopReason::kCellLost)
                                           : record.SetStopTime(restore_time, StopReason::kCatalogRestored);
    return has_changed ? Change::kWrite : Change::kNone;
  };
  MetadataTransaction transaction;
  transaction.reads = {{std::string(kRecordingPrefix), true, "", kMaxRangeKeyCount},
                       {*GetRebuildCompletionKey(context_.membership)}};
  while (true) {
    const Result<MetadataResponse> response = co_await context_.catalog.ExecuteTransaction(transaction);
    if (!response) co_return response.GetError();
    const std::vector<MetadataEntry>& entries = response->reads.at(0);
    const bool is_complete = !response->reads.at(1).empty();
    if (entries.empty() || is_complete) co_return kOk;
    transaction.reads[0].start_after = entries.back().key;
    std::vector<Task<Result<StoredRecording>>> stops;
    std::vector<Task<Status>> writes;
    for (const MetadataEntry& entry : entries) {
      const Result<StoredRecording> stored = DecodeEntry(entry);
      if (!stored || IsArchivePage(stored->id)) continue;
      const bool is_inserted = is_stopped_by_restore(stored->record);
      if (!stored->record.stop_time || (is_inserted && takeover_time)) {
        stops.push_back(context_.catalog.UpdateRecording(stored->id, stop));
      } else if (is_inserted) {
        writes.push_back(WriteKey(GetStopPrefix(context_.membership) + stored->id, ""));
      }
    }
    for (const Task<Status>& write : writes) {
      const Status status = co_await write;
      if (!status) co_return status;
    }
    for (const Task<Result<StoredRecording>>& task : stops) {
      const Result<StoredRecording> stored = co_await task;
      if (!stored) co_return stored.GetError();
    }
  }
}

// It follows the completion, since a call's home can be a cell that is unreachable.
Task<bool> CatalogRebuild::ReportStops() {
  co_await public_catalog_.WaitUntilComplete();
  MetadataTransaction transaction;
  transaction.reads = {{GetStopPrefix(context_.membership), true, "", kMaxStopBatchSize}};
  std::string& cursor = transaction.reads[0].start_after;
  for (Backoff backoff(kRetryPolicy);;) {
    const Result<MetadataResponse> response = co_await context_.catalog.ExecuteTransaction(transaction);
    if (response && response->reads.at(0).empty() && cursor.empty()) co_return true;
    const std::vector<NodeRecord>& nodes = context_.membership.GetSchedulableNodes();
    if (!response || response->reads[0].empty() || nodes.empty() ||
        nodes.front().identity != context_.membership.GetSelf().identity) {
      cursor.clear();
      co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
      continue;
    }
    cursor = response->reads[0].back().key;
    std::vector<Task<Status>> reports;
    for (const MetadataEntry& entry : response->reads[0]) reports.push_back(ReportStop(entry.key));
    for (const Task<Status>& report : reports) std::ignore = co_await report;
  }
}

Task<Status> CatalogRebuild::ReportStop(std::string key) {
  Channel<Status> reports;
  report_stop_(key.substr(key.rfind('/') + 1), reports.CreateCallback());
  const Status status = co_await reports.Receive();
  if (!status) co_return status;
  const std::optional<std::string> no_value;
  co_return co_await WriteKey(key, no_value);
}

Task<Status> CatalogRebuild::WriteKey(std::string key, std::optional<std::string> value) {
  MetadataTransaction transaction;
  transaction.writes = {{std::move(key), std::move(value)}};
  const Result<MetadataResponse> response = co_await context_.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  co_return kOk;
}

}  // namespace ronde
