// Measures what five real etcd members commit through the metadata proxies with the call state's key layout,
// before and after the loss of a zone. See docs/develop/metadata-proxy.md.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cluster/metadata/node_metadata_store.h"
#include "platform/udp_socket.h"
#include "tests/benchmarks/call_traffic.h"
#include "tests/benchmarks/control_hosts.h"
#include "tools/checker/duration_histogram.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kTimeout = 120s;
constexpr TimeDelta kWarmupDuration = 1s;

struct Options {
  size_t node_count = 200;
  double commands_per_second = 2000;
  int duration_s = 10;
  int etcd_thread_count = 4;
  std::string zone_loss = "leader";
  std::string ronde_executable = RONDE_EXECUTABLE;
  uint64_t seed = std::random_device()();
};

struct NodeProcess {
  NodeProcess(EventLoop& loop, const KeyRing& key, ControlHosts& hosts, size_t node_count)
      : socket(*CreateUdpSocket(loop, counters, *SocketAddress::Parse("127.0.0.1:0"))),
        messenger(loop, *socket, key, counters),
        store(loop, messenger, hosts.GetMonitorAddresses(), hosts.GetStore(), counters,
              [=] { return node_count; }) {}

  Counters counters;
  const std::unique_ptr<DatagramSocket> socket;
  Messenger messenger;
  NodeMetadataStore store;
};

// Of the samples that start in [`start_time`, `start_time` + `duration`).
void PrintLatencies(std::string_view name, const std::vector<LatencySample>& samples, Timestamp start_time,
                    TimeDelta duration) {
  DurationHistogram histogram;
  for (const LatencySample& sample : samples) {
    if (sample.start_time >= start_time && sample.start_time < start_time + duration)
      histogram.AddSample(sample.latency);
  }
  fmt::print("{:<28} count={:<7} p50_ms={:<7.1f} p99_ms={:<7.1f} max_ms={:.1f}\n", name, histogram.GetCount(),
             1000 * ToSeconds(histogram.GetPercentile(0.5)), 1000 * ToSeconds(histogram.GetPercentile(0.99)),
             1000 * ToSeconds(histogram.GetMax()));
}

// Runs the loop for `duration`, and prints what the busiest member and the busiest monitor used meanwhile.
void RunPhase(std::string_view name, EventLoop& loop, ControlHosts& hosts, TimeDelta duration) {
  std::map<ChildProcess*, TimeDelta> start_cpu_times;
  const std::map<std::string_view, std::deque<ChildProcess>*> roles{{"etcd", &hosts.GetMembers()},
                                                                    {"monitor", &hosts.GetMonitors()}};
  for (const auto& [role, processes] : roles) {
    for (ChildProcess& process : *processes) start_cpu_times[&process] = process.MeasureCpuTime();
  }
  loop.RunUntil([] { return false; }, duration);
  fmt::print("{:<28}", name);
  for (const auto& [role, processes] : roles) {
    TimeDelta cpu_time{};
    uint64_t memory_bytes = 0;
    for (ChildProcess& process : *processes) {
      cpu_time = std::max(cpu_time, process.MeasureCpuTime() - start_cpu_times[&process]);
      memory_bytes = std::max(memory_bytes, process.MeasurePeakMemoryBytes());
    }
    fmt::print(" {0}_cores={1:.2f} {0}_mib={2}", role, ToSeconds(cpu_time) / ToSeconds(duration),
               memory_bytes >> 20);
  }
  fmt::print("\n");
}

