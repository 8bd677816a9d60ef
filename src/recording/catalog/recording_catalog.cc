#include "recording/catalog/recording_catalog.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

constexpr TimeDelta kRetryTimeout = 2s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 500ms};
constexpr TimeDelta kCompletionPollInterval = 1s;
// Each conflict means that another node's transaction succeeded.
constexpr int kMaxConflictCount = 16;
// The metadata store logs each failed attempt with its whole record. The first one is repeated at once.
constexpr BackoffPolicy kConflictPolicy = {.initial_delay = 4ms, .max_delay = 100ms};
// About 8 MB. Repair and scrub visit recordings in the order of their keys.
constexpr size_t kMaxCachedPageCount = 16;

}  // namespace

Error CreateNotFoundError(const RecordingId& recording_id) {
  return {ErrorCode::kNotFound, fmt::format("recording_id={} does not exist", recording_id)};
}

Task<Status> RecordingCatalog::InsertRecording(StoredRecording recording) {
  MetadataTransaction transaction;
  AddRecordWrite(recording, transaction);
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (response->conditions_held) AnnounceWrite(recording, response->revision);
  co_return kOk;
}

Task<Result<StoredRecording>> RecordingCatalog::ReadRecording(RecordingId recording_id) {
  const Result<CallId> call_id = ParseCallId(recording_id);
  if (!call_id) co_return call_id.GetError();
  const std::string key = GetRecordKey(recording_id);
  MetadataTransaction transaction;
  transaction.reads = {{.key = key}, CreatePageLookup(key)};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  co_return co_await ResolveRecording(recording_id, response->reads.at(0), response->reads.at(1));
}

// A page lookup costs the metadata store more than a key, so only the second transaction has any.
Task<std::vector<Result<StoredRecording>>> RecordingCatalog::ReadRecordings(
    std::vector<RecordingId> recording_ids) {
  using Results = std::vector<Result<StoredRecording>>;
  MetadataTransaction transaction;
  for (const RecordingId& id : recording_ids) transaction.reads.push_back({.key = GetRecordKey(id)});
  const Result<MetadataResponse> keys = co_await ExecuteTransaction(transaction);
  if (!keys) co_return Results(recording_ids.size(), keys.GetError());
  transaction.reads.clear();
  for (size_t index = 0; index < recording_ids.size(); ++index) {
    if (!keys->reads.at(index).empty()) continue;
    transaction.reads.push_back({.key = GetRecordKey(recording_ids[index])});
    transaction.reads.push_back(CreatePageLookup(transaction.reads.back().key));
  }
  Result<MetadataResponse> lookups = MetadataResponse();
  if (!transaction.reads.empty()) lookups = co_await ExecuteTransaction(transaction);
  if (!lookups) co_return Results(recording_ids.size(), lookups.GetError());

  Results results;
  for (size_t index = 0, lookup_index = 0; index < recording_ids.size(); ++index) {
    if (!keys->reads[index].empty()) {
      results.push_back(DecodeEntry(keys->reads[index].front()));
      continue;
    }
    Result<StoredRecording> stored = co_await ResolveRecording(
        recording_ids[index], lookups->reads.at(lookup_index), lookups->reads.at(lookup_index + 1));
    results.push_back(std::move(stored));
    lookup_index += 2;
  }
  co_return results;
}

Task<Result<StoredRecording>> RecordingCatalog::ResolveRecording(RecordingId recording_id,
                                                                 std::vector<MetadataEntry> entries,
                                                                 std::vector<MetadataEntry> page_lookup) {
  if (!entries.empty()) co_return DecodeEntry(entries.front());
  const std::string key = GetRecordKey(recording_id);
  const Result<PageReference> reference = DecodePageLookup(page_lookup);
  if (!reference) co_return reference.GetError();
  const Result<PagePointer> page = co_await LoadPage(*reference);
  if (!page) co_return page.GetError();
  const auto entry = (*page)->find(key);
  if (entry == (*page)->end()) co_return CreateNotFoundError(recording_id);
  Result<StoredRecording> stored = DecodeEntry({key, entry->second});
  if (stored) stored->page_condition = reference->GetCondition();
  co_return stored;
}

