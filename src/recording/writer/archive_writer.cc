#include "recording/writer/archive_writer.h"

#include <fmt/format.h>

#include "recording/model/replica_selector.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

// About 1,400 records, and smaller than a segment of video. A larger page leaves fewer keys in the metadata
// store, and makes each read and replacement slower.
constexpr size_t kMaxPageBytes = 256 << 10;
// Below the metadata store's limit of 128 conditions.
constexpr size_t kMaxErasedKeyCount = 100;
// For one page. The next page avoids the nodes that have failed.
constexpr int kMaxCopyAttemptCount = 4;

// Returns parts of about equal size, and at least one.
std::vector<ArchivePage> SplitPage(ArchivePage page) {
  size_t total_bytes = 0;
  for (const auto& [key, value] : page) total_bytes += key.size() + value.size();
  const size_t part_bytes = total_bytes / (total_bytes / kMaxPageBytes + 1);
  std::vector<ArchivePage> parts(1);
  for (size_t byte_count = 0; !page.empty();) {
    if (byte_count > part_bytes * parts.size()) parts.emplace_back();
    byte_count += page.begin()->first.size() + page.begin()->second.size();
    parts.back().insert(page.extract(page.begin()));
  }
  return parts;
}

void AddRecordWrite(const StoredRecording& stored, MetadataTransaction& transaction) {
  transaction.conditions.push_back({GetRecordKey(stored.id), stored.revision});
  transaction.writes.push_back({GetRecordKey(stored.id), EncodeRecord(stored.record)});
}

// Fails instead of selecting a node that has just failed, where each attempt would leave another record.
Result<std::vector<NodeIdentity>> SelectPageReplicas(RecordingContext& context, const StoredRecording& page) {
  ReplicaSelector selector(page.id);
  for (const auto& [node, time] : context.page_failure_times) selector.ReportFailure(node, time);
  const std::vector<NodeId> current_nodes(page.record.storage_nodes.begin(), page.record.storage_nodes.end());
  std::vector<NodeIdentity> replicas =
      selector.SelectReplicas(context.membership.GetLiveNodes(), current_nodes, context.scheduler.GetNow());
  std::erase_if(context.page_failure_times,
                [&](const auto& failure) { return !selector.HasFailed(failure.first); });
  if (replicas.empty()) return Error{ErrorCode::kUnavailable, "fewer than three nodes are live"};
  for (const NodeIdentity& replica : replicas) {
    if (selector.HasFailed(replica)) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("node_id={} did not store an archive page, and no other node can replace it",
                               ToInteger(replica.id))};
    }
  }
  return replicas;
}

// Follows each attempt to put a page into use. After a failure it deletes the page, unless the record's
// revision shows that the transaction was applied after all. The replicas then read the record, to learn the
// outcome and which nodes to watch.
Task<bool> FinishPage(RecordingContext& context, StoredRecording page, bool is_in_use) {
  if (!is_in_use) {
    page.record.stop_time = page.record.start_time;
    page.record.MarkDeleted(context.scheduler.GetWallTime());
    MetadataTransaction transaction;
    AddRecordWrite(page, transaction);
    std::ignore = co_await CommitTransaction(context, transaction);
  }
  context.messenger.SendToMany(page.record.storage_nodes, CheckRecordingMessage{page.id});
  co_return true;
}

// Replaces each replica that fails. The stored record names a node before that node gets a copy.
Task<Result<std::vector<NodeIdentity>>> CopyPage(RecordingContext& context, StoredRecording& stored,
                                                 LedgerId ledger_id, Segment segment) {
  std::set<NodeIdentity> written_nodes;
  for (int attempt_count = 0; attempt_count < kMaxCopyAttemptCount; ++attempt_count) {
    const Result<std::vector<NodeIdentity>> replicas = SelectPageReplicas(context, stored);
    if (!replicas) co_return replicas;
    for (const NodeIdentity& replica : *replicas) stored.record.storage_nodes.insert(replica.id);
    MetadataTransaction transaction;
    AddRecordWrite(stored, transaction);
    const Result<Revision> revision = co_await CommitTransaction(context, transaction);
    if (!revision) co_return revision.GetError();
    stored.revision = *revision;
    std::vector<NodeIdentity> targets = *replicas;
    std::erase_if(targets, [&](const NodeIdentity& node) { return !written_nodes.insert(node).second; });
    const std::vector<NodeIdentity> failed_nodes =
        co_await CopySegment(context, ledger_id, segment, targets, kSlowStoreTimeout);
    if (failed_nodes.empty()) co_return replicas;
    for (const NodeIdentity& node : failed_nodes) {
      written_nodes.erase(node);
      context.page_failure_times[node] = context.scheduler.GetNow();
    }
  }
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("no three nodes stored archive page_id={} in {} attempts", stored.id,
                              kMaxCopyAttemptCount)};
}

// Returns the record that puts the page into use, with the revision that it replaces. Until then the stored
// record is that of a retired page, so the files of an interrupted attempt expire.
Task<Result<StoredRecording>> StorePage(RecordingContext& context, ArchivePage page) {
  const WallTime now = context.scheduler.GetWallTime();
  StoredRecording stored{CreateRecordingId(CallId(kArchiveCallId), now, context.scheduler.GenerateRandom()),
                         {.start_time = now, .stop_time = now}};
  RecordingRecord record{.start_time = now};
  record.ledgers.push_back({.state = LedgerState::kFinished, .open_time = now});
  const LedgerId ledger_id = record.GetLedgerId(stored.id, 0);
  const Segment segment = EncodePage(page);
  const Result<std::vector<NodeIdentity>> replicas = co_await CopyPage(context, stored, ledger_id, segment);
  if (!replicas) {
    if (stored.revision != 0) co_await FinishPage(context, stored, /*is_in_use=*/false);
    co_return replicas.GetError();
  }
  record.storage_nodes = stored.record.storage_nodes;
  record.ledgers[0].SealSegments(1, *replicas);
  stored.record = std::move(record);
  co_return stored;
}

