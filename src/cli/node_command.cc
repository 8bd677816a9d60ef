#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/io/timer.h"
#include "base/serialization.h"
#include "cli/api_command.h"
#include "cli/sip_listeners.h"
#include "cli/web_files.h"
#include "cluster/membership/membership.h"
#include "gateway/live_stream/live_stream_context.h"
#include "platform/async_log.h"
#include "platform/core_count.h"
#include "platform/curl_webhook_transport.h"
#include "platform/directory_disk.h"
#include "platform/etcd_store.h"
#include "platform/exit_watchdog.h"
#include "platform/fault_injector.h"
#include "platform/http_server.h"
#include "platform/json_log_formatter.h"
#include "platform/network_thread.h"
#include "platform/process_meter.h"
#include "platform/resource_meter.h"
#include "platform/signals.h"
#include "platform/system_tcp_connector.h"
#include "platform/thread_cpu_burner.h"
#include "platform/thread_worker_pool.h"
#include "platform/udp_socket.h"
#include "rtc/webrtc/webrtc_server.h"
#include "server/configuration/key_file_watcher.h"
#include "server/configuration/process_config.h"
#include "server/node/node.h"
#include "server/node/node_drain.h"
#include "server/transport_threads/threaded_transport.h"
#include "tools/speech_stamp/speech_stamp.h"

