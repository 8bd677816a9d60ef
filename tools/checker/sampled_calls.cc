#include "tools/checker/sampled_calls.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace ronde::tools {
namespace {

enum class Stratum : uint8_t { kOrdinary, kFaulted, kNamed };

std::vector<Stratum> AssignStrata(const RunHistory& history) {
  const RunPlan& plan = history.plan;
  std::vector<Stratum> strata(plan.calls.size());
  for (const uint32_t index : history.simulation.faulted_call_indexes) strata.at(index) = Stratum::kFaulted;
  for (const uint32_t index : ListCallsNamedByEvents(plan)) strata[index] = Stratum::kNamed;
  return strata;
}

PlannedCall GetLatePart(const RunHistory& history, const LateMediaRecord& record) {
  PlannedCall call = history.plan.calls.at(record.call_index);
  call.start_time = std::max(call.start_time, record.start_time);
  std::erase_if(call.client_indexes, [&](ClientIndex index) { return !history.clients[index].has_media; });
  std::erase_if(call.speaker_turns,
                [&](const SpeakerTurn& turn) { return turn.end_time <= call.start_time; });
  return call;
}

std::vector<ShareCounter*> ListShareCounters(RunFindings& findings) {
  std::vector<ShareCounter*> counters = {&findings.served, &findings.audio_served, &findings.frozen_tiles,
                                         &findings.saved_microseconds, &findings.fallback_seconds};
  for (ShareCounter& counter : findings.served_by_kind) counters.push_back(&counter);
  for (ShareCounter& counter : findings.served_by_group) counters.push_back(&counter);
  counters.insert(counters.end(), {&findings.admitted_served, &findings.undenied_served});
  for (ShareCounter& counter : findings.admitted_served_by_group) counters.push_back(&counter);
  for (SecondFindings& second : findings.timeline)
    counters.insert(counters.end(), {&second.served, &second.admitted_served});
  return counters;
}

}  // namespace

std::vector<SampledCall> ListSampledCalls(const RunHistory& history) {
  const RunPlan& plan = history.plan;
  std::map<uint32_t, PlannedCall> late_parts;
  for (const LateMediaRecord& record : history.simulation.late_media_calls)
    late_parts[record.call_index] = GetLatePart(history, record);

  const std::vector<Stratum> strata = AssignStrata(history);
  std::map<std::pair<uint32_t, Stratum>, ShareCounter> sampled_clients;
  const auto get_sampled_clients = [&](uint32_t index) -> ShareCounter& {
    return sampled_clients[{plan.calls[index].group_index, strata[index]}];
  };
  std::vector<SampledCall> calls;
  for (uint32_t index = 0; index < plan.calls.size(); ++index) {
    const std::vector<ClientIndex>& clients = plan.calls[index].client_indexes;
    auto late_part = late_parts.extract(index);
    const bool has_media = late_part || history.HasMedia(plan.calls[index]);
    const auto lacks_media = [&](ClientIndex client_index) {
      return !history.clients[client_index].has_media;
    };
    const int64_t omitted_count = late_part ? 0 : std::ranges::count_if(clients, lacks_media);
    get_sampled_clients(index).AddCases(std::ssize(clients) - omitted_count, std::ssize(clients));
    if (!has_media) continue;
    calls.push_back(
        {.call_index = index,
         .is_faulted = std::ranges::binary_search(history.simulation.faulted_call_indexes, index)});
    if (late_part) calls.back().late_part = std::move(late_part.mapped());
    if (omitted_count > 0)
      std::erase_if(calls.back().sampled_part.emplace(plan.calls[index]).client_indexes, lacks_media);
  }
  for (SampledCall& call : calls)
    call.weight = 1 / get_sampled_clients(call.call_index).GetShare().value_or(1);
  return calls;
}

void AddSampledCall(const SampledCall& call, RunFindings& findings,
                    const std::function<void()>& analyze_call) {
  const std::vector<ShareCounter*> counters = ListShareCounters(findings);
  std::vector<ShareCounter> previous_values;
  previous_values.reserve(counters.size());
  for (ShareCounter* counter : counters) previous_values.push_back(std::exchange(*counter, {}));
  LatencyFindings join_latency;
  LatencyFindings switch_latency;
  const auto swap_latencies = [&] {
    if (!call.late_part) return;
    std::swap(findings.join_latency, join_latency);
    std::swap(findings.switch_latency, switch_latency);
  };

  swap_latencies();
  analyze_call();
  swap_latencies();

  findings.sample_served.AddCases(findings.served.part, findings.served.total);
  if (call.is_faulted) findings.faulted_served.AddCases(findings.served.part, findings.served.total);
  const auto apply_weight = [&](int64_t count) {
    return std::llround(static_cast<double>(count) * call.weight);
  };
  for (size_t index = 0; index < counters.size(); ++index) {
    const ShareCounter added = std::exchange(*counters[index], previous_values[index]);
    counters[index]->AddCases(apply_weight(added.part), apply_weight(added.total));
  }
}

}  // namespace ronde::tools
