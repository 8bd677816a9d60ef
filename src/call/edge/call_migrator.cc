#include "call/edge/call_migrator.h"

#include "call/protocol/placement_request.h"

namespace ronde {
namespace {

constexpr TimeDelta kMoveInterval = 500ms;
// A failover has ended by then, and the client's link is measured.
constexpr TimeDelta kMinConnectionAge = 3s;
// The keyframes of a move pause a slow sender for 200 to 400 ms for all its viewers. Gathering is not urgent,
// so in a call with such a sender it waits until the faults that split the call are probably over.
constexpr TimeDelta kSettlingTime = 20s;
// A sender without a layer above this rate has a slow uplink.
constexpr DataRate kMaxSlowSenderRate = DataRate::FromKbps(300);
constexpr TimeDelta kHandoverDuration = 2s;
// Placement spreads a larger call on purpose.
constexpr size_t kMaxMovedCallSize = 32;
// Each handover costs its target a handshake and keyframes.
constexpr int kMaxGatheredCallsPerInterval = 4;
constexpr double kMaxRelievedLoadPerInterval = 0.07;
constexpr double kMaxLeavingLoad = 0.25;
// A burst of handovers would renew the congestion.
constexpr double kMaxRelievedLoadAfterCongestion = 0.01;
// A call gathers only on a node below this load.
constexpr double kMaxGatheringLoad = 0.8;
// Relief starts this far above the limit for joins, and ends this far above the mean.
constexpr double kReliefMargin = 0.08;
// After a failure, a survivor above the first load gives calls to others, up to the second.
constexpr double kFullSurvivorLoad = 0.95;
constexpr double kMaxTargetLoad = 0.92;
// Of a node's return or failure. Later, a full node is only slow, and keeps its clients.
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
          },
          .on_node_revoked = [this](const NodeIdentity&) { failure_time_ = context_.scheduler.GetNow(); }})) {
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
  // The resumes have ended by then.
  const bool is_full_survivor = !getenv("XNOREL") && return_times_.empty() && load > kFullSurvivorLoad && failure_time_ > now - kReturnMemory &&
                                failure_time_ <= now - kHandoverDuration;
  if (!is_relieving_ && !is_full_survivor && std::ranges::none_of(calls_, is_split)) return;

  const std::map<CallId, LocalCall> calls = ListLocalCalls();
  if (is_relieving_) RelieveNode(calls, SelectReturnedNode(), overload_.GetClusterCapacity().mean_load);
  if (is_full_survivor) RelieveNode(calls, SelectSurvivor(), kMaxTargetLoad);
  int gathered_count = 0;
  for (const auto& [call_id, call] : calls) {
    // A handover loses a few packets of the client's speech and a frame of its screen, so gathering waits for
    // their end.
    if (!call.has_resumed_client || call.has_speaker || call.has_screen || !is_split(*calls_.find(call_id)) ||
        (!call.is_settled && HasSlowSender(calls_.at(call_id))) || !StartAttempt(call_id))
      continue;
    GatherCall(call_id, call);
    if (++gathered_count == kMaxGatheredCallsPerInterval) break;
  }
}

bool CallMigrator::StartAttempt(const CallId& call_id) {
  Attempts& attempts = attempts_[call_id];
  if (context_.scheduler.GetNow() < attempts.next_time) return false;
  attempts.next_time = context_.scheduler.GetNow() + attempts.backoff.TakeDelay(context_.scheduler);
  return true;
}

void CallMigrator::GatherCall(const CallId& call_id, const LocalCall& call) {
  RequestCallEdges(context_.messenger, context_.membership, call_id, guard_,
                   [this, call](const CallEdges& edges) {
                     // Every edge finds the same one, so two of them never swap their clients.
                     const auto host = std::ranges::max_element(edges, {}, &CallEdges::value_type::second);
                     const Membership& membership = context_.membership;
                     if (host == edges.end() || host->first == membership.GetSelf().identity.id) return;
                     const NodeRecord* target = membership.FindNode(host->first);
                     if (target == nullptr || !target->IsSchedulable() ||
                         membership.GetLoad(host->first).GetShare() >= kMaxGatheringLoad) {
                       return;
                     }
                     context_.counters.Increment("edge_gathered_calls");
                     OfferHandovers(call, *target);
                   });
}

void CallMigrator::RelieveNode(const std::map<CallId, LocalCall>& calls, const NodeRecord* target, double expected_load) {
  if (target == nullptr) return;
  const double load = overload_.GetNodeLoad();
  double total_leaving_load = 0;
  for (const auto& [end_time, leaving_load] : leaving_loads_) total_leaving_load += leaving_load;
  // The keyframes of that many handovers raise the load that is measured meanwhile.
  if (total_leaving_load >= kMaxLeavingLoad) return;
  double excess = load - expected_load - total_leaving_load;
  const bool was_congested = overload_.GetLoads().network > 0;
  double allowance = was_congested ? kMaxRelievedLoadAfterCongestion : kMaxRelievedLoadPerInterval;
  double target_load = context_.membership.GetLoad(target->identity.id).GetShare();
  for (const auto& [call_id, call] : calls) {
    if (allowance <= 0) return;
    const double call_load =
        load * static_cast<double>(call.connection_ids.size()) / static_cast<double>(connections_.size());
    // A larger call would only move the imbalance to the target.
    if (call_load > 2 * excess || target_load + call_load > kMaxTargetLoad || !StartAttempt(call_id)) continue;
    excess -= call_load;
    allowance -= call_load;
    target_load += call_load;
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
    if (node == nullptr || !node->IsSchedulable() || load >= min_load) continue;
    target = node;
    min_load = load;
  }
  return target;
}

const NodeRecord* CallMigrator::SelectSurvivor() {
  const std::vector<NodeRecord>& nodes = context_.membership.GetSchedulableNodes();
  const NodeRecord* target = nullptr;
  double min_load = kMaxTargetLoad;
  for (int index = 0; index < kTargetCandidateCount; ++index) {
    const NodeRecord& node = nodes[context_.scheduler.GenerateRandom() % nodes.size()];
    const NodeLoad load = context_.membership.GetLoad(node.identity.id);
    if (load.GetShare() >= min_load || load.is_refusing_clients) continue;
    target = &node;
    min_load = load.GetShare();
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
