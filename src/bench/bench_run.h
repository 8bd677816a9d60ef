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
  // A cluster that is already running, instead of a new local one.
  std::optional<ClusterEndpoints> external_cluster;
  // The faults that were applied to `external_cluster`. Read after the run; a problem is a run error.
  std::optional<std::filesystem::path> faults_path;
};

struct BenchResult {
  RunHistory history;
  GeneratorLoad generator_load;
};

// Runs `plan` in real time, by default on a LocalCluster that it starts and stops. SIGINT and SIGTERM give an
// error.
Result<BenchResult> RunBench(RunPlan plan, const BenchOptions& options, const ProgressCallback& on_progress);

}  // namespace ronde
