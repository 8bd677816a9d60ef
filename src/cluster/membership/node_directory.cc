#include "cluster/membership/node_directory.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/membership/membership_keys.h"

namespace ronde {

NodeDirectory::NodeDirectory(MetadataStore& metadata_store, Callbacks callbacks)
    : metadata_store_(metadata_store), callbacks_(std::move(callbacks)) {
  RestartWatch();
}

void NodeDirectory::RestartWatch() {
  watch_ = metadata_store_.WatchPrefix(std::string(kMembershipPrefix),
                                       std::bind_front(&NodeDirectory::ApplyChanges, this));
}

bool NodeDirectory::IsLive(const NodeIdentity& node) const {
  const NodeRecord* record = FindNodeById(nodes_, node.id);
  return record != nullptr && record->identity == node && !(is_pinned_node_revoked_ && node == pinned_node_);
}

bool NodeDirectory::IsRevoked(const NodeIdentity& node) const {
  if (node.incarnation > max_observed_incarnation_ || IsLive(node)) return false;
  const auto unreadable = unreadable_record_revisions_.find(node.id);
  return unreadable == unreadable_record_revisions_.end() ||
         node.incarnation !=
             Incarnation{CombineGenerationAndRevision(cluster_generation_, unreadable->second)};
}

Revision NodeDirectory::GetKeyRevision(const std::string& key) const {
  const auto entry = key_revisions_.find(key);
  return entry != key_revisions_.end() ? entry->second : 0;
}

void NodeDirectory::ApplyChanges(const MetadataChanges& changes) {
  uint32_t cluster_generation = GetGeneration(max_watched_incarnation_);
  if (const auto entry = std::ranges::find(changes.updated, kClusterGenerationKey, &MetadataEntry::key);
      entry != changes.updated.end()) {
    const Result<uint32_t> parsed = ParseGeneration(entry->value);
    if (!parsed) spdlog::error("{}", parsed.GetError().message);
    if (parsed) cluster_generation = *parsed;
  }
  const Incarnation max_incarnation{CombineGenerationAndRevision(cluster_generation, changes.revision)};
  if (max_incarnation < max_watched_incarnation_) {
    return spdlog::error(
        "the metadata store went back from generation={} revision={} to generation={} revision={}: "
        "after a restore, set key={} to a value above {}",
        cluster_generation_, GetRevision(max_observed_incarnation_), cluster_generation, changes.revision,
        kClusterGenerationKey, cluster_generation_);
  }
  max_watched_incarnation_ = max_incarnation;
  if (max_incarnation < max_observed_incarnation_) return;

  if (changes.is_snapshot) unreadable_record_revisions_.clear();
  if (std::exchange(cluster_generation_, cluster_generation) != cluster_generation) {
    key_revisions_.clear();
    voter_count_.reset();
    RemoveNodesIf([](const NodeRecord&) { return true; });
  } else if (changes.is_snapshot) {
    key_revisions_.clear();
    std::set<std::optional<NodeId>> present_ids;
    for (const MetadataEntry& entry : changes.updated) present_ids.insert(ParseNodeKey(entry.key));
    RemoveNodesIf([&](const NodeRecord& node) { return !present_ids.contains(node.identity.id); });
  }
  for (const std::string& key : changes.deleted_keys) {
    if (const std::optional<NodeId> node_id = ParseNodeKey(key)) RemoveNode(*node_id);
    key_revisions_.erase(key);
  }
  for (const MetadataEntry& entry : changes.updated) {
    if (ParseNodeKey(entry.key)) AddNode(entry);
    if (entry.key.starts_with(kMonitorPrefix)) key_revisions_[entry.key] = entry.revision;
  }
  max_observed_incarnation_ = max_incarnation;
  ApplyVoterCount(changes);
  ApplyMarks(changes);
  callbacks_.on_updated();
}

ViewChanges NodeDirectory::GetChangesSince(ViewVersion version) const {
  ViewChanges changes{.version = GetVersion(), .voter_count = voter_count_};
  for (const NodeRecord& node : nodes_) {
    changes.live_node_ids.push_back(node.identity.id);
    if (ToInteger(node.identity.incarnation) > ToInteger(version)) changes.added_nodes.push_back(node);
    if (!node.IsSchedulable())
      changes.marks.push_back({node.identity.id, node.drain_state, node.is_detached});
  }
  return changes;
}

bool NodeDirectory::ApplyRelayedChanges(const ViewChanges& changes) {
  if (changes.version <= GetVersion()) return false;
  const std::vector<NodeRecord> previous_nodes = nodes_;
  const Incarnation max_incarnation{ToInteger(changes.version)};
  cluster_generation_ = GetGeneration(max_incarnation);
  RemoveNodesIf([&](const NodeRecord& node) {
    return !std::ranges::binary_search(changes.live_node_ids, node.identity.id);
  });
  for (const NodeRecord& node : changes.added_nodes) InsertNode(node);
  voter_count_ = changes.voter_count;
  max_observed_incarnation_ = max_incarnation;
  for (const NodeRecord& node : nodes_) {
    const auto marks = std::ranges::lower_bound(changes.marks, node.identity.id, {}, &NodeMarks::node_id);
    const bool is_marked = marks != changes.marks.end() && marks->node_id == node.identity.id;
    SetMarks(is_marked ? *marks : NodeMarks{node.identity.id});
  }
  callbacks_.on_updated();
  return nodes_ != previous_nodes;
}

void NodeDirectory::RemoveNodesIf(const std::function<bool(const NodeRecord&)>& predicate) {
  for (size_t index = nodes_.size(); index-- > 0;) {
    if (predicate(nodes_[index])) RemoveNode(nodes_[index].identity.id);
  }
}

void NodeDirectory::AddNode(const MetadataEntry& entry) {
  const Result<NodeRecord> node = DecodeNodeRecord(entry);
  if (node) return InsertNode(*node);
  const NodeId node_id = *ParseNodeKey(entry.key);
  RemoveNode(node_id);
  unreadable_record_revisions_[node_id] = entry.revision;
  spdlog::error("{}", node.GetError().message);
}

void NodeDirectory::InsertNode(const NodeRecord& node) {
  if (IsLive(node.identity) || !RemoveNode(node.identity.id)) return;
  if (GetGeneration(node.identity.incarnation) != cluster_generation_) return;
  nodes_.insert(std::ranges::lower_bound(nodes_, node.identity.id, {}, GetNodeId), node);
  callbacks_.on_node_added(node);
}

void NodeDirectory::ApplyVoterCount(const MetadataChanges& changes) {
  const std::string key = GetVoterCountKey(cluster_generation_);
  if (changes.is_snapshot || std::ranges::count(changes.deleted_keys, key) > 0) voter_count_.reset();
  const auto entry = std::ranges::find(changes.updated, key, &MetadataEntry::key);
  if (entry == changes.updated.end()) return;
  key_revisions_[key] = entry->revision;
  const Result<VoterCount> count = DecodeVoterCount(*entry);
  if (!count) spdlog::error("{}", count.GetError().message);
  voter_count_ = count ? std::optional(*count) : std::nullopt;
}

void NodeDirectory::ApplyMarks(const MetadataChanges& changes) {
  std::map<NodeId, bool> detachments;
  if (changes.is_snapshot) {
    for (const NodeRecord& node : nodes_) {
      if (node.is_detached) detachments[node.identity.id] = false;
    }
  }
  for (const std::string& key : changes.deleted_keys) {
    if (const std::optional<NodeId> node_id = ParseDetachmentKey(key)) detachments[*node_id] = false;
  }
  for (const MetadataEntry& entry : changes.updated) {
    if (const std::optional<NodeId> node_id = ParseDetachmentKey(entry.key)) detachments[*node_id] = true;
    const std::optional<DrainRecord> record = DecodeDrainRecord(entry);
    const NodeRecord* node = record ? FindNodeById(nodes_, record->node.id) : nullptr;
    if (node != nullptr && node->identity == record->node)
      SetMarks({record->node.id, record->state, node->is_detached});
  }
  for (const auto& [node_id, is_detached] : detachments) SetMarks({node_id, DrainState::kNone, is_detached});
}

void NodeDirectory::SetMarks(const NodeMarks& marks) {
  const auto node = std::ranges::lower_bound(nodes_, marks.node_id, {}, GetNodeId);
  if (node == nodes_.end() || node->identity.id != marks.node_id) return;
  if (node->drain_state >= marks.drain_state && node->is_detached == marks.is_detached) return;
  node->drain_state = std::max(node->drain_state, marks.drain_state);
  node->is_detached = marks.is_detached;
  if (callbacks_.on_schedulability_changed) callbacks_.on_schedulability_changed(*node);
}

bool NodeDirectory::RemoveNode(NodeId node_id) {
  unreadable_record_revisions_.erase(node_id);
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
