#include "tools/simulator/simulated_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "recording/catalog/catalog_format.h"
#include "tools/speech_stamp/speech_stamp.h"

namespace ronde::tools {
namespace {

constexpr uint16_t kHttpPort = 7000;
constexpr uint16_t kMediaPort = 7001;
constexpr uint16_t kSipPort = 5060;
constexpr uint16_t kBfcpPort = 5070;
constexpr uint16_t kPeerPort = SimulatedControlPlane::kPeerPort;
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

// Two offsets often differ by the whole `skew`.
TimeDelta DrawClockOffset(Scheduler& scheduler, TimeDelta skew) {
  return skew * (static_cast<int>(scheduler.GenerateRandom() % 3) - 1) / 2;
}

void DrawStartRevision(Scheduler& scheduler, simulation::SimulatedMetadataService& service) {
  constexpr std::array<Revision, 4> kRevisions = {1, 1000, 1'000'000, 100'000'000};
  service.SetAvailable(false);
  service.RestoreSnapshot({kRevisions[scheduler.GenerateRandom() % kRevisions.size()]});
  service.SetAvailable(true);
}

}  // namespace

SimulatedCluster::SimulatedCluster(simulation::SimulatedWorld& world, const WorkloadCluster& config,
                                   const MediaSample* sample,
                                   WebhookTransportFactory create_webhook_transport)
    : world_(world),
      config_(config),
      layout_(config),
      sample_(sample),
      create_webhook_transport_(std::move(create_webhook_transport)),
      endpoints_{.keys = CreateSimulationKeys()},
      operator_host_(world.AddSerialHost()) {
  std::vector<simulation::SimulatedMetadataService*> metadata_services;
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index) {
    metadata_services.push_back(cell_index == 0 ? &world.GetMetadataService() : &world.AddMetadataService());
    control_planes_.emplace_back(*metadata_services.back(), operator_host_, endpoints_.keys);
  }
  for (int node_index = 0; node_index < config.node_count; ++node_index) {
    simulation::SimulatedHost& host = world.AddHost(*metadata_services[layout_.GetCellOfNode(node_index)]);
    nodes_.push_back({host, ClusterKeyRings(endpoints_.keys)});
    hosts_.push_back(&host);
    if (world.IsSharded()) host.LimitResources(GetNodeCapacity(config));
    endpoints_.http_addresses.push_back(host.GetAddress(kHttpPort));
    endpoints_.sip_addresses.push_back(host.GetAddress(kSipPort));
  }
  for (int index = 0; index < layout_.CountControlHosts(); ++index)
    hosts_.push_back(&GetControlPlane(index).GetHost(index % kWorkloadControlHostCount));
  for (int cell_index = 0; config.cell_skew && cell_index < layout_.CountCells(); ++cell_index) {
    const DeploymentLayout::Cell& cell = layout_.GetCell(cell_index);
    const TimeDelta offset = DrawClockOffset(operator_host_, *config.cell_skew);
    for (const int index : cell.node_indexes) {
      hosts_[index]->StepWallClock(offset);
      cell_clock_offsets_.push_back(offset);
    }
    for (const int index : cell.control_host_indexes)
      hosts_[config.node_count + index]->StepWallClock(offset);
    DrawStartRevision(operator_host_, *metadata_services[cell_index]);
  }
  if (config.cell_skew)
    endpoints_.get_clock_offset = std::bind_front(&SimulatedCluster::GetClockOffset, this);
  conditions_.emplace(world, layout_, hosts_, std::move(metadata_services));
  if (layout_.CountCells() > 1) directory_.emplace(operator_host_, layout_, conditions_->GetRegions());
  for (int cell_index = 0; directory_ && cell_index < layout_.CountCells(); ++cell_index) {
    const DeploymentLayout::Cell& cell = layout_.GetCell(cell_index);
    for (const int index : cell.node_indexes) directory_->AddClient(*hosts_[index], cell.region_index);
    CellRecord record{.name = cell.name,
                      .region = layout_.GetRegionName(cell.region_index),
                      .first_node_id = static_cast<NodeId>(cell.node_indexes.front()),
                      .last_node_id = static_cast<NodeId>(cell.node_indexes.back())};
    for (const int index : cell.node_indexes | std::views::take(config.zone_count))
      record.public_urls.push_back("http://" + endpoints_.http_addresses[index].ToString());
    control_planes_[cell_index].SetCell(std::move(record), *directory_);
    for (const int index : cell.control_host_indexes)
      directory_->AddClient(*hosts_[config.node_count + index], cell.region_index);
  }
  for (SimulatedControlPlane& control_plane : control_planes_) control_plane.StartMonitors();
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

TimeDelta SimulatedCluster::GetClockOffset(const std::string& recording_id) {
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index) {
    if (GetMetadataService(cell_index).GetEntries().contains(GetRecordKey(recording_id)))
      return cell_clock_offsets_[layout_.GetCell(cell_index).node_indexes.front()];
  }
  return {};
}

