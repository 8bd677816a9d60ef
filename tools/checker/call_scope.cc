#include "tools/checker/call_scope.h"

#include <algorithm>

namespace ronde::tools {
namespace {

std::vector<CellPresence> MergePresences(std::vector<CellPresence> presences) {
  std::ranges::sort(presences, {}, [](const CellPresence& presence) {
    return std::pair(presence.cell_index, presence.start);
  });
  std::vector<CellPresence> merged;
  for (const CellPresence& presence : presences) {
    if (merged.empty() || merged.back().cell_index != presence.cell_index ||
        merged.back().end < presence.start)
      merged.push_back(presence);
    merged.back().end = std::max(merged.back().end, presence.end);
  }
  return merged;
}

}  // namespace

std::optional<int> CallScope::FindHomeCell(RunTime time) const {
  const auto home = std::ranges::lower_bound(homes, time, {}, &CellPresence::end);
  return home == homes.end() ? std::nullopt : std::optional(home->cell_index);
}

bool CallScope::IsPresentInCell(int cell_index, RunTime start, RunTime end) const {
  const auto overlaps = [&](const CellPresence& presence) {
    return presence.cell_index == cell_index && presence.start <= end && start <= presence.end;
  };
  return spans_deployment || homes.empty() || std::ranges::any_of(homes, overlaps) ||
         std::ranges::any_of(edges, overlaps);
}

CallScopeIndex::CallScopeIndex(const RunHistory& history, const DeploymentLayout& layout)
    : history_(history), layout_(layout) {
  for (const CallControlRecord& record : history.regions.call_controls)
    controls_[record.call_id].push_back(&record);
  for (auto& [call_id, records] : controls_)
    std::ranges::stable_sort(records, {}, &CallControlRecord::first_time);
}

// A home lasts until the first sample of its successor, so the two overlap while the call moves.
std::vector<CellPresence> CallScopeIndex::ListHomes(const CallId& call_id) const {
  const auto controls = controls_.find(call_id);
  if (controls == controls_.end()) return {};
  std::vector<CellPresence> homes;
  RunTime last_time = RunTime::min();
  for (const CallControlRecord* record : controls->second) {
    const int cell_index = layout_.GetCellOfNode(record->node_id);
    if (homes.empty() || homes.back().cell_index != cell_index) {
      if (!homes.empty()) homes.back().end = record->first_time;
      homes.push_back({cell_index, std::min(last_time, record->first_time), RunTime::max()});
    }
    last_time = std::max(last_time, record->last_time);
  }
  return homes;
}

CallScope CallScopeIndex::CreateScope(const PlannedCall& call) const {
  CallScope scope{.homes = ListHomes(call.call_id),
                  .start_time = call.start_time,
                  .has_regional_id = history_.plan.GetGroup(call).has_regional_ids};
  for (const ClientIndex index : call.client_indexes) {
    scope.region_indexes.insert(history_.plan.clients[index].region_index);
    // Only an answer tells which node an attempt has reached.
    std::optional<RunTime> first_attempt_time;
    for (const ConnectionRecord& connection : history_.clients[index].connections) {
      first_attempt_time = first_attempt_time.value_or(connection.attempt_time);
      if (!connection.joined_time) continue;
      scope.edges.push_back({layout_.GetCellOfNode(connection.node_id), *first_attempt_time,
                             connection.end_time.value_or(RunTime::max())});
      scope.region_indexes.insert(layout_.GetRegionOfNode(connection.node_id));
      scope.admission_time =
          std::min(scope.admission_time, connection.admitted_time.value_or(*connection.joined_time));
      first_attempt_time.reset();
    }
  }
  scope.edges = MergePresences(std::move(scope.edges));
  for (const CellPresence& home : scope.homes)
    scope.region_indexes.insert(layout_.GetCell(home.cell_index).region_index);
  return scope;
}

CallScope CallScopeIndex::CreateScopeOfAllNodes(const CallId& call_id) const {
  CallScope scope = CreateDeploymentScope(layout_);
  scope.homes = ListHomes(call_id);
  return scope;
}

CallScope CreateDeploymentScope(const DeploymentLayout& layout) {
  CallScope scope{.spans_deployment = true};
  if (layout.CountCells() == 1) scope.homes = {{0, RunTime::min(), RunTime::max()}};
  for (int index = 0; index < layout.CountRegions(); ++index) scope.region_indexes.insert(index);
  return scope;
}

}  // namespace ronde::tools
