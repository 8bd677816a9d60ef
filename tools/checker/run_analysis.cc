#include "tools/checker/run_analysis.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "tools/checker/call_log_checks.h"
#include "tools/checker/call_log_text.h"
#include "tools/checker/hosted_meeting_check.h"
#include "tools/checker/hosting_check.h"
#include "tools/checker/load_refusals.h"
#include "tools/checker/measurements.h"
#include "tools/checker/promise_checks.h"
#include "tools/checker/region_checks.h"
#include "tools/checker/sampled_calls.h"

namespace ronde::tools {
namespace {

// Bounds the memory of a long run: each histogram takes up to 100 KiB.
constexpr int64_t kMaxLatencyIntervalCount = 150;

void AnalyzeViewer(const ViewerRecord& viewer, RunFindings& findings) {
  CheckSingleWriter(viewer, findings.single_writer);
  CheckOrder(viewer, findings.order);
  CheckResume(viewer, findings);
  CheckBudget(viewer, findings.budget);
  CheckSharedEncode(viewer, findings.shared_encode);
  CheckChecksums(viewer, findings.checksum);
  CheckRegionFaults(viewer, findings);
  MeasureServedSeconds(viewer, findings);
  MeasureDelays(viewer, findings);
  MeasureStartupLatencies(viewer, findings);
  MeasureFreezes(viewer, findings);
  MeasureAudio(viewer, findings);
}

void AnalyzeCall(const CallRecord& call, const RecordingHistory* recording, RunFindings& findings) {
  for (const ClientIndex index : call.call.client_indexes) AnalyzeViewer(ViewerRecord(call, index), findings);
  CheckCompositeDeadline(call, findings.composite_deadline);
  CheckBudget(call, findings.budget);
  CheckLiveness(call, recording, findings.liveness);
  CheckModeration(call, recording, findings.moderation);
  CheckHomeOfMedia(call, recording, findings);
  MeasureFrozenTiles(call, findings);
  MeasureRefusedDemand(call, findings);
  if (call.call.is_recorded) CheckRecording(call, recording, findings);
  if (recording) {
    CheckRecordedSpeech(call, *recording, findings.recording);
    CheckRecordedMeeting(call, *recording, findings.recording);
    CheckSingleWriter(*recording, findings.single_writer);
    CheckChecksums(*recording, findings.checksum);
  }
}

void AnalyzeCallLogs(const RunHistory& history, const ClusterTimeline& deployment,
                     const CallScopeIndex& scopes, RunFindings& findings) {
  const Workload& workload = history.plan.workload;
  for (const auto& [call_id, log] : CreateCallLogs(history, findings)) {
    if (spdlog::should_log(spdlog::level::debug)) {
      for (const std::string& line : FormatCallLog(log)) spdlog::debug("call_log call={} {}", call_id, line);
    }
    const ClusterTimeline cluster(deployment, scopes.CreateScopeOfAllNodes(call_id));
    CheckAdmissions(log, cluster, findings);
    if (workload.webhook_receiver) CheckWebhooks(log, cluster, workload.duration, findings.webhooks);
    if (log.script == nullptr) continue;
    CheckApiResponses(log, cluster, findings.api);
    CheckScriptMedia(log, cluster, findings);
  }
}

}  // namespace

uint64_t RunAnalysis::CountViolations() const {
  uint64_t count = 0;
  for (const auto& [key, promise] : kPromiseKeys) count += (findings.*promise).violation_count;
  return count;
}

RunAnalysis AnalyzeRun(const RunHistory& history) {
  const RunPlan& plan = history.plan;
  LinkTimeline links(plan);
  const ClusterTimeline cluster(history);
  const CallScopeIndex scopes(history, cluster.GetLayout());
  RunAnalysis analysis{.run_errors = history.run_errors};
  RunFindings& findings = analysis.findings;
  findings.served_by_group.resize(plan.workload.groups.size());
  findings.admitted_served_by_group.resize(plan.workload.groups.size());
  findings.timeline.resize(std::chrono::ceil<std::chrono::seconds>(plan.workload.duration).count());
  for (LatencyFindings* latency : {&findings.forward_delay, &findings.composite_delay}) {
    const int64_t interval_s = 1 + std::ssize(findings.timeline) / kMaxLatencyIntervalCount;
    latency->interval = std::chrono::seconds(interval_s);
    latency->interval_histograms.resize((findings.timeline.size() + interval_s - 1) / interval_s);
  }

  std::vector<const RecordingHistory*> recordings(plan.calls.size());
  for (const RecordingHistory& recording : history.recordings)
    recordings.at(recording.call_index) = &recording;
  for (const SampledCall& call : ListSampledCalls(history)) {
    AddSampledCall(call, findings, [&] {
      const PlannedCall& planned_call = call.late_part      ? *call.late_part
                                        : call.sampled_part ? *call.sampled_part
                                                            : plan.calls[call.call_index];
      const ClusterTimeline call_cluster(cluster, scopes.CreateScope(planned_call));
      AddRouteFaults(plan, planned_call, call_cluster, links);
      const CallRecord record(history, links, call_cluster, planned_call);
      AnalyzeCall(record, recordings[call.call_index], findings);
      CountRegionCopies(record, findings);
    });
  }
  for (const ClientHistory& client : history.clients) {
    CountKeyframeRequests(client, findings);
    CountDenials(client, findings);
    CountLoadRefusals(client, findings);
  }
  CheckBudget(history, findings.budget);
  CheckSharedEncode(history, findings.shared_encode);
  CheckLiveness(history, findings.liveness);
  if (!plan.workload.scripts.empty() || plan.workload.webhook_receiver)
    AnalyzeCallLogs(history, cluster, scopes, findings);
  CheckHostScripts(history, findings);
  CheckHostedMeetings(history, cluster, findings.hosting);
  CountFalseFailovers(history, findings);
  CheckHomes(history, cluster, scopes, findings);
  CheckIsolationWithoutMedia(history, cluster, scopes, findings.isolation);
  CountRegionCopies(history, cluster, findings);

  analysis.population = MeasurePopulation(history, findings);
  analysis.slots = MeasureSlots(plan, links, cluster, findings);
  analysis.resources = MeasureResources(history);
  // A run without video violates no promise, and must not pass for that reason.
  if (analysis.population.peak_participant_count == 0 && findings.admission.checked_count == 0) {
    analysis.run_errors.emplace_back("no client joined");
  } else if (findings.served.total > 0 && findings.checksum.checked_count == 0) {
    analysis.run_errors.emplace_back("no client received a video frame");
  }
  return analysis;
}

std::vector<std::string> ListGateFailures(const RunHistory& history, const RunAnalysis& analysis) {
  const RunFindings& findings = analysis.findings;
  std::vector<std::string> failures;
  const auto require_at_least = [&](std::string_view key, std::optional<double> value, double minimum) {
    if (value && *value < minimum)
      failures.push_back(fmt::format("{}={:.6g} is below {}", key, *value, minimum));
  };
  const auto require_at_most = [&](std::string_view key, std::optional<double> value, double maximum) {
    if (value && *value > maximum)
      failures.push_back(fmt::format("{}={:.6g} is above {}", key, *value, maximum));
  };
  const auto get_p99 = [](const LatencyFindings& latency) {
    return ToMilliseconds(latency.histogram.GetPercentile(0.99));
  };

  if (findings.served.total == 0)
    failures.emplace_back("no subscription-second was demanded after the warm-up");
  require_at_least("served_share", findings.served.GetShare(), 0.999);
  require_at_least("audio_served_share", findings.audio_served.GetShare(), 0.999);
  for (const ClientKind kind : kClientKinds) {
    require_at_least(fmt::format("served_share_by_kind.{}", GetName(kind)),
                     findings.served_by_kind[ToInteger(kind)].GetShare(), 0.997);
  }
  require_at_least("recording.saved_share", findings.saved_microseconds.GetShare(), 0.99);
  require_at_most("recording.gaps", findings.gap_count, 0);
  require_at_most("frozen_tile_share", findings.frozen_tiles.GetShare(), 0.001);
  require_at_most("forward_delay_ms.p99", get_p99(findings.forward_delay), 10);
  require_at_most("composite_delay_ms.p99", get_p99(findings.composite_delay), 100);
  require_at_most("join_ms.p99", get_p99(findings.join_latency), 2000);
  require_at_most("switch_ms.p99", get_p99(findings.switch_latency), 2000);
  require_at_most("encoder.refused", findings.refused_count, 0);
  require_at_most("encoder.downgraded", findings.downgraded_count, 0);
  require_at_most("admission.clients_refused", findings.refused_client_count, 0);
  require_at_most("admission.clients_shed", findings.shed_client_count, 0);
  require_at_most("false_failovers", findings.false_failover_count, 0);
  require_at_most("violations", analysis.CountViolations(), 0);
  if (history.is_load_generator_saturated) failures.emplace_back("the load generator was saturated");
  if (!analysis.run_errors.empty()) failures.emplace_back("the run did not finish as planned");
  return failures;
}

}  // namespace ronde::tools
