#include <fmt/format.h>

#include "bench/bench_run.h"
#include "cli/workload_command.h"

namespace ronde {

void AddBenchCommand(CLI::App& app) {
  CLI::App& bench =
      *app.add_subcommand("bench", "Run a workload on a new local cluster, and check the result");
  const auto options = std::make_shared<BenchOptions>();
  SetWorkloadHandler(
      bench, [options](RunPlan plan, const ProgressCallback& on_progress) -> Result<RunHistory> {
        Result<BenchResult> result = RunBench(std::move(plan), *options, on_progress);
        if (!result) return result.GetError();
        const GeneratorLoad& load = result->generator_load;
        fmt::print(
            stderr,
            "Load generator: {} of {} timers over {} ms late (at most {:.1f} ms), {} datagrams dropped\n",
            load.late_probe_count, load.probe_count, ToMilliseconds(GeneratorLoad::kMaxLateness),
            ToMilliseconds(load.max_lateness), load.dropped_datagram_count);
        return std::move(result->history);
      });
  bench.add_option("--data-directory", options->data_directory,
                   "Keep the cluster's logs and data in this new directory");
  bench
      .add_option("--client-threads", options->client_thread_count,
                  "Default: one per 90 clients, up to half of the cores")
      ->check(CLI::Range(1, 1024));
  bench.add_option("--media-threads", options->media_threads, "Of each node, besides its main thread")
      ->check(CLI::Range(0, 64));
}

}  // namespace ronde