Task<Result<RecordingCatalog::PagePointer>> RecordingCatalog::LoadPage(PageReference reference) {
  if (!reference.page_id) co_return std::make_shared<const ArchivePage>();
  const RecordingId& page_id = *reference.page_id;
  if (const auto cached = cached_pages_.find(page_id); cached != cached_pages_.end())
    co_return cached->second;

  MetadataTransaction transaction;
  transaction.reads = {{.key = GetRecordKey(page_id)}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  // Never kNotFound, which would deny the existence of the page's recordings.
  Error error{ErrorCode::kUnavailable, fmt::format("archive page_id={} is not readable", page_id)};
  if (response->reads.at(0).empty()) co_return error;
  const Result<StoredRecording> stored = DecodeEntry(response->reads[0].front());
  if (!stored || stored->record.ledgers.empty()) co_return error;
  const LedgerId ledger_id = stored->record.GetLedgerId(page_id, 0);
  const Result<Segment> segment =
      co_await fetch_page_(ledger_id, stored->record.ledgers[0].fragments.at(0).nodes);
  Result<ArchivePage> page = segment ? DecodePage(*segment) : segment.GetError();
  if (!page) co_return Error{error.code, fmt::format("{}: {}", error.message, page.GetError().message)};
  if (cached_pages_.size() >= kMaxCachedPageCount) cached_pages_.erase(cached_pages_.begin());
  co_return cached_pages_[page_id] = std::make_shared<const ArchivePage>(std::move(*page));
}

Task<Result<StoredRecording>> RecordingCatalog::UpdateRecording(RecordingId recording_id, Mutation mutation,
                                                                bool* has_unanswered_write) {
  bool has_sent_write = false;
  Backoff backoff(kConflictPolicy);
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    if (conflict_count > 1) co_await SleepFor(scheduler_, backoff.TakeDelay(scheduler_));
    Result<StoredRecording> stored = co_await ReadRecording(recording_id);
    if (!stored) co_return stored;
    RecordingRecord record = stored->record;
    const Result<Change> change = mutation(record);
    if (!change) co_return change.GetError();
    if (*change == Change::kNone) {
      // The repeat of a write whose outcome was unknown conflicts with that write.
      if (has_sent_write) on_written_(*stored);
      co_return stored;
    }
    has_sent_write = true;
    // The answer to a stop waits for the closing of each ledger.
    MetadataTransaction transaction{.priority = stored->record.GetState() == RecordingState::kStopping
                                                    ? MetadataPriority::kUrgent
                                                    : MetadataPriority::kNormal};
    stored->record = std::move(record);
    AddRecordWrite(*stored, transaction);
    const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction, has_unanswered_write);
    if (!response) co_return response.GetError();
    if (response->conditions_held) {
      AnnounceWrite(*stored, response->revision);
      co_return stored;
    }
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("update of recording_id={} failed after {} conflicts",
                                                       recording_id, kMaxConflictCount)};
}

void RecordingCatalog::AddRecordWrite(StoredRecording& recording, MetadataTransaction& transaction) {
  recording.record.UpdateStorageNodes();
  assign_replica_nodes_(recording.id, recording.record);
  const std::string record_key = GetRecordKey(recording.id);
  transaction.conditions.push_back({record_key, recording.revision});
  // The key can be absent again because another update has been archived since.
  if (recording.page_condition) transaction.conditions.push_back(*recording.page_condition);
  transaction.writes.push_back({record_key, EncodeRecord(recording.record)});
}

void RecordingCatalog::AnnounceWrite(StoredRecording& recording, Revision revision) {
  recording.revision = revision;
  recording.page_condition.reset();
  on_written_(recording);
}

