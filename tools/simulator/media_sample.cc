#include "tools/simulator/media_sample.h"

#include "tools/loadgen/media_selection.h"

namespace ronde::tools {
namespace {

// Measured. A history takes 48 bytes per received frame and 16 per tile, in vectors that grow by doubling.
constexpr double kBytesPerClient = 300e3;
constexpr double kBytesPerClientSecond = 3e3;
constexpr double kBytesPerStreamSecond = 2.2e3;
constexpr size_t kMaxStreamCount = 9;
constexpr size_t kStreamsPerComposite = 2;
constexpr double kBytesPerRecordedSecond = 800e3;  // On three simulated disks.
// Without media.
constexpr double kBytesPerPlannedClient = 2e3;
constexpr double kBytesPerParticipant = 25e3;
constexpr double kBytesPerPeerLink = 2.6e3;
constexpr double kBytesPerStoredRecording = 14e3;
constexpr double kMaxRunBytes = 28.5 * (1 << 30);
constexpr double kMinMediaBudget = kDefaultMediaBudget / 3;

// All media of this many participant-seconds takes about an hour of CPU time.
constexpr TimeDelta kMaxFullMediaTime = 1'000'000s;
constexpr double kLargeRunMediaShare = 0.01;
// Each group's share is rounded up, and one larger call would take the whole uniform part of the budget.
constexpr size_t kMaxUniformCallSize = 2500;
// Of the budget. The rest is for the calls that events name and that faults touch.
constexpr double kMaxUniformBudgetShare = 0.3;
constexpr double kMaxNamedBudgetShare = 0.85;

double EstimatePartBytes(const RunPlan& plan, const PlannedCall& call, RunTime start_time,
                         bool (*has_media)(const PlannedClient&)) {
  const size_t camera_count = std::ranges::count_if(
      call.client_indexes, [&](ClientIndex index) { return plan.clients[index].has_camera; });
  const TimeDelta duration = std::max(call.end_time - std::max(call.start_time, start_time), 0us);
  double bytes = call.is_recorded ? kBytesPerRecordedSecond * ToSeconds(duration) : 0;
  for (const ClientIndex index : call.client_indexes) {
    const PlannedClient& client = plan.clients[index];
    if (client.leave_time <= start_time || !has_media(client)) continue;
    const size_t stream_count = client.kind == ClientKind::kBrowser ? std::min(camera_count, kMaxStreamCount)
                                : client.kind == ClientKind::kRoom  ? kStreamsPerComposite
                                                                    : 1;
    bytes += kBytesPerClient + ToSeconds(client.leave_time - std::max(client.join_time, start_time)) *
                                   (kBytesPerClientSecond + kBytesPerStreamSecond * stream_count);
  }
  return bytes;
}

// A node sends its packets to every room.
bool IsNeededForMedia(const PlannedClient& client) {
  return !client.is_muted || client.kind == ClientKind::kRoom;
}

// Gives media to the senders and rooms of a call that is too large to have it in full, and to an evenly
// spaced part of its other viewers.
void SelectViewers(uint32_t call_index, RunHistory& history, MediaSample& sample) {
  const RunPlan& plan = history.plan;
  const PlannedCall& call = plan.calls[call_index];
  const double budget_bytes = kMaxNamedBudgetShare * sample.remaining_bytes;
  const double needed_bytes = EstimatePartBytes(plan, call, {}, IsNeededForMedia);
  if (needed_bytes > budget_bytes) return;
  const double share = (budget_bytes - needed_bytes) / (EstimateMediaBytes(plan, call_index) - needed_bytes);
  double credit = 0;
  for (const ClientIndex index : call.client_indexes) {
    const bool is_needed = IsNeededForMedia(plan.clients[index]);
    if (!is_needed) credit += share;
    history.clients[index].has_media = is_needed || credit >= 1;
    if (credit >= 1) credit -= 1;
  }
  sample.calls_without_media.erase(call.call_id);
  sample.remaining_bytes -= budget_bytes;
}

// Returns the calls that events name, with the time from which each needs media.
std::map<uint32_t, RunTime> ListRequiredStartTimes(const RunPlan& plan) {
  std::map<uint32_t, RunTime> start_times;
  for (const PlannedEvent& event : plan.events) {
    const RunTime time = event.definition.time - std::min(kMediaLeadTime, event.definition.time / 2);
    if (event.call_index) start_times.try_emplace(*event.call_index, time);
    for (const ClientIndex index : event.client_indexes)
      start_times.try_emplace(plan.clients[index].call_index, time);
  }
  return start_times;
}

void SelectLateCalls(const std::map<uint32_t, RunTime>& start_times, MediaSample& sample) {
  double total_bytes = 0;
  for (const auto& [index, time] : start_times) total_bytes += EstimateMediaBytes(sample.plan, index, time);
  const double share = std::min(kMaxNamedBudgetShare * sample.remaining_bytes / total_bytes, 1.0);
  double credit = 1;
  for (const auto& [index, time] : start_times) {
    if (!sample.calls_without_media.contains(sample.plan.calls[index].call_id)) continue;
    const double bytes = EstimateMediaBytes(sample.plan, index, time);
    if (credit >= 1 && bytes <= sample.remaining_bytes) {
      credit -= 1;
      sample.remaining_bytes -= bytes;
      sample.late_start_times[index] = time;
    }
    credit += share;
  }
}

}  // namespace

double EstimateMediaBytes(const RunPlan& plan, uint32_t call_index, RunTime start_time) {
  return EstimatePartBytes(plan, plan.calls[call_index], start_time,
                           [](const PlannedClient&) { return true; });
}

double GetMaxMediaBudget(const RunPlan& plan) {
  std::map<int64_t, int64_t> count_changes;  // By second.
  for (const PlannedClient& client : plan.clients) {
    ++count_changes[client.join_time / 1s];
    --count_changes[client.leave_time / 1s];
  }
  int64_t count = 0;
  int64_t peak_count = 0;
  for (const auto& [second, change] : count_changes) peak_count = std::max(peak_count, count += change);
  const WorkloadCluster& cluster = plan.workload.cluster;
  const double bytes = kBytesPerPlannedClient * plan.clients.size() + kBytesPerParticipant * peak_count +
                       kBytesPerPeerLink * cluster.node_count * cluster.node_count / cluster.CountCells() +
                       kBytesPerStoredRecording * cluster.stored_recording_count;
  return std::clamp(kMaxRunBytes - bytes, kMinMediaBudget, kDefaultMediaBudget);
}

double GetDefaultMediaShare(const RunPlan& plan) {
  TimeDelta participant_time{};
  for (const PlannedClient& client : plan.clients) participant_time += client.leave_time - client.join_time;
  if (participant_time <= kMaxFullMediaTime) return 1;
  double total_bytes = 0;
  for (uint32_t index = 0; index < plan.calls.size(); ++index) total_bytes += EstimateMediaBytes(plan, index);
  return std::min(kLargeRunMediaShare, kMaxUniformBudgetShare * GetMaxMediaBudget(plan) / total_bytes);
}

MediaSample SelectMediaSample(double media_share, RunHistory& history, double budget_bytes) {
  const RunPlan& plan = history.plan;
  budget_bytes = std::min(budget_bytes, GetMaxMediaBudget(plan));
  MediaSample sample{.plan = plan, .clients = std::vector<PacketlessClient>(history.clients.size())};
  std::set<uint32_t> named_calls = ListCallsNamedByEvents(plan);
  double named_bytes = 0;
  for (const uint32_t index : named_calls) named_bytes += EstimateMediaBytes(plan, index);
  const bool starts_late = named_bytes > budget_bytes / 2;
  if (starts_late) named_calls.clear();
  for (const size_t call_index : RemoveMediaOutsideSample(media_share, history, named_calls,
                                                          media_share < 1 ? kMaxUniformCallSize : SIZE_MAX))
    sample.calls_without_media.insert(plan.calls[call_index].call_id);

  // An explicit `media_share` may exceed its part of the budget, and then takes nothing from the other parts.
  double used_bytes = 0;
  for (uint32_t index = 0; index < plan.calls.size(); ++index) {
    if (history.HasMedia(plan.calls[index]) && !named_calls.contains(index))
      used_bytes += EstimateMediaBytes(plan, index);
  }
  sample.remaining_bytes = budget_bytes - std::min(used_bytes, kMaxUniformBudgetShare * budget_bytes) -
                           (starts_late ? 0 : named_bytes);
  if (!starts_late) return sample;
  const std::map<uint32_t, RunTime> start_times = ListRequiredStartTimes(plan);
  for (const auto& [index, time] : start_times) {
    if (sample.calls_without_media.contains(plan.calls[index].call_id) &&
        EstimateMediaBytes(plan, index, time) > sample.remaining_bytes)
      SelectViewers(index, history, sample);
  }
  SelectLateCalls(start_times, sample);
  return sample;
}

}  // namespace ronde::tools
