// What a fault may cost the calls that have no part where it is, and each side of a partition.

#include <algorithm>

#include "tools/checker/region_checks.h"
#include "tools/checker/thresholds.h"

namespace ronde::tools {
namespace {

// Retransmission repairs less than this in time, also on a round trip of 300 ms.
constexpr double kMinUnusableLossPercent = 5;
constexpr TimeDelta kMinUnusableJitter = 100ms;

RunTime GetEndTime(const NodeEventRecord& event) { return event.undo_time.value_or(kNeverTime); }

// Returns true if the event is on the route from the client's region to the call's home.
bool IsOnRouteToHome(const ClusterTimeline& cluster, const NodeEventRecord& event, int region_index) {
  const std::optional<int> home_cell = cluster.GetScope().FindHomeCell(event.apply_time);
  return home_cell && cluster.GetDefinition(event).AffectsRegionLink(
                          cluster.GetLayout().GetCell(*home_cell).region_index, region_index);
}

// Returns the first fault that is in effect in the interval, or was within the resume deadline before it.
const NodeEventRecord* FindFault(const RunHistory& history, RunTime start, RunTime end) {
  const auto event = std::ranges::find_if(history.node_events, [&](const NodeEventRecord& candidate) {
    return candidate.apply_time <= end && start <= GetEndTime(candidate) + kResumeDeadline;
  });
  return event == history.node_events.end() ? nullptr : &*event;
}

// Returns true if a fault of the call's own cells, or a partition that cuts the client off, can explain a
// failure in the interval.
bool HasOwnFault(const ClusterTimeline& cluster, int region_index, RunTime start, RunTime end) {
  start -= kAnswerDeadline;
  return cluster.HasFaultInRegions(start, end) || cluster.FindOutageEnd(start, end) ||
         std::ranges::any_of(cluster.GetEvents(), [&](const NodeEventRecord& event) {
           return event.apply_time <= end && start <= GetEndTime(event) &&
                  IsOnRouteToHome(cluster, event, region_index);
         });
}

// A connection lasts until its client leaves, and a join succeeds within the resume deadline.
void CheckConnections(const RunHistory& history, const ClusterTimeline& cluster, ClientIndex client_index,
                      PromiseFindings& findings) {
  const PlannedClient& planned = history.plan.clients[client_index];
  const std::vector<ConnectionRecord>& connections = history.clients[client_index].connections;
  const auto check_interval = [&](RunTime start, RunTime end, bool holds, auto describe) {
    const NodeEventRecord* fault = FindFault(history, start, end);
    if (fault == nullptr || HasOwnFault(cluster, planned.region_index, start, end)) return;
    findings.CheckFact(holds, end, [&] {
      return fmt::format("call={} client={} ({}) {}, during a {} that does not concern it",
                         history.plan.calls[planned.call_index].call_id, client_index, GetName(planned.kind),
                         describe(), GetName(cluster.GetDefinition(*fault).action));
    });
  };
  const auto is_in_own_region = [&](const ConnectionRecord& connection) {
    return cluster.GetLayout().GetRegionOfNode(connection.node_id) == planned.region_index;
  };
  // A return to the client's region ends with a handover, whatever other fault lasts at that time.
  const auto is_return = [&](const ConnectionRecord& connection) {
    return connection.end_reason == "switched" && !is_in_own_region(connection) &&
           std::ranges::any_of(connections, [&](const ConnectionRecord& next) {
             return next.joined_time && next.joined_time == connection.end_time &&
                    next.admitted_time.value_or(kNeverTime) <= *next.joined_time && is_in_own_region(next);
           });
  };
  for (const ConnectionRecord& connection : connections) {
    if (!connection.joined_time) continue;
    const RunTime end = std::min({connection.end_time.value_or(kNeverTime),
                                  connection.failure_time.value_or(kNeverTime), planned.leave_time});
    // A node that moves its clients for its load does so with or without the fault.
    const bool has_lasted = end >= planned.leave_time - kInFlightAllowance ||
                            connection.end_reason.starts_with("reconnect") || is_return(connection);
    check_interval(has_lasted ? *connection.joined_time : end, end, has_lasted, [&] {
      return fmt::format("lost its connection to node {} with {:?}", ToInteger(connection.node_id),
                         connection.end_reason);
    });
  }
  const RunTime deadline = planned.join_time + kResumeDeadline;
  const auto is_refused_for_load = [](const ConnectionRecord& connection) {
    return connection.is_refused_for_load && connection.error_message.find("overloaded") != std::string::npos;
  };
  if (connections.empty() || deadline >= planned.leave_time || connections.front().attempt_time >= deadline ||
      std::ranges::any_of(connections, is_refused_for_load))
    return;
  check_interval(planned.join_time, deadline,
                 FindFirstJoinTime(history.clients[client_index]).value_or(kNeverTime) <= deadline,
                 [] { return "did not join within 3 s"; });
}

class RegionFaultInspector {
 public:
  RegionFaultInspector(const ViewerRecord& viewer, RunFindings& findings)
      : viewer_(viewer), call_(viewer.call), cluster_(viewer.call.cluster), findings_(findings) {}

