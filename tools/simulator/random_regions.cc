#include "tools/simulator/random_regions.h"

#include <fmt/ranges.h>

namespace ronde::tools {
namespace {

constexpr std::array<std::string_view, 3> kRegionNames = {"eu", "us", "asia"};

}  // namespace

RandomRegions::RandomRegions(simulation::RandomSource& random)
    : random_(random),
      cell_counts_(DrawChoice<std::vector<int>>(
          {{2}, {3}, {1, 1}, {2, 1}, {2, 1}, {1, 2}, {2, 2}, {1, 1, 1}, {2, 1, 1}, {1, 2, 1}})) {}

std::string RandomRegions::DrawTables() {
  std::string text = fmt::format("cell_skew_s = {}\n", DrawChoice({0, 1, 10, 60}));
  for (size_t index = 0; index < cell_counts_.size(); ++index) {
    text += fmt::format("\n[[regions]]\nname = {:?}\ncells = {}\nnodes = {}\n", kRegionNames.at(index),
                        cell_counts_[index], kNodesPerCell * cell_counts_[index]);
    for (size_t other_index = 0; other_index < index; ++other_index) {
      const int round_trip_ms = DrawChoice({20, 80, 80, 160, 300});
      text += fmt::format(
          "\n[[region_links]]\nbetween = [{:?}, {:?}]\nround_trip_ms = {}\nloss_percent = {}\n",
          kRegionNames.at(other_index), kRegionNames.at(index), round_trip_ms, DrawChoice({0.0, 0.1, 1.0}));
    }
  }
  return text;
}

std::string RandomRegions::DrawGroupKeys(bool can_span_regions) {
  const size_t own_index = DrawRegion();
  std::vector<std::string> shares = {fmt::format("{} = 1", kRegionNames.at(own_index))};
  if (can_span_regions && random_.GenerateBoolean(0.8)) {
    shares.clear();
    for (size_t index = 0; index < cell_counts_.size(); ++index)
      shares.push_back(
          fmt::format("{} = {:.3f}", kRegionNames.at(index), 1.0 / static_cast<double>(cell_counts_.size())));
  }
  std::string text = fmt::format("regions = {{ {} }}\n", fmt::join(shares, ", "));
  if (!random_.GenerateBoolean(0.4)) return text;
  text += fmt::format("home_region = {:?}\n", kRegionNames.at(can_span_regions ? DrawRegion() : own_index));
  return text + fmt::format("regional_ids = {}\n", random_.GenerateBoolean(0.5));
}

EventAction RandomRegions::DrawAction() {
  if (cell_counts_.size() == 1)
    return DrawChoice({EventAction::kKillCell, EventAction::kKillCell, EventAction::kKillDirectory});
  return DrawChoice({EventAction::kKillCell, EventAction::kKillCell, EventAction::kPartitionRegion,
                     EventAction::kPartitionRegion, EventAction::kImpairRegionLink,
                     EventAction::kKillDirectory});
}

std::string RandomRegions::DrawEventKeys(EventAction action, bool may_narrow) {
  const size_t index = DrawRegion();
  std::string region_key = fmt::format("region = {:?}\n", kRegionNames.at(index));
  const std::string cell_key = fmt::format("cell = {}\n", random_.GenerateBelow(cell_counts_[index]));
  switch (action) {
    case EventAction::kKillCell:
      return region_key + cell_key;
    case EventAction::kPartitionRegion:
      return region_key + fmt::format("one_way = {}\n", random_.GenerateBoolean(0.3));
    case EventAction::kImpairRegionLink: {
      const size_t peer_index =
          (index + 1 + random_.GenerateBelow(cell_counts_.size() - 1)) % cell_counts_.size();
      const int loss_percent = DrawChoice({1, 2, 10, 30});
      return fmt::format("between = [{:?}, {:?}]\nloss_percent = {}\njitter_ms = {}\n",
                         kRegionNames.at(index), kRegionNames.at(peer_index), loss_percent,
                         DrawChoice({0, 0, 20, 200}));
    }
    case EventAction::kKillDirectory:
      return "";
    default:
      return may_narrow
                 ? DrawChoice<std::string>({"", region_key, region_key + cell_key, region_key + cell_key})
                 : "";
  }
}

}  // namespace ronde::tools
