#include "tools/bench/bench_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <list>
#include <random>

#include "platform/core_count.h"
#include "platform/files.h"
#include "platform/http_server.h"
#include "platform/signals.h"
#include "platform/system_client_network.h"
#include "platform/toml_file.h"
#include "server/configuration/etcd_certificates.h"
#include "server/configuration/process_config.h"
#include "server/local_cluster/cluster_layout.h"
#include "tools/bench/external_cluster.h"
#include "tools/bench/local_cluster_driver.h"
#include "tools/bench/metadata_sampler.h"
#include "tools/bench/node_limits.h"
#include "tools/history/external_faults.h"
#include "tools/history/split_history.h"
#include "tools/loadgen/call_pinner.h"
#include "tools/loadgen/media_selection.h"

namespace ronde::tools {
namespace {

constexpr size_t kClientsPerThread = 90;  // See journal/decisions/media_threads.md.
constexpr size_t kThinnedClientsPerThread = 2000;
// For the threads to start and generate their DTLS keys.
constexpr TimeDelta kStartDelay = 300ms;
constexpr TimeDelta kTrafficSampleInterval = 500ms;

// A killed node's ports are free until its restart. So concurrent runs search from different ports, and all
// avoid the ephemeral range, from which any connection could take one.
uint16_t SelectFirstPort(int node_count) {
  constexpr int kPortsPerNode = 6;
  constexpr int kPortCount = 11'000;
  int base_port = 21'000;
  int min_ephemeral_port = 0;
  int max_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> min_ephemeral_port >> max_ephemeral_port;
  if (min_ephemeral_port < base_port + kPortCount && max_ephemeral_port + kPortCount < UINT16_MAX)
    base_port = std::max(base_port, max_ephemeral_port + 1);
  const int start_count = std::max(1, (kPortCount - node_count * kPortsPerNode) / 100);
  return static_cast<uint16_t>(base_port + getpid() % start_count * 100);
}

LocalClusterOptions CreateClusterOptions(const Workload& workload, const BenchOptions& options,
                                         const std::filesystem::path& data_directory) {
  const bool needs_fault_injection = std::ranges::any_of(workload.events, [](const WorkloadEvent& event) {
    return event.action == EventAction::kPartitionNode || event.action == EventAction::kFillDisk ||
           event.action == EventAction::kSkewNodeClock || event.action == EventAction::kPartitionMetadata ||
           event.action == EventAction::kStallWatch || event.action == EventAction::kFailSync;
  });
  return {
      .data_directory = data_directory,
      .node_count = workload.cluster.node_count,
      .zone_count = workload.cluster.zone_count,
      .encoder_slots = workload.cluster.encoder_slots,
      .encoder_kind = workload.cluster.encoder == WorkloadEncoder::kSoftware ? EncoderKind::kSoftware
                                                                             : EncoderKind::kSynthetic,
      .burn_ns_per_pixel = workload.cluster.burn_ns_per_pixel,
      .enable_speech_stamps = true,
      .placement = workload.cluster.GetNodePlacement(),
      .media_threads = options.media_threads,
      .should_kill_watchdogs = options.should_kill_watchdogs,
      .enable_fault_injection = needs_fault_injection,
      .enable_thinned_calls = options.media_share < 1,
      .enable_etcd_tls = options.enable_etcd_tls,
      .first_port = SelectFirstPort(workload.cluster.node_count + 3 * (workload.cluster.CountCells() - 1))};
}

std::vector<LocalCell> CreateLocalCells(const DeploymentLayout& layout, const RegionNetwork* network) {
  std::vector<LocalCell> cells;
  for (int index = 0; index < layout.CountCells() && layout.CountCells() > 1; ++index) {
    const DeploymentLayout::Cell& cell = layout.GetCell(index);
    cells.push_back({layout.GetRegionName(cell.region_index), static_cast<int>(cell.node_indexes.size())});
    if (network == nullptr) continue;
    cells.back().ip = RegionNetwork::GetRegionAddress(cell.region_index);
    cells.back().command_prefix = network->CreateCommandPrefix(cell.region_index);
  }
  return cells;
}

size_t GetDefaultThreadCount(const RunHistory& history) {
  const size_t media_count = std::ranges::count_if(history.clients, &ClientHistory::has_media);
  const size_t total_thread_count =
      media_count / kClientsPerThread + (history.clients.size() - media_count) / kThinnedClientsPerThread;
  // Nodes with cores of their own leave the others to the clients and the control hosts.
  const int core_count = CountAffinityCores();
  const int max_count = history.plan.workload.cluster.node_core_count ? core_count - 1 : core_count / 2;
  return std::min<size_t>(total_thread_count / history.share.count + 1, std::max(1, max_count));
}

// Applies `node_cores` and `node_link_mbps` as far as that precedes the cluster's start.
Status PrepareNodeLimits(const BenchOptions& options, WorkloadCluster& cluster,
                         LocalClusterOptions& cluster_options) {
  if (const std::optional<int> core_count = cluster.node_core_count) {
    Result<std::vector<std::string>> core_lists = ReserveNodeCores(cluster.node_count, *core_count);
    if (!core_lists) return core_lists.GetError();
    cluster_options.node_core_lists = *std::move(core_lists);
    cluster_options.media_threads = options.media_threads.value_or(GetDefaultMediaThreadCount(*core_count));
    if (!cluster.has_explicit_encoder_slots) {
      cluster_options.encoder_slots = cluster.encoder_slots =
          GetDefaultEncoderSlots(*core_count, cluster_options.encoder_kind, cluster.burn_ns_per_pixel);
    }
  }
  cluster_options.enable_overload_control = options.enable_overload_control;
  for (int index = 0; cluster.node_link_rate && index < cluster.node_count; ++index)
    cluster_options.settings_by_node.push_back(FormatRtpPortSettings(index));
  return cluster.node_link_rate ? EnterPrivateNetwork("cluster.node_link_mbps") : kOk;
}

// Marks the IDs of the calls without media for the nodes. With a `run_id`, the run joins no call that the
// cluster already has.
void PrefixCallIds(std::optional<uint32_t> run_id, RunHistory& history) {
  for (size_t call_index = 0; call_index < history.plan.calls.size(); ++call_index) {
    PlannedCall& call = history.plan.calls[call_index];
    // Its region must stay at the start of the ID.
    if (history.plan.GetGroup(call).has_regional_ids) {
      if (run_id) call.call_id += fmt::format(".{:08x}", *run_id);
      continue;
    }
    std::string prefix(history.HasMedia(call) ? "" : kThinnedCallPrefix);
    if (run_id) prefix += fmt::format("{:08x}.", *run_id);
    call.call_id = prefix + call.call_id;
    if (!ValidateCallId(call.call_id)) call.call_id = prefix + std::to_string(call_index);
  }
  for (CallScript& script : history.plan.workload.scripts) {
    if (run_id) script.call_id = fmt::format("{:08x}.{}", *run_id, script.call_id);
  }
  for (HostScript& script : history.plan.workload.host_scripts) {
    if (run_id) script.call_id = fmt::format("{:08x}.{}", *run_id, script.call_id);
  }
}

struct SignalWatch {
  EventLoop loop;
  bool is_interrupted = false;
  Registration registration = WatchTerminationSignals(loop, [this] { is_interrupted = true; });
};

// The nodes need the receiver's URL before the run's clock exists.
struct WebhookEndpoint final : HttpService {
  void HandleRequest(HttpRequest request, HttpResponder responder) override {
    if (receiver != nullptr) receiver->HandleRequest(std::move(request), std::move(responder));
  }
  void AcceptWebSocket(std::string_view, std::unique_ptr<WebSocket>) override {}

