#include "tools/workload/region_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ronde::tools {
namespace {

constexpr size_t kMaxRegionCount = 16;
constexpr size_t kMaxRegionNameLength = 16;
constexpr int kMaxCellsPerRegion = 64;
// Zones are as far apart.
constexpr double kMinRoundTripMs = 2;
constexpr double kMaxRoundTripMs = 2000;
// Shares written with two decimals may miss 1 by this much.
constexpr double kShareSumTolerance = 0.0101;

bool IsValidRegionName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxRegionNameLength &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string_view::npos;
}

std::optional<int> FindRegion(TomlReader& table, std::string_view key, const WorkloadCluster& cluster,
                              const std::string& name) {
  const auto region = std::ranges::find(cluster.regions, name, &WorkloadRegion::name);
  if (region != cluster.regions.end()) return region - cluster.regions.begin();
  table.ReportError(key, fmt::format("no table in `regions` is named {:?}", name));
  return std::nullopt;
}

std::optional<int> ReadRegion(TomlReader& table, std::string_view key, const WorkloadCluster& cluster) {
  const std::string name = table.ReadString(key);
  return table.HasKey(key) ? FindRegion(table, key, cluster, name) : std::nullopt;
}

// Returns the lower index first.
std::pair<int, int> ReadRegionPair(TomlReader& table, const WorkloadCluster& cluster) {
  const std::vector<std::string> names = table.ReadStrings("between");
  if (names.size() != 2 || names[0] == names[1]) {
    table.ReportError("between", "expected the names of two different regions");
    return {};
  }
  const int first = FindRegion(table, "between", cluster, names[0]).value_or(0);
  const int second = FindRegion(table, "between", cluster, names[1]).value_or(0);
  return std::minmax(first, second);
}

WorkloadRegion ReadRegionTable(TomlReader& table, const WorkloadCluster& cluster) {
  WorkloadRegion region{.name = table.ReadString("name")};
  if (table.HasKey("name") && !IsValidRegionName(region.name)) {
    table.ReportError("name", fmt::format("expected 1 to {} lowercase letters, digits and hyphens, not {:?}",
                                          kMaxRegionNameLength, region.name));
  }
  if (table.HasKey("name") && std::ranges::count(cluster.regions, region.name, &WorkloadRegion::name) > 0)
    table.ReportError("name", fmt::format("another region is named {:?}", region.name));
  region.cell_count = table.ReadInteger("cells", 1, kMaxCellsPerRegion, 1);
  region.node_count = table.ReadInteger("nodes", region.cell_count, kMaxNodeCount);
  return region;
}

bool HasLink(const WorkloadCluster& cluster, int first, int second) {
  return std::ranges::any_of(cluster.region_links, [&](const RegionLink& link) {
    return link.first_region == first && link.second_region == second;
  });
}

void ReadRegionLinks(TomlReader& root, WorkloadCluster& cluster) {
  for (TomlReader& table : root.ReadTables("region_links")) {
    const auto [first, second] = ReadRegionPair(table, cluster);
    if (HasLink(cluster, first, second)) table.ReportError("between", "another link joins these regions");
    const double round_trip_ms = table.ReadNumber("round_trip_ms", kMinRoundTripMs, kMaxRoundTripMs);
    cluster.region_links.push_back({first, second, TimeDelta(std::llround(round_trip_ms * 1000)),
                                    table.ReadNumber("loss_percent", 0, 100, 0)});
  }
  for (int second = 0; second < std::ssize(cluster.regions); ++second) {
    for (int first = 0; first < second; ++first) {
      if (HasLink(cluster, first, second)) continue;
      root.ReportError("region_links",
                       fmt::format("no link is between {:?} and {:?}", cluster.regions[first].name,
                                   cluster.regions[second].name));
    }
  }
}

}  // namespace

void ReadRegions(TomlReader& root, WorkloadCluster& cluster) {
  std::vector<TomlReader> tables = root.ReadTables("regions");
  if (tables.size() > kMaxRegionCount) {
    return root.ReportError("regions",
                            fmt::format("{} regions exceed the limit of {}", tables.size(), kMaxRegionCount));
  }
  if (!tables.empty()) {
    // They replace those of a base.
    cluster.regions.clear();
    cluster.region_links.clear();
    cluster.node_count = 0;
  }
  for (TomlReader& table : tables) {
    cluster.regions.push_back(ReadRegionTable(table, cluster));
    cluster.node_count += cluster.regions.back().node_count;
  }
  if (cluster.node_count > kMaxNodeCount) {
    root.ReportError("regions",
                     fmt::format("{} nodes exceed the limit of {}", cluster.node_count, kMaxNodeCount));
  }
  ReadRegionLinks(root, cluster);
}

void ReadGroupRegions(TomlReader& table, const WorkloadCluster& cluster, CallGroup& group) {
  if (table.HasKey("home_region")) group.home_region = ReadRegion(table, "home_region", cluster);
  group.has_regional_ids = table.ReadBoolean("regional_ids", false);
  if (group.has_regional_ids && !table.HasKey("home_region"))
    table.ReportError("regional_ids", "needs home_region");
  if (!table.HasKey("regions")) return;
  if (cluster.regions.empty()) return table.ReportError("regions", "the workload has no `[[regions]]`");
  TomlReader shares = table.ReadTable("regions");
  for (const WorkloadRegion& region : cluster.regions)
    group.region_shares.push_back(shares.ReadNumber(region.name, 0, 1, 0));
  const double sum = std::reduce(group.region_shares.begin(), group.region_shares.end());
  if (std::abs(sum - 1) <= kShareSumTolerance) return;
  std::vector<std::string_view> names;
  names.reserve(cluster.regions.size());
  for (const WorkloadRegion& region : cluster.regions) names.push_back(region.name);
  table.ReportError("regions",
                    fmt::format("the shares of {} add up to {:g}, not 1", fmt::join(names, ", "), sum));
}

void ReadEventScope(TomlReader& table, const WorkloadCluster& cluster, WorkloadEvent& event) {
  const bool needs_regions = AffectsRegionLinks(event.action);
  if (needs_regions && cluster.regions.size() < 2)
    return table.ReportError("action", fmt::format("{} needs two or more regions", GetName(event.action)));
  if (event.action == EventAction::kKillDirectory) {
    if (cluster.CountCells() < 2) table.ReportError("action", "kill_directory needs two or more cells");
    return;
  }
  if (event.action == EventAction::kImpairRegionLink) {
    std::tie(event.region_index, event.peer_region_index) = ReadRegionPair(table, cluster);
    return;
  }
  if (table.HasKey("region") || needs_regions || event.action == EventAction::kKillCell)
    event.region_index = ReadRegion(table, "region", cluster);
  if (needs_regions || (!table.HasKey("cell") && event.action != EventAction::kKillCell)) return;
  if (!table.HasKey("region") && event.action != EventAction::kKillCell)
    table.ReportError("cell", "needs region");
  const int cell_count =
      event.region_index ? cluster.regions[*event.region_index].cell_count : kMaxCellsPerRegion;
  event.cell_index = table.ReadInteger("cell", 0, cell_count - 1, 0);
}

}  // namespace ronde::tools
