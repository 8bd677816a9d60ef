#include <fmt/format.h>

#include "cli/workload_command.h"
#include "server/configuration/process_config.h"
#include "tools/bench/bench_run.h"

namespace ronde {
namespace {

struct ExternalClusterArguments {
  std::vector<std::string> servers;
  std::vector<std::string> sip_servers;
  std::vector<std::string> etcd_members;
  std::string key_file;
};

Result<std::vector<SocketAddress>> ParseAddresses(std::string_view option,
                                                  const std::vector<std::string>& texts) {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : texts) {
    const Result<SocketAddress> address = SocketAddress::Parse(text);
    if (!address)
      return Error{ErrorCode::kInvalidArgument, fmt::format("{}: {}", option, address.GetError().message)};
    addresses.push_back(*address);
  }
  return addresses;
}

Result<tools::ClusterEndpoints> LoadEndpoints(const ExternalClusterArguments& arguments) {
  const auto http_addresses = ParseAddresses("--server", arguments.servers);
  if (!http_addresses) return http_addresses.GetError();
  const auto sip_addresses = ParseAddresses("--sip-server", arguments.sip_servers);
  if (!sip_addresses) return sip_addresses.GetError();
  const auto etcd_addresses = ParseAddresses("--etcd", arguments.etcd_members);
  if (!etcd_addresses) return etcd_addresses.GetError();
  const Result<ClusterKeys> keys = LoadClusterKeys(arguments.key_file);
  if (!keys) return keys.GetError();
  return tools::ClusterEndpoints{*http_addresses, *keys, *sip_addresses, *etcd_addresses};
}

void AddGeneratorOptions(CLI::App& bench, tools::BenchOptions& options) {
  CLI::Option* start_time =
      bench
          .add_option("--start-time", options.start_unix_s, "Unix time of the start, on the clock of node 0")
          ->check(CLI::Range(0.0, 1e11))
          ->needs("--server");
  CLI::Option* count = bench
                           .add_option("--generator-count", options.generator_count,
                                       "Machines that share the run; `ronde check` merges their histories")
                           ->check(CLI::Range(2, 10'000))
                           ->needs(start_time, "--history")
                           ->excludes("--report", "--html", "--faults");
  count->needs(
      bench.add_option("--generator-index", options.generator_index, "This machine, from 0")->needs(count));
}

void AddExternalClusterOptions(CLI::App& bench, ExternalClusterArguments& arguments,
                               tools::BenchOptions& options) {
  const auto add_address_list = [&](const char* name, std::vector<std::string>& texts,
                                    const char* description) {
    return bench.add_option(name, texts, description)
        ->type_name("IP:PORT,...")
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  CLI::Option* server = add_address_list("--server", arguments.servers,
                                         "Use a running cluster: its HTTP addresses, by node ID");
  server->excludes("--data-directory", "--media-threads", "--kill-watchdogs");
  server->needs(
      bench.add_option("--key-file", arguments.key_file, "Key file of that cluster")->needs(server));
  add_address_list("--sip-server", arguments.sip_servers, "Its SIP addresses, by node ID, for rooms")
      ->needs(server);
  bench
      .add_option("--faults", options.faults_path,
                  "File that lists the faults applied to it, read after the run")
      ->needs(server);
  add_address_list("--etcd", arguments.etcd_members, "Client addresses of its etcd, to report etcd's size")
      ->needs(server);
  bench.add_option("--etcd-tls-directory", options.etcd_tls_directory, "Client certificates for that etcd")
      ->needs("--etcd");
  bench
      .add_flag("--etcd-tls,!--no-etcd-tls", options.enable_etcd_tls,
                "Give the local cluster's etcd mutual TLS (default)")
      ->excludes(server);
  bench
      .add_flag("!--no-overload-control", options.enable_overload_control,
                "Let the local cluster's nodes admit every client, and shed nothing")
      ->excludes(server);
  AddGeneratorOptions(bench, options);
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  CLI::App& bench = *app.add_subcommand(
      "bench", "Run a workload on a new local cluster or a running one, and check the result");
  const auto options = std::make_shared<tools::BenchOptions>();
  const auto arguments = std::make_shared<ExternalClusterArguments>();
  SetWorkloadHandler(
      bench,
      [options, arguments](tools::RunPlan plan,
                           const tools::ProgressCallback& on_progress) -> Result<tools::RunHistory> {
        if (!arguments->servers.empty()) {
          const Result<tools::ClusterEndpoints> endpoints = LoadEndpoints(*arguments);
          if (!endpoints) return endpoints.GetError();
          options->external_cluster = *endpoints;
        }
        Result<tools::BenchResult> result = tools::RunBench(std::move(plan), *options, on_progress);
        if (!result) return result.GetError();
        const tools::GeneratorLoad& load = result->generator_load;
        fmt::print(
            stderr,
            "Load generator: {} of {} timers over {} ms late (at most {:.1f} ms), {} datagrams dropped\n",
            load.late_probe_count, load.probe_count, ToMilliseconds(tools::GeneratorLoad::kMaxLateness),
            ToMilliseconds(load.max_lateness), load.dropped_datagram_count);
        return std::move(result->history);
      });
  bench
      .add_option("--data-directory", options->data_directory,
                  "Keep the cluster's logs and data in this new directory")
      ->excludes("--find-capacity");
  bench
      .add_option("--client-threads", options->client_thread_count,
                  "Default: one per 90 clients, up to half of the cores")
      ->check(CLI::Range(1, 1024));
  bench.add_flag("--kill-watchdogs", options->should_kill_watchdogs,
                 "Make kill_node kill the node's watchdog too, so that only the monitors detect it");
  bench.add_option("--media-threads", options->media_threads, "Of each node, besides its main thread")
      ->check(CLI::Range(0, 64));
  bench
      .add_option("--media-share", options->media_share,
                  "Send full media in this share of the calls, and thinned media in the others")
      ->check(CLI::Range(0.0, 1.0));
  bench.add_option("--camera-clips", options->footage.camera_clip_paths,
                   "With encoder = \"software\": Y4M files at 30 frames/s, instead of generated scenes");
  bench.add_option("--screen-clip", options->footage.screen_clip_path, "The same for screens, at 5 frames/s");
  bench
      .add_option("--max-media-size", options->max_media_client_count,
                  "Thin every call with more clients than this")
      ->needs("--media-share");
  AddExternalClusterOptions(bench, *arguments, *options);
}

}  // namespace ronde
