#pragma once

#include <deque>
#include <memory>

#include "gateway/live_stream/live_stream_context.h"
#include "gateway/sip/room_network.h"
#include "server/node/node.h"
#include "tools/loadgen/cluster_driver.h"
#include "tools/simulator/cluster_conditions.h"
#include "tools/simulator/sampled_transport.h"
#include "tools/simulator/silent_connector.h"
#include "tools/simulator/simulated_control_plane.h"
#include "tools/simulator/simulated_directory.h"

namespace ronde::tools {

// Real `Node` and `Monitor` objects on simulated hosts, with the faults of a workload. Nodes and
// control hosts are numbered as in DeploymentLayout. The first cell's etcd is the world's first metadata
// service.
//
//   SimulatedWorld world(seed);
//   SimulatedCluster cluster(world, {.node_count = 5});
//   ASSERT_TRUE(cluster.WaitUntilReady());
class SimulatedCluster : public ClusterDriver {
 public:
  static constexpr std::string_view kWebhookUrl = "https://receiver.invalid/";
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
  const DeploymentLayout& GetLayout() const { return layout_; }
  // Without a region, the host reaches every node without delay, also during a partition of the regions.
  simulation::SimulatedHost& AddClientHost(std::optional<int> region_index = std::nullopt);
  simulation::SimulatedMetadataService& GetMetadataService(int cell_index) {
    return control_planes_.at(cell_index).GetMetadataService();
  }
  // By node: how far its cell's clock is from the run's. Empty without `WorkloadCluster::cell_skew`.
  const std::vector<TimeDelta>& GetCellClockOffsets() const { return cell_clock_offsets_; }
  // Null with one cell.
  simulation::SimulatedMetadataService* FindDirectoryService() {
    return directory_ ? &directory_->GetService() : nullptr;
  }
  simulation::SimulatedHost& GetNodeHost(int node_index) { return nodes_.at(node_index).host; }
  simulation::SimulatedHost& GetControlHost(int host_index) { return *hosts_.at(nodes_.size() + host_index); }
  const Counters& GetNodeCounters(int node_index) const { return nodes_.at(node_index).counters; }
  const Node& GetNode(int node_index) const { return *nodes_.at(node_index).process->node; }
  // A test may change its settings. They last until the node stops.
  RoomNetwork& GetRoomNetwork(int node_index) { return nodes_.at(node_index).process->room_network; }
  // Until a test changes it, it allows only rtmp://silent.test, which never answers. It outlasts a restart.
  LiveStreamNetwork& GetLiveStreamNetwork(int node_index) {
    return nodes_.at(node_index).live_stream_network;
  }
  // Null while the node is down or not registered.
  NodeIncarnation* FindIncarnation(int node_index) const;

  // Changes the key file of all nodes and monitors, and of the clients.
  void ReplaceKeys(const ClusterKeys& keys);

  // The actions `kill_cell`, `partition_region` and `kill_directory`, and their undo, for a test.
  void KillCell(int cell_index);
  void RestartCell(int cell_index);
  void SetRegionPartitioned(int region_index, bool is_partitioned);
  void SetDirectoryKilled(bool is_killed) { directory_.value().SetKilled(is_killed); }

  // Makes each cell a cluster of its own. Call it before the world runs.
  void RemoveCellSettings();
  // For the nodes that start from now on.
  void RemoveWebhook() { create_webhook_transport_ = nullptr; }
  // Gives the cell's nodes and monitors their settings back, for their next starts.
  void AddCellSettings(int cell_index);
  // Only that node lacks the setting `cell`, from its next start on.
  void RemoveCellSetting(int node_index) { nodes_without_cell_setting_.insert(node_index); }

  // Restores the first cell's etcd. The nodes keep running. Recordings are then unavailable until POST
  // /v1/cluster/restore has completed.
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
  std::optional<int> FindMetadataLeader(int cell_index) override;
  void KillControlHost(int host_index) override;
  Status RestartControlHost(int host_index) override;
  void SetControlHostPaused(int host_index, bool is_paused) override;
  void SetMetadataMemberStalled(int host_index, bool is_stalled) override;
  Status SetSimulatedFault(const WorkloadEvent& event, const NodeEventRecord& targets,
                           bool is_active) override;
  Status SetDeploymentFault(const WorkloadEvent& event, uint32_t event_index, bool is_active) override;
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
    std::unique_ptr<DatagramSocket> bfcp_socket;
    RoomNetwork room_network;
    std::optional<Node> node;
    Registration http_service;
  };
  struct NodeHost {
    simulation::SimulatedHost& host;
    ClusterKeyRings keys;
    Counters counters;
    SilentConnector silent_connector;
    LiveStreamNetwork live_stream_network;
    std::unique_ptr<NodeProcess> process;  // Null while the node is down.
    simulation::SimulatedDisk::Snapshot old_disk;
    TimeDelta clock_offset{};
  };

  TimeDelta GetClockOffset(const std::string& recording_id);
  void StartNode(int node_index);
  SimulatedControlPlane& GetControlPlane(int host_index) {
    return control_planes_.at(DeploymentLayout::GetCellOfControlHost(host_index));
  }
  void UpdateDirectoryAccess();

  simulation::SimulatedWorld& world_;
  const WorkloadCluster config_;
  const DeploymentLayout layout_;
  const MediaSample* const sample_;
  WebhookTransportFactory create_webhook_transport_;
  ClusterEndpoints endpoints_;
  std::vector<TimeDelta> cell_clock_offsets_;
  simulation::SimulatedHost& operator_host_;       // Never fails.
  std::vector<simulation::SimulatedHost*> hosts_;  // The nodes, then the control hosts.
  std::optional<ClusterConditions> conditions_;
  std::optional<SimulatedDirectory> directory_;       // Absent with one cell.
  std::deque<SimulatedControlPlane> control_planes_;  // By cell.
  std::deque<NodeHost> nodes_;
  std::set<int> nodes_without_cell_setting_;
  std::set<int> cells_without_settings_;
  std::map<int, WorkloadEvent> region_partitions_;  // Of `SetRegionPartitioned`.
  std::optional<simulation::SimulatedMetadataService::Snapshot> metadata_backup_;
};

}  // namespace ronde::tools
