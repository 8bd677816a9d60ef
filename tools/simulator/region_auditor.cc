#include "tools/simulator/region_auditor.h"

#include <fmt/format.h>

namespace ronde::tools {

RegionAuditor::RegionAuditor(simulation::SimulatedHost& host, const RunClock& clock,
                             SimulatedCluster& cluster, RunHistory& history)
    : host_(host), clock_(clock), cluster_(cluster), history_(history), timer_(host, [this] {
        AuditCluster();
      }) {
  if (cluster.GetLayout().CountRegions() == 1) return;
  for (uint32_t index = 0; index < history.plan.calls.size(); ++index) {
    if (history.plan.GetGroup(history.plan.calls[index]).home_region)
      pinned_calls_.emplace(history.plan.calls[index].call_id, index);
  }
  AuditCluster();
  timer_.StartPeriodic(1s);
}

void RegionAuditor::AuditCluster() {
  if (clock_.GetNow() > history_.plan.workload.duration) return timer_.Stop();
  history_.regions.traffic_samples.push_back(
      {clock_.GetNow(), host_.GetWorld().GetNetwork().CountMeteredBytes()});
  const DeploymentLayout& layout = cluster_.GetLayout();
  for (int cell_index = 0; cell_index < layout.CountCells() && !pinned_calls_.empty(); ++cell_index) {
    for (const auto& [key, entry] : cluster_.GetMetadataService(cell_index).GetEntries())
      AuditName("key", key, cell_index);
    for (const int node_index : layout.GetCell(cell_index).node_indexes) {
      for (const std::string_view name : cluster_.GetNodeHost(node_index).GetDisk().ListFileNames())
        AuditName("file", name, cell_index);
    }
  }
}

// A name is of a call if its ID stands between separators, as it does in the IDs of its recordings.
void RegionAuditor::AuditName(std::string_view kind, std::string_view name, int cell_index) {
  constexpr std::string_view kSeparators = "/-.";
  for (size_t start = 0; start < name.size(); ++start) {
    if (start > 0 && name[start - 1] != '/' && name[start - 1] != '.') continue;
    for (size_t end = start + 1; end <= name.size(); ++end) {
      if (end < name.size() && kSeparators.find(name[end]) == std::string_view::npos) continue;
      const auto call = pinned_calls_.find(name.substr(start, end - start));
      if (call == pinned_calls_.end()) continue;
      const std::optional<int> home_region =
          history_.plan.GetGroup(history_.plan.calls[call->second]).home_region;
      // One name of each kind is enough to show that the audit finds the data in the call's own region.
      const bool is_at_home = cluster_.GetLayout().GetCell(cell_index).region_index == home_region;
      if (found_names_.emplace(cell_index, is_at_home ? fmt::format("{} {}", kind, call->first) : name)
              .second)
        history_.regions.stored_call_data.push_back(
            {clock_.GetNow(), call->second, cell_index, fmt::format("the {} {:?}", kind, name)});
    }
  }
}

}  // namespace ronde::tools
