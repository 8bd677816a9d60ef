#include "recording/recording_catalog.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/serialization.h"

namespace ronde {
namespace {

constexpr std::string_view kRecordingPrefix = "recordings/";
constexpr uint8_t kFormatVersion = 2;
constexpr TimeDelta kRetryTimeout = 2s;
constexpr TimeDelta kRetryDelay = 100ms;
// Each conflict means that another node's transaction succeeded.
constexpr int kMaxConflictCount = 16;

std::string GetActiveKey(const CallId& call_id) { return "active-recordings/" + call_id; }

// "recordings/<call_id>/<suffix>": a call ID contains no '/', so a call's recordings share a prefix.
std::string GetRecordKey(const CallId& call_id, const RecordingId& recording_id) {
  return fmt::format("{}{}/{}", kRecordingPrefix, call_id, recording_id.substr(call_id.size() + 1));
}

std::string EncodeRecord(const RecordingRecord& record) {
  Bytes value{kFormatVersion};
  AppendSerialized(value, record);
  return std::string(AsText(value));
}

Result<StoredRecording> DecodeEntry(const MetadataEntry& entry) {
  if (entry.value.empty() || entry.value.front() != kFormatVersion) {
    return Error{ErrorCode::kDataCorrupted,
                 fmt::format("metadata key={:?} does not have format version={}", entry.key, kFormatVersion)};
  }
  Result<RecordingRecord> record = Deserialize<RecordingRecord>(AsBytes(entry.value).subspan(1));
  if (!record) return record.GetError();
  RecordingId recording_id = entry.key.substr(kRecordingPrefix.size());
  std::ranges::replace(recording_id, '/', '-');
  return StoredRecording{std::move(recording_id), std::move(*record), entry.revision};
}

}  // namespace

Error CreateNotFoundError(const RecordingId& recording_id) {
  return {ErrorCode::kNotFound, fmt::format("recording_id={} does not exist", recording_id)};
}

Task<Result<StoredRecording>> RecordingCatalog::CreateRecording(CallId call_id) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  const RecordingRecord record{.start_time = scheduler_.GetWallTime()};
  const RecordingId recording_id = CreateRecordingId(call_id, record.start_time, scheduler_.GenerateRandom());
  const std::string active_key = GetActiveKey(call_id);
  const std::string record_key = GetRecordKey(call_id, recording_id);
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
  MetadataTransaction transaction;
  transaction.reads = {{.key = GetRecordKey(*call_id, recording_id)}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  if (response->reads.at(0).empty()) co_return CreateNotFoundError(recording_id);
  co_return DecodeEntry(response->reads[0].front());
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
    const std::string record_key = GetRecordKey(call_id, recording_id);
    MetadataTransaction transaction;
    transaction.conditions = {{record_key, stored->revision}};
    transaction.writes = {{record_key, EncodeRecord(stored->record)}};
    if (was_active && stored->record.stop_time) transaction.writes.push_back({.key = GetActiveKey(call_id)});
    const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
    if (!response) co_return response.GetError();
    if (response->conditions_held) {
      stored->revision = response->revision;
      co_return stored;
    }
  }
  co_return Error{ErrorCode::kUnavailable, fmt::format("update of recording_id={} failed after {} conflicts",
                                                       recording_id, kMaxConflictCount)};
}

Task<Status> RecordingCatalog::RemoveTombstone(StoredRecording tombstone) {
  RONDE_CHECK(tombstone.record.deletion_time.has_value());
  const std::string record_key = GetRecordKey(*ParseCallId(tombstone.id), tombstone.id);
  MetadataTransaction transaction;
  transaction.conditions = {{record_key, tombstone.revision}};
  transaction.writes = {{.key = record_key}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  co_return kOk;
}

Task<Result<std::vector<StoredRecording>>> RecordingCatalog::ListRecordings(
    std::optional<CallId> call_id, std::optional<RecordingId> start_after, int limit) {
  MetadataRange range{.key = std::string(kRecordingPrefix), .is_prefix = true, .limit = limit};
  if (call_id) {
    if (const Status status = ValidateCallId(*call_id); !status) co_return status.GetError();
    range.key += *call_id + "/";
  }
  if (start_after) {
    const Result<CallId> start_call_id = ParseCallId(*start_after);
    if (!start_call_id) co_return start_call_id.GetError();
    range.start_after = GetRecordKey(*start_call_id, *start_after);
    if (!range.start_after.starts_with(range.key)) {
      co_return Error{ErrorCode::kInvalidArgument,
                      fmt::format("start_after={} is not a recording of call_id={}", *start_after, *call_id)};
    }
  }
  MetadataTransaction transaction;
  transaction.reads.push_back(std::move(range));
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  std::vector<StoredRecording> recordings;
  for (const MetadataEntry& entry : response->reads.at(0)) {
    Result<StoredRecording> stored = DecodeEntry(entry);
    if (!stored) co_return stored.GetError();
    recordings.push_back(std::move(*stored));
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
