#include "recording/repair/zone_rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// Each pass costs one failed copy for each node of the missing zone that refuses writes.
constexpr TimeDelta kPassInterval = 1min;
// Of all nodes together. A move writes the record up to three times.
constexpr int64_t kMaxClusterMovesPerSecond = 50;

size_t CountZones(std::span<const NodeRecord> nodes) {
  std::set<std::string_view> zones;
  for (const NodeRecord& node : nodes) zones.insert(node.zone);
  return zones.size();
}

bool ContainsZone(std::span<const NodeRecord> nodes, const std::string& zone) {
  return std::ranges::count(nodes, zone, &NodeRecord::zone) > 0;
}

std::vector<NodeRecord> ListLiveReplicas(const RecordingContext& context, const Fragment& fragment) {
  std::vector<NodeRecord> nodes;
  for (const NodeId node_id : fragment.nodes) {
    if (const NodeRecord* node = context.membership.FindNode(node_id)) nodes.push_back(*node);
  }
  return nodes;
}

}  // namespace

bool AwaitsLocalZone(const RecordingContext& context, const Fragment& fragment) {
  const std::vector<NodeRecord> nodes = ListLiveReplicas(context, fragment);
  return CountZones(nodes) < nodes.size() && !ContainsZone(nodes, context.membership.GetSelf().zone);
}

ZoneRebalancer::ZoneRebalancer(RecordingContext& context, DataRate max_rate)
    : context_(context), max_rate_(max_rate), repair_context_{context, max_rate}, tasks_(context.scheduler) {}

void ZoneRebalancer::HandleRecord(const StoredRecording& recording, bool has_ledgers) {
  for (size_t zone_count = 1; zone_count < kReplicaCount; ++zone_count)
    candidates_.erase({zone_count, recording.id});
  if (!has_ledgers) return;
  for (const Move& move : ListMoves(recording))
    candidates_.emplace(CountZones(move.kept_nodes), recording.id);
  if (!candidates_.empty() && !std::exchange(is_running_, true)) tasks_.AddTask(RunPasses());
}

std::vector<ZoneRebalancer::Move> ZoneRebalancer::ListMoves(const StoredRecording& recording) const {
  std::vector<Move> moves;
  const RecordingRecord& record = recording.record;
  // The surplus copies of such a recording would not be removed.
  if (record.lost_segment_count > 0) return moves;
  for (uint32_t number = 0; number < record.ledgers.size(); ++number) {
    if (!record.ledgers[number].IsClosed()) continue;
    for (const Fragment& fragment : record.ledgers[number].fragments) {
      std::vector<NodeRecord> nodes = ListLiveReplicas(context_, fragment);
      if (nodes.size() != kReplicaCount) continue;
      std::vector<const NodeRecord*> zone_nodes = RankNodesByHash(nodes, recording.id);
      std::erase_if(zone_nodes,
                    [&](const NodeRecord* node) { return node->zone != context_.membership.GetSelf().zone; });
      if (zone_nodes.size() < 2 || zone_nodes.back()->identity.id != context_.GetSelfId()) continue;
      std::erase_if(nodes, [&](const NodeRecord& node) { return node.identity.id == context_.GetSelfId(); });
      moves.push_back({record.GetLedgerId(recording.id, number), fragment, std::move(nodes)});
    }
  }
  return moves;
}

std::vector<NodeRecord> ZoneRebalancer::ListTargetNodes() const {
  std::vector<NodeRecord> nodes = context_.membership.GetSchedulableNodes();
  std::erase_if(nodes, [&](const NodeRecord& node) { return failed_nodes_.contains(node.identity.id); });
  return nodes;
}

Task<Status> ZoneRebalancer::RunPasses() {
  while (!candidates_.empty()) {
    co_await SleepFor(context_.scheduler, kPassInterval);
    failed_nodes_.clear();
    auto next = candidates_.begin();
    while (next != candidates_.end() && next->first < CountZones(ListTargetNodes()) &&
           context_.membership.HasLease()) {
      const std::pair<size_t, RecordingId> candidate = *next;
      co_await SleepFor(context_.scheduler, TimeDelta(1s) * std::ssize(context_.membership.GetLiveNodes()) /
                                                kMaxClusterMovesPerSecond);
      const Status status = co_await MoveRecording(candidate.second);
      if (!status) context_.counters.Increment("recording_rebalance_failures");
      next = candidates_.upper_bound(candidate);
    }
  }
  is_running_ = false;
  co_return kOk;
}

Task<Status> ZoneRebalancer::MoveRecording(RecordingId recording_id) {
  const Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
  if (!stored && stored.GetError().code == ErrorCode::kNotFound) HandleRecord({recording_id}, false);
  if (!stored) co_return stored.GetError();
  HandleRecord(*stored, true);
  const std::vector<Move> moves = ListMoves(*stored);
  Status result = kOk;
  for (const Move& move : moves) {
    size_t failed_node_count = 0;
    do {
      failed_node_count = failed_nodes_.size();
      const Status status = co_await MoveFragment(move);
      if (!status) result = status;
    } while (failed_nodes_.size() > failed_node_count);
  }
  co_return result;
}

Task<Status> ZoneRebalancer::MoveFragment(Move move) {
  const RecordingId& recording_id = move.ledger_id.recording_id;
  std::vector<NodeRecord> targets = ListTargetNodes();
  std::erase_if(targets, [&](const NodeRecord& node) { return ContainsZone(move.kept_nodes, node.zone); });
  if (targets.empty()) co_return kOk;
  const NodeIdentity target = SelectNodeByHash(targets, recording_id)->identity;
  repair_context_.max_rate = max_rate_ * (static_cast<double>(targets.size()) /
                                          static_cast<double>(context_.membership.GetLiveNodes().size()));
  std::vector<NodeIdentity> replicas = {target};
  for (const NodeRecord& node : move.kept_nodes) replicas.push_back(node.identity);

  // The target keeps the copies of an unfinished move, so it must learn of a deletion or another move.
  const RecordingCatalog::Mutation add_target = [&](RecordingRecord& record) -> Result<Change> {
    if (record.deletion_time) return CreateNotFoundError(recording_id);
    return record.storage_nodes.insert(target.id).second ? Change::kWrite : Change::kNone;
  };
  const Result<StoredRecording> stored = co_await context_.catalog.UpdateRecording(recording_id, add_target);
  if (!stored) co_return stored.GetError();

  ReplicaSelector selector(recording_id);
  FragmentRepair repair(repair_context_, selector, stored->record, move.ledger_id, move.fragment, replicas);
  std::ignore = co_await repair.InspectCopies();
  if (repair.IsKnownDegraded()) co_return Error{ErrorCode::kUnavailable, "the fragment awaits its repair"};
  const Result<uint32_t> lost_count = co_await repair.RestoreCopies();
  if (selector.HasFailed(target)) failed_nodes_.insert(target.id);
  if (!lost_count) co_return lost_count.GetError();
  spdlog::info("event=recording_fragment_rebalanced recording_id={} ledger={} target_node_id={}",
               recording_id, move.ledger_id.number, ToInteger(target.id));
  co_return kOk;
}

}  // namespace ronde
