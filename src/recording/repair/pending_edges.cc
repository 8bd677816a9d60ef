#include "recording/repair/pending_edges.h"

#include "recording/model/finish_speech_request.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRequestTimeout = 2 * FinishSpeechRequest::kMaxResponseDelay;

Task<SpeechOutcome> QueryEdge(RecordingContext& context, FinishSpeechRequest request, TimeDelta stop_age) {
  Membership& membership = context.membership;
  const NodeIdentity node = request.edge_node;
  if (membership.IsRevoked(node)) co_return SpeechOutcome::kLost;
  const Result<SpeechOutcome> outcome =
      co_await context.CallNode(node.id, request, kRequestTimeout + 2 * membership.GetRoundTrip(node.id));
  if (outcome) co_return *outcome;
  // A local edge is revoked if it stays silent. In a partition, a remote edge's revocation stays unknown.
  const bool has_timed_out = membership.IsRemote(node.id) && membership.HasLease() &&
                             std::chrono::abs(stop_age) >= kRemoteEdgeTimeout;
  co_return has_timed_out || membership.IsRevoked(node) ? SpeechOutcome::kLost : SpeechOutcome::kUncommitted;
}

// A recovered ledger without segments marks the video of a failed writer.
void RemovePendingWriter(bool has_failed, RecordingRecord& record) {
  const CompositeWriter writer = *std::exchange(record.pending_writer, std::nullopt);
  if (!has_failed || record.HasCompositeLedger(writer.epoch)) return;
  record.ledgers.push_back({.epoch = writer.epoch,
                            .state = LedgerState::kRecovered,
                            .writer = writer.node,
                            .open_time = record.video_start_time.value_or(record.start_time),
                            .has_separate_audio = true});
}

}  // namespace

Task<Result<StoredRecording>> ConfirmPendingEdges(RecordingContext& context, StoredRecording recording) {
  const WallTime now = context.scheduler.GetWallTime();
  std::vector<std::pair<NodeIdentity, Task<SpeechOutcome>>> calls;
  for (const auto& [node, covered_time] : recording.record.pending_edges) {
    const FinishSpeechRequest request{node, recording.id, now - recording.record.start_time};
    calls.emplace_back(node, QueryEdge(context, request, now - recording.record.stop_time.value_or(now)));
  }
  SpeechOutcome writer_outcome = SpeechOutcome::kUncommitted;
  if (const std::optional<CompositeWriter> writer = recording.record.pending_writer) {
    const FinishSpeechRequest request{
        .edge_node = writer->node, .recording_id = recording.id, .is_for_writer = true};
    writer_outcome = co_await QueryEdge(context, request, 0s);
  }
  std::map<NodeIdentity, SpeechOutcome> outcomes;
  for (auto& call : calls) {
    const Task<SpeechOutcome>& response = call.second;
    const SpeechOutcome outcome = co_await response;
    if (outcome != SpeechOutcome::kUncommitted) outcomes[call.first] = outcome;
  }
  if (outcomes.empty() && writer_outcome == SpeechOutcome::kUncommitted) co_return recording;

  const RecordingCatalog::Mutation remove_edges =
      [&](RecordingRecord& record) -> Result<RecordingCatalog::Change> {
    RecordingCatalog::Change change = RecordingCatalog::Change::kNone;
    if (record.pending_writer && writer_outcome != SpeechOutcome::kUncommitted) {
      RemovePendingWriter(/*has_failed=*/writer_outcome == SpeechOutcome::kLost, record);
      change = RecordingCatalog::Change::kWrite;
    }
    for (const auto& [node, outcome] : outcomes) {
      const auto entry = record.pending_edges.extract(node);
      if (!entry) continue;
      change = RecordingCatalog::Change::kWrite;
      if (outcome == SpeechOutcome::kLost)
        record.MarkLostSpeech({node, entry.mapped(), std::min(now, record.GetLostSpeechLimit())});
    }
    return change;
  };
  co_return co_await context.catalog.UpdateRecording(recording.id, remove_edges);
}

}  // namespace ronde
