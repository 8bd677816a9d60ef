#include "recording/repair/ledger_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "recording/model/replica_selector.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

constexpr int kMaxTailCopyAttempts = 3;
// Until then the recording does not stop, and its live playlist ends before the gap. After it, the timeline
// can still gain segments, which a live playlist then inserts.
constexpr TimeDelta kAbsentReplicaTimeout = 25s;

// A writer sends a segment only once its predecessor is saved. So all segments before `end_index - 1` are
// saved, and that last one, the tail, may or may not be.
struct LedgerEnd {
  uint32_t end_index = 0;
  // The write set, starting with a node that has the tail.
  std::vector<NodeId> tail_sources;
  // Includes those that answered an earlier attempt.
  std::set<NodeId> fenced_nodes;
  bool has_authoritative_answer = false;
  // The segments before it are known to be saved, and only of those can a reader have been told.
  uint32_t confirmed_end_index = 0;
  // False if at most one store answered, and its disk may have returned empty.
  bool has_end_answer = false;

  // True if no later segment can have been saved. One authoritative answer is enough, since a saved segment
  // was acknowledged by all three stores. Without one, any of the three disks may be the only one that is not
  // old.
  bool IsFinal() const { return has_authoritative_answer || fenced_nodes.size() == tail_sources.size(); }
};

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
  LedgerEnd end{ledger.GetSealedCount(), GetNodeIds(ledger.write_set), ledger.fenced_nodes};
  for (size_t count = 0; count < ledger.write_set.size() && !end.has_authoritative_answer; ++count) {
    const std::pair<NodeId, Result<FenceLedgerResponse>> reply = co_await responses.Receive();
    const Result<FenceLedgerResponse>& response = reply.second;
    if (!response) continue;
    end.fenced_nodes.insert(reply.first);
    if (response->end_index > end.end_index) {
      end.end_index = response->end_index;
      std::iter_swap(end.tail_sources.begin(), std::ranges::find(end.tail_sources, reply.first));
    }
    end.confirmed_end_index = std::max(end.confirmed_end_index, response->confirmed_end_index);
    end.has_authoritative_answer = response->is_authoritative;
    end.has_end_answer |= response->is_authoritative || response->confirmed_end_index > 0 ||
                          response->end_index > ledger.GetSealedCount() || response->has_other_segments;
  }
  end.has_end_answer |= end.fenced_nodes.size() > 1;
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
    // A successor waits, so a disk that hangs is replaced early. Slow disks need the later timeouts.
    const TimeDelta timeout = kStoreTimeout * (1 << attempt);
    const std::vector<NodeIdentity> failed_nodes =
        co_await CopySegment(context, ledger_id, *tail, replicas, timeout);
    if (failed_nodes.empty()) co_return replicas;
    for (const NodeIdentity& node : failed_nodes) selector.ReportFailure(node, context.scheduler.GetNow());
  }
  co_return Error{ErrorCode::kUnavailable, "three nodes did not acknowledge the ledger's last segment"};
}

void SealSegmentsBeforeTail(const LedgerEnd& end, Ledger& ledger) {
  ledger.has_end_answer = end.has_end_answer || !ledger.IsEndUnknown();
  if (end.end_index > 0) ledger.SealSegments(end.end_index - 1, ledger.write_set);
}

// Applies the outcome of one attempt. `tail_replicas` is empty if there is no tail.
void SealLedger(const LedgerEnd& end, const Result<std::vector<NodeIdentity>>& tail_replicas, WallTime now,
                Ledger& ledger) {
  SealSegmentsBeforeTail(end, ledger);
  if (tail_replicas) {
    if (!tail_replicas->empty()) ledger.SealSegments(end.end_index, *tail_replicas);
  } else if (end.confirmed_end_index >= end.end_index) {
    // A reader may have been told of the tail, so it stays readable, and repair restores its copies.
    ledger.SealSegments(end.end_index, ledger.write_set);
  } else if (tail_replicas.GetError().code != ErrorCode::kDataCorrupted) {
    // The tail may be saved, unless all three stores answer that they have no intact one. So nothing is
    // final.
    return;
  }
  if (end.IsFinal()) return ledger.CloseLedger(LedgerState::kRecovered);
  ledger.fenced_nodes.insert(end.fenced_nodes.begin(), end.fenced_nodes.end());
  if (ledger.fenced_nodes.empty()) return;
  ledger.recovery_start_time = std::min(now, ledger.recovery_start_time.value_or(now));
  if (now - *ledger.recovery_start_time >= kAbsentReplicaTimeout) ledger.state = LedgerState::kRecovered;
}

}  // namespace