// Adds each page that it stores to `new_pages`.
Task<Status> CommitReplacement(RecordingContext& context, PageReference reference, ArchivePage content,
                               std::vector<StoredRecording>& new_pages) {
  MetadataTransaction transaction;
  transaction.conditions = {reference.GetCondition()};
  std::vector<ArchivePage> parts;
  if (content.empty() && reference.end_key != PageReference().end_key) {
    transaction.writes.push_back({reference.GetCondition().key});
  } else {
    parts = SplitPage(std::move(content));
  }
  for (const ArchivePage& part : parts) {
    const Result<StoredRecording> page = co_await StorePage(context, part);
    if (!page) co_return page.GetError();
    // '!' sorts before every character of a key.
    const std::string end_key = &part == &parts.back() ? reference.end_key : part.rbegin()->first + '!';
    transaction.writes.push_back({std::string(kPageIndexPrefix) + end_key, EncodePageReference(page->id)});
    AddRecordWrite(new_pages.emplace_back(*page), transaction);
  }
  if (reference.page_id) {
    Result<StoredRecording> old_page = co_await context.catalog.ReadRecording(*reference.page_id);
    if (!old_page) co_return old_page.GetError();
    old_page->record.stop_time = context.scheduler.GetWallTime();
    AddRecordWrite(*old_page, transaction);
  }
  const Result<Revision> revision = co_await CommitTransaction(context, transaction);
  if (!revision) co_return revision.GetError();
  co_return kOk;
}

}  // namespace

Task<Status> ReplacePage(RecordingContext& context, PageReference reference, ArchivePage content) {
  std::vector<StoredRecording> new_pages;
  const Status status = co_await CommitReplacement(context, reference, content, new_pages);
  for (const StoredRecording& page : new_pages) co_await FinishPage(context, page, status.IsOk());
  co_return status;
}

Task<Status> EraseRecordKeys(RecordingContext& context, std::vector<StoredRecording> recordings,
                             std::optional<MetadataCondition> condition) {
  std::erase_if(recordings, [](const StoredRecording& stored) { return stored.revision == 0; });
  while (!recordings.empty()) {
    MetadataTransaction transaction;
    if (condition) transaction.conditions.push_back(*condition);
    for (; !recordings.empty() && transaction.writes.size() < kMaxErasedKeyCount; recordings.pop_back()) {
      transaction.conditions.push_back({GetRecordKey(recordings.back().id), recordings.back().revision});
      transaction.writes.push_back({transaction.conditions.back().key});
    }
    const Result<Revision> revision = co_await CommitTransaction(context, transaction);
    if (!revision) co_return revision.GetError();
  }
  co_return kOk;
}

Task<Result<Revision>> ExchangePages(RecordingContext& context, std::string index_prefix,
                                     std::set<RecordingId> old_ids, ArchivePage content,
                                     std::string index_value) {
  MetadataTransaction transaction;
  for (const RecordingId& page_id : old_ids) {
    transaction.conditions.push_back({index_prefix + page_id, 0, MetadataCondition::Comparison::kNotEqual});
    transaction.writes.push_back({index_prefix + page_id});
    Result<StoredRecording> page = co_await context.catalog.ReadRecording(page_id);
    if (!page && page.GetError().code == ErrorCode::kUnavailable) co_return page.GetError();
    if (!page) continue;
    page->record.stop_time = context.scheduler.GetWallTime();
    AddRecordWrite(*page, transaction);
  }
  std::optional<StoredRecording> new_page;
  if (!content.empty()) {
    const Result<StoredRecording> page = co_await StorePage(context, content);
    if (!page) co_return page.GetError();
    transaction.writes.push_back({index_prefix + page->id, index_value});
    AddRecordWrite(new_page.emplace(*page), transaction);
  }
  const Result<Revision> revision = co_await CommitTransaction(context, transaction);
  if (new_page) co_await FinishPage(context, *new_page, revision.IsOk());
  co_return revision;
}

Task<Result<ArchivePage>> ReadPage(RecordingContext& context, RecordingId page_id) {
  const Result<StoredRecording> page = co_await context.catalog.ReadRecording(page_id);
  if (!page) co_return page.GetError();
  // Not kDataCorrupted: the caller has yet to see that the page was exchanged.
  if (page->record.ledgers.empty()) co_return CreateNotFoundError(page_id);
  const ReadSegmentRequest request{page->record.GetLedgerId(page_id, 0)};
  const Result<Segment> segment =
      co_await FetchSegment(context, request, page->record.ledgers[0].fragments.at(0).nodes);
  co_return segment ? DecodePage(*segment) : segment.GetError();
}

Task<Result<Revision>> CommitTransaction(RecordingContext& context, MetadataTransaction transaction) {
  const Result<MetadataResponse> response = co_await context.catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (!response->conditions_held)
    co_return Error{ErrorCode::kConflict, "the archive was changed concurrently"};
  co_return response->revision;
}

}  // namespace ronde
