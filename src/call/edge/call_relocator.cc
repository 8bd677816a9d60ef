#include "call/edge/call_relocator.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// After the first move, the node gives away its margin too for this long. Later moves would interrupt viewers
// whom the first ones have saved.
constexpr TimeDelta kFirstRoundDuration = 400ms;
constexpr double kMaxRemainingLoad = 0.7;
// The first estimate includes samples from before the slowdown. The next one does not, and no client has left
// yet.
constexpr TimeDelta kEstimateCorrectionTime = 200ms;
// The clients have left after the first time, and the backlog and its keyframes have ended after the second.
// Between the two, only this demand shows that the estimate was wrong.
constexpr TimeDelta kMinEstimateHoldTime = 900ms;
constexpr TimeDelta kMaxEstimateHoldTime = 3s;
constexpr double kMinContradictingDemand = 2;
constexpr TimeDelta kRequestTimeout = 800ms;
// From the first answer. In a failover, some candidates have failed and are not revoked yet. An answer that
// comes later still gets the groups that are left.
constexpr TimeDelta kAnswerWaitTime = 30ms;
// While no node has room.
constexpr TimeDelta kRequestInterval = 250ms;
// A move costs keyframes. So it must leave its target this far below the node's demand, and at most at the
// second load.
constexpr double kMinLoadGain = 0.25;
constexpr double kMaxTargetLoad = 0.93;
// The loads that are published in a failover are up to this much too high.
constexpr double kMaxPublishedLoadError = 0.3;
// Besides the groups' standbys. They are drawn, so that the nodes of a large cluster do not all ask the same.
constexpr size_t kDrawnCandidateCount = 8;
// Each candidate is asked for this multiple of its share, since a second request would cross the queue again.
constexpr double kOverbookingFactor = 2.5;
// A switch to an open standby connection needs no handshakes. So a standby is preferred while it has this
// share of the most room that any candidate has.
constexpr double kMinStandbyRoomShare = 0.4;

}  // namespace

CallRelocator::CallRelocator(const EdgeContext& context, OverloadControl& overload,
                             StandbyGroups& standby_groups, Connections& connections)
    : context_(context),
      overload_(overload),
      standby_groups_(standby_groups),
      connections_(connections),
      request_handler_(context.messenger.RegisterRequestHandler<ReserveResumesRequest>(
          [this](const MessageSender&, const ReserveResumesRequest& request, const auto& responder) {
            const Membership& membership = context_.membership;
            const bool is_available =
                membership.HasLease() && !membership.IsUnschedulable(membership.GetSelf().identity.id);
            responder(is_available
                          ? overload_.ReserveWeight(request.reservation_id, request.weight, request.max_load)
                          : 0.0);
          })),
      reduction_handler_(context.messenger.RegisterHandler<ReduceReservationMessage>(
          [this](const MessageSender&, const ReduceReservationMessage& message) {
            overload_.ReduceReservation(message.reservation_id, message.used_weight);
          })) {}

void CallRelocator::RelocateClients(const Excess& excess) {
  const Timestamp now = context_.scheduler.GetNow();
  if (move_time_ && now - *move_time_ >= (excess.demand > kMinContradictingDemand ? kMinEstimateHoldTime
                                                                                  : kMaxEstimateHoldTime))
    move_time_.reset();
  if (!move_time_ || (now - *move_time_ < kEstimateCorrectionTime && excess.demand > excess_.demand))
    excess_ = excess;
  if (answer_timer_.IsRunning() || (now < next_request_time_ && !move_time_)) return;
  const std::vector<Group> groups = SelectGroups(GetMaxWeight());
  if (groups.empty()) return;
  next_request_time_ = now + kRequestInterval;
  const double max_load = std::min(excess_.demand - kMinLoadGain, kMaxTargetLoad);
  for (const auto& [node_id, weight] : SelectCandidates(groups, max_load))
    RequestReservation(node_id, weight, max_load);
}

double CallRelocator::GetMaxWeight() const {
  return !move_time_ || context_.scheduler.GetNow() - *move_time_ < kFirstRoundDuration
             ? excess_.max_client_weight
             : kMaxRemainingLoad * excess_.saturating_weight;
}

std::vector<CallRelocator::Group> CallRelocator::SelectGroups(double max_weight) const {
  double missing_weight = overload_.GetClientWeight() - max_weight;
  std::map<std::string, Group> groups_by_key;
  for (auto& [connection_id, connection] : connections_) {
    if (connection.IsRelocating()) missing_weight -= connection.GetWeight();
    if (!connection.CanRelocate()) continue;
    Group& group = groups_by_key[connection.GetStandbyGroup()];
    group.connections.push_back(&connection);
    group.weight += connection.GetWeight();
  }
  std::vector<Group> groups;
  for (auto& [key, group] : groups_by_key) {
    if (const std::vector<NodeId>& standbys = standby_groups_.ListStandbys(key); !standbys.empty())
      group.standby = standbys.front();
    groups.push_back(std::move(group));
  }
  // This interrupts the fewest clients, and keeps the phones, which take longest to resume.
  std::ranges::stable_sort(groups, std::greater(), [](const Group& group) {
    return group.weight / static_cast<double>(group.connections.size());
  });
  size_t count = 0;
  while (count < groups.size() && missing_weight > 0) missing_weight -= groups[count++].weight;
  groups.resize(count);
  return groups;
}