bool NeedsRecovery(const RecordingContext& context, const Ledger& ledger) {
  return !ledger.IsClosed() || std::ranges::any_of(ledger.write_set, [&](const NodeIdentity& replica) {
    return context.IsNodeLive(replica.id) && !ledger.fenced_nodes.contains(replica.id);
  });
}

Task<Ledger> InspectLedger(RecordingContext& context, LedgerId ledger_id, Ledger ledger) {
  if (ledger.state == LedgerState::kOpen) ledger.state = LedgerState::kRecovering;
  const LedgerEnd end = co_await FenceWriteSet(context, ledger_id, ledger);
  SealSegmentsBeforeTail(end, ledger);
  ledger.SealSegments(std::min(end.end_index, end.confirmed_end_index), ledger.write_set);
  co_return ledger;
}

Task<Result<bool>> RecoverLedger(RecordingContext& context, LedgerId ledger_id) {
  // From here on the writer can neither change the write set nor close the ledger.
  const RecordingCatalog::Mutation mark_recovering = [&](RecordingRecord& record) -> Result<Change> {
    Ledger* ledger = record.FindLedger(ledger_id);
    if (ledger == nullptr) return CreateNotFoundError(ledger_id.recording_id);
    if (ledger->state != LedgerState::kOpen) return Change::kNone;
    ledger->state = LedgerState::kRecovering;
    if (ledger->IsTrack())
      ledger->end_time = ToCaptureTime(context.scheduler.GetWallTime() + kSpeakerResumeDuration);
    return Change::kWrite;
  };
  Result<StoredRecording> stored =
      co_await context.catalog.UpdateRecording(ledger_id.recording_id, mark_recovering);
  if (!stored) co_return stored.GetError();
  const Ledger marked_ledger = *stored->record.FindLedger(ledger_id);
  if (marked_ledger.IsFinal()) co_return true;

  const LedgerEnd end = co_await FenceWriteSet(context, ledger_id, marked_ledger);
  Result<std::vector<NodeIdentity>> tail_replicas = std::vector<NodeIdentity>();
  if (end.end_index > marked_ledger.GetSealedCount())
    tail_replicas = co_await ReplicateTail(context, ledger_id, end);

  bool is_closed = true;
  const RecordingCatalog::Mutation seal_ledger = [&](RecordingRecord& record) -> Result<Change> {
    Ledger* ledger = record.FindLedger(ledger_id);
    is_closed = true;
    if (ledger == nullptr || ledger->IsFinal() || ledger->write_set != marked_ledger.write_set)
      return Change::kNone;
    const std::string previous_record = EncodeRecord(record);
    SealLedger(end, tail_replicas, context.scheduler.GetWallTime(), *ledger);
    is_closed = ledger->IsClosed();
    return EncodeRecord(record) != previous_record ? Change::kWrite : Change::kNone;
  };
  stored = co_await context.catalog.UpdateRecording(ledger_id.recording_id, seal_ledger);
  if (!stored) co_return stored.GetError();
  if (!is_closed) co_return false;
  context.counters.Increment("recording_recoveries");
  spdlog::info("event=recording_ledger_recovered recording_id={} ledger={} is_final={}",
               ledger_id.recording_id, ledger_id.number, end.IsFinal());
  co_return true;
}

}  // namespace ronde
