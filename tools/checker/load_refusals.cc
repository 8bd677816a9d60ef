#include "tools/checker/load_refusals.h"

#include <algorithm>

#include "tools/checker/thresholds.h"
#include "tools/checker/viewer_record.h"

namespace ronde::tools {
namespace {

struct Sources {
  size_t camera_count = 0;
  size_t screen_count = 0;

  void AddClient(const PlannedClient& client) {
    camera_count += client.has_camera ? 1 : 0;
    screen_count += client.has_screen ? 1 : 0;
  }
};

// `sources` includes those of `viewer`.
size_t CountSubscriptions(const CallRecord& call, const PlannedClient& viewer, const Sources& sources) {
  if (viewer.kind == ClientKind::kRoom)
    return std::min<size_t>(sources.camera_count + sources.screen_count, 1);
  const size_t count =
      sources.camera_count + sources.screen_count - (viewer.has_camera ? 1 : 0) - (viewer.has_screen ? 1 : 0);
  if (viewer.kind == ClientKind::kPhone) return std::min<size_t>(count, 1);
  const bool has_main_view =
      sources.screen_count > 0 || call.plan.GetGroup(call.call).view == CompositeLayout::kSpeaker;
  return std::min(count, has_main_view ? kMaxThumbnails + 1 : kMaxGridCameras);
}

}  // namespace

void MeasureRefusedDemand(const CallRecord& call, RunFindings& findings) {
  std::map<ClientIndex, RunTime> admission_times;
  bool has_refusal = false;
  for (const ClientIndex index : call.call.client_indexes) {
    admission_times[index] = GetFirstAttemptTime(call.history, index);
    has_refusal |=
        std::ranges::any_of(call.history.clients[index].connections, &ConnectionRecord::is_refused_for_load);
  }
  for (RunTime time{}; has_refusal && time + 1s <= call.plan.workload.duration; time += 1s) {
    std::vector<std::pair<const PlannedClient*, bool>> viewers;
    Sources planned;
    Sources admitted;
    for (const auto& [index, admission_time] : admission_times) {
      const PlannedClient& client = call.plan.clients[index];
      if (time < client.join_time + kStartupAllowance || time + 1s > client.leave_time - kInFlightAllowance)
        continue;
      const bool is_admitted = admission_time <= time;
      viewers.emplace_back(&client, is_admitted);
      planned.AddClient(client);
      if (is_admitted) admitted.AddClient(client);
    }
    for (const auto& [viewer, is_admitted] : viewers) {
      const auto count = static_cast<int64_t>(CountSubscriptions(call, *viewer, planned)) -
                         static_cast<int64_t>(is_admitted ? CountSubscriptions(call, *viewer, admitted) : 0);
      if (count <= 0) continue;
      findings.timeline.at(time / 1s).served.AddCases(0, count);
      if (time < call.plan.workload.warmup) continue;
      findings.served.AddCases(0, count);
      findings.served_by_kind[ToInteger(viewer->kind)].AddCases(0, count);
      findings.served_by_group[call.call.group_index].AddCases(0, count);
      findings.unserved_by_cause["refused_for_load"].second_count += count;
    }
  }
}

void CountLoadRefusals(const ClientHistory& client, RunFindings& findings) {
  bool is_refused = false;
  for (const ConnectionRecord& connection : client.connections) {
    if (!connection.is_refused_for_load || !connection.end_time) continue;
    is_refused = true;
    findings.refusal_latency.AddSample(*connection.end_time - connection.attempt_time);
  }
  findings.refused_client_count += is_refused ? 1 : 0;
  const bool is_shed = std::ranges::any_of(client.slots_messages, [](const SlotsMessageRecord& message) {
    return std::ranges::any_of(message.slots, [](const SlotRecord& slot) { return IsShedForLoad(&slot); });
  });
  findings.shed_client_count += is_shed ? 1 : 0;
}

}  // namespace ronde::tools
