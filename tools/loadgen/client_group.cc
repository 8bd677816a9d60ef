#include "tools/loadgen/client_group.h"

#include <algorithm>

namespace ronde::tools {
namespace {

// Doubling these for the 8,000 rooms of one call would take gigabytes more.
void ReserveRoomHistory(RunHistory& history, ClientIndex client_index, RunTime now) {
  constexpr size_t kMaxTileCount = 9;
  const PlannedClient& plan = history.plan.clients[client_index];
  ClientHistory& client = history.clients[client_index];
  if (plan.kind != ClientKind::kRoom || !client.has_media || plan.leave_time <= now) return;
  const size_t frame_count =
      ((plan.leave_time - now) / 1s + 1) * GetClientProfile(plan.kind).camera_layers.back().frame_rate;
  client.received_frames.reserve(frame_count);
  client.tiles.reserve(frame_count *
                       std::min(history.plan.calls[plan.call_index].client_indexes.size(), kMaxTileCount));
}

}  // namespace

std::vector<ClientIndex> ClientPartition::ListClients(const RunPlan& plan) const {
  std::vector<ClientIndex> client_indexes;
  for (size_t index = group_index; index < plan.clients.size(); index += group_count) {
    if (plan.clients[index].region_index == region_index) client_indexes.push_back(index);
  }
  return client_indexes;
}

ClientGroup::ClientGroup(Scheduler& scheduler, ClientNetwork& network, Counters& counters,
                         Timestamp start_time, const ClusterEndpoints& endpoints, RunHistory& history,
                         const ClientPartition& partition)
    : history_(history),
      clock_(scheduler, start_time),
      environment_{scheduler, network, clock_, dtls_context_, counters, endpoints, history.plan} {
  for (const ClientIndex client_index : partition.ListClients(history.plan)) {
    if (!history.share.HasCall(history.plan.clients[client_index].call_index)) continue;
    // The simulator has browsers and phones of its own outside the media sample.
    if (history.mode == RunMode::kSimulate && !history.clients[client_index].has_media &&
        history.plan.clients[client_index].kind != ClientKind::kRoom)
      continue;
    AddClient(client_index);
  }
}

void ClientGroup::AddClient(ClientIndex client_index, std::optional<ClientHandover> handover) {
  Member& member = members_.emplace_back(client_index, std::move(handover));
  member.timer.emplace(environment_.scheduler, [this, &member] { AdvanceMember(member); })
      .StartAt(clock_.ToTimestamp(history_.plan.clients[client_index].join_time));
}

void ClientGroup::RedialWithMedia(ClientIndex client_index) {
  Member& member = *std::ranges::find(members_, client_index, &Member::client_index);
  ClientHistory& client = history_.clients[client_index];
  if (!member.client) {
    client.has_media = true;
    return;
  }
  if (clock_.GetNow() + 2 * kLeaveDuration >= history_.plan.clients[client_index].leave_time) return;
  if (client.connections.back().joined_time) member.handover = {client.connections.back().node_id};
  member.client->Leave();
  member.is_redialling = true;
  member.timer->StartAfter(kLeaveDuration);
}

void ClientGroup::AdvanceMember(Member& member) {
  if (std::exchange(member.is_redialling, false)) {
    member.client.reset();
    history_.clients[member.client_index] = {};
  }
  if (member.has_left) return member.client.reset();
  if (member.client) {
    member.client->Leave();
    member.has_left = true;
    return member.timer->StartAfter(kLeaveDuration);
  }
  ReserveRoomHistory(history_, member.client_index, clock_.GetNow());
  std::vector<const WorkloadEvent*> events;
  for (const PlannedEvent& event : history_.plan.events) {
    if (!IsModeration(event.definition.action) &&
        std::ranges::binary_search(event.client_indexes, member.client_index))
      events.push_back(&event.definition);
  }
  member.client = std::make_unique<SyntheticClient>(environment_, member.client_index, std::move(events),
                                                    history_.clients[member.client_index], member.handover);
  member.timer->StartAt(clock_.ToTimestamp(history_.plan.clients[member.client_index].GetDisconnectTime()));
}

}  // namespace ronde::tools
