#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/auth/tokens.h"
#include "base/io/timer.h"
#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/join_url.h"
#include "platform/signals.h"
#include "rtc/sip/sip_credentials.h"
#include "server/configuration/process_config.h"
#include "server/local_cluster/cluster_layout.h"
#include "server/local_cluster/local_cluster.h"

namespace ronde {
namespace {

constexpr std::string_view kDemoCallId = "demo";
constexpr TimeDelta kDemoTokenLifetime = 24h;
constexpr TimeDelta kExitPollInterval = 500ms;

Status PrintJoinUrls(LocalCluster& cluster, const LocalClusterOptions& options, WallTime now) {
  // The nodes of a retired cell do not run.
  std::vector<int> node_indexes;
  for (int index = 0; index < options.node_count; ++index) {
    if (cluster.GetNodeProcessId(index) != 0) node_indexes.push_back(index);
  }
  if (node_indexes.empty()) return Error{ErrorCode::kUnavailable, "no node is running"};
  fmt::print("Ready. Open one URL per browser tab to join the call \"{}\". The first is a host:\n",
             kDemoCallId);
  for (const size_t index : {0, 1}) {
    JoinClaims claims{.call_id = CallId(kDemoCallId),
                      .identity = fmt::format("guest-{}", index + 1),
                      .expiry_time = now + kDemoTokenLifetime,
                      .can_record = true,
                      .issue_time = now};
    if (index == 0) ApplyRole(Role::kModerator, claims);
    const std::string token = CreateJoinToken(claims, cluster.GetKeys().token_key);
    // With several cells, the second guest is in the last.
    const int node_index =
        node_indexes[index * (options.cells.size() > 1 ? node_indexes.size() - 1 : 1) % node_indexes.size()];
    const Result<std::string> url = LoadLocalNodeUrl(options.data_directory, node_index);
    if (!url) return url.GetError();
    fmt::print("\n  {}\n", FormatJoinUrl(*url, token));
  }
  fmt::print("\nMore participants: ronde token create --url --call {} --identity NAME\n", kDemoCallId);
  fmt::print("Generated participants: ronde call join --publish-demo\n");
  SocketAddress sip_address = cluster.GetSipAddresses().at(node_indexes.front());
  if (!options.network.ips.empty()) sip_address.ip = options.network.ips.front().ip;
  fmt::print("Room systems: sip:{}*{}@{}\n", kDemoCallId,
             CreateSipPin(CallId(kDemoCallId), now + kDemoTokenLifetime, cluster.GetKeys().token_key),
             sip_address.ToString());
  if (options.network.ips.empty())
    fmt::print(
        "Firefox does not send media to 127.0.0.1. For it, add --ip with an address of this machine.\n");
  fmt::print("Press Ctrl-C to stop.\n");
  std::fflush(stdout);
  return kOk;
}

// Stored cells keep their nodes, unless the cluster is a single one and `has_node_count`.
void SelectCells(LocalClusterOptions& options, const std::vector<std::string>& regions, bool has_node_count) {
  const Result<ClusterLayout> layout = LoadClusterLayout(options.data_directory);
  const std::vector<LocalCell> stored_cells = layout ? layout->cells : std::vector<LocalCell>();
  for (const std::string& region : regions) options.cells.push_back({region, options.node_count});
  if (regions.empty()) options.cells = stored_cells;
  if (options.cells.empty()) options.cells = {{.node_count = options.node_count}};
  for (size_t index = 0; index < std::min(stored_cells.size(), options.cells.size()); ++index)
    options.cells[index].node_count = std::max(1, stored_cells[index].node_count);
  if (has_node_count && options.cells.size() == 1) options.cells[0].node_count = options.node_count;
  options.node_count = ClusterLayout{options.cells}.GetFirstNode(static_cast<int>(options.cells.size()));
}

Result<int> RunCluster(LocalClusterOptions options, const std::vector<std::string>& regions,
                       bool has_node_count) {
  SelectCells(options, regions, has_node_count);
  const ClusterLayout layout{options.cells};
  fmt::print("Starting {} nodes and {} control hosts. Data and logs are in {}\n", options.node_count,
             LocalCluster::kControlHostCount * options.cells.size(), options.data_directory.native());
  for (int index = 0; layout.HasDirectory() && index < std::ssize(layout.cells); ++index) {
    fmt::print("Cell {} has the nodes {} to {}.\n", layout.GetCellName(index), layout.GetFirstNode(index),
               layout.GetFirstNode(index + 1) - 1);
  }
  std::fflush(stdout);
  Result<std::unique_ptr<LocalCluster>> cluster = LocalCluster::Start(options);
  if (!cluster) return cluster.GetError();
  EventLoop loop;
  const Registration signal_watch = WatchTerminationSignals(loop, [&] { loop.Stop(); });
  // A process that exits stays down, so that a user can kill a node and watch the failover.
  Timer exit_timer(loop, [&] {
    for (const std::string& description : (*cluster)->PollUnexpectedExits()) spdlog::error("{}", description);
  });
  exit_timer.StartPeriodic(kExitPollInterval);
  if (const Status status = PrintJoinUrls(**cluster, options, loop.GetWallTime()); !status)
    return status.GetError();
  loop.Run();
  cluster->reset();
  fmt::print("Stopped.\n");
  return 0;
}

void AddNetworkOptions(CLI::App& up, LocalNetworkOptions& network) {
  const CLI::Validator is_ip(
      [](const std::string& text) {
        const Result<SocketAddress> address = SocketAddress::FromIp(text, 0);
        return address ? std::string() : address.GetError().message;
      },
      "IP");
  const auto set_ips = [&network](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) network.ips.push_back(*SocketAddress::FromIp(text, 0));
  };
  up.option_defaults()->always_capture_default(false)->group("Network (docs/operate/network.md)");
  CLI::Option* ip =
      up.add_option_function<std::vector<std::string>>(
            "--ip", set_ips, "Address of this machine for media, SIP and HTTPS; one per IP version")
          ->check(is_ip);
  up.add_option("--external-ip", network.external_ip, "Address that one-to-one NAT maps to --ip")
      ->check(is_ip)
      ->needs(ip);
  CLI::Option* certificate =
      up.add_option("--tls-certificate", network.tls_certificate_file, "PEM certificate chain; enables HTTPS")
          ->check(CLI::ExistingFile);
  certificate->needs(up.add_option("--tls-key", network.tls_key_file, "PEM key of the certificate")
                         ->check(CLI::ExistingFile)
                         ->needs(certificate));
  up.add_option("--host-name", network.host_name, "Name in the certificate, for the HTTPS URLs")
      ->needs(certificate);
  CLI::Option* turn_url =
      up.add_option("--turn-url", network.turn_urls, "URL of a TURN server; may be repeated");
  turn_url->needs(
      up.add_option("--turn-secret-file", network.turn_secret_file, "File with the TURN servers' secret")
          ->check(CLI::ExistingFile)
          ->needs(turn_url));
}

}  // namespace

