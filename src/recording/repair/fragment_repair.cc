#include "recording/repair/fragment_repair.h"

#include <algorithm>
#include <list>

#include "base/hash.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaxCopyBurst = 20ms;
// One segment is then in transit while the target syncs the data of another and the index entry of a third.
constexpr size_t kMaxConcurrentCopies = 3;
// A repair that waits this long for a copy can delay the appends to the same files.
constexpr TimeDelta kSlowCopyDelay = 500ms;
constexpr TimeDelta kWriterPollInterval = 2s;
// A writer that never catches up only slows the repair.
constexpr TimeDelta kMaxWriterWait = 60s;

// Waits while the ledger's writer is behind: its unsaved segments have no copy on any disk.
Task<bool> WaitForWriter(RecordingContext& context, LedgerId ledger_id) {
  const Timestamp deadline = context.scheduler.GetNow() + kMaxWriterWait;
  while (context.scheduler.GetNow() < deadline) {
    Result<StoredRecording> stored = co_await context.catalog.ReadRecording(ledger_id.recording_id);
    if (!stored || stored->record.save_fault != SaveFault::kStorageUnavailable) break;
    const Ledger* ledger = stored->record.FindLedger(ledger_id);
    if (ledger == nullptr || ledger->state != LedgerState::kOpen) break;
    co_await SleepFor(context.scheduler, kWriterPollInterval);
  }
  co_return true;
}

}  // namespace

FragmentRepair::FragmentRepair(RepairContext& context, ReplicaSelector& selector,
                               const RecordingRecord& record, LedgerId ledger_id, Fragment fragment,
                               std::vector<NodeIdentity> replicas)
    : repair_context_(context),
      context_(context.recording),
      selector_(selector),
      ledger_id_(std::move(ledger_id)),
      fragment_(std::move(fragment)),
      trim_count_(record.trim_count),
      replicas_(std::move(replicas)) {
  std::set<NodeId> sources(fragment_.nodes.begin(), fragment_.nodes.end());
  sources.insert(context_.GetSelfId());
  for (const NodeId node_id : record.storage_nodes) {
    if (context_.IsNodeLive(node_id)) sources.insert(node_id);
  }
  sources_.assign(sources.begin(), sources.end());
}

Task<bool> FragmentRepair::InspectCopies() {
  std::vector<NodeId> nodes = GetNodeIds(replicas_);
  for (const NodeId node_id : fragment_.nodes) {
    if (std::ranges::count(nodes, node_id) == 0 && context_.IsNodeLive(node_id)) nodes.push_back(node_id);
  }
  std::vector<Task<Result<SegmentListing>>> requests;
  requests.reserve(nodes.size());
  for (const NodeId node_id : nodes) {
    requests.push_back(
        ListDurableSegments(context_, ledger_id_, fragment_.begin_index, fragment_.end_index, node_id));
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    Result<SegmentListing> listing = co_await requests[index];
    if (listing) listings_.emplace(nodes[index], std::move(*listing));
  }
  co_return CountMissingCopies() == 0 && !NeedsMove();
}

size_t FragmentRepair::CountMissingCopies() const {
  size_t missing_count = kReplicaCount * (fragment_.end_index - fragment_.begin_index);
  for (const NodeIdentity& replica : replicas_) {
    if (listings_.contains(replica.id)) missing_count -= listings_.at(replica.id).size();
  }
  return missing_count;
}

bool FragmentRepair::IsKnownDegraded() const {
  return std::ranges::any_of(fragment_.nodes, [&](NodeId node_id) {
    const auto listing = listings_.find(node_id);
    return listing == listings_.end() ? !context_.IsNodeLive(node_id)
                                      : listing->second.size() < fragment_.end_index - fragment_.begin_index;
  });
}

std::optional<NodeId> FragmentRepair::SelectCoordinator() const {
  if (!FindFirstReplicaNode()) return std::nullopt;
  const auto get_rank = [&](const auto& entry) {
    return std::pair(entry.second.size(),
                     ComputeHash(AsBytes(ledger_id_.recording_id), ToInteger(entry.first)));
  };
  return std::ranges::max_element(listings_, {}, get_rank)->first;
}

std::optional<NodeId> FragmentRepair::FindFirstReplicaNode() const {
  for (const NodeId node_id : fragment_.nodes) {
    if (listings_.contains(node_id) && !listings_.at(node_id).empty()) return node_id;
  }
  return std::nullopt;
}

