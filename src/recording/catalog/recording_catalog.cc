#include "recording/catalog/recording_catalog.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "base/serialization.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetryTimeout = 2s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 500ms};
constexpr TimeDelta kCompletionPollInterval = 1s;
// Each conflict means that another node's transaction succeeded.
constexpr int kMaxConflictCount = 16;
// About 8 MB. Repair and scrub visit recordings in the order of their keys.
constexpr size_t kMaxCachedPageCount = 16;
// Calls share the fences, which are never deleted. With fewer, more starts conflict with another call's stop.
constexpr uint64_t kStartFenceCount = 256;
// Likewise, for each index of StopMarkers. A start fails if other calls' stops overwrite all its markers
// meanwhile.
constexpr uint64_t kStopMarkerCount = 2048;

std::string GetFenceKey(const CallId& call_id) {
  return fmt::format("{}{}", kStartFencePrefix, ComputeHash(AsBytes(call_id)) % kStartFenceCount);
}

std::string GetStopMarkerKey(const CallId& call_id, size_t index) {
  const uint64_t hash = ComputeHash(AsBytes(call_id)) >> (16 * index);
  return fmt::format("{}stops/{}/{}", kStartFencePrefix, index, hash % kStopMarkerCount);
}

void AddStopMarkerWrites(const StopMarker& marker, MetadataTransaction& transaction) {
  const std::string value(AsText(Serialize(marker)));
  for (size_t index = 0; index < std::tuple_size_v<StopMarkers>; ++index)
    transaction.writes.push_back({GetStopMarkerKey(marker.call_id, index), value});
}

std::string GetActiveKey(const CallId& call_id) { return std::string(kActivePrefix) + call_id; }

// What a controller must learn of, apart from the stop.
auto GetMeetingState(const RecordingRecord& record) {
  return std::pair(record.armed_time, record.pending_stop);
}

}  // namespace

Error CreateNotFoundError(const RecordingId& recording_id) {
  return {ErrorCode::kNotFound, fmt::format("recording_id={} does not exist", recording_id)};
}

Task<Result<RecordingId>> RecordingCatalog::InsertRecording(StoredRecording recording,
                                                            std::optional<MetadataCondition> fence) {
  const bool is_active = !recording.record.stop_time;
  const std::string active_key = GetActiveKey(*ParseCallId(recording.id));
  const std::string record_key = GetRecordKey(recording.id);
  assign_holders_(recording.id, recording.record);
  MetadataTransaction transaction;
  transaction.conditions = {{.key = record_key}};
  transaction.writes = {{record_key, EncodeRecord(recording.record)}};
  if (is_active) {
    transaction.conditions.push_back({.key = active_key});
    transaction.writes.push_back({active_key, recording.id});
    transaction.reads = {{.key = active_key}};
  }
  if (fence) {
    transaction.conditions.push_back(*fence);
    transaction.reads.push_back({.key = record_key});
  }
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  // Without an active recording, an earlier attempt has added the record.
  const RecordingId id =
      is_active && !response->reads.at(0).empty() ? response->reads[0].front().value : recording.id;
  if (fence && id == recording.id && response->reads.back().empty())
    co_return Error{ErrorCode::kConflict,
                    fmt::format("a stop has preceded the insertion of recording_id={}", id)};
  if (response->conditions_held) recording.revision = response->revision;
  if (response->conditions_held || (is_active && id == recording.id))
    on_written_(recording, response->conditions_held && is_active);
  co_return id;
}

Task<Result<ActiveRecording>> RecordingCatalog::FindActiveRecording(CallId call_id,
                                                                    FenceAccess fence_access) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  MetadataTransaction transaction;
  transaction.reads = {{.key = GetActiveKey(call_id)}};
  if (fence_access == FenceAccess::kRead) {
    transaction.reads.push_back({.key = GetFenceKey(call_id)});
    for (size_t index = 0; index < std::tuple_size_v<StopMarkers>; ++index)
      transaction.reads.push_back({.key = GetStopMarkerKey(call_id, index)});
  }
  if (fence_access == FenceAccess::kWrite) {
    transaction.writes.push_back({GetFenceKey(call_id), ""});
    AddStopMarkerWrites({call_id, scheduler_.GetWallTime()}, transaction);
  }
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  const std::vector<MetadataEntry>& entries = response->reads.at(0);
  ActiveRecording active{.revision = response->revision};
  if (!entries.empty()) active = {entries.front().value, entries.front().revision};
  if (fence_access == FenceAccess::kRead) {
    const std::vector<MetadataEntry>& fences = response->reads.at(1);
    active.fence = {GetFenceKey(call_id), fences.empty() ? 0 : fences.front().revision};
    for (size_t index = 0; index < active.stop_markers.size(); ++index) {
      for (const MetadataEntry& entry : response->reads.at(2 + index)) {
        if (const auto marker = Deserialize<StopMarker>(AsBytes(entry.value)))
          active.stop_markers[index] = *marker;
        active.stop_markers[index].revision = entry.revision;
      }
    }
  }
  co_return active;
}

