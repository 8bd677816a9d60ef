#include "tools/loadgen/client_group.h"

#include <algorithm>

namespace ronde::tools {

ClientGroup::ClientGroup(Scheduler& scheduler, ClientNetwork& network, Counters& counters,
                         Timestamp start_time, const ClusterEndpoints& endpoints, RunHistory& history,
                         size_t group_index, size_t group_count)
    : history_(history),
      clock_(scheduler, start_time),
      environment_{scheduler, network, clock_, dtls_context_, counters, endpoints, history.plan} {
  for (size_t client_index = group_index; client_index < history.plan.clients.size();
       client_index += group_count) {
    if (!history.share.HasCall(history.plan.clients[client_index].call_index)) continue;
    // The simulator has clients of its own outside the media sample.
    if (history.mode == RunMode::kSimulate && !history.clients[client_index].has_media) continue;
    AddClient(static_cast<ClientIndex>(client_index));
  }
}

void ClientGroup::AddClient(ClientIndex client_index, std::optional<ClientHandover> handover) {
  Member& member = members_.emplace_back(client_index, std::move(handover));
  member.timer.emplace(environment_.scheduler, [this, &member] { AdvanceMember(member); })
      .StartAt(clock_.ToTimestamp(history_.plan.clients[client_index].join_time));
}

void ClientGroup::AdvanceMember(Member& member) {
  if (member.has_left) return member.client.reset();
  if (member.client) {
    member.client->Leave();
    member.has_left = true;
    return member.timer->StartAfter(kLeaveDuration);
  }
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
