#include "tools/simulator/hosted_clients.h"

namespace ronde::tools {

HostedClients::HostedClients(simulation::SimulatedHost& host, const ClusterEndpoints& endpoints,
                             MediaSample& sample, RunHistory& history, const ClientPartition& partition)
    : history_(history),
      clock_(host, sample.start_time),
      environment_{host, host, clock_, dtls_context_, counters_, endpoints, history.plan},
      media_clients_(host, host, counters_, sample.start_time, endpoints, history, partition) {
  for (const ClientIndex index : partition.ListClients(history.plan)) {
    if (history.clients[index].has_media || history.plan.clients[index].kind == ClientKind::kRoom) continue;
    sample.clients[index].host = &host;
    signalling_clients_.try_emplace(index, environment_, index, sample.clients[index],
                                    history.clients[index]);
  }
}

void HostedClients::StartMedia(ClientIndex client_index) {
  if (history_.plan.clients[client_index].leave_time <= clock_.GetNow()) return;
  if (history_.plan.clients[client_index].kind == ClientKind::kRoom)
    return media_clients_.RedialWithMedia(client_index);
  std::optional<ClientHandover> handover = signalling_clients_.at(client_index).HandOver();
  ClientHistory& client = history_.clients[client_index];
  client.has_media = true;
  client.connections.clear();
  media_clients_.AddClient(client_index, std::move(handover));
}

}  // namespace ronde::tools
