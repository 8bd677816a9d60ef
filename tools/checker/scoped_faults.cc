#include "tools/checker/scoped_faults.h"

#include <algorithm>
#include <functional>

#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

class FaultSelector {
 public:
  FaultSelector(const RunHistory& history, const DeploymentLayout& layout, const CallScope& scope)
      : history_(history), layout_(layout), scope_(scope) {}

  ScopedFaults SelectFaults() && {
    for (const NodeEventRecord& record : history_.node_events) {
      const WorkloadEvent& event = GetEvent(record);
      if (AffectsRegionLinks(event.action) || event.action == EventAction::kKillDirectory) {
        AddDeploymentFault(record);
      } else if (TouchesCell(record, [&](int cell_index) {
                   return scope_.IsPresentInCell(cell_index, record.apply_time - kResumeDeadline,
                                                 GetEndTime(record) + kResumeDeadline);
                 })) {
        faults_.events.push_back(record);
        if (event.action == EventAction::kKillCell) AddCellOutage(record);
      }
    }
    return std::move(faults_);
  }

 private:
  const WorkloadEvent& GetEvent(const NodeEventRecord& record) const {
    return history_.plan.events.at(record.event_index).definition;
  }
  static RunTime GetEndTime(const NodeEventRecord& record) { return record.undo_time.value_or(kNeverTime); }

  bool TouchesCell(const NodeEventRecord& record, const std::function<bool(int cell_index)>& matches) const {
    std::set<int> cell_indexes;
    for (const NodeId node_id : record.node_ids) cell_indexes.insert(layout_.GetCellOfNode(node_id));
    for (const uint32_t index : record.control_host_indexes)
      cell_indexes.insert(DeploymentLayout::GetCellOfControlHost(static_cast<int>(index)));
    const bool names_hosts = !cell_indexes.empty();
    for (int index = 0; !names_hosts && index < layout_.CountCells(); ++index) {
      if (layout_.IsCellInScope(GetEvent(record), index)) cell_indexes.insert(index);
    }
    return std::ranges::any_of(cell_indexes, matches);
  }

  // The fence needs the directory and another cell of the region.
  bool CanReplaceCell(const NodeEventRecord& kill) const {
    const WorkloadEvent& event = GetEvent(kill);
    const auto is_sibling = [&](int cell_index) {
      return layout_.GetCell(cell_index).region_index == event.region_index &&
             !layout_.IsCellInScope(event, cell_index);
    };
    const auto delays_fence = [&](const NodeEventRecord& other) {
      const EventAction action = GetEvent(other).action;
      if (other.apply_time > kill.apply_time + kCellResumeDeadline ||
          GetEndTime(other) + kDirectoryElectionAllowance < kill.apply_time)
        return false;
      return action == EventAction::kPartitionRegion || action == EventAction::kKillDirectory ||
             (action != EventAction::kImpairRegionLink && TouchesCell(other, is_sibling));
    };
    return std::ranges::any_of(std::views::iota(0, layout_.CountCells()), is_sibling) &&
           std::ranges::none_of(history_.node_events, delays_fence);
  }

  void AddCellOutage(const NodeEventRecord& kill) {
    const RunTime fence_time = kill.apply_time + kCellResumeDeadline - kResumeDeadline;
    const std::optional<int> home_cell = scope_.FindHomeCell(kill.apply_time);
    const bool is_home = !home_cell || layout_.IsCellInScope(GetEvent(kill), *home_cell);
    const RunTime end =
        is_home && !CanReplaceCell(kill) ? std::max(fence_time, GetEndTime(kill)) : fence_time;
    faults_.outages.push_back({kill.apply_time, end, EventAction::kKillCell});
    // A cell that returns early may be fenced all the same.
    if (kill.undo_time) faults_.events.back().undo_time = std::max(*kill.undo_time, fence_time);
  }

  // Returns true if each of the call's regions still reaches most of the directory's members.
  bool KeepsDirectoryMajority(const WorkloadEvent& event) const {
    return event.action == EventAction::kPartitionRegion &&
           std::ranges::all_of(scope_.region_indexes, [&](int region_index) {
             const auto is_reachable = [&](int member_index) {
               return !event.AffectsRegionLink(region_index,
                                               layout_.GetRegionOfDirectoryMember(member_index));
             };
             return 2 * std::ranges::count_if(std::views::iota(0, DeploymentLayout::kDirectoryMemberCount),
                                              is_reachable) >
                    DeploymentLayout::kDirectoryMemberCount;
           });
  }

  void AddDeploymentFault(NodeEventRecord record) {
    const WorkloadEvent& event = GetEvent(record);
    const RunTime directory_time = (KeepsDirectoryMajority(event) ? record.apply_time : GetEndTime(record)) +
                                   kDirectoryElectionAllowance;
    const bool needs_directory = !scope_.has_regional_id && event.action != EventAction::kImpairRegionLink &&
                                 scope_.admission_time >= record.apply_time &&
                                 scope_.start_time < directory_time;
    if (needs_directory) {
      if (!scope_.spans_deployment)
        faults_.outages.push_back(
            {record.apply_time, std::min(directory_time, scope_.admission_time), event.action});
      record.rebuild_time = std::max(directory_time, GetEndTime(record));
    }
    const std::optional<int> home_cell = scope_.FindHomeCell(record.apply_time);
    for (const int region_index : scope_.region_indexes) {
      if (home_cell ? !event.AffectsRegionLink(layout_.GetCell(*home_cell).region_index, region_index)
                    : event.action == EventAction::kKillDirectory)
        continue;
      for (const int index : layout_.GetRegionNodes(region_index))
        record.node_ids.push_back(static_cast<NodeId>(index));
    }
    // Media between two other regions need not pass through the home.
    if (event.action == EventAction::kImpairRegionLink && record.node_ids.empty() &&
        scope_.region_indexes.contains(*event.region_index) &&
        scope_.region_indexes.contains(event.peer_region_index)) {
      for (const int index : layout_.GetRegionNodes(event.peer_region_index))
        record.node_ids.push_back(static_cast<NodeId>(index));
    }
    if (needs_directory || scope_.spans_deployment || !record.node_ids.empty())
      faults_.events.push_back(std::move(record));
  }

  const RunHistory& history_;
  const DeploymentLayout& layout_;
  const CallScope& scope_;
  ScopedFaults faults_;
};

}  // namespace

ScopedFaults SelectFaults(const RunHistory& history, const DeploymentLayout& layout, const CallScope& scope) {
  if (layout.CountCells() == 1) return {history.node_events};
  return FaultSelector(history, layout, scope).SelectFaults();
}

}  // namespace ronde::tools
