#pragma once

#include "base/counters.h"
#include "base/io/client_network.h"
#include "rtc/webrtc/dtls_context.h"
#include "tools/loadgen/cluster_driver.h"
#include "tools/loadgen/run_clock.h"

namespace ronde::tools {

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

}  // namespace ronde::tools
