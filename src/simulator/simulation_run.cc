#include "simulator/simulation_run.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <list>

#include "loadgen/client_group.h"
#include "simulator/signalling_client.h"
#include "simulator/simulated_cluster.h"

namespace ronde {
namespace {

// Far below a host's count of ephemeral ports.
constexpr size_t kClientsPerHost = 2000;
constexpr TimeDelta kStepDuration = 100ms;

class RunTimeFormatter : public spdlog::custom_flag_formatter {
 public:
  explicit RunTimeFormatter(const RunClock& clock) : clock_(clock) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:.3f}s", ToSeconds(clock_.GetNow()));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<RunTimeFormatter>(clock_);
  }

 private:
  const RunClock& clock_;
};

// Until the registration is destroyed, log lines carry the virtual time that the report uses.
Registration LogWithRunTime(const RunClock& clock) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<RunTimeFormatter>('*', clock).set_pattern("%* %l %v");
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  auto logger =
      std::make_shared<spdlog::logger>("simulation", std::make_shared<spdlog::sinks::stderr_sink_st>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(previous_logger->level());
  spdlog::set_default_logger(std::move(logger));
  return Registration([previous_logger] { spdlog::set_default_logger(previous_logger); });
}

// The clients without media that run on one host.
class SignallingClientGroup {
 public:
  SignallingClientGroup(SimulatedHost& host, Counters& counters, const ClusterEndpoints& endpoints,
                        MediaSample& sample, RunHistory& history, size_t group_index, size_t group_count)
      : clock_(host, host.GetNow()),
        environment_{host, host, clock_, dtls_context_, counters, endpoints, history.plan} {
    for (size_t index = group_index; index < history.clients.size(); index += group_count) {
      ClientHistory& client = history.clients[index];
      if (!client.has_media)
        clients_.emplace_back(environment_, static_cast<ClientIndex>(index), sample, client);
    }
  }

 private:
  const RunClock clock_;
  const DtlsContext dtls_context_;
  const ClientEnvironment environment_;
  std::list<SignallingClient> clients_;
};

Status RunPlanInWorld(RunHistory& history, double media_share, const ProgressCallback& on_progress) {
  MediaSample sample = SelectMediaSample(media_share, history);
  SimulatedWorld world(history.plan.workload.seed);
  SimulatedCluster cluster(world, history.plan.workload.cluster, &sample);
  if (const Status status = cluster.WaitUntilReady(); !status) return status;

  Counters client_counters;
  std::list<ClientGroup> groups;
  std::list<SignallingClientGroup> signalling_groups;
  const size_t group_count = history.clients.size() / kClientsPerHost + 1;
  for (size_t group_index = 0; group_index < group_count; ++group_index) {
    SimulatedHost& host = cluster.AddClientHost();
    groups.emplace_back(host, host, client_counters, world.GetNow(), cluster.GetEndpoints(), history,
                        group_index, group_count);
    if (sample.calls_without_media.empty()) continue;
    signalling_groups.emplace_back(host, client_counters, cluster.GetEndpoints(), sample, history,
                                   group_index, group_count);
  }
  SimulatedHost& host = cluster.AddClientHost();
  const RunClock clock(host, world.GetNow());
  const Registration logging = LogWithRunTime(clock);
  const RunCoordinator coordinator(host, host, world.GetNow(), cluster, history, on_progress);
  while (!coordinator.IsFinished()) world.RunFor(kStepDuration);
  return kOk;
}

}  // namespace

Result<RunHistory> RunSimulation(RunPlan plan, const ProgressCallback& on_progress) {
  return RunSampledSimulation(1, std::move(plan), on_progress);
}

Result<RunHistory> RunSampledSimulation(double media_share, RunPlan plan,
                                        const ProgressCallback& on_progress) {
  RunHistory history(std::move(plan), RunMode::kSimulate);
  if (const Status status = RunPlanInWorld(history, media_share, on_progress); !status)
    return status.GetError();
  return history;
}

}  // namespace ronde
