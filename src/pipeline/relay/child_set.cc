#include "pipeline/relay/child_set.h"

#include <algorithm>

namespace ronde {
namespace {

// Three refresh intervals. Until then, a child whose unsubscribe message was lost costs bandwidth.
constexpr int kExpiryTicks = 16;

}  // namespace

std::optional<NodeIdentity> ChildSet::AdmitChild(const NodeIdentity& node,
                                                 std::span<const NodeId> excluded_nodes,
                                                 size_t max_child_count) {
  for (Child& child : children_) {
    if (child.node.id != node.id) continue;
    child = {std::max(child.node, node)};
    return std::nullopt;
  }
  if (children_.size() >= max_child_count) {
    // Round robin keeps the subtrees equal in size.
    for (size_t attempt = 0; attempt < children_.size(); ++attempt) {
      redirect_index_ = (redirect_index_ + 1) % children_.size();
      const NodeIdentity& candidate = children_[redirect_index_].node;
      if (std::ranges::find(excluded_nodes, candidate.id) == excluded_nodes.end()) return candidate;
    }
  }
  children_.push_back({node});
  return std::nullopt;
}

void ChildSet::RemoveChild(const NodeIdentity& node) {
  std::erase_if(children_, [&](const Child& child) { return child.node == node; });
}

void ChildSet::HandleTick() {
  for (Child& child : children_) ++child.ticks_since_refresh;
  std::erase_if(children_, [](const Child& child) { return child.ticks_since_refresh >= kExpiryTicks; });
}

}  // namespace ronde
