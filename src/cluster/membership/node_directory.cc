#include "cluster/membership/node_directory.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/membership/membership_keys.h"

namespace ronde {

NodeDirectory::NodeDirectory(MetadataStore& metadata_store, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      watch_(metadata_store.WatchPrefix(std::string(kMembershipPrefix),
                                        std::bind_front(&NodeDirectory::ApplyChanges, this))) {}

bool NodeDirectory::IsLive(const NodeIdentity& node) const {
  const NodeRecord* record = FindNodeById(nodes_, node.id);
  return record != nullptr && record->identity == node && !(is_pinned_node_revoked_ && node == pinned_node_);
}

bool NodeDirectory::IsRevoked(const NodeIdentity& node) const {
  return node.incarnation <= horizon_ && !IsLive(node);
}

Revision NodeDirectory::GetMonitorKeyRevision(const std::string& key) const {
  const auto entry = monitor_key_revisions_.find(key);
  return entry != monitor_key_revisions_.end() ? entry->second : 0;
}

void NodeDirectory::ApplyChanges(const MetadataChanges& changes) {
  uint32_t generation = generation_;
  if (const auto entry = std::ranges::find(changes.updated, kGenerationKey, &MetadataEntry::key);
      entry != changes.updated.end()) {
    const Result<uint32_t> parsed = ParseGeneration(entry->value);
    if (!parsed) spdlog::error("{}", parsed.GetError().message);
    if (parsed) generation = *parsed;
  }
  const Incarnation horizon{CombineGenerationAndRevision(generation, changes.revision)};
  if (horizon < horizon_) {
    return spdlog::error(
        "the metadata store went back from generation={} revision={} to generation={} revision={}: "
        "after a restore, set key={} to a value above {}",
        generation_, GetRevision(horizon_), generation, changes.revision, kGenerationKey, generation_);
  }

  if (std::exchange(generation_, generation) != generation) {
    monitor_key_revisions_.clear();
    RemoveNodesIf([](const NodeRecord&) { return true; });
  } else if (changes.is_snapshot) {
    monitor_key_revisions_.clear();
    std::set<std::optional<NodeId>> present_ids;
    for (const MetadataEntry& entry : changes.updated) present_ids.insert(ParseNodeKey(entry.key));
    RemoveNodesIf([&](const NodeRecord& node) { return !present_ids.contains(node.identity.id); });
  }
  for (const std::string& key : changes.deleted_keys) {
    if (const std::optional<NodeId> node_id = ParseNodeKey(key)) RemoveNode(*node_id);
    monitor_key_revisions_.erase(key);
  }
  for (const MetadataEntry& entry : changes.updated) {
    if (ParseNodeKey(entry.key)) AddNode(entry);
    if (entry.key.starts_with(kMonitorPrefix)) monitor_key_revisions_[entry.key] = entry.revision;
  }
  horizon_ = horizon;
  for (const MetadataEntry& entry : changes.updated) ApplyDrainRecord(entry);
  callbacks_.on_updated();
}

void NodeDirectory::RemoveNodesIf(const std::function<bool(const NodeRecord&)>& predicate) {
  for (size_t index = nodes_.size(); index-- > 0;) {
    if (predicate(nodes_[index])) RemoveNode(nodes_[index].identity.id);
  }
}

void NodeDirectory::AddNode(const MetadataEntry& entry) {
  const Result<NodeRecord> node = DecodeNodeRecord(entry);
  if (node && IsLive(node->identity)) return;
  if (!RemoveNode(*ParseNodeKey(entry.key))) return;
  if (!node) return spdlog::error("{}", node.GetError().message);
  if (GetGeneration(node->identity.incarnation) != generation_) return;
  nodes_.insert(std::ranges::lower_bound(nodes_, node->identity.id, {}, GetNodeId), *node);
  callbacks_.on_node_added(*node);
}

void NodeDirectory::ApplyDrainRecord(const MetadataEntry& entry) {
  const std::optional<DrainRecord> record = DecodeDrainRecord(entry);
  if (!record) return;
  const auto node = std::ranges::find(nodes_, record->node, &NodeRecord::identity);
  if (node == nodes_.end() || node->drain_state >= record->state) return;
  node->drain_state = record->state;
  if (callbacks_.on_node_draining) callbacks_.on_node_draining(*node);
}

bool NodeDirectory::RemoveNode(NodeId node_id) {
  const NodeRecord* record = FindNodeById(nodes_, node_id);
  if (record == nullptr) return true;
  const NodeIdentity identity = record->identity;
  if (identity == pinned_node_) {
    is_pinned_node_revoked_ = true;
    return false;
  }
  nodes_.erase(nodes_.begin() + (record - nodes_.data()));
  callbacks_.on_node_revoked(identity);
  return true;
}

}  // namespace ronde