void AddUpCommand(CLI::App& app) {
  CLI::App& up = *app.add_subcommand("up", "Run a local cluster on loopback until Ctrl-C");
  const auto options = std::make_shared<LocalClusterOptions>();
  options->data_directory = kDefaultDataDirectory;
  up.option_defaults()->always_capture_default();
  up.add_option("--data-directory", options->data_directory, "Directory for keys, recordings and logs");
  const CLI::Option* node_count = up.add_option("--nodes", options->node_count,
                                                "Number of media nodes in each cell; a later start keeps it")
                                      ->check(CLI::Range(1, 200));
  const auto regions = std::make_shared<std::vector<std::string>>();
  const auto check_region = [](const std::string& name) {
    // The name of its cells is longer.
    const Status status = ValidateCellName(name + (name.empty() ? "" : "-00"));
    return status ? std::string() : "the cell name " + status.GetError().message;
  };
  up.add_option("--regions", *regions,
                "Run one cell for each name, such as eu,eu,us, and a directory. A later start keeps them, "
                "and may append cells")
      ->delimiter(',')
      ->expected(1, 12)
      ->always_capture_default(false)
      ->default_str("")
      ->check(check_region);
  up.add_option("--encoder-slots", options->encoder_slots,
                "Encoder slots per node. Default: from its share of the cores")
      ->check(CLI::Range(0, 10'000));
  up.add_option_function<std::vector<std::string>>(
      "--node-setting",
      [options](const std::vector<std::string>& lines) {
        for (const std::string& line : lines) options->node_settings += line + "\n";
      },
      "A line of TOML for the configuration of each node; may be repeated");
  up.add_flag_callback(
      "--synthetic-encoder", [options] { options->encoder_kind = EncoderKind::kSynthetic; },
      "Encode grey pictures at a fixed CPU cost, as the benchmarks do");
  up.add_option_function<std::string>(
        "--placement",
        [options](const std::string& name) {
          options->placement = static_cast<PlacementStrategy>(
              std::ranges::find(kPlacementStrategyNames, name) - kPlacementStrategyNames.begin());
        },
        "Keep each call on one node, or spread its participants")
      ->check(CLI::IsMember(kPlacementStrategyNames));
  up.add_option("--media-threads", options->media_threads, "Threads per node for the clients' packets")
      ->check(CLI::Range(0, 64));
  up.add_flag("!--no-overload-control", options->enable_overload_control,
              "Admit every client and shed nothing, to measure the capacity");
  up.add_option("--first-port", options->first_port, "Lowest port of a new cluster")
      ->check(CLI::Range(1024, 65535));
  CLI::Option* webhook_url = up.add_option("--webhook-url", options->webhook_url,
                                           "URL that receives events (docs/integrate/webhooks.md)");
  webhook_url->needs(up.add_option("--webhook-secret-file", options->webhook_secret_file,
                                   "File with the secret that signs them")
                         ->check(CLI::ExistingFile)
                         ->needs(webhook_url));
  AddNetworkOptions(up, options->network);
  SetCommandHandler(
      up, [options, regions, node_count] { return RunCluster(*options, *regions, node_count->count() > 0); });
}

}  // namespace ronde
