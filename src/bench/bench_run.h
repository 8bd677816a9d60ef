#pragma once

#include <filesystem>
#include <optional>

#include "bench/client_thread.h"
#include "loadgen/run_coordinator.h"

namespace ronde {

struct BenchOptions {
  // Keeps the cluster's logs and data; must be absent or empty. By default they are temporary.
  std::optional<std::filesystem::path> data_directory;
  // By default one per 90 clients, up to half of the cores.
  std::optional<int> client_thread_count;
  // See LocalClusterOptions.
  std::optional<int> media_threads;
};

struct BenchResult {
  RunHistory history;
  GeneratorLoad generator_load;
};

// Starts a LocalCluster, runs `plan` on it in real time, and stops it. SIGINT and SIGTERM give an error.
Result<BenchResult> RunBench(RunPlan plan, const BenchOptions& options, const ProgressCallback& on_progress);

}  // namespace ronde
