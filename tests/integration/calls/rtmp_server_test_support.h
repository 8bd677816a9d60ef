#pragma once

#include <list>

#include "rtc/rtmp/amf.h"
#include "rtc/rtmp/chunk_stream.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {

// The destination of all live streams of a simulated cluster, as rtmp://stream.test. It accepts several
// publishers of a key, so that a test sees a second writer.
class SimulatedRtmpServer {
 public:
  struct Packet {
    int connection_index = 0;
    Timestamp arrival_time;
    TimeDelta time;
    bool is_video = false;
    bool is_keyframe = false;
    size_t size = 0;
  };
  // How the server treats one stream key.
  struct Channel {
    bool is_refused = false;
    std::optional<DataRate> max_rate;
    std::vector<Packet> packets;
    int publisher_count = 0;
    size_t max_queued_size = 0;  // At a publisher.
  };

  // The nodes must not run after this object's destruction.
  SimulatedRtmpServer(SimulatedCluster& cluster, int node_count, simulation::SimulatedHost& host);
  ~SimulatedRtmpServer();

  void CloseConnections();

  std::map<std::string, Channel> channels;

 private:
  struct Session;
  class Connection;
  class Connector;

  void TransferData();
  void HandleData(Session& session, ByteView data);
  void HandleMessage(Session& session, const RtmpMessage& message);

  simulation::SimulatedHost& host_;
  std::vector<std::unique_ptr<Connector>> connectors_;
  std::list<std::shared_ptr<Session>> sessions_;
  int connection_count_ = 0;
  Timer timer_;
};

}  // namespace ronde::tools