  WebhookReceiver* receiver = nullptr;
  std::unique_ptr<HttpServer> server;
};

Status StartWebhookEndpoint(EventLoop& loop, const SocketAddress& address,
                            const std::filesystem::path& directory, WebhookEndpoint& endpoint,
                            LocalClusterOptions& options) {
  Result<std::unique_ptr<HttpServer>> server = HttpServer::Start(loop, address, endpoint);
  if (!server) return server.GetError();
  endpoint.server = *std::move(server);
  options.webhook_url = fmt::format("http://{}/", endpoint.server->GetLocalAddress().ToString());
  options.webhook_secret_file = directory / "webhook-secret";
  return WriteWholeFile(options.webhook_secret_file, GenerateClusterKeys().api_key, 0600);
}

Status PinCalls(SignalWatch& signal_watch, const ClusterEndpoints& endpoints, const RunHistory& history) {
  Counters counters;
  const std::unique_ptr<ClientNetwork> network = CreateClientNetwork(signal_watch.loop, counters);
  const CallPinner pinner(signal_watch.loop, *network, endpoints, history);
  signal_watch.loop.RunUntil([&] { return signal_watch.is_interrupted || pinner.FindResult().has_value(); },
                             1h);
  return pinner.FindResult().value_or(Error{ErrorCode::kUnavailable, "the run was interrupted by a signal"});
}

// `driver` and `webhook_endpoint` are null for an external cluster.
Result<BenchResult> RunPlanOnCluster(RunHistory empty_history, const ClusterEndpoints& endpoints,
                                     LocalClusterDriver* driver, WebhookEndpoint* webhook_endpoint,
                                     SignalWatch& signal_watch, const BenchOptions& options,
                                     const ProgressCallback& on_progress) {
  EventLoop& loop = signal_watch.loop;
  const Result<SocketAddress> local_address = FindLocalAddress(endpoints.http_addresses.front());
  if (!local_address) return local_address.GetError();
  const Result<std::optional<TlsClient>> etcd_tls = LoadEtcdTls(options.etcd_tls_directory);
  if (!etcd_tls) return etcd_tls.GetError();
  if (const Status status = PinCalls(signal_watch, endpoints, empty_history); !status)
    return status.GetError();
  BenchResult result{std::move(empty_history)};
  RunHistory& history = result.history;
  Timestamp start_time = ReadMonotonicClock() + kStartDelay;
  if (options.start_unix_s) {
    history.unix_start_time = FromSeconds(*options.start_unix_s);
    const Result<Timestamp> local_time = ConvertClusterTime(endpoints, *history.unix_start_time);
    if (!local_time) return local_time.GetError();
    start_time = *local_time;
  } else if (!driver) {
    history.unix_start_time =
        std::chrono::floor<TimeDelta>(std::chrono::system_clock::now().time_since_epoch()) + kStartDelay;
  }
  const size_t thread_count = options.client_thread_count.value_or(GetDefaultThreadCount(history));
  std::list<ClientThread> threads;
  const RegionNetwork* regions = driver ? driver->FindRegionNetwork() : nullptr;
  const int region_count = DeploymentLayout(history.plan.workload.cluster).CountRegions();
  const size_t group_count = (thread_count + region_count - 1) / region_count;
  for (int region_index = 0; region_index < region_count; ++region_index) {
    for (size_t index = 0; index < group_count; ++index)
      threads.emplace_back(start_time, *local_address, endpoints, history,
                           ClientPartition{index, group_count, region_index}, regions);
  }
  if (!loop.RunUntil([&] { return signal_watch.is_interrupted; }, start_time - ReadMonotonicClock())) {
    Counters counters;
    const std::unique_ptr<ClientNetwork> network = CreateClientNetwork(loop, counters);
    const std::unique_ptr<ClientNetwork> etcd_network =
        CreateClientNetwork(loop, counters, *local_address, *etcd_tls);
    const MetadataSampler metadata_sampler(
        loop, *etcd_network, start_time,
        history.share.index == 0 ? endpoints.etcd_addresses : std::vector<SocketAddress>(),
        history.usage.metadata_samples);
    RunCoordinator coordinator =
        driver ? RunCoordinator(loop, *network, start_time, *driver, history, on_progress)
               : RunCoordinator(loop, *network, start_time, endpoints, history, on_progress);
    Timer traffic_timer(loop, [&] {
      history.regions.traffic_samples.push_back({loop.GetNow() - start_time, regions->CountBytes()});
    });
    if (regions != nullptr) traffic_timer.StartPeriodic(kTrafficSampleInterval);
    if (webhook_endpoint != nullptr) webhook_endpoint->receiver = coordinator.FindWebhookReceiver();
    while (!loop.RunUntil([&] { return signal_watch.is_interrupted || coordinator.IsFinished(); }, 1h)) {
    }
    if (webhook_endpoint != nullptr) webhook_endpoint->receiver = nullptr;
  }
  for (ClientThread& thread : threads) result.generator_load.Add(thread.Stop());
  if (signal_watch.is_interrupted)
    return Error{ErrorCode::kUnavailable, "the run was interrupted by a signal"};
  history.is_load_generator_saturated = result.generator_load.IsSaturated();
  return result;
}

Result<BenchResult> RunOnLocalCluster(RunHistory history, const BenchOptions& options,
                                      const ProgressCallback& on_progress) {
  for (const WorkloadEvent& event : history.plan.workload.events) {
    if (!NeedsSimulation(event.action)) continue;
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}: action={} needs `ronde simulate`", event.location, GetName(event.action))};
  }
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path data_directory = options.data_directory.value_or(temporary_directory.GetPath());
  if (std::filesystem::exists(data_directory) && !std::filesystem::is_empty(data_directory)) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("data_directory={:?} is not empty: a run starts a new cluster", data_directory.native())};
  }
  Workload& workload = history.plan.workload;
  LocalClusterOptions cluster_options = CreateClusterOptions(workload, options, data_directory);
  const Registration affinity_restorer = SaveAffinityMask();
  if (const Status status = PrepareNodeLimits(options, workload.cluster, cluster_options); !status)
    return status.GetError();
  SignalWatch signal_watch;
  const DeploymentLayout deployment(workload.cluster);
  const Result<std::unique_ptr<RegionNetwork>> regions =
      deployment.CountRegions() > 1 ? RegionNetwork::Create(deployment) : std::unique_ptr<RegionNetwork>();
  if (!regions) return regions.GetError();
  cluster_options.cells = CreateLocalCells(deployment, regions->get());
  WebhookEndpoint webhook_endpoint;
  if (workload.webhook_receiver) {
    const Status status = StartWebhookEndpoint(
        signal_watch.loop,
        *regions ? RegionNetwork::GetObserverAddress() : *SocketAddress::Parse("127.0.0.1:0"),
        temporary_directory.GetPath(), webhook_endpoint, cluster_options);
    if (!status) return status.GetError();
  }
  const Result<std::unique_ptr<LocalCluster>> cluster = LocalCluster::Start(cluster_options);
  if (!cluster) return cluster.GetError();
  if (const std::optional<DataRate> rate = workload.cluster.node_link_rate) {
    const Result<ClusterLayout> layout = LoadClusterLayout(data_directory);
    const Status status = layout ? LimitNodeLinks(*layout, *rate) : layout.GetError();
    if (!status) return status.GetError();
  }
  LocalClusterDriver driver(**cluster, regions->get());
  PrefixCallIds(std::nullopt, history);
  BenchOptions local_options = options;
  if (options.enable_etcd_tls)
    local_options.etcd_tls_directory = data_directory / kEtcdTlsDirectoryName / kEtcdClientDirectoryName;
  return RunPlanOnCluster(std::move(history), driver.GetEndpoints(), &driver, &webhook_endpoint, signal_watch,
                          local_options, on_progress);
}

