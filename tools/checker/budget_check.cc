#include <algorithm>

#include "tools/checker/promise_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// The ladder, indexed by Rung.
constexpr std::array<int, 6> kRungHeights = {90, 180, 360, 720, 270, 540};
constexpr std::array<int, 6> kRungFrameRates = {15, 15, 30, 30, 15, 30};

// Long enough that one stall, which composite_deadline reports, is not also a degraded frame rate.
constexpr TimeDelta kFrameRateWindow = 3s;

void CheckFrameRate(const CallRecord& call, Rung rung, Epoch epoch, const RenditionOutput& output,
                    PromiseFindings& findings) {
  const ReceivedFrameRecord* first = output.frames.begin()->second.record;
  for (const auto& [frame_number, frame] : output.frames) {
    const TimeDelta elapsed = GetElapsedTime(*first, *frame.record);
    if (elapsed < kFrameRateWindow) continue;
    const double frame_rate = (frame_number - first->frame_number) / ToSeconds(elapsed);
    if (!call.cluster.CanStopNode(output.writer.id, first->exit_time, frame.record->exit_time) &&
        !call.cluster.IsLeaseUnobtainable(first->exit_time, frame.record->exit_time)) {
      findings.CheckFact(
          frame_rate >= kMinFrameShare * kRungFrameRates.at(ToInteger(rung)), first->exit_time, [&] {
            return fmt::format(
                "call={} epoch={}: the composite on node {} ran at {:.1f} frames/s for {:.1f} s",
                call.call.call_id, ToInteger(epoch), ToInteger(output.writer.id), frame_rate,
                ToSeconds(elapsed));
          });
    }
    first = frame.record;
  }
}

void CheckResolutions(const ViewerRecord& viewer, PromiseFindings& findings) {
  for (const ReceivedFrameRecord& frame : viewer.client.received_frames) {
    const ReceivedStreamRecord& stream = viewer.GetStream(frame);
    if (!stream.rendition) continue;
    findings.CheckFact(stream.height == kRungHeights.at(ToInteger(stream.rendition->rung)), frame.exit_time,
                       [&] {
                         return fmt::format("{}: rendition={} has height={}",
                                            viewer.call.DescribeViewer(viewer.client_index, frame.exit_time),
                                            stream.rendition->ToString(), stream.height);
                       });
  }
}

bool NeedsEncoder(const ViewerRecord& viewer, PlannedSource source, RunTime start, RunTime end) {
  if (source.IsComposite()) return true;
  const DataRate capacity =
      viewer.call.links.GetMinCapacity(viewer.client_index, LinkSide::kDownlink, start, end);
  return !FitsForwarded(GetSourceLayers(viewer.call.plan, source), capacity);
}

// A subscription that only an encoder can serve gets video or an explicit answer.
void CheckAnswered(const ViewerRecord& viewer, const DemandedSubscription& subscription,
                   PromiseFindings& findings) {
  const RunTime start = subscription.GetStart();
  if (!subscription.source || !NeedsEncoder(viewer, *subscription.source, start, subscription.GetEnd()))
    return;
  const std::vector<FrameGap> gaps = viewer.ListGaps(subscription);
  const auto unanswered = std::ranges::find_if(gaps, [&](const FrameGap& gap) {
    if (gap.GetDuration() <= kAnswerDeadline) return false;
    const RunTime deadline = gap.start + kAnswerDeadline;
    const auto is_answer = [](const SlotRecord* slot) {
      return slot->mode == "refuse" || slot->mode == "downgrade" || slot->mode == "pause";
    };
    return std::ranges::none_of(viewer.FindSlots(subscription.source, gap.start, deadline), is_answer) &&
           !viewer.IsPathImpaired(subscription.source, gap.start, deadline) &&
           !viewer.call.cluster.FindOutageEnd(gap.start, deadline);
  });
  const RunTime time = unanswered == gaps.end() ? start : unanswered->start + kAnswerDeadline;
  findings.CheckFact(unanswered == gaps.end(), time, [&] {
    return fmt::format("{}: no video for {:.1f} s, and no refusal or downgrade",
                       viewer.DescribeSubscription(subscription.source, time),
                       ToSeconds(unanswered->GetDuration()));
  });
}

// A refusal or downgrade states a cause, which must be true, and ends within the resume deadline of that
// cause.
void CheckDenialCauses(const ViewerRecord& viewer, const DemandedSubscription& subscription,
                       PromiseFindings& findings) {
  const ClusterTimeline& cluster = viewer.call.cluster;
  const std::optional<PlannedSource> source = subscription.source;
  for (RunTime end = subscription.GetStart() + kResumeDeadline; end < subscription.GetEnd(); end += 1s) {
    const RunTime start = end - kResumeDeadline;
    const SlotRecord* slot = viewer.FindSlot(source, end);
    const bool is_for_budget = IsDeniedForBudget(slot);
    if (!is_for_budget && (slot == nullptr || slot->reason != "control_plane_unavailable")) continue;
    const std::vector<const SlotRecord*> slots = viewer.FindSlots(source, start, end);
    const bool has_lasted =
        viewer.FindSlot(source, start) != nullptr &&
        std::ranges::all_of(slots, [&](const SlotRecord* other) { return other->reason == slot->reason; });
    if (!has_lasted || viewer.IsPathImpaired(std::nullopt, start, end)) continue;
    const bool has_cause =
        cluster.IsFailingOver(end, end) || cluster.FindOutageEnd(start, end) ||
        (is_for_budget && cluster.IsBudgetExhausted(GetSlotRequestClass(source), start, end));
    findings.CheckFact(has_cause, end, [&] {
      const ClusterTimeline::SlotUsage usage = cluster.GetSlotUsage(end);
      return fmt::format("{}: denied for 3 s with {} of {} slots in use, and no outage",
                         viewer.DescribeSubscription(source, end), usage.used_count, usage.total_count);
    });
  }
}

}  // namespace

void CheckBudget(const RunHistory& history, PromiseFindings& findings) {
  const size_t slot_limit = history.plan.workload.cluster.encoder_slots;
  for (const NodeSampleRecord& sample : history.node_samples) {
    findings.CheckFact(
        sample.slots_used <= slot_limit && sample.renditions.size() <= slot_limit, sample.time, [&] {
          return fmt::format("node {} has slots_used={} and {} renditions, with encoder_slots={}",
                             ToInteger(sample.node.id), sample.slots_used, sample.renditions.size(),
                             slot_limit);
        });
  }
}

void CheckBudget(const CallRecord& call, PromiseFindings& findings) {
  for (const auto& [id, output] : call.GetRenditionOutputs()) {
    if (id.first.IsComposite()) CheckFrameRate(call, id.first.rung, id.second, output, findings);
  }
}

void CheckBudget(const ViewerRecord& viewer, PromiseFindings& findings) {
  CheckResolutions(viewer, findings);
  for (const DemandedSubscription& subscription : viewer.subscriptions) {
    CheckAnswered(viewer, subscription, findings);
    CheckDenialCauses(viewer, subscription, findings);
  }
}

}  // namespace ronde::tools
