#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "platform/files.h"
#include "server/local_cluster/local_cluster.h"
#include "tools/bench/bench_run.h"
#include "tools/checker/run_report.h"
#include "tools/history/external_faults.h"
#include "tools/history/split_history.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

using testing::HasSubstr;

constexpr std::string_view kWorkload = R"(
duration_s = 12
expect = [{ figure = "resume_ms.count", min = 1 }, { figure = "recording.segments_saved", min = 2 },
          { figure = "false_failovers", max = 0 }]
cluster = { nodes = 5, placement = "random" }
calls = [{ members = { browser = 3, room = 1 }, recorded_share = 1, join_spread_s = 0, encoder_node = 1 }]
)";

class ExternalBenchTest : public testing::Test {
 protected:
  void SetUp() override {
    Result<std::unique_ptr<LocalCluster>> result =
        LocalCluster::Start({.data_directory = directory.GetPath(),
                             .encoder_kind = EncoderKind::kSynthetic,
                             .burn_ns_per_pixel = 1,
                             .enable_thinned_calls = true,
                             .ronde_executable = GetExecutable()});
    ASSERT_TRUE(result) << result.GetError().message;
    cluster = *std::move(result);
    options.external_cluster = {cluster->GetHttpAddresses(), cluster->GetKeys(), cluster->GetSipAddresses()};
  }

  Result<BenchResult> RunWorkload(std::string_view text, const ProgressCallback& on_progress = {}) {
    return RunBench(*CreateRunPlan(*ParseWorkload(text, "workload.toml")), options, on_progress);
  }

  Result<BenchResult> RunWorkloadAndKillEncoder() {
    options.faults_path = directory.GetPath() / "faults.toml";
    bool is_killed = false;
    return RunWorkload(kWorkload, [&](const RunProgress&) {
      if (std::exchange(is_killed, true)) return;
      const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
      cluster->KillNode(1);
      EXPECT_TRUE(
          WriteWholeFile(*options.faults_path,
                         fmt::format("faults = [{{ action = 'kill_node', nodes = [1], start_unix_s = {} }}]",
                                     unix_time.count())));
    });
  }

  virtual std::filesystem::path GetExecutable() { return RONDE_EXECUTABLE; }

  std::string GetRunError(std::string_view text = kWorkload) {
    const Result<BenchResult> result = RunWorkload(text);
    return result ? "" : result.GetError().message;
  }

  const TemporaryDirectory directory;
  std::unique_ptr<LocalCluster> cluster;
  BenchOptions options;
};

TEST_F(ExternalBenchTest, JudgesFailoverByFaultFile) {
  Result<BenchResult> result = RunWorkloadAndKillEncoder();
  ASSERT_TRUE(result) << result.GetError().message;
  const RunReport report = CreateRunReport(result->history);
  EXPECT_TRUE(report.is_successful) << report.summary;

  ASSERT_TRUE(SetExternalFaults(TomlReader::ParseDocument("", "empty.toml"), result->history));
  const RunReport report_without_faults = CreateRunReport(result->history);
  EXPECT_FALSE(report_without_faults.is_successful) << report_without_faults.summary;
}

// The odd nodes and monitors run a build whose messages and records have one more field.
class TwoReleasesTest : public ExternalBenchTest {
 protected:
  std::filesystem::path GetExecutable() override {
    const std::filesystem::path script = directory.GetPath() / "select_release";
    EXPECT_TRUE(WriteWholeFile(script,
                               "#!/bin/sh\ncase $* in *[13].toml) exec '" RONDE_NEXT_EXECUTABLE
                               "' \"$@\" ;; esac\n"
                               "exec '" RONDE_EXECUTABLE "' \"$@\"\n",
                               0755));
    return script;
  }
};

TEST_F(TwoReleasesTest, KeepPromisesWhenEncoderFailsOver) {
  const Result<BenchResult> result = RunWorkloadAndKillEncoder();
  ASSERT_TRUE(result) << result.GetError().message;
  const RunReport report = CreateRunReport(result->history);
  EXPECT_TRUE(report.is_successful) << report.summary;
}

TEST_F(ExternalBenchTest, MergesTwoGeneratorsWithThinnedCalls) {
  constexpr std::string_view kSplitWorkload = R"(
duration_s = 7
warmup_s = 4
expect = [{ figure = "participants", min = 12 }, { figure = "media_sampled_share", min = 0.5, max = 0.5 },
          { figure = "without_media.connected_ms.count", min = 6 }, { figure = "encoder.slots_peak", min = 4 },
          { figure = "recording.segments_saved", min = 2 }, { figure = "etcd_usage.writes", min = 4 },
          { figure = "node_usage.participants.mean", min = 2.3, max = 2.5 }]
cluster = { nodes = 5 }
calls = [{ count = 4, members = { browser = 2, phone = 1 }, recorded_share = 1, join_spread_s = 0 }]
)";
  options.external_cluster->etcd_addresses = cluster->GetEtcdAddresses();
  options.etcd_tls_directory = directory.GetPath() / "etcd-tls/client";
  options.media_share = 0.5;
  options.generator_count = 2;
  options.start_unix_s =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch() + 2s).count();
  const auto run_generator = [&](uint32_t index) {
    BenchOptions generator_options = options;
    generator_options.generator_index = index;
    return RunBench(*CreateRunPlan(*ParseWorkload(kSplitWorkload, "workload.toml")), generator_options, {});
  };
  HistoryMerger merger;
  for (auto& future : std::array{std::async(std::launch::async, run_generator, 0),
                                 std::async(std::launch::async, run_generator, 1)}) {
    Result<BenchResult> result = future.get();
    ASSERT_TRUE(result) << result.GetError().message;
    ASSERT_TRUE(merger.AddPart(std::move(result->history)));
  }
  const RunReport report = CreateRunReport(*std::move(merger).Finish());
  EXPECT_TRUE(report.is_successful) << report.summary;
  EXPECT_THAT(run_generator(0).GetError().message, HasSubstr("ago on the clock of node 0"));
}

TEST_F(ExternalBenchTest, RefusesClusterThatDoesNotMatchWorkload) {
  EXPECT_THAT(GetRunError(std::string(kWorkload) + "events = [{ at_s = 1, action = 'kill_node' }]"),
              HasSubstr("action=kill_node cannot be applied with --server"));
  EXPECT_THAT(GetRunError("duration_s = 1\ncluster = { nodes = 6 }"), HasSubstr("cluster.nodes=6"));
  EXPECT_THAT(GetRunError("duration_s = 1\ncluster = { nodes = 5, encoder_slots = 2 }"),
              HasSubstr("encoder_slots=24, but the workload has cluster.encoder_slots=2"));
  ClusterEndpoints& endpoints = *options.external_cluster;
  std::ranges::reverse(endpoints.http_addresses);
  EXPECT_THAT(GetRunError(), HasSubstr("node_id=4, expected 0"));
  endpoints.keys = GenerateClusterKeys();
  EXPECT_THAT(GetRunError(), HasSubstr("rejects the api_key"));
}

}  // namespace
}  // namespace ronde::tools
