#include "recording/repair/recording_repair.h"

#include <algorithm>

#include "base/hash.h"
#include "recording/repair/replica_client.h"
#include "recording/repair/saved_record.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// Brings one fragment onto three live nodes.
class FragmentRepair {
 public:
  FragmentRepair(RecordingContext& context, ReplicaSelector& selector, LedgerId ledger_id, Fragment fragment)
      : context_(context),
        selector_(selector),
        ledger_id_(std::move(ledger_id)),
        fragment_(std::move(fragment)),
        replicas_(selector.SelectReplicas(context.membership.GetLiveNodes(), fragment_.nodes,
                                          context.scheduler.GetNow())) {}

  // Returns true if the fragment needs no repair.
  Task<bool> InspectCopies() {
    std::vector<NodeId> nodes = GetNodeIds(replicas_);
    for (const NodeId node_id : fragment_.nodes) {
      if (std::ranges::count(nodes, node_id) == 0 && context_.membership.FindNode(node_id) != nullptr) {
        nodes.push_back(node_id);
      }
    }
    std::vector<Task<Result<SegmentListing>>> requests;
    requests.reserve(nodes.size());
    for (const NodeId node_id : nodes) {
      requests.push_back(
          ListSegments(context_, ledger_id_, fragment_.begin_index, fragment_.end_index, node_id));
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      Result<SegmentListing> listing = co_await requests[index];
      if (listing) listings_.emplace(nodes[index], std::move(*listing));
    }
    co_return CountMissingCopies() == 0 && GetNodeIds(replicas_) == fragment_.nodes;
  }

  size_t CountMissingCopies() const {
    size_t missing_count = kReplicaCount * (fragment_.end_index - fragment_.begin_index);
    for (const NodeIdentity& replica : replicas_) {
      if (listings_.contains(replica.id)) missing_count -= listings_.at(replica.id).size();
    }
    return missing_count;
  }

  // Returns the node that holds most segments. The hash spreads equal cases over the nodes.
  std::optional<NodeId> SelectCoordinator() const {
    if (listings_.empty()) return std::nullopt;
    return std::ranges::max_element(
               listings_, {},
               [&](const auto& entry) {
                 return std::pair(entry.second.size(),
                                  ComputeHash(AsBytes(ledger_id_.recording_id), ToInteger(entry.first)));
               })
        ->first;
  }

  // Moves only the ranges that it has copied. A segment without a readable copy stays assigned to its
  // nodes, since one that is down may return with it.
  Task<Status> RestoreCopies() {
    if (replicas_.empty()) co_return Error{ErrorCode::kUnavailable, "fewer than three nodes are live"};
    uint32_t begin_index = fragment_.begin_index;
    for (uint32_t index = begin_index; index < fragment_.end_index; ++index) {
      const Result<bool> is_restored = co_await RestoreSegment(index);
      if (!is_restored) co_return is_restored.GetError();
      if (*is_restored) continue;
      const Status status = co_await MoveRange(begin_index, index);
      if (!status) co_return status;
      begin_index = index + 1;
    }
    co_return co_await MoveRange(begin_index, fragment_.end_index);
  }

 private:
  bool HasCopy(NodeId node_id, uint32_t index) const {
    const auto listing = listings_.find(node_id);
    return listing != listings_.end() && listing->second.contains(index);
  }