  void InspectViewer() {
    const bool is_split = std::ranges::any_of(
        cluster_.GetEvents(), [&](const NodeEventRecord& event) { return IsPartition(event); });
    PromiseFindings& continuity = is_split ? findings_.partition : findings_.isolation;
    if (!HasClientEvent(viewer_.client_index, RunTime{}, kNeverTime))
      CheckConnections(call_.history, cluster_, viewer_.client_index, continuity);
    for (const DemandedSubscription& subscription : viewer_.subscriptions) {
      if (!subscription.source) continue;
      const std::vector<FrameGap> gaps = viewer_.ListGaps(subscription);
      CheckNoFreeze(subscription, gaps, continuity);
      for (const NodeEventRecord& event : cluster_.GetEvents()) {
        if (IsPartition(event) && event.undo_time) CheckResumeAfterHealing(*subscription.source, gaps, event);
      }
    }
    for (const NodeEventRecord& event : cluster_.GetEvents()) {
      if (IsPartition(event) && IsCutOff(viewer_.client_index, event)) CheckFarSide(event);
    }
    for (const DeploymentOutage& outage : cluster_.GetOutages()) {
      if (outage.action != EventAction::kKillCell) CheckJoinWithoutDirectory(outage);
    }
  }

 private:
  bool IsPartition(const NodeEventRecord& event) const {
    return cluster_.GetDefinition(event).action == EventAction::kPartitionRegion && !event.node_ids.empty();
  }
  bool IsCutOff(ClientIndex client_index, const NodeEventRecord& partition) const {
    return IsOnRouteToHome(cluster_, partition, call_.GetRegion(client_index));
  }
  bool HasClientEvent(ClientIndex client_index, RunTime start, RunTime end) const {
    return !call_.FindClientEvents(client_index, start - kLinkRecoveryAllowance, end).empty();
  }
  // Returns true if the workload or the budget can keep `source` from the viewer in the interval.
  bool HasOtherCause(PlannedSource source, RunTime start, RunTime end) const {
    const auto is_denied = [](const SlotRecord* slot) {
      return IsDeniedForBudget(slot) || IsShedForLoad(slot);
    };
    const auto is_moderated = [&](const CallState& state) {
      return state.time <= end && !state.pending_moderations.empty();
    };
    return HasClientEvent(viewer_.client_index, start, end) ||
           (!source.IsComposite() && HasClientEvent(source.client_index, start, end)) ||
           std::ranges::any_of(viewer_.FindSlots(source, start, end), is_denied) ||
           std::any_of(FindCallState(call_.states, start), call_.states.end(), is_moderated);
  }
  // Returns true if a partition cuts off the source's sender, or every camera of a composite.
  bool IsSourceCutOff(PlannedSource source, RunTime start, RunTime end) const {
    const auto is_cut_off = [&](ClientIndex index) {
      return call_.links.IsImpaired(index, LinkSide::kUplink, start - kAnswerDeadline, end);
    };
    return source.IsComposite() ? std::ranges::all_of(FindCallState(call_.states, start)->cameras, is_cut_off)
                                : is_cut_off(source.client_index);
  }

