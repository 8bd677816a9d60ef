#include "pipeline/relay/child_set.h"

#include <algorithm>

namespace ronde {
namespace {

// Three refresh intervals. Until then, a child whose unsubscribe message was lost costs bandwidth.
constexpr int kExpiryTicks = 16;
// A second child in another region is kept until its second refresh, which arrives after 9 or 10 ticks of
// this node. The move costs a keyframe.
constexpr int kSecondCopyTicks = 9;

}  // namespace

std::optional<NodeIdentity> ChildSet::AdmitChild(const NodeIdentity& node,
                                                 std::span<const NodeId> excluded_nodes,
                                                 size_t max_child_count, std::string_view remote_region) {
  const auto is_candidate = [&](const Child& child) {
    return child.remote_region == remote_region && std::ranges::count(excluded_nodes, child.node.id) == 0;
  };
  for (auto child = children_.begin(); child != children_.end(); ++child) {
    if (child->node.id != node.id) continue;
    child->node = std::max(child->node, node);
    child->ticks_since_refresh = 0;
    if (remote_region.empty() || child->age_ticks < kSecondCopyTicks) return std::nullopt;
    // The earlier child in its region had failed for it, and has refreshed since.
    const auto earlier = std::find_if(children_.begin(), child, [&](const Child& other) {
      return is_candidate(other) && other.ticks_since_refresh < kSecondCopyTicks;
    });
    if (earlier == child) return std::nullopt;
    const NodeIdentity parent = earlier->node;
    children_.erase(child);
    return parent;
  }
  const size_t child_count = std::ranges::count(children_, remote_region, &Child::remote_region);
  if (child_count >= (remote_region.empty() ? max_child_count : 1)) {
    // Round robin keeps the subtrees equal in size.
    for (size_t attempt = 0; attempt < children_.size(); ++attempt) {
      redirect_index_ = (redirect_index_ + 1) % children_.size();
      if (is_candidate(children_[redirect_index_])) return children_[redirect_index_].node;
    }
  }
  children_.push_back({node, std::string(remote_region)});
  return std::nullopt;
}

void ChildSet::RemoveChild(const NodeIdentity& node) {
  std::erase_if(children_, [&](const Child& child) { return child.node == node; });
}

void ChildSet::HandleTick() {
  for (Child& child : children_) {
    ++child.ticks_since_refresh;
    child.age_ticks = std::min(child.age_ticks + 1, kSecondCopyTicks);
  }
  std::erase_if(children_, [](const Child& child) { return child.ticks_since_refresh >= kExpiryTicks; });
}

}  // namespace ronde
