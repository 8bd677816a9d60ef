#pragma once

#include <thread>

#include "platform/event_loop.h"
#include "tools/bench/region_network.h"
#include "tools/history/run_history.h"
#include "tools/loadgen/client_group.h"
#include "tools/loadgen/cluster_driver.h"

namespace ronde::tools {

// How well client threads kept up, from the end of the warmup to the end of the run.
struct GeneratorLoad {
  // A timer that runs later than this shows in the delay figures.
  static constexpr TimeDelta kMaxLateness = 10ms;

  // True if over 1% of the probes were late, or if the kernel dropped a datagram for a client.
  bool IsSaturated() const { return late_probe_count * 100 > probe_count || dropped_datagram_count > 0; }
  void Add(const GeneratorLoad& other);

  int64_t probe_count = 0;
  int64_t late_probe_count = 0;
  TimeDelta max_lateness{};
  uint64_t dropped_datagram_count = 0;  // Over the whole run.
};

// Runs one ClientGroup on a thread of its own.
class ClientThread {
 public:
  // See ClientGroup. The references must outlive this object, like `regions`, which is null with one region.
  ClientThread(Timestamp start_time, const SocketAddress& local_address, const ClusterEndpoints& endpoints,
               RunHistory& history, const ClientPartition& partition, const RegionNetwork* regions);

  // Ends the thread. Must be called once, before destruction.
  GeneratorLoad Stop();

 private:
  void RunClients(Timestamp start_time, const SocketAddress& local_address, const ClusterEndpoints& endpoints,
                  RunHistory& history, const ClientPartition& partition);

  EventLoop loop_;
  GeneratorLoad load_;
  std::thread thread_;
};

}  // namespace ronde::tools
