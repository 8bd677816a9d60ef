#include "cluster/membership/write_back_progress.h"

#include <fmt/format.h>

#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetryDelay = 1s;

}  // namespace

WriteBackProgress::WriteBackProgress(Scheduler& scheduler, const Membership& membership, MetadataStore& store,
                                     std::string_view kind)
    : scheduler_(scheduler),
      membership_(membership),
      store_(store),
      cluster_generation_(GetGeneration(membership.GetSelf().identity.incarnation)),
      key_prefix_(fmt::format("/ronde/write-backs/{}/{}/", cluster_generation_, kind)) {
  if (cluster_generation_ == 0) return;
  watch_ = store.WatchPrefix(key_prefix_, [this](const MetadataChanges& changes) {
    for (const MetadataEntry& entry : changes.updated) stored_keys_.insert(entry.key);
  });
}

std::string WriteBackProgress::GetKey(NodeId node_id) const {
  return fmt::format("{}{}", key_prefix_, ToInteger(node_id));
}

bool WriteBackProgress::IsPending(NodeId node_id) const {
  if (cluster_generation_ == 0) return false;
  return membership_.FindNode(node_id) != nullptr && !stored_keys_.contains(GetKey(node_id));
}

std::vector<NodeId> WriteBackProgress::ListPendingNodes() const {
  std::vector<NodeId> node_ids;
  for (const NodeRecord& node : membership_.GetLiveNodes()) {
    if (IsPending(node.identity.id)) node_ids.push_back(node.identity.id);
  }
  return node_ids;
}

Task<bool> WriteBackProgress::MarkFinished() {
  const std::string key = GetKey(membership_.GetSelf().identity.id);
  while (cluster_generation_ > 0 && !stored_keys_.contains(key)) {
    store_.ExecuteTransaction({.conditions = {{key}}, .writes = {{key, ""}}},
                              [](const Result<MetadataResponse>&) {});
    co_await SleepFor(scheduler_, kRetryDelay);
  }
  co_return true;
}

}  // namespace ronde
