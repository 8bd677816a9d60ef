// A call has one home at a time, changes it only for a cause, and keeps a pinned one in its region.

#include <fmt/ranges.h>

#include <algorithm>

#include "tools/checker/region_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Returns true if nobody was connected to the call at some time of the interval.
bool CanHaveBeenEmpty(const RunHistory& history, const std::vector<const PlannedCall*>& meetings,
                      RunTime start, RunTime end) {
  for (const PlannedCall* call : meetings) {
    for (const ClientIndex index : call->client_indexes) {
      for (const ConnectionRecord& connection : history.clients[index].connections) {
        if (connection.joined_time && *connection.joined_time <= start &&
            end <= connection.end_time.value_or(end))
          return false;
      }
    }
  }
  return true;
}

bool HasFaultInCell(const RunHistory& history, const ClusterTimeline& deployment, int cell_index,
                    RunTime start, RunTime end) {
  const ClusterTimeline cell(deployment, {.homes = {{cell_index, RunTime::min(), RunTime::max()}},
                                          .admission_time = RunTime::min()});
  return !history.node_events.empty() && cell.HasFault(start, end);
}

void CheckControls(const RunHistory& history, const ClusterTimeline& deployment,
                   const std::vector<const CallControlRecord*>& controls,
                   const std::vector<const PlannedCall*>& meetings, PromiseFindings& findings) {
  const DeploymentLayout& layout = deployment.GetLayout();
  const CallControlRecord* latest = controls.front();
  for (const CallControlRecord* control : controls) {
    const int previous_cell = layout.GetCellOfNode(latest->node_id);
    const int cell_index = layout.GetCellOfNode(control->node_id);
    const auto check_fact = [&](bool holds, std::string_view problem) {
      findings.CheckFact(cell_index == previous_cell || holds, control->first_time, [&] {
        return fmt::format(
            "call={}: node {} of cell={} controls it {} node {} of cell={}, which did until {:.3f} s",
            control->call_id, ToInteger(control->node_id), layout.GetCell(cell_index).name, problem,
            ToInteger(latest->node_id), layout.GetCell(previous_cell).name, ToSeconds(latest->last_time));
      });
    };
    // The samples of one round are not simultaneous, but those of two rounds are in order.
    check_fact(latest->last_time < control->first_time + kMinSampleInterval / 2, "together with");
    if (cell_index != previous_cell) {
      const RunTime start = latest->last_time - kResumeDeadline;
      check_fact(HasFaultInCell(history, deployment, previous_cell, start, control->first_time) ||
                     CanHaveBeenEmpty(history, meetings, start, control->first_time),
                 "without a fault of");
    }
    if (control->last_time >= latest->last_time) latest = control;
  }
}

void CheckInRegion(const RunPlan& plan, const DeploymentLayout& layout, const PlannedCall& call,
                   int cell_index, RunTime time, const std::function<std::string()>& describe,
                   PromiseFindings& findings) {
  const std::optional<int> region_index = plan.GetGroup(call).home_region;
  if (!region_index) return;
  findings.CheckFact(layout.GetCell(cell_index).region_index == *region_index, time, [&] {
    return fmt::format("call={} with home_region={}: {} is in cell={}", call.call_id,
                       layout.GetRegionName(*region_index), describe(), layout.GetCell(cell_index).name);
  });
}

// The frames of a call's composites, merged over its viewers, leave one cell after the other.
void CheckCompositeCells(const CallRecord& call, RunFindings& findings) {
  const DeploymentLayout& layout = call.cluster.GetLayout();
  for (const auto& [id, output] : call.GetRenditionOutputs()) {
    if (!id.first.IsComposite()) continue;
    const int cell_index = layout.GetCellOfNode(output.writer.id);
    CheckInRegion(
        call.plan, layout, call.call, cell_index, output.first_exit_time,
        [] { return "the writer of a received composite"; }, findings.residency);
    for (const auto& [other_id, other] : call.GetRenditionOutputs()) {
      if (!other_id.first.IsComposite() || other.first_exit_time > output.first_exit_time) continue;
      const RunTime other_end = other.frames.rbegin()->second.record->exit_time;
      const bool is_successor =
          other_id.second < id.second && other_end <= output.first_exit_time + kInFlightAllowance;
      findings.single_home.CheckFact(
          layout.GetCellOfNode(other.writer.id) == cell_index || is_successor, output.first_exit_time,
          [&, epoch = id.second, other_epoch = other_id.second, node = output.writer.id,
           other_node = other.writer.id] {
            return fmt::format(
                "call={}: the composite of node {} with epoch={} follows that of node {}, in another cell, "
                "with epoch={} until {:.3f} s",
                call.call.call_id, ToInteger(node), ToInteger(epoch), ToInteger(other_node),
                ToInteger(other_epoch), ToSeconds(other_end));
          });
    }
  }
}

