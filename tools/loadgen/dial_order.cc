#include "tools/loadgen/dial_order.h"

#include <algorithm>

namespace ronde::tools {
namespace {

constexpr int kAttemptsPerFallback = 3;

int FindNearestOtherRegion(const DeploymentLayout& layout, int region_index) {
  return std::ranges::min(std::views::iota(0, layout.CountRegions()), {}, [&](int other_index) {
    return other_index == region_index ? TimeDelta::max()
                                       : layout.GetLink(region_index, other_index).round_trip;
  });
}

}  // namespace

int SelectDialledNode(const DeploymentLayout& layout, int region_index, std::optional<int> previous_node,
                      const std::vector<ConnectionRecord>& attempts,
                      const std::function<uint64_t()>& generate_random) {
  const auto is_answered = [](const ConnectionRecord& attempt) {
    return attempt.joined_time || attempt.end_reason.starts_with("status ");
  };
  const auto unanswered_count =
      std::find_if(attempts.rbegin(), attempts.rend(), is_answered) - attempts.rbegin();
  if (unanswered_count % kAttemptsPerFallback == kAttemptsPerFallback - 1)
    region_index = FindNearestOtherRegion(layout, region_index);
  const DeploymentLayout::IndexRange nodes = layout.GetRegionNodes(region_index);
  if (!previous_node || layout.GetRegionOfNode(*previous_node) != region_index)
    return nodes[static_cast<int>(generate_random() % nodes.size())];

  const int cell_index = layout.GetCellOfNode(*previous_node);
  const bool is_last_cell = cell_index == layout.GetCellOfNode(nodes.back());
  const int offset =
      *previous_node - layout.GetCell(cell_index).node_indexes.front() + (is_last_cell ? 1 : 0);
  const DeploymentLayout::IndexRange next_nodes =
      layout.GetCell(is_last_cell ? layout.GetCellOfNode(nodes.front()) : cell_index + 1).node_indexes;
  return next_nodes[offset % static_cast<int>(next_nodes.size())];
}

}  // namespace ronde::tools
