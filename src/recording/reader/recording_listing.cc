#include "recording/reader/recording_listing.h"

#include <fmt/format.h>

#include "recording/model/timeline.h"

namespace ronde {
namespace {

constexpr int kMaxPageSize = 1000;
// About 0.2 s of reading.
constexpr size_t kMaxExaminedCount = 20'000;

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
  return Error{ErrorCode::kInvalidArgument, fmt::format("start_after={} is not a recording of call_id={}",
                                                        *query.start_after, *query.call_id)};
}

void AddIfMatching(const RecordingContext& context, const RecordingQuery& query,
                   const StoredRecording& stored, RecordingPage& page) {
  const RecordingRecord& record = stored.record;
  if ((record.deletion_time && !query.includes_deleted) || record.start_time < query.min_start_time ||
      record.start_time >= query.max_start_time)
    return;
  RecordingSummary summary = CreateSummary(stored.id, record, context.membership.GetLiveNodes());
  if (query.healths.empty() || query.healths.contains(summary.health))
    page.recordings.push_back(std::move(summary));
}

}  // namespace

Task<Result<RecordingPage>> ListRecordings(RecordingContext& context, RecordingQuery query) {
  const std::string prefix = std::string(kRecordingPrefix) + (query.call_id ? *query.call_id + "/" : "");
  Result<std::string> cursor = GetFirstCursor(query, prefix);
  if (!cursor) co_return cursor.GetError();
  const std::string archive_prefix = fmt::format("{}{}/", kRecordingPrefix, kArchiveCallId);
  RecordingPage page;
  size_t examined_count = 0;
  // Most queries are answered by the first range.
  for (int key_count = query.limit;; key_count = kMaxPageSize) {
    if (cursor->starts_with(archive_prefix)) cursor = archive_prefix + std::string(kPrefixEnd);
    const Result<CatalogRange> range = co_await context.catalog.ReadRange(prefix, *cursor, key_count);
    if (!range || !range->page) co_return range ? range->page.GetError() : range.GetError();
    for (const StoredRecording& stored : range->recordings) {
      if (IsArchivePage(stored.id)) continue;
      AddIfMatching(context, query, stored, page);
      if (std::ssize(page.recordings) < query.limit && ++examined_count < kMaxExaminedCount) continue;
      page.next_start_after = stored.id;
      co_return page;
    }
    if (range->is_last) co_return page;
    cursor = range->end_key;
  }
}

}  // namespace ronde
