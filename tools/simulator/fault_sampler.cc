#include "tools/simulator/fault_sampler.h"

#include "recording/catalog/catalog_format.h"
#include "server/node/node_incarnation.h"
#include "tools/loadgen/random_draw.h"
#include "tools/simulator/stored_recordings.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kInspectionInterval = 250ms;
// Calls start over this part of the remaining time, so that the target is not busy with all handshakes at
// once.
constexpr int kStartSpreadDivisor = 4;

}  // namespace

FaultSampler::FaultSampler(simulation::SimulatedHost& host, SimulatedCluster& cluster,
                           RunCoordinator& coordinator, MediaSample& sample, RunHistory& history,
                           std::function<void(ClientIndex)> start_client_media)
    : host_(host),
      clock_(host, sample.start_time),
      cluster_(cluster),
      coordinator_(coordinator),
      sample_(sample),
      history_(history),
      start_client_media_(std::move(start_client_media)) {
  if (sample.calls_without_media.empty()) return;
  const RunPlan& plan = history.plan;
  for (uint32_t index = 0; index < plan.calls.size(); ++index)
    call_indexes_[plan.calls[index].call_id] = index;
  for (const auto& [index, time] : sample.late_start_times)
    ScheduleMediaStart(index, time, std::min(kMediaLeadTime, time));
  for (uint32_t index = 0; index < plan.events.size(); ++index) {
    const WorkloadEvent& event = plan.events[index].definition;
    if (IsClientAction(event.action)) continue;
    UpcomingFault& fault = faults_.emplace_back(index);
    // Targets are ranked by their load, which means little while the calls are starting.
    fault.timer.emplace(host, [this, &fault] { InspectTargets(fault); })
        .StartAt(clock_.ToTimestamp(event.time - std::min(kMediaLeadTime, event.time / 2)));
  }
}

void FaultSampler::InspectTargets(UpcomingFault& fault) {
  const TimeDelta remaining_time =
      history_.plan.events[fault.event_index].definition.time - 1us - clock_.GetNow();
  const std::set<uint32_t> touched_calls = ListTouchedCalls(coordinator_.PreviewTargets(fault.event_index));
  std::vector<uint32_t> new_calls;
  double bytes = 0;
  for (const uint32_t index : touched_calls) {
    const PlannedCall& call = history_.plan.calls[index];
    if (!sample_.calls_without_media.contains(call.call_id) || start_timers_.contains(index)) continue;
    new_calls.push_back(index);
    bytes += EstimateMediaBytes(history_.plan, index, clock_.GetNow());
  }
  if (bytes <= sample_.remaining_bytes) {
    sample_.remaining_bytes -= bytes;
    for (const uint32_t index : new_calls) ScheduleMediaStart(index, clock_.GetNow(), remaining_time);
  }
  if (remaining_time > 0us) return fault.timer->StartAfter(std::min(remaining_time, kInspectionInterval));

  std::vector<uint32_t>& faulted_calls = history_.simulation.faulted_call_indexes;
  std::set<uint32_t> all_calls = touched_calls;
  all_calls.insert(faulted_calls.begin(), faulted_calls.end());
  faulted_calls.assign(all_calls.begin(), all_calls.end());
}

std::set<uint32_t> FaultSampler::ListTouchedCalls(const std::vector<NodeId>& node_ids) const {
  std::set<uint32_t> call_indexes;
  const auto add_call = [&](const CallId& call_id) { call_indexes.insert(call_indexes_.at(call_id)); };
  std::vector<bool> is_target(history_.plan.workload.cluster.node_count);
  for (const NodeId node_id : node_ids) {
    is_target[ToInteger(node_id)] = true;
    const NodeIncarnation* node = cluster_.FindIncarnation(static_cast<int>(node_id));
    if (node == nullptr) continue;
    for (const auto& [call_id, call] : node->GetEdge().GetCalls()) add_call(call_id);
    for (const CallId& call_id : node->GetControllerService().ListCalls()) add_call(call_id);
    for (const HostedRendition& rendition : node->GetRenditionHost().ListRenditions())
      add_call(rendition.call_id);
  }
  std::set<int> cell_indexes;
  for (const NodeId node_id : node_ids) cell_indexes.insert(cluster_.GetLayout().GetCellOfNode(node_id));
  std::vector<MetadataEntry> entries;
  for (const int cell_index : cell_indexes) {
    std::ranges::move(cluster_.GetMetadataService(cell_index)
                          .ReadRange({.key = std::string(kRecordingPrefix), .is_prefix = true}),
                      std::back_inserter(entries));
  }
  for (const MetadataEntry& entry : entries) {
    if (entry.key.starts_with(std::string(kRecordingPrefix).append(kStoredCallPrefix))) continue;
    const StoredRecording recording = *DecodeEntry(entry);
    for (const Ledger& ledger : recording.record.ledgers) {
      if (std::ranges::any_of(ledger.write_set,
                              [&](const NodeIdentity& node) { return is_target[ToInteger(node.id)]; }))
        add_call(*ParseCallId(recording.id));
    }
  }
  return call_indexes;
}

void FaultSampler::ScheduleMediaStart(uint32_t call_index, RunTime earliest_time, TimeDelta lead_time) {
  start_timers_.try_emplace(call_index, host_, [this, call_index] { StartMedia(call_index); })
      .first->second.StartAt(clock_.ToTimestamp(
          earliest_time + DrawDuration(host_, std::max(lead_time / kStartSpreadDivisor, 1us))));
}

void FaultSampler::StartMedia(uint32_t call_index) {
  const PlannedCall& call = history_.plan.calls[call_index];
  if (call.end_time <= clock_.GetNow()) return;
  sample_.calls_without_media.erase(call.call_id);
  history_.simulation.late_media_calls.push_back({call_index, clock_.GetNow()});
  coordinator_.HandleMediaStart(call_index);
  for (const ClientIndex client_index : call.client_indexes) start_client_media_(client_index);
}

}  // namespace ronde::tools
