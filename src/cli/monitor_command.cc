#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/proxy_thread.h"
#include "cluster/cells/cell_view_mirror.h"
#include "cluster/cells/directory_gateway.h"
#include "cluster/cells/lease_grantor.h"
#include "cluster/membership/monitor.h"
#include "platform/async_log.h"
#include "platform/etcd_store.h"
#include "platform/json_log_formatter.h"
#include "platform/signals.h"
#include "platform/udp_socket.h"
#include "server/configuration/key_file_watcher.h"
#include "server/configuration/process_config.h"

namespace ronde {
namespace {

// What a monitor adds if its cell is part of a deployment.
struct DeploymentLinks {
  DeploymentLinks(const CellConfig& cell, EventLoop& loop, Messenger& messenger,
                  MetadataStore& metadata_store, Counters& counters)
      : directory(loop, cell.directory_addresses, cell.directory_tls, /*is_distant=*/true),
        gateway(cell.record, loop, messenger, metadata_store, directory, counters),
        view_mirror(cell.record, loop, messenger, metadata_store),
        lease_grantor(loop, messenger, metadata_store) {}

  EtcdStore directory;
  DirectoryGateway gateway;
  CellViewMirror view_mirror;
  LeaseGrantor lease_grantor;
};

Result<int> RunMonitor(const std::filesystem::path& config_path) {
  const Result<MonitorProcessConfig> config = LoadMonitorProcessConfig(config_path);
  if (!config) return config.GetError();
  const Result<ClusterKeys> keys = LoadClusterKeys(config->cluster.key_file);
  if (!keys) return keys.GetError();
  spdlog::set_formatter(std::make_unique<JsonLogFormatter>());
  EventLoop loop;
  Counters counters;
  const AsyncLog async_log(loop, counters);
  const KeyFileWatcher key_watcher(loop, config->cluster.key_file, *keys);
  const auto socket = CreateUdpSocket(loop, counters, config->address, {.enable_gro = true});
  if (!socket) return socket.GetError();
  EtcdStore metadata_store(loop, config->cluster.etcd_addresses, config->cluster.etcd_tls);
  Messenger messenger(loop, **socket, key_watcher.GetKeyRings().cluster_key, counters);
  ProxyThread proxy_thread(loop, messenger, config->cluster);
  const auto set_idle = [&](bool is_idle) {
    metadata_store.SetIdle(is_idle);
    proxy_thread.SetIdle(is_idle);
  };
  const Monitor monitor({config->address, config->cluster.monitor_addresses, set_idle}, loop, messenger,
                        metadata_store, counters);
  std::optional<DeploymentLinks> links;
  if (config->cell) links.emplace(*config->cell, loop, messenger, metadata_store, counters);
  const Registration signal_watch = WatchTerminationSignals(loop, [&] { loop.Stop(); });
  spdlog::info("monitor started address={}", config->address.ToString());
  loop.Run();
  return 0;
}

}  // namespace

void AddMonitorCommand(CLI::App& app) {
  CLI::App& monitor =
      *app.add_subcommand("monitor", "Run the failure detector and the metadata proxy of one control host");
  const auto config_path = std::make_shared<std::string>();
  monitor.add_option("config", *config_path, "Configuration file (docs/operate/configuration.md)")
      ->required();
  SetCommandHandler(monitor, [config_path] { return RunMonitor(*config_path); });
}

}  // namespace ronde