int RunBenchmark(const Options& options) {
  EventLoop loop;
  ControlHosts hosts(loop, options.etcd_thread_count);
  std::vector<MetadataWrite> entries = CallTraffic::ListInitialEntries(options.node_count);
  fmt::print("seed={} key_count={}\n", options.seed, entries.size());
  hosts.WriteEntries(std::move(entries));
  hosts.StartMonitors(options.ronde_executable);
  const ClusterKeyRings key_rings(hosts.GetKeys());
  std::deque<NodeProcess> nodes;
  std::vector<MetadataStore*> stores;
  while (nodes.size() < options.node_count)
    stores.push_back(&nodes.emplace_back(loop, key_rings.cluster_key, hosts, options.node_count).store);
  CallTraffic traffic(loop, stores, options.seed);
  const auto wait_until_idle = [&] {
    RONDE_CHECK(loop.RunUntil([&] { return traffic.IsIdle(); }, kTimeout));
  };
  // A proxy answers a watch once its cache is loaded.
  for (const SocketAddress& address : hosts.GetMonitorAddresses()) {
    for (std::optional<bool> is_loaded; is_loaded != true;) {
      is_loaded.reset();
      nodes[0].messenger.Call(
          address, ProxyWatchRequest{"/unused/"}, 2s,
          [&](const Result<ProxyWatchResponse>& response) { is_loaded = response.IsOk(); });
      RONDE_CHECK(loop.RunUntil([&] { return is_loaded.has_value(); }, kTimeout));
    }
  }
  // The nodes return to their preferred proxies within this time.
  loop.RunUntil([] { return false; }, 5s);
  traffic.LoadCalls();
  wait_until_idle();
  fmt::print("measuring\n");
  std::fflush(stdout);

  traffic.GetCounters() = {};
  traffic.StartCommands(options.commands_per_second);
  loop.RunUntil([] { return false; }, kWarmupDuration);
  const TimeDelta duration = std::chrono::seconds(options.duration_s);
  const Timestamp start_time = loop.GetNow();
  RunPhase("steady", loop, hosts, duration);
  std::optional<Timestamp> loss_time;
  if (options.zone_loss != "none") {
    hosts.KillZone(options.zone_loss == "leader");
    traffic.FailZone();
    loss_time = loop.GetNow();
    RunPhase("zone loss", loop, hosts, duration);
  }
  traffic.StopCommands();
  wait_until_idle();
  fmt::print("verifying\n");
  std::fflush(stdout);
  traffic.VerifyCalls();
  wait_until_idle();

  PrintLatencies("commands, steady", traffic.GetCommandSamples(), start_time, duration - 1s);
  if (loss_time) {
    for (int second = 0; second < options.duration_s; ++second) {
      PrintLatencies(fmt::format("commands, {} s after the loss", second), traffic.GetCommandSamples(),
                     *loss_time + std::chrono::seconds(second), 1s);
    }
    PrintLatencies("takeovers", traffic.GetTakeoverSamples(), *loss_time, duration);
  }
  for (const auto& [name, value] : traffic.GetCounters().GetValues()) fmt::print("{}={}\n", name, value);
  return traffic.GetCounters().GetCounter("wrong_calls") == 0 ? 0 : 1;
}

}  // namespace
}  // namespace ronde::tools

int main(int argument_count, char** arguments) try {
  ronde::tools::Options options;
  CLI::App app("Measures the latency of call commands on five etcd members behind the metadata proxies.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.node_count, "Media nodes, each with 67 calls")->check(CLI::Range(3, 900));
  app.add_option("--rate", options.commands_per_second, "Commands per second")->check(CLI::Range(1, 100'000));
  app.add_option("--duration", options.duration_s, "Seconds before and after the zone loss")
      ->check(CLI::Range(2, 3600));
  app.add_option("--etcd-threads", options.etcd_thread_count, "GOMAXPROCS of each member")
      ->check(CLI::Range(1, 64));
  app.add_option("--zone-loss", options.zone_loss, "Which two control hosts fail")
      ->check(CLI::IsMember({"leader", "followers", "none"}));
  app.add_option("--ronde", options.ronde_executable, "The executable of the monitors")
      ->check(CLI::ExistingFile);
  app.add_option("--seed", options.seed, "Of the traffic")->default_str("random");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  return ronde::tools::RunBenchmark(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
