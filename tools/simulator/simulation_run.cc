#include "tools/simulator/simulation_run.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "base/io/webhook_transport.h"
#include "server/node/node_incarnation.h"
#include "tools/loadgen/call_pinner.h"
#include "tools/loadgen/cell_clocks.h"
#include "tools/simulator/distant_packet_recorder.h"
#include "tools/simulator/fault_sampler.h"
#include "tools/simulator/hosted_clients.h"
#include "tools/simulator/load_model.h"
#include "tools/simulator/region_auditor.h"
#include "tools/simulator/stored_recordings.h"

namespace ronde::tools {
namespace {

// A smaller run has too few tasks in a window to gain from threads.
constexpr size_t kMinShardedClientCount = 300;
constexpr int kMinShardedNodeCount = 20;
// A sharded run spreads its clients over many hosts, so that the threads get equal work. Each host
// costs some time in each window.
constexpr size_t kMinClientsPerHost = 16;
constexpr size_t kMaxClientHostCount = 64;
constexpr size_t kNodesPerExtraClientHost = 4;
constexpr TimeDelta kStepDuration = 100ms;
constexpr TimeDelta kCellJoinTimeout = 30s;
constexpr uint16_t kWebhookPort = 8080;

class HttpWebhookTransport final : public WebhookTransport {
 public:
  // The references must outlive this object.
  HttpWebhookTransport(ClientNetwork& network, const SocketAddress& address)
      : network_(network), address_(address) {}

  void PostJson(WebhookRequest request, std::function<void(Status)> callback) override {
    network_.SendHttpRequest(
        address_, {"POST", "/", "", std::move(request.body)}, 10s,
        [callback = std::move(callback)](const Result<HttpResponse>& response) {
          if (!response) return callback(response.GetError());
          if (response->status == 200) return callback(kOk);
          callback(Error{ErrorCode::kUnavailable, fmt::format("status={}", response->status)});
        });
  }

 private:
  ClientNetwork& network_;
  const SocketAddress& address_;
};

class RunTimeFormatter : public spdlog::custom_flag_formatter {
 public:
  explicit RunTimeFormatter(const RunClock& clock) : clock_(clock) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:.3f}s", ToSeconds(clock_.GetNow()));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<RunTimeFormatter>(clock_);
  }

 private:
  const RunClock& clock_;
};

// Until the registration is destroyed, log lines carry the virtual time that the report uses.
Registration LogWithRunTime(const RunClock& clock) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<RunTimeFormatter>('*', clock).set_pattern("%* %l %v");
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  auto logger =
      std::make_shared<spdlog::logger>("simulation", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(previous_logger->level());
  spdlog::set_default_logger(std::move(logger));
  return Registration([previous_logger] { spdlog::set_default_logger(previous_logger); });
}

// A cell takes no call until it has joined the directory, and every other cell has learned of that. Its
// calls are promised to survive its loss once its partner protects it.
Status WaitForCells(simulation::SimulatedWorld& world, SimulatedCluster& cluster) {
  const DeploymentLayout& layout = cluster.GetLayout();
  const auto knows_all_cells = [&](int node_index) {
    const NodeIncarnation* node = cluster.FindIncarnation(node_index);
    if (node == nullptr) return false;
    const std::vector<CellRecord>& cells = node->GetCellTable().GetCells();
    return layout.CountCells() == std::ranges::count_if(cells, [&](const CellRecord& cell) {
             const bool has_partner = std::ranges::count(cells, cell.region, &CellRecord::region) > 1;
             return cell.state == CellState::kActive &&
                    (!has_partner || cell.protection.state == ProtectionState::kProtected);
           });
  };
  for (TimeDelta elapsed{}; elapsed < kCellJoinTimeout; elapsed += kStepDuration) {
    if (std::ranges::all_of(std::views::iota(0, layout.CountNodes()), knows_all_cells)) return kOk;
    world.RunFor(kStepDuration);
  }
  return Error{ErrorCode::kTimeout,
               fmt::format("not all cells are active and protected after {} s", ToSeconds(kCellJoinTimeout))};
}

Status PinCalls(simulation::SimulatedWorld& world, SimulatedCluster& cluster, const RunHistory& history) {
  if (cluster.GetLayout().CountCells() == 1) return kOk;
  simulation::SimulatedHost& host = world.AddSerialHost();
  const CallPinner pinner(host, host, cluster.GetEndpoints(), history);
  while (!pinner.FindResult()) world.RunFor(kStepDuration);
  return *pinner.FindResult();
}

