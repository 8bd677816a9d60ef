#include "gateway/api/unrestored_nodes.h"

#include <fmt/ranges.h>

#include "base/io/await_transaction.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {

Task<Status> CheckNodesAfterRestore(const ControllerContext& context, RecordingCatalog& catalog) {
  // The operator has then accounted for every node.
  const Status completeness = co_await catalog.CheckCompleteness();
  if (completeness) co_return kOk;
  const std::string prefix(kKnownNodePrefix);
  const Result<std::vector<MetadataEntry>> entries = co_await ReadPrefix(*context.metadata_store, prefix);
  if (!entries) co_return Error{ErrorCode::kUnavailable, entries.GetError().message};
  const uint32_t generation = GetGeneration(context.membership.GetSelf().identity.incarnation);
  std::vector<uint32_t> node_ids;
  for (const MetadataEntry& entry : *entries) {
    const Result<KnownNode> node = DecodeKnownNode(entry);
    if (!node) co_return node.GetError();
    // A node that had stopped may have started again after the backup.
    if (node->exit != NodeExit::kDecommissioned &&
        GetGeneration(node->record.identity.incarnation) < generation)
      node_ids.push_back(ToInteger(node->record.identity.id));
  }
  if (node_ids.empty()) co_return kOk;
  co_return Error{
      ErrorCode::kUnavailable,
      fmt::format("the change is stored, but node_ids={} have not registered since etcd was restored, "
                  "and may still serve the call: start or stop them, and run \"ronde cluster restore\"",
                  node_ids)};
}

}  // namespace ronde
