#include "recording/repair/record_copies.h"

#include <fmt/format.h>

#include "recording/model/record_merge.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// The storage nodes that are live and will keep their disks.
std::vector<NodeId> ListRecordReplicaNodes(const RecordingContext& context, const RecordingRecord& record) {
  std::vector<NodeId> replica_nodes;
  for (const NodeId node_id : record.storage_nodes) {
    const NodeRecord* node = context.membership.FindNode(node_id);
    if (node != nullptr && node->drain_state < DrainState::kDecommissioning) replica_nodes.push_back(node_id);
  }
  return replica_nodes;
}

}  // namespace

std::set<NodeId> ListLiveNodeIds(const RecordingContext& context) {
  std::set<NodeId> node_ids;
  for (const NodeRecord& node : context.membership.GetLiveNodes()) node_ids.insert(node.identity.id);
  return node_ids;
}

void AssignRecordReplicaNodes(const RecordingContext& context, const RecordingId& recording_id,
                              RecordingRecord& record) {
  const std::vector<NodeId> replica_nodes = ListRecordReplicaNodes(context, record);
  if (replica_nodes.size() >= kReplicaCount || IsArchivePage(recording_id)) return;
  const std::vector<NodeIdentity> selected_nodes =
      ReplicaSelector(recording_id)
          .SelectReplicas(context.membership.GetLiveNodes(), replica_nodes, context.scheduler.GetNow());
  for (const NodeIdentity& node : selected_nodes) record.storage_nodes.insert(node.id);
  if (selected_nodes.empty()) record.storage_nodes.merge(ListLiveNodeIds(context));
}

void SendRecordCopies(RecordingContext& context, const StoredRecording& recording) {
  context.messenger.SendToMany(recording.record.storage_nodes,
                               RecordChangeMessage{recording.id, recording.record});
}

Task<CollectedCopies> CollectRecordCopies(RecordingContext& context, ReadRecordCopyRequest request,
                                          std::set<NodeId> nodes) {
  CollectedCopies result;
  std::set<NodeId> queried_nodes;
  while (queried_nodes.size() < nodes.size()) {
    std::vector<std::pair<NodeId, Task<Result<std::optional<RecordingRecord>>>>> calls;
    for (const NodeId node_id : nodes) {
      if (queried_nodes.insert(node_id).second)
        calls.emplace_back(node_id, context.CallNode(node_id, request, kSlowStoreTimeout));
    }
    for (const auto& call : calls) {
      Result<std::optional<RecordingRecord>> copy = co_await call.second;
      if (!copy) result.failed_nodes.insert(call.first);
      if (!copy || !*copy) continue;
      nodes.insert((*copy)->storage_nodes.begin(), (*copy)->storage_nodes.end());
      result.copies.emplace(call.first, **std::move(copy));
    }
  }
  co_return result;
}

Task<Status> ReplicateRecord(RecordingContext& context, StoredRecording recording,
                             ReplicaSelector& selector) {
  const std::vector<NodeIdentity> replica_nodes =
      selector.SelectReplicas(context.membership.GetLiveNodes(),
                              ListRecordReplicaNodes(context, recording.record), context.scheduler.GetNow());
  if (replica_nodes.empty())
    co_return Error{ErrorCode::kUnavailable, "fewer than three other nodes are live"};
  // Only a storage node learns of later changes. A tombstone has none.
  const RecordingCatalog::Mutation add_replica_nodes = [&](RecordingRecord& record) -> Result<Change> {
    const size_t node_count = record.storage_nodes.size();
    for (const NodeIdentity& replica_node : replica_nodes) record.storage_nodes.insert(replica_node.id);
    return record.storage_nodes.size() > node_count ? Change::kWrite : Change::kNone;
  };
  if (!recording.record.deletion_time && *add_replica_nodes(recording.record) == Change::kWrite) {
    Result<StoredRecording> stored =
        co_await context.catalog.UpdateRecording(recording.id, add_replica_nodes);
    if (!stored) co_return stored.GetError();
    recording = *std::move(stored);
  }

  const ReadRecordCopyRequest request{recording.id};
  std::vector<Task<Result<std::optional<RecordingRecord>>>> calls;
  calls.reserve(replica_nodes.size());
  for (const NodeIdentity& replica_node : replica_nodes) {
    context.messenger.Send(replica_node.id, RecordChangeMessage{recording.id, recording.record});
    calls.push_back(context.CallNode(replica_node.id, request, kSlowStoreTimeout));
  }
  Status status = kOk;
  for (size_t index = 0; index < replica_nodes.size(); ++index) {
    Result<std::optional<RecordingRecord>> copy = co_await calls[index];
    if (copy && *copy && ContainsRecord(**copy, recording.record)) continue;
    selector.ReportFailure(replica_nodes[index], context.scheduler.GetNow());
    status = Error{ErrorCode::kUnavailable,
                   fmt::format("node_id={} has not stored the record", ToInteger(replica_nodes[index].id))};
  }
  co_return status;
}

}  // namespace ronde