namespace ronde {
namespace {

// A node that cannot reach etcd within this time exits anyway, and the monitors revoke it.
constexpr TimeDelta kLeaveTimeout = 2s;
// The systemd unit does not restart the node after it.
constexpr int kDecommissionedExitCode = 4;

int GetEncoderThreadCount(int encoder_slots) {
  return std::max(1, std::min(encoder_slots, static_cast<int>(std::ceil(CountAvailableCores()))));
}

Result<int> ServeUntilSignal(EventLoop& loop, const NodeProcessConfig& config, Node& node) {
  const auto http_server = HttpServer::Start(loop, config.network.http_address, node);
  if (!http_server) return http_server.GetError();
  const std::optional<HttpsConfig>& https = config.network.https;
  const auto https_server =
      https ? HttpServer::Start(loop, https->address, node, https->files) : std::unique_ptr<HttpServer>();
  if (!https_server) return https_server.GetError();
  Timer leave_timer(loop, [&] { loop.Stop(); });
  int exit_code = 0;
  node.SetLeaveCallback([&](bool is_decommissioned) {
    if (is_decommissioned) exit_code = kDecommissionedExitCode;
    loop.Stop();
  });
  const Registration signal_watch = WatchTerminationSignals(loop, [&] {
    if (!leave_timer.IsRunning()) {
      spdlog::info("node is draining after a termination signal; a second one makes it leave at once");
      leave_timer.StartAfter(NodeDrain::kTimeout + kLeaveTimeout);
      return node.Drain();
    }
    leave_timer.StartNoLaterThan(loop.GetNow() + kLeaveTimeout);
    node.LeaveCluster();
  });
  spdlog::info("node started node_id={} public_url={} media_address={}", ToInteger(config.node.node_id),
               config.node.public_url, config.network.media.local_addresses.front().ToString());
  loop.Run();
  return exit_code;
}

// Returns null for a production node.
Result<std::unique_ptr<FaultInjector>> StartFaultInjector(EventLoop& loop, const NodeProcessConfig& config) {
  if (config.fault_file.empty()) return std::unique_ptr<FaultInjector>();
  return FaultInjector::Start(loop, config.fault_file);
}

std::unique_ptr<MetadataStore> CreateEtcdStore(EventLoop& loop, const NodeProcessConfig& config) {
  return std::make_unique<EtcdStore>(loop, config.cluster.etcd_addresses, config.cluster.etcd_tls);
}

std::unique_ptr<MetadataStore> InjectFaults(const FaultInjector* injector,
                                            std::unique_ptr<MetadataStore> store) {
  return injector != nullptr ? injector->WrapMetadataStore(std::move(store)) : std::move(store);
}

// Runs in the watchdog, so that a crash does not wait for the monitors' silence timeout. They remain in
// charge if this fails.
void RevokeDeadNode(const NodeProcessConfig& config, ByteView message) {
  const NodeIdentity node = *Deserialize<NodeIdentity>(message);
  EventLoop loop;
  const auto fault_injector = StartFaultInjector(loop, config);
  if (!fault_injector) return;
  const std::unique_ptr<MetadataStore> store =
      InjectFaults(fault_injector->get(), CreateEtcdStore(loop, config));
  store->ExecuteTransaction(CreateRevocation(node), [&](const Result<MetadataResponse>& response) {
    spdlog::warn("the process of node_id={} incarnation={} has died: {}", ToInteger(node.id),
                 ToInteger(node.incarnation), response ? "it is revoked" : response.GetError().message);
    loop.Stop();
  });
  loop.Run();
}

Result<int> RunNode(const std::filesystem::path& config_path) {
  const Result<NodeProcessConfig> config = LoadNodeProcessConfig(config_path);
  if (!config) return config.GetError();
  const Result<ClusterKeys> keys = LoadClusterKeys(config->cluster.key_file);
  if (!keys) return keys.GetError();
  spdlog::set_formatter(std::make_unique<JsonLogFormatter>());

  const auto watchdog = ExitWatchdog::Start([&](ByteView message) { RevokeDeadNode(*config, message); });
  if (!watchdog) return watchdog.GetError();

  ProcessMeter process_meter;
  EventLoop loop;
  Counters counters;
  const AsyncLog async_log(loop, counters);
  loop.GetNetworkThread().LowerPriority();
  const KeyFileWatcher key_watcher(loop, config->cluster.key_file, *keys);
  const auto fault_injector = StartFaultInjector(loop, *config);
  if (!fault_injector) return fault_injector.GetError();
  auto disk = OpenDirectoryDisk(loop, config->data_directory);
  if (!disk) return disk.GetError();
  const MediaAddresses& media_addresses = config->network.media;
  std::unique_ptr<DatagramSocket> media_socket;
  std::unique_ptr<WebRtcTransport> transport;
  std::vector<RtpLoop*> rtp_loops;
  std::vector<const EventLoop*> packet_loops = {&loop};
  if (config->media_threads > 0) {
    auto threads =
        ThreadedTransport::Start(loop, counters, media_addresses, config->media_threads, config->burst_rate);
    if (!threads) return threads.GetError();
    rtp_loops = (*threads)->ListRtpLoops();
    packet_loops = (*threads)->ListEventLoops();
    transport = *std::move(threads);
  } else {
    auto socket = MediaSocket::Bind(loop, counters, media_addresses);
    if (!socket) return socket.GetError();
    media_socket = *std::move(socket);
    auto server =
        std::make_unique<WebRtcServer>(loop, *media_socket, media_addresses.ListCandidates(), counters);
    if (config->burst_rate) server->LimitBursts(*config->burst_rate);
    transport = std::move(server);
  }
  auto peer_socket =
      CreateUdpSocket(loop, counters, config->node.peer_address,
                      {.enable_gro = true, .probes_link = true, .leaves_epoll_while_busy = true});
  if (!peer_socket) return peer_socket.GetError();
  const auto sip = SipListeners::Bind(loop, counters, *config, std::move(rtp_loops));
  if (!sip) return sip.GetError();
  const std::unique_ptr<MetadataStore> etcd = CreateEtcdStore(loop, *config);
  if (const FaultInjector* injector = fault_injector->get()) {
    *peer_socket = injector->WrapPeerSocket(std::move(*peer_socket));
    *disk = injector->WrapDisk(std::move(*disk));
  }
  ThreadWorkerPool worker_pool(loop, GetEncoderThreadCount(config->node.encoder_slots));
  ThreadCpuBurner cpu_burner(worker_pool);
  ResourceMeter resource_meter(packet_loops, [&] { return worker_pool.GetCpuTime(); });

  std::function<bool(const CallId&)> has_media;
  if (config->enable_thinned_calls)
    has_media = [](const CallId& call_id) { return !call_id.starts_with(kThinnedCallPrefix); };
  CurlWebhookTransport webhook_transport(loop);
  std::optional<S3Client> object_store;
  if (config->object_storage) object_store.emplace(loop, *config->object_storage);
  std::optional<SystemTcpConnector> stream_connector;
  LiveStreamNetwork stream_network{.allowed_servers = config->stream_destinations};
  if (!config->stream_destinations.empty()) {
    const Result<TlsClient> tls = TlsClient::Load(config->stream_tls_authority_file);
    if (!tls) return tls.GetError();
    stream_network.connector = &stream_connector.emplace(loop, *tls);
  }

  NodeEnvironment environment{loop,
                              *transport,
                              **peer_socket,
                              *etcd,
                              **disk,
                              worker_pool,
                              cpu_burner,
                              counters,
                              GetWebFiles(),
                              *sip ? &(*sip)->network : nullptr,
                              has_media,
                              [&] { return process_meter.MeasureUsage(); },
                              &webhook_transport,
                              [&](const NodeIdentity& self) { (*watchdog)->SendMessage(Serialize(self)); },
                              std::bind_front(InjectFaults, fault_injector->get())};
  environment.measure_resources = [&] { return resource_meter.MeasureUsage(); };
  if (object_store) environment.object_store = &*object_store;
  environment.live_stream_network = &stream_network;
  NodeConfig node_config = config->node;
  if (config->enable_speech_stamps) node_config.mix_observer = tools::CopySpeechStamps;
  Node node(node_config, key_watcher.GetKeyRings(), std::move(environment));
  return ServeUntilSignal(loop, *config, node);
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  CLI::App& node =
      *app.add_subcommand("node", "Run one media node, or manage the nodes")->require_subcommand(0, 1);
  const auto config_path = std::make_shared<std::string>();
  node.add_option("config", *config_path, "Configuration file (docs/operate/configuration.md)");
  AddNodeListSubcommand(node);
  AddMaintenanceSubcommands(node);
  SetCommandHandler(node, [config_path, &node]() -> Result<int> {
    if (!node.get_subcommands().empty()) return 0;
    if (config_path->empty()) throw CLI::RequiredError("config, or a subcommand,");
    return RunNode(*config_path);
  });
}

}  // namespace ronde
