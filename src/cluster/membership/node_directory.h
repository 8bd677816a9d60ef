#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/io/metadata_store.h"
#include "cluster/membership/view_messages.h"

namespace ronde {

// The registered nodes, as a watch of the metadata store or another directory reports them. It never moves
// backwards.
class NodeDirectory {
 public:
  // None may destroy the directory.
  struct Callbacks {
    std::function<void(const NodeRecord&)> on_node_added;
    std::function<void(const NodeIdentity&)> on_node_revoked;
    // Follows each batch of changes.
    std::function<void()> on_updated;
    // The node's `drain_state` or `is_detached` has changed. May be null.
    std::function<void(const NodeRecord&)> on_schedulability_changed;
  };

  NodeDirectory(MetadataStore& metadata_store, Callbacks callbacks);

  // Sorted by node ID.
  const std::vector<NodeRecord>& GetNodes() const { return nodes_; }
  bool IsLive(const NodeIdentity& node) const;
  bool IsRevoked(const NodeIdentity& node) const;
  uint32_t GetClusterGeneration() const { return cluster_generation_; }
  // No value if its key is absent or unreadable.
  const std::optional<VoterCount>& GetVoterCount() const { return voter_count_; }
  // Of a monitor's key or the voter count's, as the watch has delivered it. Zero if the key is absent.
  Revision GetKeyRevision(const std::string& key) const;

  ViewVersion GetVersion() const { return ViewVersion{ToInteger(max_observed_incarnation_)}; }
  // Of the last event that the watch delivered.
  ViewVersion GetWatchVersion() const { return ViewVersion{ToInteger(max_watched_incarnation_)}; }
  void RestartWatch();
  ViewChanges GetChangesSince(ViewVersion version) const;
  // `changes` are since a version that this directory has had. Returns whether a node or a mark has changed.
  bool ApplyRelayedChanges(const ViewChanges& changes);

  // Keeps `node` in `GetNodes` after its revocation, which then calls only `on_updated`.
  void PinNode(const NodeIdentity& node) { pinned_node_ = node; }

 private:
  void ApplyChanges(const MetadataChanges& changes);
  void RemoveNodesIf(const std::function<bool(const NodeRecord&)>& predicate);
  void AddNode(const MetadataEntry& entry);
  void InsertNode(const NodeRecord& node);
  void ApplyVoterCount(const MetadataChanges& changes);
  void ApplyMarks(const MetadataChanges& changes);
  // The drain state never decreases.
  void SetMarks(const NodeMarks& marks);
  // Returns false if the node is pinned.
  bool RemoveNode(NodeId node_id);

  MetadataStore& metadata_store_;
  const Callbacks callbacks_;
  std::vector<NodeRecord> nodes_;
  std::map<std::string, Revision> key_revisions_;
  std::optional<VoterCount> voter_count_;
  // Registered nodes whose record has a later format. They are neither listed nor revoked.
  std::map<NodeId, Revision> unreadable_record_revisions_;
  uint32_t cluster_generation_ = 0;
  // Each incarnation up to this one is in `nodes_`, has an unreadable record, or is revoked.
  Incarnation max_observed_incarnation_{};
  // Below `max_observed_incarnation_` after relayed changes.
  Incarnation max_watched_incarnation_{};
  std::optional<NodeIdentity> pinned_node_;
  bool is_pinned_node_revoked_ = false;
  Registration watch_;
};

}  // namespace ronde