  void CheckNoFreeze(const DemandedSubscription& subscription, const std::vector<FrameGap>& gaps,
                     PromiseFindings& findings) {
    const PlannedSource source = *subscription.source;
    const TimeDelta max_gap = kFreezeThreshold + GetFrameInterval(subscription.periods.front().frame_rate) +
                              (call_.IsStaticScreen(source) ? 1s : 0s);
    if (FindFault(call_.history, subscription.GetStart(), subscription.GetEnd()) == nullptr) return;
    const auto freeze = std::ranges::find_if(gaps, [&](const FrameGap& gap) {
      const TimeDelta allowance = !gap.previous_frame ? kResumeDeadline
                                  : gap.next_frame    ? 0us
                                                      : kInFlightAllowance;
      return gap.GetDuration() > max_gap + allowance &&
             FindFault(call_.history, gap.start, gap.end) != nullptr &&
             !HasOwnFault(cluster_, call_.GetRegion(viewer_.client_index), gap.start, gap.end) &&
             !IsSourceCutOff(source, gap.start, gap.end) && !HasOtherCause(source, gap.start, gap.end) &&
             // The join's own deadline covers the time before it.
             gap.start >= FindFirstJoinTime(viewer_.client).value_or(kNeverTime);
    });
    findings.CheckFact(
        freeze == gaps.end(), freeze == gaps.end() ? subscription.GetStart() : freeze->start, [&] {
          return fmt::format(
              "{}: no frame for {:.0f} ms, during a {} that does not concern it",
              viewer_.DescribeSubscription(source, freeze->start), ToMilliseconds(freeze->GetDuration()),
              GetName(cluster_.GetDefinition(*FindFault(call_.history, freeze->start, freeze->end)).action));
        });
  }

  // Returns true if no other fault of the call overlaps the interval.
  bool IsOnlyFault(const NodeEventRecord& partition, RunTime start, RunTime end) const {
    return std::ranges::none_of(cluster_.GetEvents(), [&](const NodeEventRecord& other) {
      return &other != &partition && other.apply_time <= end && start <= GetEndTime(other) + kAnswerDeadline;
    });
  }

  void CheckResumeAfterHealing(PlannedSource source, const std::vector<FrameGap>& gaps,
                               const NodeEventRecord& partition) {
    const RunTime healing_time = *partition.undo_time;
    const RunTime deadline = healing_time + kResumeDeadline;
    if (!IsCutOff(viewer_.client_index, partition) &&
        (source.IsComposite() || !IsCutOff(source.client_index, partition)))
      return;
    // Frames that waited in a queue can precede the wait for a keyframe.
    const auto gap = std::find_if(gaps.rbegin(), gaps.rend(), [&](const FrameGap& candidate) {
      return candidate.start <= healing_time + kInFlightAllowance && healing_time < candidate.end &&
             candidate.GetDuration() > kFreezeThreshold;
    });
    if (gap == gaps.rend() || (!gap->next_frame && gap->end <= deadline) ||
        !IsOnlyFault(partition, healing_time, deadline) || HasOtherCause(source, healing_time, deadline) ||
        cluster_.GetScope().admission_time >= partition.apply_time)
      return;
    const auto describe = [&] {
      return fmt::format("{}: {} {:.0f} ms after the healing",
                         viewer_.DescribeSubscription(source, std::min(gap->end, deadline)),
                         gap->next_frame ? "resumed" : "not resumed when it ended",
                         ToMilliseconds(gap->end - healing_time));
    };
    findings_.partition.CheckFact(gap->end <= deadline, healing_time, describe);
    findings_.partition_resume_latency.AddSample(gap->end - healing_time, healing_time, describe);
  }

  // Returns true if a node told the client in the interval that it cannot serve it.
  bool WasTold(RunTime start, RunTime end) const {
    const auto is_refusal = [&](const ConnectionRecord& connection) {
      const bool is_explicit = connection.error_time || connection.end_reason.starts_with("reconnect") ||
                               connection.end_reason.starts_with("status ") ||
                               connection.end_reason.starts_with("BYE");
      const RunTime time = connection.error_time.value_or(connection.end_time.value_or(kNeverTime));
      const auto is_in_interval = [&](RunTime other_time) {
        return start <= other_time && other_time <= end;
      };
      return (is_explicit && is_in_interval(time)) ||
             std::ranges::any_of(connection.interruption_times, is_in_interval);
    };
    const auto refuses_slot = [&](const SlotsMessageRecord& message) {
      return start <= message.time && message.time <= end &&
             std::ranges::count(message.slots, "refuse", &SlotRecord::mode) > 0;
    };
    return std::ranges::any_of(viewer_.client.connections, is_refusal) ||
           std::ranges::any_of(viewer_.client.slots_messages, refuses_slot);
  }

