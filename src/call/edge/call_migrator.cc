#include "call/edge/call_migrator.h"

#include "call/protocol/placement_request.h"

namespace ronde {
namespace {

constexpr TimeDelta kMoveInterval = 500ms;
// A failover has ended by then, and the client's link is measured.
constexpr TimeDelta kMinConnectionAge = 3s;
// The keyframes of a move pause a slow sender for 200 to 400 ms for all its viewers. Consolidation is not
// urgent, so in a call with such a sender it waits until the faults that split the call are probably over.
constexpr TimeDelta kSettlingTime = 20s;
// A sender without a layer above this rate has a slow uplink.
constexpr DataRate kMaxSlowSenderRate = DataRate::FromKbps(300);
constexpr TimeDelta kHandoverDuration = 2s;
// Placement spreads a larger call on purpose.
constexpr size_t kMaxMovedCallSize = 32;
// Each handover costs its target a handshake and keyframes.
constexpr int kMaxConsolidatedCallsPerInterval = 4;
constexpr double kMaxRelievedLoadPerInterval = 0.07;
constexpr double kMaxLeavingLoad = 0.25;
// A burst of handovers would renew the congestion.
constexpr double kMaxRelievedLoadAfterCongestion = 0.01;
// A call consolidates only on a node below this load.
constexpr double kMaxConsolidationLoad = 0.8;
// Relief starts this far above the limit for joins, and ends this far above the mean.
constexpr double kReliefMargin = 0.08;
constexpr TimeDelta kReturnMemory = 60s;
constexpr int kTargetCandidateCount = 4;

bool HasSlowSender(const EdgeCall& call) {
  return std::ranges::any_of(call.GetMedia().sources, [](const VideoSource& source) {
    return std::ranges::none_of(source.layers, [](const SimulcastLayer& layer) {
      return layer.is_available && layer.format.bitrate > kMaxSlowSenderRate;
    });
  });
}

}  // namespace

CallMigrator::CallMigrator(const EdgeContext& context, const OverloadControl& overload,
                           const std::map<CallId, EdgeCall>& calls, Connections& connections)
    : context_(context),
      overload_(overload),
      calls_(calls),
      connections_(connections),
      timer_(context.scheduler, [this] { MoveCalls(); }),
      membership_observer_(context.membership.AddObserver(
          {.on_node_added = [this, start_time = context.scheduler.GetNow()](const NodeRecord& node) {
            const Timestamp now = context_.scheduler.GetNow();
            // The nodes of a new cluster start together.
            if (now - start_time >= kMinConnectionAge) return_times_[node.identity.id] = now;
          }})) {
  if (context.placement == PlacementStrategy::kTogether) timer_.StartPeriodic(kMoveInterval);
}

std::map<CallId, CallMigrator::LocalCall> CallMigrator::ListLocalCalls() const {
  std::map<CallId, LocalCall> calls;
  for (const auto& [connection_id, connection] : connections_) {
    const Admission* admission = connection.FindAdmission();
    if (admission == nullptr) continue;
    LocalCall& call = calls[admission->call_id];
    call.connection_ids.push_back(connection_id);
    call.has_resumed_client |= admission->participant.generation > 1;
    call.is_movable &= connection.CanMoveWithoutPause(kMinConnectionAge);
    call.is_settled &= connection.CanMoveWithoutPause(kSettlingTime);
    const auto edge_call = calls_.find(admission->call_id);
    if (edge_call == calls_.end()) continue;
    const ParticipantId participant_id = admission->participant.id;
    call.has_speaker |= edge_call->second.GetState().active_speaker == participant_id;
    call.has_screen |=
        std::ranges::count(edge_call->second.GetMedia().sources,
                           SourceId{participant_id, SourceKind::kScreen}, &VideoSource::id) > 0;
  }
  // A room system cannot be handed over.
  std::erase_if(calls, [this](const auto& entry) {
    const auto call = calls_.find(entry.first);
    return !entry.second.is_movable || call == calls_.end() ||
           call->second.CountMembers() != entry.second.connection_ids.size() ||
           call->second.GetState().participant_count > kMaxMovedCallSize;
  });
  return calls;
}

void CallMigrator::MoveCalls() {
  const Timestamp now = context_.scheduler.GetNow();
  const Membership& membership = context_.membership;
  std::erase_if(attempts_, [this](const auto& entry) { return !calls_.contains(entry.first); });
  std::erase_if(return_times_, [&](const auto& entry) { return entry.second < now - kReturnMemory; });
  leaving_loads_.erase(leaving_loads_.begin(), leaving_loads_.upper_bound(now));
  if (!membership.HasLease() || membership.IsUnschedulable(membership.GetSelf().identity.id)) return;
  // A handover costs more packets than it saves for many seconds.
  if (context_.messenger.GetCongestionDelay() > 0us) return;

  const double load = overload_.GetNodeLoad();
  is_relieving_ =
      !return_times_.empty() &&
      (is_relieving_ ||
       load > overload_.GetClusterCapacity().GetAdmissionLimit(ClientPriority::kJoin) + kReliefMargin) &&
      load > overload_.GetClusterCapacity().mean_load + kReliefMargin;
  const auto is_split = [](const auto& entry) {
    return entry.second.GetState().participant_count > entry.second.CountMembers();
  };
  if (!is_relieving_ && std::ranges::none_of(calls_, is_split)) return;

  const std::map<CallId, LocalCall> calls = ListLocalCalls();
  if (is_relieving_) RelieveNode(calls);
  // The rest of its call may be on the node that it has left, which may be slow still or again.
  const auto was_relocated = [this](uint64_t connection_id) {
    const Admission* admission = connections_.at(connection_id).FindAdmission();
    return admission != nullptr && admission->relocation_time.has_value();
  };
  int consolidated_count = 0;
  for (const auto& [call_id, call] : calls) {
    // A handover loses a few packets of the client's speech and a frame of its screen, so consolidation waits
    // for their end.
    if (!call.has_resumed_client || std::ranges::any_of(call.connection_ids, was_relocated) ||
        call.has_speaker || call.has_screen || !is_split(*calls_.find(call_id)) ||
        (!call.is_settled && HasSlowSender(calls_.at(call_id))) || !StartAttempt(call_id))
      continue;
    ConsolidateCall(call_id, call);
    if (++consolidated_count == kMaxConsolidatedCallsPerInterval) break;
  }
}

bool CallMigrator::StartAttempt(const CallId& call_id) {
  Attempts& attempts = attempts_[call_id];
  if (context_.scheduler.GetNow() < attempts.next_time) return false;
  attempts.next_time = context_.scheduler.GetNow() + attempts.backoff.TakeDelay(context_.scheduler);
  return true;
}

void CallMigrator::ConsolidateCall(const CallId& call_id, const LocalCall& call) {
  RequestCallEdges(context_.messenger, context_.membership, call_id, guard_,
                   [this, call](const CallEdges& edges) {
                     // Every edge finds the same one, so two of them never swap their clients.
                     const auto host = std::ranges::max_element(edges, {}, &CallEdges::value_type::second);
                     const Membership& membership = context_.membership;
                     if (host == edges.end() || host->first == membership.GetSelf().identity.id) return;
                     const NodeRecord* target = membership.FindNode(host->first);
                     if (target == nullptr || !target->IsSchedulable() ||
                         membership.GetLoad(host->first).is_refusing_clients ||
                         membership.GetLoad(host->first).GetShare() >= kMaxConsolidationLoad) {
                       return;
                     }
                     context_.counters.Increment("edge_gathered_calls");
                     OfferHandovers(call, *target);
                   });
}

void CallMigrator::RelieveNode(const std::map<CallId, LocalCall>& calls) {
  const double load = overload_.GetNodeLoad();
  double excess = load - overload_.GetClusterCapacity().mean_load;
  double total_leaving_load = 0;
  for (const auto& [end_time, leaving_load] : leaving_loads_) total_leaving_load += leaving_load;
  // The keyframes of that many handovers distort the loads that are measured meanwhile.
  if (total_leaving_load >= kMaxLeavingLoad) return;
  excess -= total_leaving_load;
  const bool was_congested = overload_.GetLoads().network > 0;
  excess = std::min(excess, was_congested ? kMaxRelievedLoadAfterCongestion : kMaxRelievedLoadPerInterval);
  const NodeRecord* target = SelectReturnedNode();
  const auto client_count =
      std::ranges::count_if(connections_, [](const auto& entry) { return !entry.second.IsStandby(); });
  for (const auto& [call_id, call] : calls) {
    if (target == nullptr || excess <= 0) return;
    const double call_load =
        load * static_cast<double>(call.connection_ids.size()) / static_cast<double>(client_count);
    // The move must not leave the target busier than this node.
    const double target_load = context_.membership.GetLoad(target->identity.id).GetShare();
    if (target_load + call_load > load - call_load + kReliefMargin || !StartAttempt(call_id)) continue;
    excess -= call_load;
    leaving_loads_.emplace(context_.scheduler.GetNow() + kHandoverDuration, call_load);
    context_.counters.Increment("edge_relieved_calls");
    OfferHandovers(call, *target);
  }
}

// Only a few nodes are compared, so that the nodes of a large cluster do not all choose the same.
const NodeRecord* CallMigrator::SelectReturnedNode() {
  const NodeRecord* target = nullptr;
  double min_load = overload_.GetClusterCapacity().mean_load - kReliefMargin;
  for (int index = 0; index < kTargetCandidateCount; ++index) {
    const auto offset = static_cast<ptrdiff_t>(context_.scheduler.GenerateRandom() % return_times_.size());
    const NodeId node_id = std::next(return_times_.begin(), offset)->first;
    const NodeRecord* node = context_.membership.FindNode(node_id);
    const double load = context_.membership.GetLoad(node_id).GetShare();
    if (node == nullptr || !node->IsSchedulable() || load >= min_load ||
        context_.membership.GetLoad(node_id).is_refusing_clients)
      continue;
    target = node;
    min_load = load;
  }
  return target;
}

void CallMigrator::OfferHandovers(const LocalCall& call, const NodeRecord& target) {
  for (const uint64_t connection_id : call.connection_ids) {
    const auto connection = connections_.find(connection_id);
    if (connection != connections_.end() && !connection->second.IsClosing())
      connection->second.OfferHandover(target, "rebalancing");
  }
}

}  // namespace ronde
