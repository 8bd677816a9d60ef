#include "tools/simulator/simulated_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/membership/membership_keys.h"
#include "tools/speech_stamp/speech_stamp.h"

namespace ronde::tools {
namespace {

constexpr uint16_t kHttpPort = 7000;
constexpr uint16_t kMediaPort = 7001;
constexpr uint16_t kSipPort = 5060;
constexpr uint16_t kPeerPort = 7002;
// etcd draws its election timeout from 300 to 600 ms.
constexpr TimeDelta kElectionDuration = 450ms;
constexpr TimeDelta kReadyTimeout = 30s;
constexpr TimeDelta kReadyPollInterval = 100ms;

// Fixed, so that tokens have the same text in each run with a seed.
ClusterKeys CreateSimulationKeys() {
  return {.token_key = std::string(32, 't'), .api_key = std::string(32, 'a'), .cluster_key = {1}};
}

simulation::HostCapacity GetNodeCapacity(const WorkloadCluster& config) {
  simulation::HostCapacity capacity{.peer_port = kPeerPort, .packet_rate = config.node_packet_rate};
  if (config.node_link_rate) {
    capacity.network_rate = *config.node_link_rate;
    capacity.max_link_queue_delay = 50ms;
  }
  if (config.node_core_count)
    capacity.media_thread_count = GetDefaultMediaThreadCount(*config.node_core_count);
  return capacity;
}

std::function<ResourceUsage()> CreateResourceMeter(simulation::SimulatedHost& host) {
  if (host.GetResources() == nullptr) return nullptr;
  return std::bind_front(&simulation::HostResources::MeasureResources, host.GetResources());
}

}  // namespace

SimulatedCluster::SimulatedCluster(simulation::SimulatedWorld& world, const WorkloadCluster& config,
                                   const MediaSample* sample,
                                   WebhookTransportFactory create_webhook_transport)
    : world_(world),
      config_(config),
      sample_(sample),
      create_webhook_transport_(std::move(create_webhook_transport)),
      endpoints_{.keys = CreateSimulationKeys()},
      operator_host_(world.AddSerialHost()),
      election_timer_(operator_host_, [this] { ElectMetadataLeader(); }) {
  for (int host_index = 0; host_index < kWorkloadControlHostCount; ++host_index) {
    control_hosts_.push_back({world.AddHost(), ClusterKeyRings(endpoints_.keys)});
    if (world.IsSharded()) control_hosts_.back().host.LimitResources({.peer_port = kPeerPort});
    monitor_addresses_.push_back(control_hosts_.back().host.GetAddress(kPeerPort));
  }
  for (int node_index = 0; node_index < config.node_count; ++node_index) {
    nodes_.push_back({world.AddHost(), ClusterKeyRings(endpoints_.keys)});
    if (world.IsSharded()) nodes_.back().host.LimitResources(GetNodeCapacity(config));
    endpoints_.http_addresses.push_back(nodes_.back().host.GetAddress(kHttpPort));
    endpoints_.sip_addresses.push_back(nodes_.back().host.GetAddress(kSipPort));
  }
  if (world.IsSharded()) world.GetMetadataService().LimitThroughput();
  std::vector<simulation::SimulatedHost*> hosts;
  hosts.reserve(nodes_.size() + control_hosts_.size());
  for (NodeHost& node : nodes_) hosts.push_back(&node.host);
  for (ControlHost& control_host : control_hosts_) hosts.push_back(&control_host.host);
  conditions_.emplace(world, config, std::move(hosts));
  for (int host_index = 0; host_index < kWorkloadControlHostCount; ++host_index) StartMonitor(host_index);
  for (int node_index = 0; node_index < config.node_count; ++node_index) StartNode(node_index);
}

SimulatedCluster::~SimulatedCluster() {
  if (!world_.IsSharded()) return;
  // Freeing the memory of hundreds of nodes takes long on one thread.
  for (NodeHost& node : nodes_) {
    node.host.GetShard().GetEventQueue().SetBusyUntil({});
    node.host.GetShard().GetEventQueue().ScheduleTask({}, [&node] {
      node.host.Crash();
      node.process.reset();
      node.host.GetDisk().Wipe();
    });
  }
  world_.RunFor(1us);
}

NodeIncarnation* SimulatedCluster::FindIncarnation(int node_index) const {
  const NodeHost& node = nodes_.at(node_index);
  return node.process ? node.process->node->FindIncarnation() : nullptr;
}

Status SimulatedCluster::WaitUntilReady() {
  const Timestamp deadline = world_.GetNow() + kReadyTimeout;
  for (;;) {
    const auto ready_count = std::make_shared<size_t>(0);
    for (const SocketAddress& address : endpoints_.http_addresses) {
      operator_host_.SendHttpRequest(address, {"GET", "/readyz"}, kReadyPollInterval,
                                     [ready_count](const Result<HttpResponse>& response) {
                                       if (response && response->status == 200) ++*ready_count;
                                     });
    }
    world_.RunFor(kReadyPollInterval);
    if (*ready_count == nodes_.size()) return kOk;
    if (world_.GetNow() >= deadline) {
      return Error{ErrorCode::kTimeout, fmt::format("{} of {} simulated nodes are ready after {} s",
                                                    *ready_count, nodes_.size(), ToSeconds(kReadyTimeout))};
    }
  }
}

void SimulatedCluster::StartNode(int node_index) {
  NodeHost& node = nodes_[node_index];
  simulation::SimulatedHost& host = node.host;
  node.process = std::make_unique<NodeProcess>();
  NodeProcess& process = *node.process;
  process.media_socket = host.BindDatagramSocket(kMediaPort);
  process.peer_socket = host.BindDatagramSocket(kPeerPort);
  process.webrtc_server.emplace(host, *process.media_socket, node.counters, sample_);
  process.sip_socket = host.BindDatagramSocket(kSipPort);
  process.room_network = {
      .listeners = {.udp = process.sip_socket.get(), .address = host.GetAddress(kSipPort)},
      .bind_rtp_port = [&host](uint16_t port) -> Result<std::unique_ptr<DatagramSocket>> {
        if (host.GetWorld().GetNetwork().IsDatagramPortBound(host, port))
          return Error{ErrorCode::kConflict, fmt::format("port={} is in use", port)};
        return host.BindDatagramSocket(port);
      }};
  process.node.emplace(NodeConfig{.node_id = static_cast<NodeId>(node_index),
                                  .zone = fmt::format("zone-{}", node_index % config_.zone_count),
                                  .public_url = "http://" + host.GetAddress(kHttpPort).ToString(),
                                  .peer_address = host.GetAddress(kPeerPort),
                                  .monitor_addresses = monitor_addresses_,
                                  .encoder_slots = config_.encoder_slots,
                                  .encoder_kind = EncoderKind::kSynthetic,
                                  .burn_ns_per_pixel = config_.burn_ns_per_pixel,
                                  .mix_observer = CopySpeechStamps,
                                  .placement = config_.GetNodePlacement(),
                                  .webhook_secret = std::string(kWebhookSecret)},
                       node.keys,
                       NodeEnvironment{host,
                                       *process.webrtc_server,
                                       *process.peer_socket,
                                       host.GetMetadataStore(),
                                       host.GetDisk(),
                                       host.GetWorkerPool(),
                                       host.GetCpuBurner(),
                                       node.counters,
                                       {},
                                       &process.room_network,
                                       [this](const CallId& call_id) {
                                         return sample_ == nullptr ||
                                                !sample_->calls_without_media.contains(call_id);
                                       },
                                       {},
                                       create_webhook_transport_ ? create_webhook_transport_(host) : nullptr,
                                       {},
                                       std::bind_front(&simulation::SimulatedMetadataService::ApplyHostFaults,
                                                       &world_.GetMetadataService(), std::ref(host)),
                                       CreateResourceMeter(host)});
  process.node->SetLeaveCallback([this, node_index, &host](bool) {
    host.ScheduleTask(host.GetNow(), [this, node_index] { KillNode(node_index); });
  });
  process.http_service = host.ServeHttp(kHttpPort, *process.node);
}

void SimulatedCluster::KillNode(int node_index) {
  NodeHost& node = nodes_.at(node_index);
  if (!node.process) return;
  node.host.Crash();
  node.process.reset();
}

void SimulatedCluster::DrainNode(int node_index) {
  NodeHost& node = nodes_.at(node_index);
  if (!node.process) return;
  node.process->node->Drain();
}

Status SimulatedCluster::RestartNode(int node_index, EventDisk disk) {
  KillNode(node_index);
  NodeHost& node = nodes_[node_index];
  if (disk == EventDisk::kEmpty) node.host.GetDisk().Wipe();
  if (disk == EventDisk::kOld) node.host.GetDisk().RestoreSnapshot(node.old_disk);
  node.host.Restart();
  StartNode(node_index);
  return kOk;
}

void SimulatedCluster::SetNodePaused(int node_index, bool is_paused) {
  if (is_paused && nodes_.at(node_index).process) nodes_[node_index].process->webrtc_server->ReportSilence();
  is_paused ? GetNodeHost(node_index).Pause() : GetNodeHost(node_index).Resume();
}

Status SimulatedCluster::SetNodePartition(int node_index, bool is_output_blocked, bool is_input_blocked) {
  conditions_->SetNodePartition(node_index, is_output_blocked, is_input_blocked);
  return kOk;
}

Status SimulatedCluster::SetNodeMetadataPartition(int node_index, bool is_partitioned) {
  conditions_->SetMetadataPartition(node_index, is_partitioned);
  return kOk;
}

Status SimulatedCluster::SetNodeWatchStalled(int node_index, bool is_stalled) {
  world_.GetMetadataService().SetWatchesStalled(GetNodeHost(node_index), is_stalled);
  return kOk;
}

Status SimulatedCluster::SetNodeSyncFailing(int node_index, bool is_failing) {
  GetNodeHost(node_index).GetDisk().SetSyncFailing(is_failing);
  return kOk;
}

Status SimulatedCluster::SetSimulatedFault(const WorkloadEvent& event, const NodeEventRecord& targets,
                                           bool is_active) {
  conditions_->SetFault(event, targets, is_active);
  for (int host_index = 0; host_index < kWorkloadControlHostCount; ++host_index) {
    control_hosts_[host_index].is_cut_off = conditions_->IsControlHostCutOff(host_index);
  }
  UpdateMetadataAvailability();
  return kOk;
}

Status SimulatedCluster::SetNodeDiskFull(int node_index, bool is_full) {
  GetNodeHost(node_index).GetDisk().SetFull(is_full);
  return kOk;
}

Status SimulatedCluster::SetNodeClockOffset(int node_index, TimeDelta offset) {
  NodeHost& node = nodes_.at(node_index);
  node.host.StepWallClock(offset - std::exchange(node.clock_offset, offset));
  return kOk;
}

Status SimulatedCluster::SetNodeSlowdown(int node_index, double factor) {
  simulation::HostResources* resources = GetNodeHost(node_index).GetResources();
  if (resources == nullptr) return Error{ErrorCode::kInvalidArgument, "slow_node needs a sharded world"};
  resources->SetSlowdown(factor);
  return kOk;
}

Status SimulatedCluster::SnapshotNodeDisk(int node_index) {
  NodeHost& node = nodes_.at(node_index);
  node.old_disk = node.host.GetDisk().TakeSnapshot();
  return kOk;
}

// The world's seed selects the bytes.
Status SimulatedCluster::CorruptNodeDisk(int node_index, uint64_t) {
  GetNodeHost(node_index).GetDisk().CorruptFiles();
  return kOk;
}

void SimulatedCluster::ReplaceKeys(const ClusterKeys& keys) {
  endpoints_.keys = keys;
  for (NodeHost& node : nodes_) node.keys.ReplaceKeys(keys);
  for (ControlHost& control_host : control_hosts_) control_host.keys.ReplaceKeys(keys);
}

void SimulatedCluster::StartMonitor(int host_index) {
  ControlHost& control_host = control_hosts_[host_index];
  simulation::SimulatedHost& host = control_host.host;
  control_host.process = std::make_unique<MonitorProcess>();
  MonitorProcess& process = *control_host.process;
  process.socket = host.BindDatagramSocket(kPeerPort);
  process.messenger.emplace(host, *process.socket, control_host.keys.cluster_key, control_host.counters);
  const auto set_idle = [&process](bool is_idle) { process.proxy->SetIdle(is_idle); };
  process.monitor.emplace(Monitor::Config{host.GetAddress(kPeerPort), monitor_addresses_, set_idle}, host,
                          *process.messenger, host.GetMetadataStore(), control_host.counters);
  process.proxy.emplace(host, host.GetMetadataStore(), control_host.counters);
  process.proxy_server.emplace(*process.messenger, *process.proxy, ProxyServer::Executors());
}

void SimulatedCluster::KillControlHost(int host_index) {
  ControlHost& control_host = control_hosts_.at(host_index);
  if (!control_host.process) return;
  control_host.host.Crash();
  control_host.process.reset();
  control_host.is_paused = false;
  UpdateMetadataAvailability();
}

Status SimulatedCluster::RestartControlHost(int host_index) {
  KillControlHost(host_index);
  control_hosts_[host_index].host.Restart();
  StartMonitor(host_index);
  UpdateMetadataAvailability();
  return kOk;
}

void SimulatedCluster::RestoreBackup(const simulation::SimulatedMetadataService::Snapshot& backup) {
  const auto host_count = static_cast<int>(control_hosts_.size());
  for (int index = 0; index < host_count; ++index) KillControlHost(index);
  simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
  metadata.RestoreSnapshot(backup);
  for (const MetadataEntry& entry : metadata.ReadRange({std::string(kNodePrefix), true}))
    RONDE_CHECK(metadata.ApplyTransaction({.writes = {{entry.key}}}).IsOk());
  const MetadataWrite generation{std::string(kClusterGenerationKey), std::to_string(++cluster_generation_)};
  RONDE_CHECK(metadata.ApplyTransaction({.writes = {generation}}).IsOk());
  for (int index = 0; index < host_count; ++index) RONDE_CHECK(RestartControlHost(index).IsOk());
}

Status SimulatedCluster::SaveMetadataBackup() {
  metadata_backup_ = world_.GetMetadataService().TakeSnapshot();
  return kOk;
}

Status SimulatedCluster::RestoreMetadataBackup() {
  RestoreBackup(metadata_backup_.value());
  return kOk;
}

void SimulatedCluster::SetControlHostPaused(int host_index, bool is_paused) {
  ControlHost& control_host = control_hosts_.at(host_index);
  control_host.is_paused = is_paused;
  is_paused ? control_host.host.Pause() : control_host.host.Resume();
  UpdateMetadataAvailability();
}

void SimulatedCluster::SetMetadataMemberStalled(int host_index, bool is_stalled) {
  control_hosts_.at(host_index).is_member_stalled = is_stalled;
  conditions_->SetMemberStalled(host_index, is_stalled);
  UpdateMetadataAvailability();
}

bool SimulatedCluster::HasControlQuorum() const {
  return !conditions_->IsMetadataStopped() &&
         std::ranges::count_if(control_hosts_, &ControlHost::IsVoting) > kWorkloadControlHostCount / 2;
}

void SimulatedCluster::UpdateMetadataAvailability() {
  if (leader_index_ && control_hosts_[*leader_index_].IsVoting() && HasControlQuorum()) return;
  leader_index_.reset();
  world_.GetMetadataService().SetAvailable(false);
  if (!HasControlQuorum()) return election_timer_.Stop();
  election_timer_.StartNoLaterThan(world_.GetNow() + kElectionDuration);
}

void SimulatedCluster::ElectMetadataLeader() {
  const auto leader = std::ranges::find_if(control_hosts_, &ControlHost::IsVoting);
  leader_index_ = static_cast<int>(leader - control_hosts_.begin());
  world_.GetMetadataService().SetAvailable(true);
}

}  // namespace ronde::tools