  void CheckJoinWithoutDirectory(const DeploymentOutage& outage) {
    const PlannedClient& planned = call_.plan.clients[viewer_.client_index];
    const RunTime deadline = planned.join_time + kResumeDeadline;
    if (planned.join_time < outage.start || deadline >= std::min(outage.end, planned.leave_time) ||
        cluster_.GetDeployment().HasFaultInRegions(planned.join_time - kResumeDeadline, deadline) ||
        HasClientEvent(viewer_.client_index, planned.join_time, deadline))
      return;
    findings_.partition.CheckFact(WasTold(planned.join_time, deadline), planned.join_time, [&] {
      return fmt::format("{} was neither admitted nor refused within 3 s, without the directory",
                         call_.DescribeViewer(viewer_.client_index, planned.join_time));
    });
  }

  void CheckFarSide(const NodeEventRecord& partition) {
    const PlannedClient& planned = call_.plan.clients[viewer_.client_index];
    const RunTime start = std::max(partition.apply_time, planned.join_time);
    const RunTime deadline = start + kResumeDeadline;
    const auto describe = [&](std::string_view problem) {
      return fmt::format("{} is cut off from the call's home, and {}",
                         call_.DescribeViewer(viewer_.client_index, start), problem);
    };
    for (const ConnectionRecord& connection : viewer_.client.connections) {
      const bool is_admitted_meanwhile =
          !connection.is_resume && connection.join_send_time > partition.apply_time &&
          connection.admitted_time.value_or(kNeverTime) < GetEndTime(partition);
      findings_.single_home.CheckFact(!is_admitted_meanwhile, connection.attempt_time,
                                      [&] { return describe("was admitted"); });
    }
    if (deadline >= std::min(GetEndTime(partition), planned.leave_time) ||
        !IsOnlyFault(partition, start, deadline) || HasClientEvent(viewer_.client_index, start, deadline))
      return;
    findings_.partition.CheckFact(WasTold(start, deadline), start,
                                  [&] { return describe("was not told so within 3 s"); });
  }

  const ViewerRecord& viewer_;
  const CallRecord& call_;
  const ClusterTimeline& cluster_;
  RunFindings& findings_;
};

}  // namespace

void AddRouteFaults(const RunPlan& plan, const PlannedCall& call, const ClusterTimeline& cluster,
                    LinkTimeline& links) {
  for (const NodeEventRecord& event : cluster.GetEvents()) {
    const WorkloadEvent& definition = cluster.GetDefinition(event);
    const bool is_partition = definition.action == EventAction::kPartitionRegion;
    if (!is_partition &&
        (definition.action != EventAction::kImpairRegionLink ||
         (definition.loss_percent < kMinUnusableLossPercent && definition.jitter < kMinUnusableJitter)))
      continue;
    for (const ClientIndex index : call.client_indexes) {
      const int region_index = plan.clients[index].region_index;
      const bool is_affected =
          IsOnRouteToHome(cluster, event, region_index) ||
          (!is_partition &&
           std::ranges::count(event.node_ids,
                              static_cast<NodeId>(cluster.GetLayout().GetRegionNodes(region_index).front())) >
               0);
      if (is_affected)
        links.AddRouteFault(index, event.apply_time, GetEndTime(event),
                            is_partition ? 0 : 1 - definition.loss_percent / 100);
    }
  }
}

void CheckRegionFaults(const ViewerRecord& viewer, RunFindings& findings) {
  if (viewer.call.cluster.GetLayout().CountCells() > 1 && !viewer.call.history.node_events.empty())
    RegionFaultInspector(viewer, findings).InspectViewer();
}

void CheckIsolationWithoutMedia(const RunHistory& history, const ClusterTimeline& deployment,
                                const CallScopeIndex& scopes, PromiseFindings& findings) {
  if (deployment.GetLayout().CountCells() == 1 || history.node_events.empty()) return;
  std::vector<bool> is_checked(history.plan.calls.size());
  for (const LateMediaRecord& record : history.simulation.late_media_calls)
    is_checked.at(record.call_index) = true;
  for (const uint32_t index : ListCallsNamedByEvents(history.plan)) is_checked[index] = true;
  for (size_t call_index = 0; call_index < is_checked.size(); ++call_index) {
    const PlannedCall& call = history.plan.calls[call_index];
    if (is_checked[call_index] || history.HasMedia(call)) continue;
    const ClusterTimeline cluster(deployment, scopes.CreateScope(call));
    for (const ClientIndex index : call.client_indexes) CheckConnections(history, cluster, index, findings);
  }
}

}  // namespace ronde::tools
