#include "recording/reader/recording_listing.h"

#include <fmt/format.h>

#include "recording/reader/health_probe.h"

namespace ronde {
namespace {

constexpr int kMaxPageSize = 1000;
// About 0.2 s of reading.
constexpr size_t kMaxExaminedCount = 20'000;
// Each examined recording costs its replicas a read, so a page ends after about this time.
constexpr TimeDelta kMaxPageDuration = 5s;

// Returns the key after which the listing starts.
Result<std::string> GetFirstCursor(const RecordingQuery& query, const std::string& prefix) {
  if (query.limit < 1 || query.limit > kMaxPageSize) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("limit={} must be from 1 to {}", query.limit, kMaxPageSize)};
  }
  if (const Status status = query.call_id ? ValidateCallId(*query.call_id) : kOk; !status)
    return status.GetError();
  if (!query.start_after) return prefix;
  if (const Result<CallId> call_id = ParseCallId(*query.start_after); !call_id) return call_id.GetError();
  const std::string cursor = GetRecordKey(*query.start_after);
  if (cursor.starts_with(prefix)) return cursor;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("start_after={} is not a recording of call_id={}", *query.start_after,
                           query.call_id.value_or(query.call_id_prefix))};
}

bool IsCandidate(const RecordingQuery& query, const StoredRecording& stored) {
  const RecordingRecord& record = stored.record;
  return !IsArchivePage(stored.id) && (!record.deletion_time || query.includes_deleted) &&
         record.start_time >= query.min_start_time && record.start_time < query.max_start_time;
}

}  // namespace

Task<Result<RecordingPage>> ListRecordings(RecordingContext& context, RecordingQuery query) {
  const std::string prefix =
      std::string(kRecordingPrefix) + (query.call_id ? *query.call_id + "/" : query.call_id_prefix);
  Result<std::string> cursor = GetFirstCursor(query, prefix);
  if (!cursor) co_return cursor.GetError();
  const std::string archive_prefix = fmt::format("{}{}/", kRecordingPrefix, kArchiveCallId);
  RecordingPage page;
  size_t examined_count = 0;
  HealthProbe probe(context);
  const Timestamp deadline = context.scheduler.GetNow() + kMaxPageDuration;
  // Most queries are answered by the first range.
  for (int key_count = query.limit;; key_count = kMaxPageSize) {
    if (cursor->starts_with(archive_prefix)) cursor = archive_prefix + std::string(kPrefixEnd);
    const Result<CatalogRange> range = co_await context.catalog.ReadRange(prefix, *cursor, key_count);
    page.is_complete &= range && range->unreadable_records.empty();
    if (!range || !range->page) co_return range ? range->page.GetError() : range.GetError();
    for (auto next = range->recordings.begin(); next != range->recordings.end();) {
      const size_t max_batch_size = std::min(
          RecordingCatalog::kMaxBatchSize,
          query.healths.empty() ? static_cast<size_t>(query.limit) - page.recordings.size() : SIZE_MAX);
      std::vector<StoredRecording> batch;
      for (; next != range->recordings.end() && batch.size() < max_batch_size; ++next, ++examined_count) {
        if (IsCandidate(query, *next)) batch.push_back(*next);
      }
      std::vector<RecordingSummary> summaries = co_await probe.CreateSummaries(batch);
      for (RecordingSummary& summary : summaries) {
        if (!query.healths.empty() && !query.healths.contains(summary.health)) continue;
        page.recordings.push_back(std::move(summary));
        if (std::ssize(page.recordings) < query.limit) continue;
        page.next_start_after = page.recordings.back().id;
        co_return page;
      }
      const RecordingId& last_id = std::prev(next)->id;
      if (IsArchivePage(last_id) ||
          (examined_count < kMaxExaminedCount && context.scheduler.GetNow() < deadline))
        continue;
      page.next_start_after = last_id;
      co_return page;
    }
    if (range->is_last) co_return page;
    cursor = range->end_key;
  }
}

}  // namespace ronde