Task<Result<CatalogRange>> RecordingCatalog::ReadRange(std::string prefix, std::string start_after,
                                                       int limit) {
  MetadataTransaction transaction;
  transaction.reads = {{prefix, true, start_after, limit}, CreatePageLookup(start_after)};
  Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  const Result<PageReference> reference = DecodePageLookup(response->reads.at(1));
  if (!reference) co_return reference.GetError();
  const std::vector<MetadataEntry>& entries = response->reads[0];
  const std::string prefix_end = prefix.append(kPrefixEnd);
  CatalogRange range{*reference, std::min(reference->end_key, prefix_end)};
  if (std::ssize(entries) == limit) range.end_key = std::min(range.end_key, entries.back().key);
  range.is_last = range.end_key == prefix_end;
  range.page = co_await LoadPage(*reference);
  if (!range.page) co_return range;

  std::map<std::string_view, MetadataEntry> newest_entries;
  const ArchivePage& page = **range.page;
  for (auto entry = page.upper_bound(start_after); entry != page.end() && entry->first <= range.end_key;
       ++entry)
    newest_entries[entry->first] = {entry->first, entry->second};
  for (const MetadataEntry& entry : entries) {
    if (entry.key <= range.end_key) newest_entries[entry.key] = entry;
  }
  for (const auto& [key, entry] : newest_entries) {
    Result<StoredRecording> stored = DecodeEntry(entry);
    if (stored) {
      range.recordings.push_back(std::move(*stored));
    } else {
      range.unreadable_records.emplace(GetRecordingId(key), stored.GetError());
    }
  }
  co_return range;
}

Task<Status> RecordingCatalog::CheckCompleteness() {
  if (!completion_key_) co_return kOk;
  MetadataTransaction transaction;
  transaction.reads = {{*completion_key_}};
  const Result<MetadataResponse> response = co_await SendTransaction(transaction, nullptr);
  if (!response) co_return response.GetError();
  if (response->reads.at(0).empty()) {
    co_return Error{ErrorCode::kUnavailable,
                    "the recording catalog is not complete: an operator must run \"ronde cluster restore\""};
  }
  completion_key_.reset();
  co_return kOk;
}

Task<bool> RecordingCatalog::WaitUntilComplete() {
  while (true) {
    const Status status = co_await CheckCompleteness();
    if (status) co_return true;
    co_await SleepFor(scheduler_, kCompletionPollInterval);
  }
}

Task<Result<MetadataResponse>> RecordingCatalog::ExecuteTransaction(MetadataTransaction transaction,
                                                                    bool* has_unanswered_write) {
  const Status completeness = co_await CheckCompleteness();
  if (!completeness) co_return completeness.GetError();
  co_return co_await SendTransaction(transaction, has_unanswered_write);
}

// Every write is conditional on the revision of a key that it changes, so a repeat applies at most once.
Task<Result<MetadataResponse>> RecordingCatalog::SendTransaction(MetadataTransaction transaction,
                                                                 bool* has_unanswered_write) {
  const Timestamp deadline = scheduler_.GetNow() + kRetryTimeout;
  Backoff backoff(kRetryPolicy);
  retry_budget_.RecordFirstAttempt();
  while (true) {
    Channel<Result<MetadataResponse>> responses;
    store_.ExecuteTransaction(transaction, responses.CreateCallback());
    Result<MetadataResponse> response = co_await responses.Receive();
    if (response) co_return response;
    bool is_refused = false;
    if (has_unanswered_write != nullptr) {
      is_refused = response.GetError().code == ErrorCode::kResourceExhausted;
      *has_unanswered_write |= !is_refused;
    }
    if (is_refused || scheduler_.GetNow() >= deadline || !retry_budget_.TakeRetry(scheduler_.GetNow())) {
      co_return Error{ErrorCode::kUnavailable,
                      "the metadata store is unavailable: " + response.GetError().message};
    }
    co_await SleepFor(scheduler_, backoff.TakeDelay(scheduler_));
  }
}

}  // namespace ronde
