#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/io/metadata_store.h"
#include "cluster/membership/node_record.h"

namespace ronde {

// The registered nodes, as a watch of the metadata store reports them. It never moves backwards.
class NodeDirectory {
 public:
  // None may destroy the directory.
  struct Callbacks {
    std::function<void(const NodeRecord&)> on_node_added;
    std::function<void(const NodeIdentity&)> on_node_revoked;
    // Follows each batch of changes.
    std::function<void()> on_updated;
    // The node's `drain_state` has increased. May be null.
    std::function<void(const NodeRecord&)> on_node_draining;
  };

  NodeDirectory(MetadataStore& metadata_store, Callbacks callbacks);

  // Sorted by node ID.
  const std::vector<NodeRecord>& GetNodes() const { return nodes_; }
  bool IsLive(const NodeIdentity& node) const;
  bool IsRevoked(const NodeIdentity& node) const;
  uint32_t GetClusterGeneration() const { return generation_; }
  // Zero if the key is absent.
  Revision GetMonitorKeyRevision(const std::string& key) const;

  // Keeps `node` in `GetNodes` after its revocation, which then calls only `on_updated`.
  void PinNode(const NodeIdentity& node) { pinned_node_ = node; }

 private:
  void ApplyChanges(const MetadataChanges& changes);
  void RemoveNodesIf(const std::function<bool(const NodeRecord&)>& predicate);
  void AddNode(const MetadataEntry& entry);
  void ApplyDrainRecord(const MetadataEntry& entry);
  // Returns false if the node is pinned.
  bool RemoveNode(NodeId node_id);

  const Callbacks callbacks_;
  std::vector<NodeRecord> nodes_;
  std::map<std::string, Revision> monitor_key_revisions_;
  uint32_t generation_ = 0;
  // Each incarnation up to this one is either in `nodes_` or revoked.
  Incarnation horizon_{};
  std::optional<NodeIdentity> pinned_node_;
  bool is_pinned_node_revoked_ = false;
  Registration watch_;
};

}  // namespace ronde