NodeIncarnation* SimulatedCluster::FindIncarnation(int node_index) const {
  const NodeHost& node = nodes_.at(node_index);
  return node.process ? node.process->node->FindIncarnation() : nullptr;
}

simulation::SimulatedHost& SimulatedCluster::AddClientHost(std::optional<int> region_index) {
  simulation::SimulatedHost& host = world_.AddHost();
  if (region_index) conditions_->SetClientRegion(host, *region_index);
  return host;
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
  SimulatedControlPlane& control_plane = control_planes_[layout_.GetCellOfNode(node_index)];
  node.process = std::make_unique<NodeProcess>();
  NodeProcess& process = *node.process;
  process.media_socket = host.BindDatagramSocket(kMediaPort);
  process.peer_socket = host.BindDatagramSocket(kPeerPort);
  process.webrtc_server.emplace(host, *process.media_socket, node.counters, sample_);
  process.sip_socket = host.BindDatagramSocket(kSipPort);
  process.bfcp_socket = host.BindDatagramSocket(kBfcpPort);
  process.room_network = {
      .listeners = {.udp = process.sip_socket.get(), .address = host.GetAddress(kSipPort)},
      .bind_rtp_port = [&host](uint16_t port) -> Result<std::unique_ptr<DatagramSocket>> {
        if (host.GetWorld().GetNetwork().IsDatagramPortBound(host, port))
          return Error{ErrorCode::kConflict, fmt::format("port={} is in use", port)};
        return host.BindDatagramSocket(port);
      },
      .bfcp_listeners = {.udp = process.bfcp_socket.get(), .port = kBfcpPort}};
  WebhookTransport* webhook_transport = create_webhook_transport_ ? create_webhook_transport_(host) : nullptr;
  if (node.live_stream_network.connector == nullptr)
    node.live_stream_network = {&node.silent_connector, {*RtmpServerPattern::Parse("rtmp://silent.test")}};
  process.node.emplace(
      NodeConfig{.node_id = static_cast<NodeId>(node_index),
                 .zone = fmt::format("zone-{}", layout_.GetZoneOfNode(node_index)),
                 .cell_name = directory_ && !nodes_without_cell_setting_.contains(node_index) &&
                                      !cells_without_settings_.contains(layout_.GetCellOfNode(node_index))
                                  ? layout_.GetCell(layout_.GetCellOfNode(node_index)).name
                                  : "",
                 .public_url = "http://" + host.GetAddress(kHttpPort).ToString(),
                 .peer_address = host.GetAddress(kPeerPort),
                 .monitor_addresses = control_plane.GetMonitorAddresses(),
                 .encoder_slots = config_.encoder_slots,
                 .encoder_kind = EncoderKind::kSynthetic,
                 .burn_ns_per_pixel = config_.burn_ns_per_pixel,
                 .mix_observer = CopySpeechStamps,
                 .placement = config_.GetNodePlacement(),
                 .webhook_url = webhook_transport != nullptr ? std::string(kWebhookUrl) : "",
                 .webhook_secret = std::string(kWebhookSecret),
                 .recording_retention = config_.recording_retention},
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
                        return sample_ == nullptr || !sample_->calls_without_media.contains(call_id);
                      },
                      {},
                      webhook_transport,
                      {},
                      std::bind_front(&simulation::SimulatedMetadataService::ApplyHostFaults,
                                      &control_plane.GetMetadataService(), std::ref(host)),
                      CreateResourceMeter(host),
                      nullptr,
                      &node.live_stream_network});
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
  UpdateDirectoryAccess();
  return kOk;
}

Status SimulatedCluster::SetNodeMetadataPartition(int node_index, bool is_partitioned) {
  conditions_->SetMetadataPartition(node_index, is_partitioned);
  return kOk;
}

Status SimulatedCluster::SetNodeWatchStalled(int node_index, bool is_stalled) {
  GetMetadataService(layout_.GetCellOfNode(node_index))
      .SetWatchesStalled(GetNodeHost(node_index), is_stalled);
  return kOk;
}

