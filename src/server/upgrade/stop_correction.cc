#include "server/upgrade/stop_correction.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Followed by a recording ID.
constexpr std::string_view kCorrectionPrefix = "/ronde/upgrade/stops/";
constexpr int kKeyPageSize = 1000;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 250ms, .max_delay = 30s};

// Returns false if this node must repeat it.
Task<bool> CorrectStopTime(MigrationContext& context, std::string key) {
  using Change = RecordingCatalog::Change;
  const RecordingId recording_id = key.substr(kCorrectionPrefix.size());
  Result<StoredRecording> stored = co_await context.recording.catalog.ReadRecording(recording_id);
  if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return false;
  if (stored && !stored->record.deletion_time) {
    if (!stored->record.storage_nodes.contains(context.recording.GetSelfId())) co_return true;
    const auto activity = co_await context.recording_service.FindLastActivityTime(recording_id);
    if (!activity) co_return false;
    const WallTime time = std::min(activity->time, context.scheduler.GetWallTime());
    const RecordingCatalog::Mutation raise_stop_time = [time](RecordingRecord& record) -> Result<Change> {
      if (record.stop_time.value_or(time) >= time) return Change::kNone;
      record.stop_time = time;
      return Change::kWrite;
    };
    stored = co_await context.recording.catalog.UpdateRecording(recording_id, raise_stop_time);
    if (!stored || activity->is_lower_bound) co_return false;
  }
  const MetadataTransaction deletion{.writes = {{key}}};
  co_await context.ExecuteTransaction(deletion);
  co_return true;
}

}  // namespace

MetadataWrite CreateStopCorrectionWrite(const RecordingId& recording_id) {
  return {std::string(kCorrectionPrefix) + recording_id, ""};
}

Task<bool> CorrectStopTimes(MigrationContext& context) {
  const std::string prefix(kCorrectionPrefix);
  for (Backoff backoff(kRetryPolicy);;) {
    const std::vector<MetadataEntry> entries = co_await context.ReadPrefix(prefix, kKeyPageSize);
    bool is_finished = true;
    for (const MetadataEntry& entry : entries) {
      const bool is_corrected = co_await CorrectStopTime(context, entry.key);
      is_finished &= is_corrected;
    }
    if (is_finished) co_return true;
    const TimeDelta delay = backoff.TakeDelay(context.scheduler);
    co_await SleepFor(context.scheduler, delay);
  }
}

}  // namespace ronde
