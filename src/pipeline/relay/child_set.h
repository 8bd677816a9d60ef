#pragma once

#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "base/identifiers.h"

namespace ronde {

// The nodes to which this node sends a stream. A child that is not refreshed expires.
class ChildSet {
 public:
  // Adds or refreshes `node`. If it is new and there are `max_child_count` children, returns the child to
  // redirect it to instead. The limit is exceeded if every child is in `excluded_nodes`.
  std::optional<NodeIdentity> AdmitChild(const NodeIdentity& node, std::span<const NodeId> excluded_nodes,
                                         size_t max_child_count);
  void RemoveChild(const NodeIdentity& node);
  void RemoveAllChildren() { children_.clear(); }
  void HandleTick();

  bool IsEmpty() const { return children_.empty(); }
  auto GetNodeIds() const {
    return children_ | std::views::transform([](const Child& child) { return child.node.id; });
  }

 private:
  struct Child {
    NodeIdentity node;
    int ticks_since_refresh = 0;
  };

  std::vector<Child> children_;
  size_t redirect_index_ = 0;
};

}  // namespace ronde