Result<BenchResult> RunOnExternalCluster(RunHistory history, const BenchOptions& options,
                                         const ProgressCallback& on_progress) {
  if (options.generator_index >= options.generator_count) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("--generator-index={} is not below --generator-count={}",
                             options.generator_index, options.generator_count)};
  }
  if (history.plan.workload.webhook_receiver)
    return Error{ErrorCode::kInvalidArgument, "the table `webhooks` needs a cluster that the run starts"};
  history.share = CreateGeneratorShare(history, options.generator_index, options.generator_count);
  if (const Status status = ValidateExternalCluster(*options.external_cluster, history); !status)
    return status.GetError();
  PrefixCallIds(options.start_unix_s ? FromSeconds(*options.start_unix_s) / 1ms : std::random_device()(),
                history);
  SignalWatch signal_watch;
  Result<BenchResult> result = RunPlanOnCluster(std::move(history), *options.external_cluster, nullptr,
                                                nullptr, signal_watch, options, on_progress);
  if (!result || !options.faults_path) return result;
  if (const Status status = SetExternalFaults(LoadTomlFile(*options.faults_path), result->history); !status) {
    result->history.run_errors.push_back(status.GetError().message);
  }
  return result;
}

}  // namespace

Result<BenchResult> RunBench(RunPlan plan, const BenchOptions& options, const ProgressCallback& on_progress) {
  if (const Status status = AddFootage(options.footage, plan); !status) return status.GetError();
  if (plan.workload.cluster.stored_recording_count > 0)
    return Error{ErrorCode::kInvalidArgument, "cluster.stored_recordings needs `ronde simulate`"};
  if (plan.workload.cluster.regions.size() > 1 && plan.workload.cluster.node_link_rate)
    return Error{ErrorCode::kInvalidArgument,
                 "cluster.node_link_mbps with several regions needs `ronde simulate`"};
  if (plan.workload.cluster.regions.size() > 1 && options.external_cluster)
    return Error{ErrorCode::kInvalidArgument,
                 "several regions need a cluster that the run starts, not --server"};
  if (plan.workload.cluster.node_packet_rate)
    return Error{ErrorCode::kInvalidArgument, "cluster.node_packet_rate needs `ronde simulate`"};
  if (plan.workload.cluster.cell_skew > 0s)
    return Error{ErrorCode::kInvalidArgument, "cluster.cell_skew_s needs `ronde simulate`"};
  RunHistory history(std::move(plan), RunMode::kBench);
  RemoveMediaOutsideSample(options.media_share, history, ListCallsNamedByEvents(history.plan),
                           options.max_media_client_count);
  return options.external_cluster ? RunOnExternalCluster(std::move(history), options, on_progress)
                                  : RunOnLocalCluster(std::move(history), options, on_progress);
}

}  // namespace ronde::tools
