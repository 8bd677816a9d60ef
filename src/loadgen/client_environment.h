#pragma once

#include "base/counters.h"
#include "io/client_network.h"
#include "loadgen/cluster_driver.h"
#include "loadgen/run_clock.h"
#include "webrtc/dtls_context.h"

namespace ronde {

// What the clients of one thread share. Everything in it outlives them.
struct ClientEnvironment {
  Scheduler& scheduler;
  ClientNetwork& network;
  const RunClock& clock;
  const DtlsContext& dtls_context;
  Counters& counters;
  const ClusterEndpoints& endpoints;
  const RunPlan& plan;
};

}  // namespace ronde