Status SimulatedCluster::SetNodeSyncFailing(int node_index, bool is_failing) {
  GetNodeHost(node_index).GetDisk().SetSyncFailing(is_failing);
  return kOk;
}

Status SimulatedCluster::SetSimulatedFault(const WorkloadEvent& event, const NodeEventRecord& targets,
                                           bool is_active) {
  conditions_->SetFault(event, targets, is_active);
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index) {
    control_planes_[cell_index].SetConditions(conditions_->IsMetadataStopped(cell_index), [&](int index) {
      return conditions_->IsControlHostCutOff(layout_.GetCell(cell_index).control_host_indexes[index]);
    });
  }
  UpdateDirectoryAccess();
  return kOk;
}

Status SimulatedCluster::SetDeploymentFault(const WorkloadEvent& event, uint32_t event_index,
                                            bool is_active) {
  if (event.action == EventAction::kKillDirectory) {
    SetDirectoryKilled(is_active);
    return kOk;
  }
  conditions_->SetFault(event, {.event_index = event_index}, is_active);
  directory_.value().UpdateAvailability();
  return kOk;
}

void SimulatedCluster::UpdateDirectoryAccess() {
  for (size_t index = 0; directory_ && index < hosts_.size(); ++index)
    directory_->SetClientCutOff(*hosts_[index], conditions_->IsIsolated(index));
}

void SimulatedCluster::SetRegionPartitioned(int region_index, bool is_partitioned) {
  WorkloadEvent& event = region_partitions_[region_index];
  event = {.action = EventAction::kPartitionRegion, .region_index = region_index};
  RONDE_CHECK(SetDeploymentFault(event, UINT32_MAX - region_index, is_partitioned).IsOk());
}

void SimulatedCluster::RemoveCellSettings() {
  for (int cell_index = 0; cell_index < layout_.CountCells(); ++cell_index) {
    cells_without_settings_.insert(cell_index);
    control_planes_[cell_index].SetCellSettingsUsed(false);
    KillCell(cell_index);
    RestartCell(cell_index);
  }
}

void SimulatedCluster::AddCellSettings(int cell_index) {
  cells_without_settings_.erase(cell_index);
  control_planes_.at(cell_index).SetCellSettingsUsed(true);
}

void SimulatedCluster::KillCell(int cell_index) {
  for (const int index : layout_.GetCell(cell_index).control_host_indexes) KillControlHost(index);
  for (const int index : layout_.GetCell(cell_index).node_indexes) KillNode(index);
}

void SimulatedCluster::RestartCell(int cell_index) {
  for (const int index : layout_.GetCell(cell_index).control_host_indexes)
    RONDE_CHECK(RestartControlHost(index).IsOk());
  for (const int index : layout_.GetCell(cell_index).node_indexes)
    RONDE_CHECK(RestartNode(index, EventDisk::kKept).IsOk());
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
  for (SimulatedControlPlane& control_plane : control_planes_) control_plane.ReplaceKeys(keys);
}

std::optional<int> SimulatedCluster::FindMetadataLeader(int cell_index) {
  const std::optional<int> index = control_planes_.at(cell_index).FindLeader();
  return index ? std::optional(layout_.GetCell(cell_index).control_host_indexes[*index]) : std::nullopt;
}

void SimulatedCluster::KillControlHost(int host_index) {
  GetControlPlane(host_index).KillHost(host_index % kWorkloadControlHostCount);
}

Status SimulatedCluster::RestartControlHost(int host_index) {
  GetControlPlane(host_index).RestartHost(host_index % kWorkloadControlHostCount);
  return kOk;
}

void SimulatedCluster::SetControlHostPaused(int host_index, bool is_paused) {
  GetControlPlane(host_index).SetHostPaused(host_index % kWorkloadControlHostCount, is_paused);
}

void SimulatedCluster::SetMetadataMemberStalled(int host_index, bool is_stalled) {
  conditions_->SetMemberStalled(host_index, is_stalled);
  GetControlPlane(host_index).SetMemberStalled(host_index % kWorkloadControlHostCount, is_stalled);
}

void SimulatedCluster::RestoreBackup(const simulation::SimulatedMetadataService::Snapshot& backup) {
  control_planes_.front().RestoreBackup(backup);
}

Status SimulatedCluster::SaveMetadataBackup() {
  metadata_backup_ = world_.GetMetadataService().TakeSnapshot();
  return kOk;
}

Status SimulatedCluster::RestoreMetadataBackup() {
  RestoreBackup(metadata_backup_.value());
  return kOk;
}

}  // namespace ronde::tools