Task<Result<uint32_t>> FragmentRepair::RestoreCopies() {
  if (replicas_.empty()) co_return Error{ErrorCode::kUnavailable, "fewer than three nodes are live"};
  uint32_t begin_index = fragment_.begin_index;
  uint32_t lost_count = 0;
  bool has_unreachable_segment = false;
  std::list<Task<Result<Outcome>>> copies;
  for (uint32_t index = begin_index; index <= fragment_.end_index; ++index) {
    if (index < fragment_.end_index) {
      while (copies.size() < std::min<size_t>(kMaxConcurrentCopies, fragment_.end_index - index))
        copies.push_back(RestoreSegment(index + static_cast<uint32_t>(copies.size())));
      const Timestamp start_time = context_.scheduler.GetNow();
      const Result<Outcome> outcome = co_await copies.front();
      copies.pop_front();
      if (!outcome) co_return outcome.GetError();
      if (context_.scheduler.GetNow() - start_time >= kSlowCopyDelay && !copies.empty())
        co_await WaitForWriter(context_, ledger_id_);
      lost_count += *outcome == Outcome::kLost ? 1 : 0;
      if (*outcome != Outcome::kUnreachable) continue;
      has_unreachable_segment = true;
    }
    const Status status = co_await MoveRange(begin_index, index);
    if (!status) co_return status.GetError();
    begin_index = index + 1;
  }
  if (has_unreachable_segment) co_return Error{ErrorCode::kUnavailable, "no node with a copy answered"};
  co_return lost_count;
}

bool FragmentRepair::HasCopy(NodeId node_id, uint32_t index) const {
  const auto listing = listings_.find(node_id);
  return listing != listings_.end() && listing->second.contains(index);
}

Task<std::vector<NodeIdentity>> FragmentRepair::FindTargets(uint32_t index) {
  const bool replaces_copy = std::ranges::any_of(fragment_.nodes, [&](NodeId node_id) {
    return HasCopy(node_id, index) && std::ranges::count(replicas_, node_id, &NodeIdentity::id) == 0;
  });
  const ReadSegmentRequest request{.ledger_id = ledger_id_, .index = index, .should_omit_data = true};
  std::vector<NodeIdentity> targets;
  for (const NodeIdentity& replica : replicas_) {
    bool has_copy = HasCopy(replica.id, index);
    if (has_copy && replaces_copy) {
      const Result<Segment> segment = co_await context_.CallNode(replica.id, request, kStoreTimeout);
      has_copy = segment.IsOk();
    }
    if (!has_copy) targets.push_back(replica);
  }
  co_return targets;
}

Task<Result<FragmentRepair::Outcome>> FragmentRepair::RestoreSegment(uint32_t index) {
  const std::vector<NodeIdentity> targets = co_await FindTargets(index);
  if (targets.empty()) co_return Outcome::kRestored;
  std::ranges::sort(sources_, {}, [&](NodeId node_id) {
    return std::tuple(!HasCopy(node_id, index), node_id != context_.GetSelfId(), node_id);
  });
  const ReadSegmentRequest request{ledger_id_, index};
  Result<Segment> segment = co_await FetchSegment(context_, request, sources_);
  if (!segment)
    co_return segment.GetError().code == ErrorCode::kDataCorrupted ? Outcome::kLost : Outcome::kUnreachable;

  const TimeDelta cost =
      repair_context_.max_rate.GetTransmissionTime(segment->info.size * std::ssize(targets));
  co_await repair_context_.pacer.WaitForTurn(cost, kMaxCopyBurst);
  const std::vector<NodeIdentity> failed_nodes =
      co_await CopySegment(context_, ledger_id_, std::move(*segment), targets, kSlowStoreTimeout);
  context_.counters.GetCounter("recording_copies_repaired") += targets.size() - failed_nodes.size();
  for (const NodeIdentity& node : failed_nodes) selector_.ReportFailure(node, context_.scheduler.GetNow());
  if (!failed_nodes.empty()) co_return Error{ErrorCode::kUnavailable, "a replica did not store its copy"};
  co_return Outcome::kRestored;
}

Task<Status> FragmentRepair::MoveRange(uint32_t begin_index, uint32_t end_index) {
  using Change = RecordingCatalog::Change;
  if (begin_index == end_index || !NeedsMove()) co_return kOk;
  const Fragment range{begin_index, end_index, fragment_.nodes};
  const RecordingCatalog::Mutation move_range = [&](RecordingRecord& record) -> Result<Change> {
    if (record.trim_count != trim_count_)
      return Error{ErrorCode::kConflict, "a node has removed copies since they were listed"};
    Ledger* ledger = record.FindLedger(ledger_id_);
    return ledger != nullptr && ledger->MoveFragment(range, replicas_) ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored =
      co_await context_.catalog.UpdateRecording(ledger_id_.recording_id, move_range);
  if (!stored) co_return stored.GetError();
  // A replica may have restarted with an empty disk before the others knew that they must watch it.
  context_.messenger.SendToMany(GetNodeIds(replicas_), CheckRecordingMessage{ledger_id_.recording_id});
  co_return kOk;
}

}  // namespace ronde
