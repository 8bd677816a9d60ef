#include "tools/bench/client_thread.h"

#include <pthread.h>

#include "platform/system_client_network.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kProbeInterval = 10ms;

}  // namespace

void GeneratorLoad::Add(const GeneratorLoad& other) {
  probe_count += other.probe_count;
  late_probe_count += other.late_probe_count;
  max_lateness = std::max(max_lateness, other.max_lateness);
  dropped_datagram_count += other.dropped_datagram_count;
}

ClientThread::ClientThread(Timestamp start_time, const SocketAddress& local_address,
                           const ClusterEndpoints& endpoints, RunHistory& history,
                           const ClientPartition& partition, const RegionNetwork* regions)
    : thread_([=, this, &endpoints, &history] {
        if (regions != nullptr) regions->EnterRegion(partition.region_index);
        RunClients(
            start_time,
            regions != nullptr ? RegionNetwork::GetRegionAddress(partition.region_index) : local_address,
            endpoints, history, partition);
      }) {}

GeneratorLoad ClientThread::Stop() {
  loop_.Stop();
  thread_.join();
  return load_;
}

void ClientThread::RunClients(Timestamp start_time, const SocketAddress& local_address,
                              const ClusterEndpoints& endpoints, RunHistory& history,
                              const ClientPartition& partition) {
  pthread_setname_np(pthread_self(), "clients");
  Counters counters;
  const std::unique_ptr<ClientNetwork> network = CreateClientNetwork(loop_, counters, local_address);
  const ClientGroup group(loop_, *network, counters, start_time, endpoints, history, partition);

  // No probe is skipped, so a stall counts in proportion to its length.
  const Workload& workload = history.plan.workload;
  Timestamp probe_time = start_time + workload.warmup;
  Timer probe_timer(loop_, [&] {
    const TimeDelta lateness = ReadMonotonicClock() - probe_time;
    load_.Add({1, lateness > GeneratorLoad::kMaxLateness ? 1 : 0, lateness});
    probe_time += kProbeInterval;
    if (probe_time < start_time + workload.duration) probe_timer.StartAt(probe_time);
  });
  probe_timer.StartAt(probe_time);
  loop_.Run();
  load_.dropped_datagram_count = counters.GetCounter("udp_receive_overflows");
}

}  // namespace ronde::tools
