#pragma once

#include <map>

#include "tools/loadgen/client_group.h"
#include "tools/simulator/signalling_client.h"

namespace ronde::tools {

// The clients, with and without media, that run on one host.
class HostedClients {
 public:
  // The references must outlive this object.
  HostedClients(simulation::SimulatedHost& host, const ClusterEndpoints& endpoints, MediaSample& sample,
                RunHistory& history, const ClientPartition& partition);

  // Replaces a client without media by one with media, which continues on the same node.
  void StartMedia(ClientIndex client_index);

 private:
  RunHistory& history_;
  Counters counters_;
  const RunClock clock_;
  const DtlsContext dtls_context_;
  const ClientEnvironment environment_;
  ClientGroup media_clients_;
  std::map<ClientIndex, SignallingClient> signalling_clients_;
};

}  // namespace ronde::tools
