#include "recording/service/recording_sweeper.h"

#include <spdlog/spdlog.h>

#include "recording/catalog/purge_time.h"
#include "recording/repair/replica_client.h"
#include "recording/service/recording_control.h"
#include "recording/service/retention_clock.h"
#include "recording/writer/archive_writer.h"

namespace ronde {
namespace {

// Gives the scrub time to find copies that no ledger ever named, which an interrupted repair leaves.
constexpr TimeDelta kMinTombstoneAge = 7 * 24h;
// Most reads and repairs of a recording are over by then.
constexpr TimeDelta kMinArchiveAge = 24h;
// A page is replaced once it has this many changes. A higher value leaves more keys in the metadata store.
constexpr size_t kMinPageChangeCount = 16;
constexpr TimeDelta kMaxStopDuration = 1min;
constexpr int kMaxRangeKeyCount = 1000;
constexpr TimeDelta kRangeInterval = 1s;
constexpr TimeDelta kPassInterval = 10s;

Task<bool> AreFilesDeleted(RecordingContext& context, StoredRecording tombstone) {
  const QueryFilesRequest request{tombstone.id};
  for (const NodeId node_id : tombstone.record.storage_nodes) {
    if (!context.IsNodeLive(node_id)) co_return false;
    const Result<bool> has_files = co_await context.CallNode(node_id, request, kStoreTimeout);
    if (has_files && !*has_files) continue;
    // A node that has missed the deletion would return the recording to a restored catalog.
    context.messenger.Send(node_id, RecordChangeMessage{tombstone.id, tombstone.record});
    co_return false;
  }
  co_return true;
}

bool HasExpired(const StoredRecording& stored, std::optional<TimeDelta> retention, WallTime now,
                std::span<const ClockStep> steps) {
  const RecordingRecord& record = stored.record;
  if (record.deletion_time || !record.stop_time) return false;
  if (IsArchivePage(stored.id)) return now - *record.stop_time >= kMaxBackupAge;
  return retention && MeasureAge(*record.stop_time, now, steps) >= *retention;
}

Task<Status> DeleteExpiredRecording(RecordingContext& context, RecordingId recording_id) {
  Status status = co_await DeleteRecording(context, recording_id);
  if (!status || IsArchivePage(recording_id)) co_return status;
  spdlog::info("event=recording_expired recording_id={}", recording_id);
  context.counters.Increment("recording_expirations");
  co_return kOk;
}

// A page in use has no stop time, so its record stays in the metadata store.
bool IsDueForArchive(const StoredRecording& stored, WallTime now) {
  const RecordingRecord& record = stored.record;
  return stored.revision != 0 && record.GetState() == RecordingState::kStopped &&
         now - record.deletion_time.value_or(*record.stop_time) >= kMinArchiveAge;
}

// Failures end it after `kPassInterval`. It starts at a random tombstone, so that they block no other.
Task<Status> RemoveObjects(RecordingContext& context, UploadScheduler* uploads,
                           std::vector<StoredRecording> tombstones) {
  if (tombstones.size() > 1)
    std::ranges::rotate(tombstones, tombstones.begin() + static_cast<int>(context.scheduler.GenerateRandom() %
                                                                          tombstones.size()));
  const Timestamp deadline = context.scheduler.GetNow() + kPassInterval;
  Status result = kOk;
  for (const StoredRecording& tombstone : tombstones) {
    Status status = Error{ErrorCode::kUnavailable, "this node has no object_storage_url"};
    if (uploads != nullptr) status = co_await uploads->RemoveObjects(tombstone);
    if (status) continue;
    context.counters.Increment("recording_object_deletion_failures");
    if (std::exchange(result, status)) {
      spdlog::warn("event=recording_object_deletion_failed recording_id={} error={:?}", tombstone.id,
                   status.GetError().message);
    }
    if (context.scheduler.GetNow() >= deadline) break;
  }
  co_return result;
}

Task<Status> SweepRange(RecordingContext& context, UploadScheduler* uploads, CatalogRange range,
                        std::optional<TimeDelta> retention) {
  if (!range.page) co_return range.page.GetError();
  ArchivePage page = **range.page;
  std::vector<StoredRecording> page_changes;
  std::vector<StoredRecording> unarchived_tombstones;
  std::vector<StoredRecording> uploaded_tombstones;
  std::optional<WallTime> purge_time;
  for (const auto& [recording_id, error] : range.unreadable_records) {
    context.counters.Increment("recording_sweep_failures");
    spdlog::error("event=recording_record_unreadable recording_id={} error={:?}", recording_id,
                  error.message);
  }
  Result<std::vector<ClockStep>> steps = std::vector<ClockStep>();
  const std::vector<ClockStep> observed_steps = ListClockSteps(context.scheduler);
  if (retention || !observed_steps.empty()) steps = co_await SynchronizeClockSteps(context);
  if (!steps) co_return steps.GetError();
  const WallTime now = context.scheduler.GetWallTime();
  if (ListClockSteps(context.scheduler) != observed_steps) co_return kOk;
  for (const StoredRecording& stored : range.recordings) {
    if (HasExpired(stored, retention, now, *steps)) {
      std::ignore = co_await DeleteExpiredRecording(context, stored.id);
      continue;
    }
    // No replica knows of a ledger whose writer failed before its first segment, or of a pending edge.
    if (stored.record.GetState() == RecordingState::kStopping &&
        (now - *stored.record.stop_time >= kMaxStopDuration || stored.record.HasPendingNodes()))
      context.messenger.Send(context.GetSelfId(), CheckRecordingMessage{stored.id});
    const std::optional<WallTime>& deletion_time = stored.record.deletion_time;
    if (deletion_time && stored.record.upload) uploaded_tombstones.push_back(stored);
    bool is_removable = deletion_time && !stored.record.upload && now - *deletion_time >= kMinTombstoneAge;
    if (is_removable) is_removable = co_await AreFilesDeleted(context, stored);
    if (is_removable) {
      purge_time = now - kMinTombstoneAge;
      (page.erase(GetRecordKey(stored.id)) > 0 ? page_changes : unarchived_tombstones).push_back(stored);
    } else if (IsDueForArchive(stored, now)) {
      page[GetRecordKey(stored.id)] = EncodeRecord(stored.record);
      page_changes.push_back(stored);
    }
  }
  std::ignore = co_await RemoveObjects(context, uploads, uploaded_tombstones);
  const std::optional<MetadataCondition> page_condition = range.page_reference.GetCondition();
  Status status = kOk;
  if (purge_time) status = co_await StorePurgeTime(context.catalog, *purge_time);
  if (status) status = co_await EraseRecordKeys(context, unarchived_tombstones, page_condition);
  if (!status) co_return status;
  context.counters.GetCounter("recording_tombstones_removed") += unarchived_tombstones.size();

  if (page_changes.empty() || (page_changes.size() < kMinPageChangeCount && !page.empty())) co_return kOk;
  status = co_await ReplacePage(context, range.page_reference, std::move(page));
  if (!status) co_return status;
  context.counters.Increment("recording_archive_pages_replaced");
  const std::optional<MetadataCondition> no_condition;
  co_return co_await EraseRecordKeys(context, page_changes, no_condition);
}

}  // namespace

Task<Status> SweepRecordings(RecordingContext& context, UnreadableRecordings& unreadable,
                             UploadScheduler* uploads, std::optional<TimeDelta> retention) {
  const std::string prefix(kRecordingPrefix);
  std::string cursor = prefix;
  const Registration steps_handler = context.messenger.RegisterRequestHandler<ClockStepsRequest>(
      [&context](const MessageSender&, const ClockStepsRequest&, const auto& responder) {
        responder(ListClockSteps(context.scheduler));
      });
  bool has_earlier_steps = false;
  while (true) {
    co_await SleepFor(context.scheduler, cursor == prefix ? kPassInterval : kRangeInterval);
    const std::vector<NodeRecord>& nodes = context.membership.GetSchedulableNodes();
    if (nodes.empty() || nodes.front().identity != context.membership.GetSelf().identity) {
      unreadable.FinishPass();
      continue;
    }
    Result<CatalogRange> range = co_await context.catalog.ReadRange(prefix, cursor, kMaxRangeKeyCount);
    // Other components report an outage of the metadata store.
    if (!range && range.GetError().code == ErrorCode::kUnavailable) continue;
    Status status = range ? Status(kOk) : range.GetError();
    cursor = !range || range->is_last ? prefix : range->end_key;
    if (range) {
      for (const StoredRecording& stored : range->recordings) unreadable.HandleRecord(stored);
      if (range->is_last) unreadable.FinishPass();
    }
    if (retention && !has_earlier_steps) has_earlier_steps = (co_await CollectClockSteps(context)).IsOk();
    const std::optional<TimeDelta> current_retention = has_earlier_steps ? retention : std::nullopt;
    if (range) status = co_await SweepRange(context, uploads, std::move(*range), current_retention);
    if (status) continue;
    // The next pass retries.
    context.counters.Increment("recording_sweep_failures");
    spdlog::warn("event=recording_sweep_failed error={:?}", status.GetError().message);
  }
}

}  // namespace ronde
