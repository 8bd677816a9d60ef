#include "recording/recording_sweeper.h"

#include <spdlog/spdlog.h>

#include "recording/recording_control.h"
#include "recording/replica_client.h"

namespace ronde {
namespace {

// Gives the scrub time to find copies that no ledger ever named, which an interrupted repair leaves.
constexpr TimeDelta kMinTombstoneAge = 7 * 24h;
// Up to 8.6 million records a day.
constexpr int kPageSize = 1000;
constexpr TimeDelta kPageInterval = 10s;

Task<bool> AreFilesDeleted(RecordingContext& context, StoredRecording tombstone) {
  const QueryFilesRequest request{tombstone.id};
  for (const NodeId node_id : tombstone.record.storage_nodes) {
    const Result<bool> has_files = co_await context.CallNode(node_id, request, kStoreTimeout);
    if (!has_files || *has_files) co_return false;
  }
  co_return true;
}

bool HasExpired(const RecordingRecord& record, std::optional<TimeDelta> retention, WallTime now) {
  return retention && !record.deletion_time && record.stop_time && now - *record.stop_time >= *retention;
}

Task<Status> DeleteExpiredRecording(RecordingContext& context, RecordingId recording_id) {
  Status status = co_await DeleteRecording(context, recording_id);
  if (!status) co_return status;
  spdlog::info("event=recording_expired recording_id={}", recording_id);
  context.counters.Increment("recording_expirations");
  co_return kOk;
}

}  // namespace

Task<Status> SweepRecordings(RecordingContext& context, std::optional<TimeDelta> retention) {
  const std::optional<CallId> any_call;
  std::optional<RecordingId> start_after;
  while (true) {
    co_await SleepFor(context.scheduler, kPageInterval);
    const std::vector<NodeRecord>& live_nodes = context.membership.GetLiveNodes();
    if (live_nodes.empty() || live_nodes.front() != context.membership.GetSelf()) continue;
    const Result<std::vector<StoredRecording>> page =
        co_await context.catalog.ListRecordings(any_call, start_after, kPageSize);
    if (!page) continue;
    start_after.reset();
    if (page->size() == kPageSize) start_after = page->back().id;

    for (const StoredRecording& stored : *page) {
      // The next pass retries after an error.
      if (HasExpired(stored.record, retention, context.scheduler.GetWallTime()))
        std::ignore = co_await DeleteExpiredRecording(context, stored.id);
      const std::optional<WallTime>& deletion_time = stored.record.deletion_time;
      if (!deletion_time || context.scheduler.GetWallTime() - *deletion_time < kMinTombstoneAge) continue;
      const bool are_files_deleted = co_await AreFilesDeleted(context, stored);
      if (!are_files_deleted) continue;
      const Status status = co_await context.catalog.RemoveTombstone(stored);
      if (status) context.counters.Increment("recording_tombstones_removed");
    }
  }
}

}  // namespace ronde
