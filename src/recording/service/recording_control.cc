#include "recording/service/recording_control.h"

#include <fmt/format.h>

#include "recording/model/messages.h"
#include "recording/model/timeline.h"
#include "recording/repair/saved_record.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr TimeDelta kStopTimeout = 10s;
constexpr TimeDelta kMinPollInterval = 25ms;
constexpr TimeDelta kMaxPollInterval = 500ms;

}  // namespace

Task<Result<StoredRecording>> RequestStop(RecordingContext& context, RecordingId recording_id) {
  const RecordingCatalog::Mutation set_stop_time =
      [&, now = context.scheduler.GetWallTime()](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time) return CreateNotFoundError(recording_id);
    if (record.stop_time) return Change::kNone;
    record.stop_time = now;
    return Change::kWrite;
  };
  co_return co_await context.catalog.UpdateRecording(recording_id, set_stop_time);
}

Task<Result<RecordingSummary>> WaitUntilStopped(RecordingContext& context,
                                                StoredRecording stopping_recording) {
  const Timestamp deadline = context.scheduler.GetNow() + kStopTimeout;
  RecordingRecord& record = stopping_recording.record;
  for (TimeDelta interval = kMinPollInterval; record.GetState() != RecordingState::kStopped;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    Result<RecordingRecord> saved_record = co_await ReadSavedRecord(context, stopping_recording.id);
    if (saved_record) record = std::move(*saved_record);
    if (record.GetState() == RecordingState::kStopped || context.scheduler.GetNow() >= deadline) break;
    co_await SleepFor(context.scheduler, interval);
  }
  co_return CreateSummary(stopping_recording.id, record);
}

// The tombstone tells replicas that were down to delete their files. A missing key does not: it can also
// mean that the metadata store was restored from a backup.
Task<Status> DeleteRecording(RecordingContext& context, RecordingId recording_id) {
  const RecordingCatalog::Mutation write_tombstone = [&](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time) return Change::kNone;
    if (!record.stop_time) {
      return Error{ErrorCode::kConflict,
                   fmt::format("recording_id={} is active; stop it first", recording_id)};
    }
    record.deletion_time = context.scheduler.GetWallTime();
    record.ledgers.clear();
    return Change::kWrite;
  };
  const Result<StoredRecording> stored =
      co_await context.catalog.UpdateRecording(recording_id, write_tombstone);
  if (!stored) co_return stored.GetError();
  context.messenger.SendToMany(stored->record.storage_nodes, CheckRecordingMessage{recording_id});
  co_return kOk;
}

Task<Status> MarkVideoStart(RecordingContext& context, RecordingId recording_id, WallTime time,
                            std::optional<WallTime> corrected_time) {
  const RecordingCatalog::Mutation set_video_start =
      [time, corrected_time](RecordingRecord& record) -> Result<Change> {
    if ((record.video_start_time && record.video_start_time != corrected_time) || record.deletion_time)
      return Change::kNone;
    record.video_start_time = std::max(time, record.start_time);
    return Change::kWrite;
  };
  while (true) {
    const Result<StoredRecording> stored =
        co_await context.catalog.UpdateRecording(recording_id, set_video_start);
    if (stored) co_return kOk;
    if (stored.GetError().code != ErrorCode::kUnavailable) co_return stored.GetError();
    co_await SleepFor(context.scheduler, kMaxPollInterval);
  }
}

Task<Result<StoredRecording>> MarkMissingEncoder(RecordingContext& context, RecordingId recording_id) {
  return context.catalog.UpdateRecording(
      std::move(recording_id),
      [now = context.scheduler.GetWallTime()](RecordingRecord& record) -> Result<Change> {
        // After a ledger in any other state, the timeline has a gap already or a writer is running.
        const bool has_ledger = !record.ledgers.empty();
        if (record.stop_time || (has_ledger && record.ledgers.back().state != LedgerState::kFinished)) {
          return Change::kNone;
        }
        record.ledgers.push_back({.state = LedgerState::kNoEncoder, .open_time = now});
        return Change::kWrite;
      });
}

}  // namespace ronde
