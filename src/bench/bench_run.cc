#include "bench/bench_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <list>

#include "bench/local_cluster_driver.h"
#include "platform/files.h"
#include "platform/signals.h"
#include "platform/system_client_network.h"

namespace ronde {
namespace {

constexpr size_t kClientsPerThread = 90;  // See journal/media_threads.md.
// For the threads to start and generate their DTLS keys.
constexpr TimeDelta kStartDelay = 300ms;

LocalClusterOptions CreateClusterOptions(const Workload& workload, const BenchOptions& options,
                                         const std::filesystem::path& data_directory) {
  const bool needs_fault_injection = std::ranges::any_of(workload.events, [](const WorkloadEvent& event) {
    return event.action == EventAction::kPartitionNode || event.action == EventAction::kFillDisk ||
           event.action == EventAction::kSkewNodeClock;
  });
  // A killed node's ports are free until its restart, so concurrent runs search from different ports.
  const auto first_port = static_cast<uint16_t>(21'000 + getpid() % 110 * 100);
  return {.data_directory = data_directory,
          .node_count = workload.cluster.node_count,
          .zone_count = workload.cluster.zone_count,
          .encoder_slots = workload.cluster.encoder_slots,
          .encoder_kind = EncoderKind::kSynthetic,
          .burn_ns_per_pixel = workload.cluster.burn_ns_per_pixel,
          .media_threads = options.media_threads,
          .enable_fault_injection = needs_fault_injection,
          .first_port = first_port};
}

size_t GetDefaultThreadCount(size_t client_count) {
  return std::min<size_t>(client_count / kClientsPerThread + 1,
                          std::max(1U, std::thread::hardware_concurrency() / 2));
}

}  // namespace

Result<BenchResult> RunBench(RunPlan plan, const BenchOptions& options, const ProgressCallback& on_progress) {
  for (const WorkloadEvent& event : plan.workload.events) {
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
  EventLoop loop;
  bool is_interrupted = false;
  const Registration signal_watch = WatchTerminationSignals(loop, [&] { is_interrupted = true; });
  const Result<std::unique_ptr<LocalCluster>> cluster =
      LocalCluster::Start(CreateClusterOptions(plan.workload, options, data_directory));
  if (!cluster) return cluster.GetError();
  LocalClusterDriver driver(**cluster);

  BenchResult result{RunHistory(std::move(plan), RunMode::kBench)};
  RunHistory& history = result.history;
  const Timestamp start_time = loop.GetNow() + kStartDelay;
  const size_t thread_count =
      options.client_thread_count.value_or(GetDefaultThreadCount(history.clients.size()));
  std::list<ClientThread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back(start_time, driver.GetEndpoints(), history, threads.size(), thread_count);
  }
  std::this_thread::sleep_until(start_time);
  {
    Counters counters;
    const std::unique_ptr<ClientNetwork> network = CreateClientNetwork(loop, counters);
    const RunCoordinator coordinator(loop, *network, start_time, driver, history, on_progress);
    while (!loop.RunUntil([&] { return is_interrupted || coordinator.IsFinished(); }, 1h)) {
    }
  }
  for (ClientThread& thread : threads) result.generator_load.Add(thread.Stop());
  if (is_interrupted) return Error{ErrorCode::kUnavailable, "the run was interrupted by a signal"};
  history.is_load_generator_saturated = result.generator_load.IsSaturated();
  return result;
}

}  // namespace ronde