void CheckRecordingCells(const CallRecord& call, const RecordingHistory& recording, RunFindings& findings) {
  const DeploymentLayout& layout = call.cluster.GetLayout();
  for (const auto& [replicas, time] : recording.replica_sets) {
    for (const int node_index : replicas) {
      const int cell_index = layout.GetCellOfNode(node_index);
      const auto describe = [&] {
        return fmt::format("the replica of recording={} on node {}", recording.recording_id, node_index);
      };
      CheckInRegion(call.plan, layout, call.call, cell_index, time, describe, findings.residency);
      findings.residency.CheckFact(
          std::ranges::count(call.cluster.GetScope().homes, cell_index, &CellPresence::cell_index) > 0 ||
              call.cluster.GetScope().homes.empty(),
          time,
          [&] { return fmt::format("call={}: {} is outside its home cell", call.call.call_id, describe()); });
    }
  }
  const RecordedFrameRecord* previous = nullptr;
  for (const ReadSegmentRecord& segment : recording.segments) {
    if (segment.frames.empty()) continue;
    const RecordedFrameRecord& first = segment.frames.front();
    const int cell_index = layout.GetCellOfNode(first.writer.id);
    const RunTime time = first.newest_tile_capture_time.value_or(recording.stop_request_time);
    CheckInRegion(
        call.plan, layout, call.call, cell_index, time, [] { return "the writer of a segment"; },
        findings.residency);
    const bool is_successor = previous == nullptr ||
                              layout.GetCellOfNode(previous->writer.id) == cell_index ||
                              (previous->epoch < first.epoch && previous->newest_tile_capture_time <= time);
    findings.single_home.CheckFact(is_successor, time, [&] {
      return fmt::format(
          "call={} recording={}: segment={} of cell={} overlaps that of another cell, or lowers its epoch",
          call.call.call_id, recording.recording_id, segment.listing.index, layout.GetCell(cell_index).name);
    });
    previous = &segment.frames.back();
  }
}

}  // namespace

void CheckHomes(const RunHistory& history, const ClusterTimeline& deployment, const CallScopeIndex& scopes,
                RunFindings& findings) {
  const RunPlan& plan = history.plan;
  const DeploymentLayout& layout = deployment.GetLayout();
  if (layout.CountCells() == 1) return;
  std::unordered_map<std::string_view, std::vector<const PlannedCall*>> meetings;
  std::unordered_map<std::string_view, const PlannedCall*> pinned_calls;
  for (const PlannedCall& call : plan.calls) {
    meetings[call.call_id].push_back(&call);
    if (plan.GetGroup(call).home_region) pinned_calls.emplace(call.call_id, &call);
  }
  const auto check_pinned = [&](const CallId& call_id, NodeId node_id, RunTime time,
                                std::string_view subject) {
    const auto call = pinned_calls.find(call_id);
    if (call == pinned_calls.end()) return;
    CheckInRegion(
        plan, layout, *call->second, layout.GetCellOfNode(node_id), time,
        [&] { return fmt::format("its {} on node {}", subject, ToInteger(node_id)); }, findings.residency);
  };
  for (const CallControlRecord& control : history.regions.call_controls) {
    const std::vector<const CallControlRecord*>& controls = scopes.GetControls().at(control.call_id);
    if (&control == controls.front())
      CheckControls(history, deployment, controls, meetings[control.call_id], findings.single_home);
    check_pinned(control.call_id, control.node_id, control.first_time, "controller");
  }
  for (const NodeSampleRecord& sample : history.node_samples) {
    for (const HostedRenditionRecord& rendition : sample.renditions) {
      if (rendition.key.starts_with(kCompositeSource.ToString()))
        check_pinned(rendition.call_id, sample.node.id, sample.time, "composite");
    }
  }
  for (const StoredCallDataRecord& data : history.regions.stored_call_data) {
    CheckInRegion(
        plan, layout, plan.calls.at(data.call_index), data.cell_index, data.time, [&] { return data.name; },
        findings.residency);
  }
}

void CheckHomeOfMedia(const CallRecord& call, const RecordingHistory* recording, RunFindings& findings) {
  if (call.cluster.GetLayout().CountCells() == 1) return;
  CheckCompositeCells(call, findings);
  if (recording != nullptr) CheckRecordingCells(call, *recording, findings);
}

}  // namespace ronde::tools
