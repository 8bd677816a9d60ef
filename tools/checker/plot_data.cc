#include "tools/checker/plot_data.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/value.hpp>

#include "tools/checker/report_metrics.h"
#include "tools/workload/deployment_layout.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

struct PlottedEvent {
  EventAction action{};
  TimeDelta start_time{};
  std::optional<TimeDelta> end_time;
  std::string target;
};

std::string DescribeTarget(const NodeEventRecord& event, const WorkloadEvent& definition,
                           const DeploymentLayout& layout) {
  if (definition.action == EventAction::kKillDirectory) return "directory";
  if (AffectsRegionLinks(definition.action)) {
    const std::string& region = layout.GetRegionName(definition.region_index.value_or(0));
    return definition.action == EventAction::kPartitionRegion
               ? "region " + region
               : fmt::format("regions {} and {}", region, layout.GetRegionName(definition.peer_region_index));
  }
  std::vector<std::string> names;
  if (definition.action == EventAction::kKillCell) {
    for (int index = 0; index < layout.CountCells(); ++index) {
      if (layout.IsCellInScope(definition, index)) names.push_back("cell " + layout.GetCell(index).name);
    }
    return fmt::to_string(fmt::join(names, ", "));
  }
  names.reserve(event.node_ids.size() + event.control_host_indexes.size());
  for (const NodeId node_id : event.node_ids) names.push_back(fmt::format("node {}", ToInteger(node_id)));
  for (const uint32_t index : event.control_host_indexes)
    names.push_back(fmt::format("control host {}", index));
  return fmt::to_string(fmt::join(names, ", "));
}

json::array ListEvents(const RunHistory& history) {
  std::vector<PlottedEvent> events;
  events.reserve(history.plan.events.size());
  const DeploymentLayout layout(history.plan.workload.cluster);
  for (const NodeEventRecord& event : history.node_events) {
    const WorkloadEvent& definition = history.plan.events.at(event.event_index).definition;
    events.push_back(
        {definition.action, event.apply_time, event.undo_time, DescribeTarget(event, definition, layout)});
  }
  for (const PlannedEvent& event : history.plan.events) {
    if (event.client_indexes.empty()) continue;
    const WorkloadEvent& definition = event.definition;
    events.push_back(
        {definition.action, definition.time,
         definition.duration ? std::optional(definition.time + *definition.duration) : std::nullopt,
         fmt::format("{} client(s)", event.client_indexes.size())});
  }
  std::ranges::stable_sort(events, {}, &PlottedEvent::start_time);
  json::array entries;
  for (const PlottedEvent& event : events) {
    entries.push_back(
        json::object{{"action", GetName(event.action)},
                     {"start_s", ToSeconds(event.start_time)},
                     {"end_s", event.end_time ? json::value(ToSeconds(*event.end_time)) : json::value()},
                     {"target", event.target}});
  }
  return entries;
}

json::array ListViolations(const RunFindings& findings) {
  json::array entries;
  for (const auto& [key, promise] : kPromiseKeys) {
    for (const auto& [severity, description] : (findings.*promise).first_violations.GetCases()) {
      entries.push_back(json::object{
          {"promise", key}, {"time_s", ToSeconds(TimeDelta(-severity))}, {"description", description}});
    }
  }
  return entries;
}

}  // namespace

json::object CreatePlotData(const RunHistory& history, const RunFindings& findings) {
  json::object latencies;
  for (const auto& [key, member] : kLatencyKeys) {
    const LatencyFindings& latency = findings.*member;
    json::array intervals;
    for (const DurationHistogram& histogram : latency.interval_histograms)
      intervals.push_back(ToJson(histogram));
    latencies[key] =
        json::object{{"interval_s", ToSeconds(latency.interval)}, {"intervals", std::move(intervals)}};
  }
  return {{"warmup_s", ToSeconds(history.plan.workload.warmup)},
          {"events", ListEvents(history)},
          {"violations", ListViolations(findings)},
          {"latencies", std::move(latencies)}};
}

}  // namespace ronde::tools
