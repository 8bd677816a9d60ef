#pragma once

#include <map>
#include <mutex>

#include "testing/simulated_io/simulated_world.h"
#include "tools/history/run_history.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// Records which RTP packets of clients have crossed a link between regions, which can lose any of them.
class DistantPacketRecorder {
 public:
  // The references must outlive this object. Its destruction fills `distant_rtp_timestamps` of `history`.
  DistantPacketRecorder(simulation::SimulatedWorld& world, SimulatedCluster& cluster,
                        SimulationHistory& history);
  DistantPacketRecorder(const DistantPacketRecorder&) = delete;
  DistantPacketRecorder& operator=(const DistantPacketRecorder&) = delete;
  ~DistantPacketRecorder();

  // Call it before the world runs.
  void AddClientHost(const simulation::SimulatedHost& host, int region_index);

 private:
  void RecordDatagram(const SocketAddress& source, const SocketAddress& destination, ByteView datagram);

  simulation::SimulatedWorld& world_;
  SimulationHistory& history_;
  std::map<const simulation::SimulatedHost*, int> node_regions_;
  std::map<const simulation::SimulatedHost*, int> client_regions_;
  std::mutex mutex_;  // Datagrams arrive on the threads of their nodes.
  std::vector<uint32_t> rtp_timestamps_;
};

}  // namespace ronde::tools
