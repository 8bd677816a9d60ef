#include "recording/catalog/recording_catalog.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde {
namespace {

constexpr TimeDelta kRetryTimeout = 2s;
constexpr TimeDelta kRetryDelay = 100ms;
// Each conflict means that another node's transaction succeeded.
constexpr int kMaxConflictCount = 16;
// About 8 MB. Repair and scrub visit recordings in the order of their keys.
constexpr size_t kMaxCachedPageCount = 16;

std::string GetActiveKey(const CallId& call_id) { return "active-recordings/" + call_id; }

}  // namespace

Error CreateNotFoundError(const RecordingId& recording_id) {
  return {ErrorCode::kNotFound, fmt::format("recording_id={} does not exist", recording_id)};
}

Task<Result<StoredRecording>> RecordingCatalog::CreateRecording(CallId call_id) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  if (call_id == kArchiveCallId)
    co_return Error{ErrorCode::kInvalidArgument, fmt::format("call_id={} is reserved", call_id)};
  const RecordingRecord record{.start_time = scheduler_.GetWallTime()};
  const RecordingId recording_id = CreateRecordingId(call_id, record.start_time, scheduler_.GenerateRandom());
  const std::string active_key = GetActiveKey(call_id);
  const std::string record_key = GetRecordKey(recording_id);
  MetadataTransaction transaction;
  transaction.conditions = {{.key = active_key}, {.key = record_key}};
  transaction.writes = {{active_key, recording_id}, {record_key, EncodeRecord(record)}};
  transaction.reads = {{.key = active_key}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (response->conditions_held) co_return StoredRecording{recording_id, record, response->revision};
  // Without an active recording, an earlier attempt created `recording_id` and it is already stopped.
  const std::vector<MetadataEntry>& active_entries = response->reads.at(0);
  const RecordingId existing_id = active_entries.empty() ? recording_id : active_entries.front().value;
  co_return co_await ReadRecording(existing_id);
}

Task<Result<std::optional<RecordingId>>> RecordingCatalog::FindActiveRecording(CallId call_id) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  MetadataTransaction transaction;
  transaction.reads = {{.key = GetActiveKey(call_id)}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  std::optional<RecordingId> recording_id;
  if (!response->reads.at(0).empty()) recording_id = response->reads[0].front().value;
  co_return recording_id;
}

Task<Result<StoredRecording>> RecordingCatalog::ReadRecording(RecordingId recording_id) {
  const Result<CallId> call_id = ParseCallId(recording_id);
  if (!call_id) co_return call_id.GetError();
  const std::string key = GetRecordKey(recording_id);
  MetadataTransaction transaction;
  transaction.reads = {{.key = key}, CreatePageLookup(key)};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (!response->reads.at(0).empty()) co_return DecodeEntry(response->reads[0].front());

  const Result<PageReference> reference = DecodePageLookup(response->reads.at(1));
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

Task<Result<StoredRecording>> RecordingCatalog::UpdateRecording(RecordingId recording_id, Mutation mutation) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    Result<StoredRecording> stored = co_await ReadRecording(recording_id);
    if (!stored) co_return stored;
    const bool was_active = !stored->record.stop_time;
    const Result<Change> change = mutation(stored->record);
    if (!change) co_return change.GetError();
    if (*change == Change::kNone) co_return stored;
    stored->record.UpdateStorageNodes();

    const CallId call_id = *ParseCallId(recording_id);
    const std::string record_key = GetRecordKey(recording_id);
    MetadataTransaction transaction;
    transaction.conditions = {{record_key, stored->revision}};
    // The key can be absent again because another update has been archived since.
    if (stored->page_condition) transaction.conditions.push_back(*stored->page_condition);
    transaction.writes = {{record_key, EncodeRecord(stored->record)}};
    if (was_active && stored->record.stop_time) transaction.writes.push_back({.key = GetActiveKey(call_id)});
    const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
    if (!response) co_return response.GetError();
    if (response->conditions_held) {
      stored->revision = response->revision;
      stored->page_condition.reset();
      co_return stored;
    }
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("update of recording_id={} failed after {} conflicts",
                                                       recording_id, kMaxConflictCount)};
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
    if (!stored) co_return stored.GetError();
    range.recordings.push_back(std::move(*stored));
  }
  co_return range;
}

Task<Result<std::vector<StoredRecording>>> RecordingCatalog::ListRecordings(
    std::optional<CallId> call_id, std::optional<RecordingId> start_after, int limit) {
  std::string prefix(kRecordingPrefix);
  if (call_id) {
    if (const Status status = ValidateCallId(*call_id); !status) co_return status.GetError();
    prefix += *call_id + "/";
  }
  std::string cursor = prefix;
  if (start_after) {
    const Result<CallId> start_call_id = ParseCallId(*start_after);
    if (!start_call_id) co_return start_call_id.GetError();
    cursor = GetRecordKey(*start_after);
    if (!cursor.starts_with(prefix)) {
      co_return Error{ErrorCode::kInvalidArgument,
                      fmt::format("start_after={} is not a recording of call_id={}", *start_after, *call_id)};
    }
  }
  const std::string archive_prefix = fmt::format("{}{}/", kRecordingPrefix, kArchiveCallId);
  std::vector<StoredRecording> recordings;
  for (bool is_last = false; !is_last && std::ssize(recordings) < limit;) {
    if (cursor.starts_with(archive_prefix)) cursor = archive_prefix + std::string(kPrefixEnd);
    Result<CatalogRange> range = co_await ReadRange(prefix, cursor, limit);
    if (!range || !range->page) co_return range ? range->page.GetError() : range.GetError();
    for (StoredRecording& stored : range->recordings) {
      if (!IsArchivePage(stored.id) && std::ssize(recordings) < limit)
        recordings.push_back(std::move(stored));
    }
    cursor = range->end_key;
    is_last = range->is_last;
  }
  co_return recordings;
}

// Every write is conditional on the revision of a key that it changes, so a repeat applies at most once.
Task<Result<MetadataResponse>> RecordingCatalog::ExecuteTransaction(MetadataTransaction transaction) {
  const Timestamp deadline = scheduler_.GetNow() + kRetryTimeout;
  while (true) {
    Channel<Result<MetadataResponse>> responses;
    store_.ExecuteTransaction(transaction, responses.CreateCallback());
    Result<MetadataResponse> response = co_await responses.Receive();
    if (response) co_return response;
    if (scheduler_.GetNow() >= deadline) {
      co_return Error{ErrorCode::kUnavailable,
                      "the metadata store is unavailable: " + response.GetError().message};
    }
    co_await SleepFor(scheduler_, kRetryDelay);
  }
}

}  // namespace ronde