Registration RecordingCatalog::WatchActiveRecordings(std::function<void(const RecordingChange&)> callback) {
  auto handle_changes = [callback = std::move(callback),
                         active_keys = std::set<std::string>()](const MetadataChanges& changes) mutable {
    std::set<std::string> deleted_keys(changes.deleted_keys.begin(), changes.deleted_keys.end());
    if (changes.is_snapshot) deleted_keys = active_keys;
    for (const MetadataEntry& entry : changes.updated) {
      deleted_keys.erase(entry.key);
      active_keys.insert(entry.key);
      callback({entry.key.substr(kActivePrefix.size()), entry.value, entry.revision});
    }
    for (const std::string& key : deleted_keys) {
      active_keys.erase(key);
      callback({key.substr(kActivePrefix.size()), std::nullopt, changes.revision});
    }
  };
  return store_.WatchPrefix(std::string(kActivePrefix), std::move(handle_changes));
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
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    Result<StoredRecording> stored = co_await ReadRecording(recording_id);
    if (!stored) co_return stored;
    const bool was_active = !stored->record.stop_time && !IsArchivePage(recording_id);
    const auto meeting_state = GetMeetingState(stored->record);
    RecordingRecord record = stored->record;
    const Result<Change> change = mutation(record);
    if (!change) co_return change.GetError();
    if (*change == Change::kNone) {
      // The repeat of a write whose outcome was unknown conflicts with that write.
      if (has_sent_write) on_written_(*stored, false);
      co_return stored;
    }
    has_sent_write = true;
    if (!record.stop_time &&
        (GetMeetingState(record) != meeting_state || record.meeting_time != stored->record.meeting_time))
      record.meeting_change_count = std::max(record.meeting_change_count.value_or(0),
                                             stored->record.meeting_change_count.value_or(0) + 1);
    stored->record = std::move(record);
    stored->record.UpdateStorageNodes();
    assign_holders_(recording_id, stored->record);

    const CallId call_id = *ParseCallId(recording_id);
    const std::string record_key = GetRecordKey(recording_id);
    MetadataTransaction transaction;
    transaction.conditions = {{record_key, stored->revision}};
    // The key can be absent again because another update has been archived since.
    if (stored->page_condition) transaction.conditions.push_back(*stored->page_condition);
    transaction.writes = {{record_key, EncodeRecord(stored->record)}};
    const bool is_active = !stored->record.stop_time;
    const bool affects_controller =
        was_active && (!is_active || GetMeetingState(stored->record) != meeting_state);
    if (affects_controller)
      transaction.writes.push_back(
          {GetActiveKey(call_id), is_active ? std::optional(recording_id) : std::nullopt});
    if (was_active && !is_active) {
      transaction.writes.push_back({GetFenceKey(call_id), ""});
      if (stored->record.stop_reason == StopReason::kRequested)
        AddStopMarkerWrites({call_id, *stored->record.stop_time}, transaction);
    }
    const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction, has_unanswered_write);
    if (!response) co_return response.GetError();
    if (response->conditions_held) {
      stored->revision = response->revision;
      stored->page_condition.reset();
      on_written_(*stored, affects_controller);
      co_return stored;
    }
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("update of recording_id={} failed after {} conflicts",
                                                       recording_id, kMaxConflictCount)};
}

void RecordingCatalog::AddRecordWrite(StoredRecording& recording, MetadataTransaction& transaction) {
  recording.record.UpdateStorageNodes();
  assign_holders_(recording.id, recording.record);
  const std::string record_key = GetRecordKey(recording.id);
  transaction.conditions.push_back({record_key, recording.revision});
  // The key can be absent again because another update has been archived since.
  if (recording.page_condition) transaction.conditions.push_back(*recording.page_condition);
  transaction.writes.push_back({record_key, EncodeRecord(recording.record)});
}

void RecordingCatalog::AnnounceWrite(StoredRecording& recording, Revision revision) {
  recording.revision = revision;
  recording.page_condition.reset();
  on_written_(recording, false);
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
