#pragma once

#include <deque>
#include <memory>

#include "base/io/timer.h"
#include "cluster/membership/monitor.h"
#include "cluster/metadata/proxy_server.h"
#include "gateway/sip/room_network.h"
#include "server/node/node.h"
#include "tools/loadgen/cluster_driver.h"
#include "tools/simulator/cluster_conditions.h"
#include "tools/simulator/sampled_transport.h"

namespace ronde::tools {

// Real `Node` and `Monitor` objects on simulated hosts, with the faults of a workload. The world's metadata
// service stands in for etcd: it is available while a majority of the control hosts runs and has a leader.
//
//   SimulatedWorld world(seed);
//   SimulatedCluster cluster(world, {.node_count = 5});
//   ASSERT_TRUE(cluster.WaitUntilReady());
class SimulatedCluster : public ClusterDriver {
 public:
  static constexpr std::string_view kWebhookSecret = "simulated-webhook-secret";
  // The transport must outlive the cluster.
  using WebhookTransportFactory = std::function<WebhookTransport*(simulation::SimulatedHost& node_host)>;

  // `world` and `sample` must outlive this object. Without a sample, every call has media.
  SimulatedCluster(simulation::SimulatedWorld& world, const WorkloadCluster& config,
                   const MediaSample* sample = nullptr,
                   WebhookTransportFactory create_webhook_transport = {});
  ~SimulatedCluster() override;

  // Runs the world until every node answers GET /readyz.
  Status WaitUntilReady();
  simulation::SimulatedHost& AddClientHost() { return world_.AddHost(); }
  simulation::SimulatedHost& GetNodeHost(int node_index) { return nodes_.at(node_index).host; }
  const Counters& GetNodeCounters(int node_index) const { return nodes_.at(node_index).counters; }
  const Node& GetNode(int node_index) const { return *nodes_.at(node_index).process->node; }
  // Null while the node is down or not registered.
  NodeIncarnation* FindIncarnation(int node_index) const;

  // Changes the key file of all nodes and monitors, and of the clients.
  void ReplaceKeys(const ClusterKeys& keys);

  // The operator's steps with `etcdctl`: they restart all control hosts, and raise the cluster generation.
  // The nodes keep running. Recordings are then unavailable until POST /v1/cluster/restore has completed.
  void RestoreBackup(const simulation::SimulatedMetadataService::Snapshot& backup);

  const ClusterEndpoints& GetEndpoints() const override { return endpoints_; }
  void KillNode(int node_index) override;
  void DrainNode(int node_index) override;
  Status RestartNode(int node_index, EventDisk disk) override;
  void SetNodePaused(int node_index, bool is_paused) override;
  Status SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) override;
  Status SetNodeMetadataPartition(int node_index, bool is_partitioned) override;
  Status SetNodeWatchStalled(int node_index, bool is_stalled) override;
  Status SetNodeSyncFailing(int node_index, bool is_failing) override;
  Status SetNodeDiskFull(int node_index, bool is_full) override;
  Status SetNodeClockOffset(int node_index, TimeDelta offset) override;
  Status SetNodeSlowdown(int node_index, double factor) override;
  Status SnapshotNodeDisk(int node_index) override;
  Status CorruptNodeDisk(int node_index, uint64_t seed) override;
  std::optional<int> FindMetadataLeader() override { return leader_index_; }
  void KillControlHost(int host_index) override;
  Status RestartControlHost(int host_index) override;
  void SetControlHostPaused(int host_index, bool is_paused) override;
  void SetMetadataMemberStalled(int host_index, bool is_stalled) override;
  Status SetSimulatedFault(const WorkloadEvent& event, const NodeEventRecord& targets,
                           bool is_active) override;
  Status SaveMetadataBackup() override;
  Status RestoreMetadataBackup() override;
  std::optional<ResourceSampleRecord> MeasureResources() override { return std::nullopt; }
  std::vector<std::string> PollUnexpectedExits() override { return {}; }

 private:
  struct NodeProcess {
    std::unique_ptr<DatagramSocket> media_socket;
    std::unique_ptr<DatagramSocket> peer_socket;
    std::optional<SampledTransport> webrtc_server;
    std::unique_ptr<DatagramSocket> sip_socket;
    RoomNetwork room_network;
    std::optional<Node> node;
    Registration http_service;
  };
  struct NodeHost {
    simulation::SimulatedHost& host;
    ClusterKeyRings keys;
    Counters counters;
    std::unique_ptr<NodeProcess> process;  // Null while the node is down.
    simulation::SimulatedDisk::Snapshot old_disk;
    TimeDelta clock_offset{};
  };
  struct MonitorProcess {
    std::unique_ptr<DatagramSocket> socket;
    std::optional<Messenger> messenger;
    std::optional<Monitor> monitor;
    std::optional<MetadataProxy> proxy;
    std::optional<ProxyServer> proxy_server;
  };
  struct ControlHost {
    simulation::SimulatedHost& host;
    ClusterKeyRings keys;
    Counters counters;
    std::unique_ptr<MonitorProcess> process;
    bool is_paused = false;
    bool is_cut_off = false;
    bool is_member_stalled = false;

    bool IsVoting() const { return process && !is_paused && !is_cut_off && !is_member_stalled; }
  };

  void StartNode(int node_index);
  void StartMonitor(int host_index);
  bool HasControlQuorum() const;
  void UpdateMetadataAvailability();
  void ElectMetadataLeader();

  simulation::SimulatedWorld& world_;
  const WorkloadCluster config_;
  const MediaSample* const sample_;
  const WebhookTransportFactory create_webhook_transport_;
  ClusterEndpoints endpoints_;
  std::vector<SocketAddress> monitor_addresses_;
  std::deque<ControlHost> control_hosts_;
  std::deque<NodeHost> nodes_;
  std::optional<ClusterConditions> conditions_;
  simulation::SimulatedHost& operator_host_;  // Never fails.
  std::optional<int> leader_index_ = 0;
  uint32_t cluster_generation_ = 0;
  std::optional<simulation::SimulatedMetadataService::Snapshot> metadata_backup_;
  Timer election_timer_;
};

}  // namespace ronde::tools