  // Returns false if the segment has no readable copy, and an error if a replica did not store it.
  Task<Result<bool>> RestoreSegment(uint32_t index) {
    std::vector<NodeIdentity> targets = replicas_;
    std::erase_if(targets, [&](const NodeIdentity& replica) { return HasCopy(replica.id, index); });
    if (targets.empty()) co_return true;
    std::vector<NodeId> sources;
    for (const auto& [node_id, listing] : listings_) {
      if (listing.contains(index)) sources.push_back(node_id);
    }
    std::ranges::partition(
        sources, [&](NodeId node_id) { return node_id == context_.membership.GetSelf().identity.id; });
    const ReadSegmentRequest request{ledger_id_, index};
    Result<Segment> segment = co_await FetchSegment(context_, request, sources);
    if (!segment) co_return false;

    const std::vector<NodeIdentity> failed_nodes =
        co_await CopySegment(context_, ledger_id_, std::move(*segment), targets);
    context_.counters.GetCounter("recording_copies_repaired") += targets.size() - failed_nodes.size();
    for (const NodeIdentity& node : failed_nodes) selector_.ReportFailure(node, context_.scheduler.GetNow());
    if (!failed_nodes.empty()) co_return Error{ErrorCode::kUnavailable, "a replica did not store its copy"};
    co_return true;
  }

  Task<Status> MoveRange(uint32_t begin_index, uint32_t end_index) {
    if (begin_index == end_index || GetNodeIds(replicas_) == fragment_.nodes) co_return kOk;
    const Fragment range{begin_index, end_index, fragment_.nodes};
    const RecordingCatalog::Mutation move_range = [&](RecordingRecord& record) -> Result<Change> {
      Ledger* ledger = record.FindLedger(ledger_id_);
      return ledger != nullptr && ledger->MoveFragment(range, replicas_) ? Change::kWrite : Change::kNone;
    };
    const Result<StoredRecording> stored =
        co_await context_.catalog.UpdateRecording(ledger_id_.recording_id, move_range);
    if (!stored) co_return stored.GetError();
    // The replicas that kept their copies must learn which nodes to watch.
    context_.messenger.SendToMany(GetNodeIds(replicas_), CheckRecordingMessage{ledger_id_.recording_id});
    co_return kOk;
  }

  RecordingContext& context_;
  ReplicaSelector& selector_;
  const LedgerId ledger_id_;
  const Fragment fragment_;
  const std::vector<NodeIdentity> replicas_;   // Where the fragment should be.
  std::map<NodeId, SegmentListing> listings_;  // Of the nodes that answered.
};

}  // namespace

Task<RepairResult> RepairRecording(RecordingContext& context, RecordingId recording_id,
                                   ReplicaSelector& selector, bool may_delegate) {
  RepairResult result;
  // A node that is cut off would take every other node for failed.
  if (!context.membership.HasLease()) co_return result;
  const Result<RecordingRecord> record = co_await ReadSavedRecord(context, recording_id);
  if (!record) {
    result.is_healthy = record.GetError().code == ErrorCode::kNotFound;
    co_return result;
  }
  result.is_deleted = record->deletion_time.has_value();
  result.is_healthy = record->GetState() != RecordingState::kStopping;

  for (uint32_t number = 0; number < record->ledgers.size(); ++number) {
    const Ledger& ledger = record->ledgers[number];
    if (ledger.state == LedgerState::kRecovering) result.is_healthy = false;
    if (ledger.state == LedgerState::kOpen) result.nodes.insert(ledger.writer.id);
    for (const NodeIdentity& replica : ledger.write_set) result.nodes.insert(replica.id);

    for (const Fragment& fragment : ledger.fragments) {
      result.nodes.insert(fragment.nodes.begin(), fragment.nodes.end());
      FragmentRepair repair(context, selector, record->GetLedgerId(recording_id, number), fragment);
      const bool is_healthy = co_await repair.InspectCopies();
      if (is_healthy) continue;
      result.is_healthy = false;
      result.missing_copy_count += repair.CountMissingCopies();
      const std::optional<NodeId> coordinator = repair.SelectCoordinator();
      if (may_delegate && coordinator && *coordinator != context.membership.GetSelf().identity.id) {
        context.messenger.Send(*coordinator, CheckRecordingMessage{recording_id});
        continue;
      }
      const Status status = co_await repair.RestoreCopies();
      if (!status) context.counters.Increment("recording_repair_failures");
    }
  }
  co_return result;
}

}  // namespace ronde
