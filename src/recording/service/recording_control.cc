#include "recording/service/recording_control.h"

#include <fmt/format.h>

#include "recording/model/messages.h"
#include "recording/model/timeline.h"
#include "recording/repair/catalog_restore.h"
#include "recording/repair/record_copies.h"
#include "recording/repair/saved_record.h"
#include "recording/store/disk_probe.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr TimeDelta kStopTimeout = 10s;
// A request that a partition has dropped is repeated after this time.
constexpr TimeDelta kWriterTimeout = 4s;
// Only a recovery that cannot finish, or a writer that does not answer, takes more than one attempt.
constexpr BackoffPolicy kStopRetryPolicy = {.initial_delay = 200ms, .max_delay = 2s};
// Each further attempt means that the call's active recording has just ended.
constexpr int kMaxStartAttemptCount = 4;

// Makes a start request apply to a recording that is active already, so that it cannot end with a meeting
// that was over before the request. One whose call is known to be empty is stopped instead.
Task<Result<StoredRecording>> RearmRecording(RecordingContext& context, RecordingId recording_id,
                                             WallTime now) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (stored) stored = co_await ConfirmGeneration(context, *stored);
  if (!stored) co_return stored;
  const RecordingCatalog::Mutation rearm = [&](RecordingRecord& record) -> Result<Change> {
    if (record.stop_time || record.armed_time == now) return Change::kNone;
    if (const std::optional<PendingStop> pending_stop = record.pending_stop) {
      record.SetStopTime(pending_stop->empty_time, pending_stop->reason);
    } else {
      record.armed_time = now;
    }
    return Change::kWrite;
  };
  co_return co_await context.catalog.UpdateRecording(recording_id, rearm);
}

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

}  // namespace

Task<Result<StoredRecording>> StartRecording(RecordingContext& context, CallId call_id) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  if (call_id == kArchiveCallId)
    co_return Error{ErrorCode::kInvalidArgument, fmt::format("call_id={} is reserved", call_id)};
  const WallTime now = context.scheduler.GetWallTime();
  const StoredRecording recording{
      CreateRecordingId(call_id, now, context.scheduler.GenerateRandom()),
      {.start_time = now, .cluster_generation = context.GetClusterGeneration(), .armed_time = now}};
  const Status capacity = co_await CheckDiskCapacity(context, recording.id);
  for (int attempt_count = 0; attempt_count < kMaxStartAttemptCount; ++attempt_count) {
    Result<RecordingId> active_id = recording.id;
    if (capacity) {
      active_id = co_await context.catalog.InsertRecording(recording);
    } else {
      const Result<ActiveRecording> active = co_await context.catalog.FindActiveRecording(call_id);
      if (!active) co_return active.GetError();
      if (!active->id) context.counters.Increment("recording_starts_refused");
      active_id = active->id ? Result<RecordingId>(*active->id) : capacity.GetError();
    }
    if (!active_id) co_return active_id.GetError();
    if (*active_id == recording.id) co_return recording;
    Result<StoredRecording> active = co_await RearmRecording(context, *active_id, now);
    if (!active || !active->record.stop_time) co_return active;
  }
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("other requests keep stopping the recording of call_id={}", call_id)};
}

Task<Result<RecordingSummary>> StopRecording(RecordingContext& context, RecordingId recording_id,
                                             StopReason reason) {
  const RecordingCatalog::Mutation set_stop_time =
      [&, now = context.scheduler.GetWallTime()](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time) return CreateNotFoundError(recording_id);
    return record.SetStopTime(now, reason) ? Change::kWrite : Change::kNone;
  };
  Result<StoredRecording> stored = co_await context.catalog.UpdateRecording(recording_id, set_stop_time);
  if (!stored) co_return stored.GetError();
  // The stop may be that of an earlier request, which failed before it sent the copies.
  SendRecordCopies(context, *stored);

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

Task<Status> StopCallRecording(RecordingContext& context, CallId call_id, StopReason reason) {
  const Result<ActiveRecording> active = co_await context.catalog.FindActiveRecording(call_id);
  if (!active) co_return active.GetError();
  if (!active->id) co_return kOk;
  const Result<RecordingSummary> summary = co_await StopRecording(context, *active->id, reason);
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