Status RunPlanInWorld(RunHistory& history, const SimulationOptions& options,
                      const ProgressCallback& on_progress) {
  const Workload& workload = history.plan.workload;
  const std::optional<double> media_share = options.media_share ? options.media_share : workload.media_share;
  MediaSample sample = SelectMediaSample(media_share.value_or(GetDefaultMediaShare(history.plan)), history,
                                         options.media_budget_bytes);
  if (media_share == 0) sample.remaining_bytes = 0;
  // Only the hosts of a sharded world have limits.
  const bool is_sharded =
      workload.cluster.node_core_count || workload.cluster.node_link_rate ||
      workload.cluster.node_packet_rate ||
      std::ranges::count(workload.events, EventAction::kSlowNode, &WorkloadEvent::action) > 0 ||
      history.clients.size() >= kMinShardedClientCount || workload.cluster.node_count >= kMinShardedNodeCount;
  simulation::SimulatedWorld world(workload.seed,
                                   is_sharded ? std::optional(options.thread_count) : std::nullopt);
  // The nodes know the receiver's address only once its host exists, which is before their first event.
  SocketAddress webhook_address;
  std::map<simulation::SimulatedHost*, HttpWebhookTransport> webhook_transports;
  const auto create_webhook_transport = [&](simulation::SimulatedHost& node_host) -> WebhookTransport* {
    if (!workload.webhook_receiver) return nullptr;
    return &webhook_transports.try_emplace(&node_host, node_host, webhook_address).first->second;
  };
  SimulatedCluster cluster(world, workload.cluster, &sample, create_webhook_transport);
  if (const Status status = cluster.WaitUntilReady(); !status) return status;

  if (const Status status = WaitForCells(world, cluster); !status) return status;
  if (const Status status = StoreRecordings(world, cluster, workload.cluster); !status) return status;
  if (const Status status = PinCalls(world, cluster, history); !status) return status;

  sample.start_time = world.GetNow();
  const int region_count = cluster.GetLayout().CountRegions();
  const size_t max_host_count = kMaxClientHostCount + workload.cluster.node_count / kNodesPerExtraClientHost;
  // In each region.
  const size_t host_count =
      is_sharded ? std::max<size_t>(1, std::min(history.clients.size() / kMinClientsPerHost, max_host_count) /
                                           region_count)
                 : 1;
  DistantPacketRecorder distant_packet_recorder(world, cluster, history.simulation);
  std::deque<HostedClients> clients;
  for (int region_index = 0; region_index < region_count; ++region_index) {
    for (size_t host_index = 0; host_index < host_count; ++host_index) {
      simulation::SimulatedHost& client_host = cluster.AddClientHost(region_index);
      distant_packet_recorder.AddClientHost(client_host, region_index);
      clients.emplace_back(client_host, cluster.GetEndpoints(), sample, history,
                           ClientPartition{host_index, host_count, region_index});
    }
  }
  simulation::SimulatedHost& host = world.AddSerialHost();
  const RunClock clock(host, world.GetNow());
  const Registration logging = LogWithRunTime(clock);
  RunCoordinator coordinator(host, host, world.GetNow(), cluster, history, on_progress);
  Registration webhook_service;
  if (WebhookReceiver* receiver = coordinator.FindWebhookReceiver()) {
    webhook_address = host.GetAddress(kWebhookPort);
    webhook_service = host.ServeHttp(kWebhookPort, *receiver);
  }
  FaultSampler fault_sampler(host, cluster, coordinator, sample, history, [&](ClientIndex index) {
    clients[history.plan.clients[index].region_index * host_count + index % host_count].StartMedia(index);
  });
  const RegionAuditor region_auditor(host, clock, cluster, history);
  std::optional<LoadModel> load_model;
  if (is_sharded) load_model.emplace(world, cluster, sample, history);
  while (!coordinator.IsFinished()) world.RunFor(kStepDuration);
  RemoveClockOffsets(cluster.GetCellClockOffsets(), history);
  return kOk;
}

}  // namespace

Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress) {
  return RunConfiguredSimulation({}, std::move(plan), on_progress);
}

Result<RunHistory> RunConfiguredSimulation(const SimulationOptions& options, RunPlan plan,
                                           const ProgressCallback& on_progress) {
  if (plan.workload.cluster.encoder == WorkloadEncoder::kSoftware)
    return Error{ErrorCode::kInvalidArgument, "cluster.encoder=\"software\" needs `ronde bench`"};
  WorkloadCluster& cluster = plan.workload.cluster;
  if (cluster.node_core_count && !cluster.has_explicit_encoder_slots) {
    cluster.encoder_slots =
        GetDefaultEncoderSlots(*cluster.node_core_count, EncoderKind::kSynthetic, cluster.burn_ns_per_pixel);
  }
  RunHistory history(std::move(plan), RunMode::kSimulate);
  if (const Status status = RunPlanInWorld(history, options, on_progress); !status) return status.GetError();
  return history;
}

}  // namespace ronde::tools
