#include "tools/history/external_faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace ronde::tools {
namespace {

constexpr double kMaxUnixSeconds = 1e11;

struct ExternalFault {
  WorkloadEvent event;
  NodeEventRecord record;
};

std::vector<uint32_t> ReadIndexes(TomlReader& table, std::string_view key, int count) {
  std::vector<uint32_t> indexes;
  for (const double number : table.ReadNumbers(key, 0, count - 1)) {
    if (number != std::floor(number)) table.ReportError(key, fmt::format("{} is not an integer", number));
    indexes.push_back(static_cast<uint32_t>(number));
  }
  return indexes;
}

RunTime ReadRunTime(TomlReader& table, std::string_view key, TimeDelta unix_start_time) {
  return FromSeconds(table.ReadNumber(key, 0, kMaxUnixSeconds)) - unix_start_time;
}

ExternalFault ReadFault(TomlReader& table, const Workload& workload, TimeDelta unix_start_time) {
  // The other node actions have parameters that the checker reads.
  constexpr std::array kActions = {
      EventAction::kKillNode,      EventAction::kPauseNode,         EventAction::kPartitionNode,
      EventAction::kDrainNode,     EventAction::kFillDisk,          EventAction::kCorruptDisk,
      EventAction::kSkewNodeClock, EventAction::kKillMetadata,      EventAction::kPartitionLink,
      EventAction::kImpairNetwork, EventAction::kPartitionMetadata, EventAction::kStallWatch,
      EventAction::kStallMetadata, EventAction::kFailSync,          EventAction::kSlowNode};
  std::vector<std::string_view> action_names;
  action_names.reserve(kActions.size());
  for (const EventAction action : kActions) action_names.push_back(GetName(action));

  ExternalFault fault;
  auto& [event, record] = fault;
  event.location = table.GetLocation();
  event.action = kActions.at(table.ReadChoice("action", action_names));
  for (const uint32_t index : ReadIndexes(table, "nodes", workload.cluster.node_count)) {
    record.node_ids.push_back(NodeId{index});
  }
  record.control_host_indexes = ReadIndexes(table, "control_hosts", kWorkloadControlHostCount);
  event.count = record.node_ids.size() + record.control_host_indexes.size();
  if (event.count == 0) table.ReportError("nodes", "expected at least one entry in nodes or control_hosts");

  event.time = record.apply_time = ReadRunTime(table, "start_unix_s", unix_start_time);
  if (event.time < RunTime() || event.time >= workload.duration) {
    table.ReportError("start_unix_s", fmt::format("expected a time within the run, from {:.3f} to {:.3f}",
                                                  ToSeconds(unix_start_time),
                                                  ToSeconds(unix_start_time + workload.duration)));
  }
  if (!table.HasKey("end_unix_s")) return fault;
  record.undo_time = ReadRunTime(table, "end_unix_s", unix_start_time);
  event.duration = *record.undo_time - record.apply_time;
  if (event.duration <= TimeDelta()) table.ReportError("end_unix_s", "expected a time after start_unix_s");
  return fault;
}

}  // namespace

Status SetExternalFaults(Result<TomlReader> document, RunHistory& history) {
  if (!history.unix_start_time) {
    return Error{ErrorCode::kInvalidArgument, "--faults needs a run of `ronde bench --server`"};
  }
  if (!document) return document.GetError();
  std::vector<ExternalFault> faults;
  for (TomlReader& table : document->ReadTables("faults")) {
    faults.push_back(ReadFault(table, history.plan.workload, *history.unix_start_time));
  }
  if (Status status = document->Finish(); !status) return status;
  std::ranges::stable_sort(faults, {}, [](const ExternalFault& fault) { return fault.event.time; });

  std::vector<PlannedEvent>& events = history.plan.events;
  std::erase_if(events, [](const PlannedEvent& event) { return !IsClientAction(event.definition.action); });
  history.node_events.clear();
  for (ExternalFault& fault : faults) {
    // Each insertion follows the earlier faults, so their indexes stay valid.
    const auto position = std::ranges::upper_bound(
        events, fault.event.time, {}, [](const PlannedEvent& event) { return event.definition.time; });
    fault.record.event_index = position - events.begin();
    events.insert(position, {.definition = std::move(fault.event)});
    history.node_events.push_back(std::move(fault.record));
  }
  return kOk;
}

}  // namespace ronde::tools
