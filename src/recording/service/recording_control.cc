#include "recording/service/recording_control.h"

#include <fmt/format.h>

#include "recording/model/messages.h"
#include "recording/model/timeline.h"
#include "recording/repair/record_copies.h"
#include "recording/repair/saved_record.h"
#include "recording/service/recording_start.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr TimeDelta kStopTimeout = 10s;
// A request that a partition has dropped is repeated after this time.
constexpr TimeDelta kWriterTimeout = 4s;
// Only a recovery that cannot finish, or a writer that does not answer, takes more than one attempt.
constexpr BackoffPolicy kStopRetryPolicy = {.initial_delay = 200ms, .max_delay = 2s};

Task<Status> WaitForWriters(RecordingContext& context, RecordingRecord record, TimeDelta timeout) {
  std::vector<Task<Status>> calls;
  for (const Ledger& ledger : record.ledgers) {
    if (ledger.state != LedgerState::kOpen || context.membership.IsRevoked(ledger.writer)) continue;
    calls.push_back(context.CallNode(ledger.writer.id,
                                     FinishWriterRequest{ledger.writer, ledger.writer_sequence}, timeout));
  }
  for (const Task<Status>& call : calls) std::ignore = co_await call;
  co_return kOk;
}

// Fails if the start of the recording was requested after `stop_time`.
Task<Status> CheckForLaterStart(RecordingContext& context, RecordingId recording_id, WallTime stop_time) {
  const Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  const WallTime time = stored->record.request_time.value_or(stored->record.start_time);
  if (time <= stop_time + kClockTolerance || time > context.scheduler.GetWallTime()) co_return kOk;
  co_return Error{ErrorCode::kConflict,
                  fmt::format("recording_id={} was started after this stop, and continues", recording_id)};
}

}  // namespace

Task<Result<RecordingSummary>> StopRecording(RecordingContext& context, RecordingId recording_id,
                                             StopReason reason, std::function<void()> on_stored) {
  const RecordingCatalog::Mutation set_stop_time =
      [&, now = context.scheduler.GetWallTime()](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time) return CreateNotFoundError(recording_id);
    return record.SetStopTime(now, reason) ? Change::kWrite : Change::kNone;
  };
  Result<StoredRecording> stored = co_await context.catalog.UpdateRecording(recording_id, set_stop_time);
  if (!stored) co_return stored.GetError();
  // The stop may be that of an earlier request, which failed before it sent the copies.
  SendRecordCopies(context, *stored);
  if (on_stored) on_stored();

  RecordingRecord& record = stored->record;
  const Timestamp deadline = context.scheduler.GetNow() + kStopTimeout;
  Backoff backoff(kStopRetryPolicy);
  while (record.GetState() != RecordingState::kStopped && context.scheduler.GetNow() < deadline) {
    std::ignore = co_await WaitForWriters(context, record,
                                          std::min(kWriterTimeout, deadline - context.scheduler.GetNow()));
    Result<RecordingRecord> saved_record = co_await ReadSavedRecord(context, recording_id);
    if (saved_record) record = std::move(*saved_record);
    if (record.GetState() != RecordingState::kStopped)
      co_await SleepFor(context.scheduler, backoff.TakeDelay(context.scheduler));
  }
  co_return CreateSummary(recording_id, record, context.membership.GetLiveNodes());
}

Task<Status> StopCallRecording(RecordingContext& context, StopRequest request,
                               std::function<void()> on_stored) {
  const Result<ActiveRecording> active =
      co_await context.catalog.FindActiveRecording(request.call_id, FenceAccess::kWrite);
  if (!active) co_return active.GetError();
  if (!active->id) co_return kOk;
  const bool is_later = request.time && GetCreationTime(*active->id) > *request.time;
  // The time of an end precedes its write, and a start between the two has not seen it.
  if (is_later && request.end_version &&
      context.membership.MakeEpoch(active->revision) > *request.end_version)
    co_return kOk;
  if (is_later && !request.end_version) {
    const Status status = co_await CheckForLaterStart(context, *active->id, *request.time);
    if (!status) co_return status;
  }
  const StopReason reason = request.end_version ? StopReason::kCallEnded : StopReason::kRequested;
  const Result<RecordingSummary> summary = co_await StopRecording(context, *active->id, reason, on_stored);
  if (!summary) co_return summary.GetError();
  co_return kOk;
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
    // A holder creates its multipart upload before the record has its claim.
    if (context.upload_key_prefix && !record.upload && record.CountSealedSegments() > 0 &&
        !IsArchivePage(recording_id))
      record.upload = UploadState{.key_prefix = *context.upload_key_prefix};
    record.MarkDeleted(context.scheduler.GetWallTime());
    return Change::kWrite;
  };
  const Result<StoredRecording> stored =
      co_await context.catalog.UpdateRecording(recording_id, write_tombstone);
  if (!stored) co_return stored.GetError();
  SendRecordCopies(context, *stored);
  co_return kOk;
}

}  // namespace ronde
