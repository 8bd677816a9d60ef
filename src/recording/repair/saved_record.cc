#include "recording/repair/saved_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/membership/rendezvous_hash.h"
#include "recording/model/messages.h"
#include "recording/model/orphaned_call.h"
#include "recording/repair/ledger_recovery.h"
#include "recording/repair/pending_edges.h"

namespace ronde {
namespace {

// Longer than the detection of a failed node.
constexpr TimeDelta kWriterTimeout = 3s;
constexpr TimeDelta kQueryTimeout = 1s;
// A writer goes on saving while its controller is down.
constexpr TimeDelta kControllerTimeout = 300ms;
// Covers the replacement of a replica that hangs.
constexpr TimeDelta kMaxFlushDuration = 3s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 100ms, .max_delay = 500ms};

// Returns the writer's number of saved segments, or kNotFound if the writer is gone.
Task<Result<uint32_t>> QueryWriter(RecordingContext& context, QueryWriterRequest request) {
  const Timestamp deadline = context.scheduler.GetNow() + kWriterTimeout;
  Backoff backoff(kRetryPolicy);
  while (!context.membership.IsRevoked(request.writer)) {
    if (context.scheduler.GetNow() >= deadline) {
      co_return Error{
          ErrorCode::kUnavailable,
          fmt::format("the recording's writer on node={} does not answer", ToInteger(request.writer.id))};
    }
    const Result<uint32_t> saved_count = co_await context.CallNode(request.writer.id, request, kQueryTimeout);
    if (saved_count || saved_count.GetError().code == ErrorCode::kNotFound) co_return saved_count;
    co_await SleepFor(context.scheduler, backoff.TakeDelay(context.scheduler));
  }
  co_return Error{ErrorCode::kNotFound, "the ledger's writer is revoked"};
}

// Only the edges can tell such a call from an empty one.
Task<bool> HasOrphanedParticipants(RecordingContext& context, CallId call_id, NodeId controller_id) {
  const QueryOrphanedCallRequest request{call_id};
  std::vector<Task<Result<bool>>> calls;
  for (const NodeRecord& node : context.membership.GetLiveNodes()) {
    if (node.identity.id != controller_id)
      calls.push_back(context.CallNode(node.identity.id, request, kControllerTimeout));
  }
  for (const Task<Result<bool>>& call : calls) {
    const Result<bool> has_participants = co_await call;
    if (has_participants && *has_participants) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<RecordingRecord>> ReadSavedRecord(RecordingContext& context, RecordingId recording_id) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  co_return co_await ExtendToSavedSegments(context, *stored);
}

Task<Result<RecordingRecord>> ExtendToSavedSegments(RecordingContext& context, StoredRecording recording) {
  if (recording.record.HasPendingNodes()) {
    Result<StoredRecording> confirmed = co_await ConfirmPendingEdges(context, recording);
    // The ledgers are readable while the metadata store refuses writes.
    if (confirmed) recording = std::move(*confirmed);
  }
  if (std::ranges::none_of(recording.record.ledgers, std::bind_front(NeedsRecovery, std::cref(context)))) {
    std::ignore = co_await AddAnnouncedFault(context, recording);
    co_return std::move(recording.record);
  }
  const RecordingId recording_id = recording.id;
  Result<StoredRecording> stored = std::move(recording);

  std::map<LedgerId, uint32_t> saved_counts;
  std::vector<LedgerId> unrecorded_ids;  // Of the recoveries whose outcome is not in the record.
  for (uint32_t number = 0; number < stored->record.ledgers.size(); ++number) {
    const Ledger& ledger = stored->record.ledgers[number];
    if (!NeedsRecovery(context, ledger)) continue;
    const LedgerId ledger_id = stored->record.GetLedgerId(recording_id, number);
    if (ledger.state == LedgerState::kOpen) {
      const QueryWriterRequest request{ledger.writer, ledger.writer_sequence,
                                       stored->record.MayFinishLedger(ledger)};
      const Result<uint32_t> saved_count = co_await QueryWriter(context, request);
      if (saved_count) {
        saved_counts[ledger_id] = *saved_count;
        continue;
      }
      if (saved_count.GetError().code != ErrorCode::kNotFound) co_return saved_count.GetError();
      if (number == stored->record.FindLastCompositeNumber())
        std::ignore = co_await context.adopt_tail(*stored);
    }
    const Result<bool> is_closed = co_await RecoverLedger(context, ledger_id);
    if (!is_closed) unrecorded_ids.push_back(ledger_id);
    if (!is_closed || !*is_closed) context.counters.Increment("recording_recovery_failures");
  }

  // The write set may have changed before the writer answered, so only a later record fits its count.
  stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  for (const auto& [ledger_id, saved_count] : saved_counts) {
    Ledger* ledger = stored->record.FindLedger(ledger_id);
    if (ledger == nullptr || ledger->IsFinal()) continue;
    ledger->SealSegments(saved_count, ledger->write_set);
    ledger->has_end_answer = true;
  }
  RecordingRecord& record = stored->record;
  for (const LedgerId& ledger_id : unrecorded_ids) {
    Ledger* ledger = record.FindLedger(ledger_id);
    if (ledger == nullptr || ledger->IsFinal()) continue;
    *ledger = co_await InspectLedger(context, ledger_id, *ledger);
    // No successor can add its ledger either, and no controller can record that.
    if (ledger == record.FindLastCompositeLedger() && !record.stop_time && !record.save_fault)
      record.save_fault = SaveFault::kMetadataUnavailable;
  }
  std::ignore = co_await AddAnnouncedFault(context, *stored);
  MarkTimedOutFlush(context.scheduler.GetWallTime(), record);
  co_return std::move(stored->record);
}

Task<Status> AddAnnouncedFault(RecordingContext& context, StoredRecording& recording) {
  RecordingRecord& record = recording.record;
  if (record.stop_time || record.save_fault || IsArchivePage(recording.id)) co_return kOk;
  const QuerySaveFaultRequest request{*ParseCallId(recording.id), recording.id};
  const NodeId controller_id =
      SelectNodeByHash(context.membership.GetSchedulableNodes(), request.call_id)->identity.id;
  const Result<std::optional<SaveFault>> fault =
      co_await context.CallNode(controller_id, request, kControllerTimeout);
  if (fault) {
    record.save_fault = *fault;
    co_return kOk;
  }
  // Only a controller starts a writer.
  if (record.CountOpenCompositeLedgers() > 0) co_return fault.GetError();
  const bool has_participants = co_await HasOrphanedParticipants(context, request.call_id, controller_id);
  if (!has_participants) co_return fault.GetError();
  record.save_fault = SaveFault::kNoWriter;
  co_return kOk;
}

void MarkTimedOutFlush(WallTime now, RecordingRecord& record) {
  if (record.stop_time && now - *record.stop_time > kMaxFlushDuration &&
      std::ranges::count(record.ledgers, LedgerState::kOpen, &Ledger::state) > 0)
    record.save_fault = SaveFault::kStorageUnavailable;
}

}  // namespace ronde
