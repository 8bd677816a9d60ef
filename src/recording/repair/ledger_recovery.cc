#include "recording/repair/ledger_recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "recording/model/replica_selector.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr int kMaxTailCopyAttempts = 3;

// A writer sends a segment only once its predecessor is saved. So all segments before `end_index - 1` are
// saved, and that last one, the tail, may or may not be.
struct LedgerEnd {
  uint32_t end_index = 0;
  // True if no later segment can have been saved.
  bool is_final = false;
  // The write set, starting with a node that has the tail.
  std::vector<NodeId> tail_sources;
};

// One authoritative answer is enough, since a saved segment was acknowledged by all three stores. Without
// one, any of the three disks may be the only one that is not old, so all must answer.
Task<LedgerEnd> FenceWriteSet(RecordingContext& context, LedgerId ledger_id, Ledger ledger) {
  Channel<std::pair<NodeId, Result<FenceLedgerResponse>>> responses;
  for (const NodeIdentity& replica : ledger.write_set) {
    context.messenger.Call(replica.id, FenceLedgerRequest{ledger_id, replica, ledger.GetSealedCount()},
                           kStoreTimeout,
                           [callback = responses.CreateCallback(),
                            node_id = replica.id](Result<FenceLedgerResponse> response) mutable {
                             callback(std::pair(node_id, std::move(response)));
                           });
  }
  LedgerEnd end{ledger.GetSealedCount(), true, GetNodeIds(ledger.write_set)};
  for (size_t response_count = 0; response_count < ledger.write_set.size(); ++response_count) {
    const std::pair<NodeId, Result<FenceLedgerResponse>> reply = co_await responses.Receive();
    const Result<FenceLedgerResponse>& response = reply.second;
    if (!response) {
      end.is_final = false;
      continue;
    }
    if (response->end_index > end.end_index) {
      end.end_index = response->end_index;
      std::iter_swap(end.tail_sources.begin(), std::ranges::find(end.tail_sources, reply.first));
    }
    if (response->is_authoritative) {
      end.is_final = true;
      break;
    }
  }
  co_return end;
}

// Returns the three nodes that acknowledged the tail.
Task<Result<std::vector<NodeIdentity>>> ReplicateTail(RecordingContext& context, LedgerId ledger_id,
                                                      LedgerEnd end) {
  const ReadSegmentRequest request{.ledger_id = ledger_id, .index = end.end_index - 1, .should_fence = true};
  const Result<Segment> tail = co_await FetchSegment(context, request, end.tail_sources);
  if (!tail) co_return tail.GetError();
  ReplicaSelector selector(ledger_id.recording_id);
  for (int attempt = 0; attempt < kMaxTailCopyAttempts; ++attempt) {
    const std::vector<NodeIdentity> replicas = selector.SelectReplicas(
        context.membership.GetLiveNodes(), end.tail_sources, context.scheduler.GetNow());
    if (replicas.empty()) break;
    const std::vector<NodeIdentity> failed_nodes = co_await CopySegment(context, ledger_id, *tail, replicas);
    if (failed_nodes.empty()) co_return replicas;
    for (const NodeIdentity& node : failed_nodes) selector.ReportFailure(node, context.scheduler.GetNow());
  }
  co_return Error{ErrorCode::kUnavailable, "three nodes did not acknowledge the ledger's last segment"};
}

}  // namespace

Task<Status> RecoverLedger(RecordingContext& context, LedgerId ledger_id) {
  // From here on the writer can neither change the write set nor close the ledger.
  const RecordingCatalog::Mutation mark_recovering = [&](RecordingRecord& record) -> Result<Change> {
    Ledger* ledger = record.FindLedger(ledger_id);
    if (ledger == nullptr) return CreateNotFoundError(ledger_id.recording_id);
    if (ledger->state != LedgerState::kOpen) return Change::kNone;
    ledger->state = LedgerState::kRecovering;
    return Change::kWrite;
  };
  Result<StoredRecording> stored =
      co_await context.catalog.UpdateRecording(ledger_id.recording_id, mark_recovering);
  if (!stored) co_return stored.GetError();
  const Ledger marked_ledger = *stored->record.FindLedger(ledger_id);
  if (marked_ledger.IsClosed()) co_return kOk;

  const LedgerEnd end = co_await FenceWriteSet(context, ledger_id, marked_ledger);
  const bool has_tail = end.end_index > marked_ledger.GetSealedCount();
  Result<std::vector<NodeIdentity>> tail_replicas = std::vector<NodeIdentity>();
  if (has_tail) tail_replicas = co_await ReplicateTail(context, ledger_id, end);
  // If all three stores answer that they have no intact tail, there is nothing to wait for.
  const bool should_close =
      end.is_final && (tail_replicas || tail_replicas.GetError().code == ErrorCode::kDataCorrupted);

  const RecordingCatalog::Mutation seal_segments = [&](RecordingRecord& record) -> Result<Change> {
    Ledger* ledger = record.FindLedger(ledger_id);
    if (ledger == nullptr || ledger->IsClosed()) return Change::kNone;
    const uint32_t previous_count = ledger->GetSealedCount();
    if (has_tail) ledger->SealSegments(end.end_index - 1, ledger->write_set);
    if (has_tail && tail_replicas) ledger->SealSegments(end.end_index, *tail_replicas);
    if (should_close) ledger->CloseLedger(LedgerState::kRecovered);
    return should_close || ledger->GetSealedCount() != previous_count ? Change::kWrite : Change::kNone;
  };
  stored = co_await context.catalog.UpdateRecording(ledger_id.recording_id, seal_segments);
  if (!stored) co_return stored.GetError();
  if (!should_close) {
    co_return Error{
        ErrorCode::kUnavailable,
        fmt::format("recovery of ledger={} of recording_id={} is incomplete: {}", ledger_id.number,
                    ledger_id.recording_id,
                    tail_replicas ? "too few replicas answered" : tail_replicas.GetError().message)};
  }
  context.counters.Increment("recording_recoveries");
  spdlog::info("event=recording_ledger_recovered recording_id={} ledger={}", ledger_id.recording_id,
               ledger_id.number);
  co_return kOk;
}

}  // namespace ronde
