#include "recording/service/recording_control.h"

#include <fmt/format.h>

#include "recording/model/messages.h"
#include "recording/model/timeline.h"
#include "recording/repair/pending_edges.h"
#include "recording/repair/record_copies.h"
#include "recording/repair/saved_record.h"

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
    if (ledger.state != LedgerState::kOpen || context.membership.IsRevoked(ledger.writer) ||
        !record.MayFinishLedger(ledger))
      continue;
    calls.push_back(context.CallNode(ledger.writer.id,
                                     FinishWriterRequest{ledger.writer, ledger.writer_sequence}, timeout));
  }
  for (const Task<Status>& call : calls) std::ignore = co_await call;
  co_return kOk;
}

}  // namespace

Task<Result<RecordingSummary>> WaitForStop(RecordingContext& context, RecordingId recording_id) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  if (stored->record.deletion_time) co_return CreateNotFoundError(recording_id);
  if (!stored->record.stop_time)
    co_return Error{ErrorCode::kConflict, fmt::format("recording_id={} has not been stopped", recording_id)};
  // The node that stored the stop may have failed before it sent the copies.
  SendRecordCopies(context, *stored);

  RecordingRecord& record = stored->record;
  const Timestamp deadline = context.scheduler.GetNow() + kStopTimeout;
  Backoff backoff(kStopRetryPolicy);
  while (record.GetState() != RecordingState::kStopped && context.scheduler.GetNow() < deadline) {
    std::ignore = co_await WaitForWriters(context, record,
                                          std::min(kWriterTimeout, deadline - context.scheduler.GetNow()));
    Result<RecordingRecord> saved_record = co_await ReadSavedRecord(context, recording_id);
    const bool had_pending_nodes = record.HasPendingNodes();
    if (saved_record) record = std::move(*saved_record);
    // Their ledgers can be finished now.
    if (had_pending_nodes && !record.HasPendingNodes()) continue;
    if (record.GetState() != RecordingState::kStopped)
      co_await SleepFor(context.scheduler, backoff.TakeDelay(context.scheduler));
  }
  co_return CreateSummary(recording_id, record, context.membership.GetLiveNodes());
}

Task<Status> ConfirmStop(RecordingContext& context, RecordingId recording_id) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (stored) stored = co_await ConfirmPendingEdges(context, *stored);
  if (!stored) co_return stored.GetError();
  if (stored->record.HasPendingNodes())
    co_return Error{ErrorCode::kUnavailable, fmt::format("recording_id={} has a pending node", recording_id)};
  // An idle track ledger has no edge that learns of the stop.
  for (const Ledger& ledger : stored->record.ledgers) {
    if (!ledger.IsTrack() || ledger.state != LedgerState::kOpen || !stored->record.stop_time) continue;
    context.messenger.Call(ledger.writer.id, QueryWriterRequest{ledger.writer, ledger.writer_sequence, true},
                           kWriterTimeout, [](const auto&) {});
  }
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
    // A replica node creates its multipart upload before the record has its claim.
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