std::map<NodeId, double> CallRelocator::SelectCandidates(std::span<const Group> groups,
                                                         double max_load) const {
  const Membership& membership = context_.membership;
  const auto is_candidate = [&](NodeId node_id) {
    return node_id != membership.GetSelf().identity.id && !awaited_nodes_.contains(node_id) &&
           membership.GetLoad(node_id).GetShare() < max_load + kMaxPublishedLoadError;
  };
  std::map<NodeId, double> weights;
  double total_weight = 0;
  double max_group_weight = 0;
  for (const Group& group : groups) {
    total_weight += group.weight;
    max_group_weight = std::max(max_group_weight, group.weight);
    if (group.standby && is_candidate(*group.standby)) weights[*group.standby] += group.weight;
  }
  const std::vector<NodeRecord>& nodes = membership.GetSchedulableNodes();
  const size_t first_index = context_.scheduler.GenerateRandom() % nodes.size();
  for (size_t offset = 0, count = 0; offset < nodes.size() && count < kDrawnCandidateCount; ++offset) {
    const NodeId node_id = nodes[(first_index + offset) % nodes.size()].identity.id;
    if (is_candidate(node_id) && weights.try_emplace(node_id).second) ++count;
  }
  for (auto& [node_id, weight] : weights) {
    const double share = total_weight / static_cast<double>(weights.size());
    weight = std::min(std::max({weight, kOverbookingFactor * share, max_group_weight}), total_weight);
  }
  return weights;
}

void CallRelocator::RequestReservation(NodeId node_id, double weight, double max_load) {
  const uint64_t id = context_.scheduler.GenerateRandom();
  awaited_nodes_.insert(node_id);
  context_.messenger.Call(node_id, ReserveResumesRequest{id, weight, max_load}, kRequestTimeout,
                          guard_.Bind([this, node_id, id, weight](const Result<double>& spare_weight) {
                            awaited_nodes_.erase(node_id);
                            if (spare_weight && *spare_weight > 0)
                              reservations_[node_id] = {id, std::min(weight, *spare_weight), *spare_weight};
                            answer_timer_.StartNoLaterThan(context_.scheduler.GetNow() +
                                                           (awaited_nodes_.empty() ? 0us : kAnswerWaitTime));
                          }));
}

void CallRelocator::AssignGroups() {
  if (reservations_.empty()) return;
  for (const Group& group : SelectGroups(GetMaxWeight())) AssignGroup(group);
  // A split call costs both nodes more, so it is only better than a frozen one.
  for (const Group& group : SelectGroups(excess_.saturating_weight)) {
    if (AssignGroup(group)) continue;
    for (ClientConnection* connection : group.connections)
      AssignGroup({group.standby, {connection}, connection->GetWeight()});
  }
  for (const auto& [node_id, reservation] : std::exchange(reservations_, {})) {
    context_.messenger.Send(node_id, ReduceReservationMessage{reservation.id, reservation.used_weight});
    if (reservation.used_weight > 0) {
      spdlog::warn("event=clients_relocated target_node_id={} weight={:.1f} demand={:.2f} is_urgent={}",
                   ToInteger(node_id), reservation.used_weight, excess_.demand, excess_.is_urgent);
    }
  }
}

bool CallRelocator::AssignGroup(const Group& group) {
  const auto get_score = [&](const std::pair<const NodeId, Reservation>& entry) {
    const auto& [node_id, reservation] = entry;
    // The sums of equal weights differ by their rounding.
    if (reservation.used_weight + group.weight > reservation.weight + 1e-6 ||
        context_.membership.FindNode(node_id) == nullptr)
      return 0.0;
    return (reservation.spare_weight - reservation.used_weight) /
           (node_id == group.standby ? kMinStandbyRoomShare : 1);
  };
  const auto target = std::ranges::max_element(reservations_, {}, get_score);
  if (get_score(*target) <= 0) return false;
  target->second.used_weight += group.weight;
  for (ClientConnection* connection : group.connections) {
    connection->Relocate(*context_.membership.FindNode(target->first), /*is_urgent=*/excess_.is_urgent);
    context_.counters.Increment("edge_relocated_clients");
  }
  if (!move_time_) move_time_ = context_.scheduler.GetNow();
  return true;
}

}  // namespace ronde
