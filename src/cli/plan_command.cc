#include <fmt/format.h>

#include <cmath>

#include "cli/command.h"
#include "cli/text_table.h"
#include "cli/workload_command.h"
#include "tools/planner/capacity_plan.h"

namespace ronde {
namespace {

struct PlanArguments {
  WorkloadArguments workload;
  double recording_hours = 10;
  bool has_real_pixels = false;
  double cpu_factor = 1;
};

Result<int> PrintRegions(const tools::RunPlan& run_plan, TimeDelta recording_duration, double cpu_factor) {
  const tools::WorkloadCluster& cluster = run_plan.workload.cluster;
  TextTable table({"REGION", "PARTICIPANTS", "ENCODES", "CELLS", "NODES PER CELL", "SET BY", "CORES",
                   "LINK, MBIT/S", "DISK, GB"});
  int total_cell_count = 0;
  int total_node_count = 0;
  for (int index = 0; index < std::ssize(cluster.regions); ++index) {
    const tools::PeakDemand demand = tools::ComputePeakDemand(run_plan, index);
    const Result<tools::CapacityPlan> plan =
        tools::CreateRegionPlan(cluster, index, demand, recording_duration, cpu_factor);
    if (!plan) return plan.GetError();
    const int cell_count = plan->cell_count;
    const auto format = [](double value) { return fmt::format("{:.0f}", std::ceil(value)); };
    table.AddRow({cluster.regions[index].name, format(demand.participant_count), format(demand.slot_count),
                  format(cell_count), format(plan->node_count), std::string(plan->limiting_resource),
                  format(plan->core_count), format(plan->link_bits_per_second / 1e6),
                  format(plan->disk_bytes / 1e9)});
    total_cell_count += cell_count;
    total_node_count += cell_count * plan->node_count;
  }
  fmt::print(
      "Deployment: {} nodes in {} cells, each of which survives a zone loss. Cores, link and disk are per "
      "node.\n{}",
      total_node_count, total_cell_count, table.Format());
  return 0;
}

Result<int> PrintPlan(const PlanArguments& arguments) {
  Result<tools::RunPlan> run_plan = LoadRunPlan(arguments.workload);
  if (!run_plan) return run_plan.GetError();
  tools::WorkloadCluster& cluster = run_plan->workload.cluster;
  if (arguments.has_real_pixels) cluster.encoder = tools::WorkloadEncoder::kSoftware;
  if (!cluster.regions.empty())
    return PrintRegions(*run_plan, FromSeconds(3600 * arguments.recording_hours), arguments.cpu_factor);
  const tools::PeakDemand demand = tools::ComputePeakDemand(*run_plan);
  const Result<tools::CapacityPlan> plan = tools::CreateCapacityPlan(
      cluster, demand, FromSeconds(3600 * arguments.recording_hours), arguments.cpu_factor);
  if (!plan) return plan.GetError();
  fmt::print("Peak: {} participants, {:.0f} encodes, {:.1f} Gbit/s sent, {:.0f} GB recorded per hour\n",
             demand.participant_count, demand.slot_count, demand.sent_bits_per_second / 1e9,
             demand.recorded_bits_per_second / 8 * 3600 / 1e9);
  fmt::print("Busy cores of all nodes at the peak: {:.1f}\n", plan->busy_core_count);
  fmt::print("Nodes: {} in {} zones, set by {}; {} survive a zone loss\n", plan->node_count,
             cluster.zone_count, plan->limiting_resource, plan->surviving_node_count);
  TextTable table({"RESOURCE", "PER NODE", "TOTAL"});
  const auto add_row = [&](std::string name, double value) {
    table.AddRow({std::move(name), fmt::format("{:.0f}", std::ceil(value)),
                  fmt::format("{:.0f}", std::ceil(value) * plan->node_count)});
  };
  add_row("Encoder slots", cluster.encoder_slots);
  add_row(cluster.encoder == tools::WorkloadEncoder::kSoftware ? "Cores" : "Cores, synthetic encoder",
          plan->core_count);
  add_row("Link, Mbit/s", plan->link_bits_per_second / 1e6);
  add_row(fmt::format("Disk for {} h of recording, GB", arguments.recording_hours), plan->disk_bytes / 1e9);
  fmt::print("{}", table.Format());
  return 0;
}

}  // namespace

void AddPlanCommand(CLI::App& app) {
  CLI::App& plan =
      *app.add_subcommand("plan", "Print the cluster that a workload needs to survive a zone loss");
  const auto arguments = std::make_shared<PlanArguments>();
  plan.add_option("workload", arguments->workload.workload_path, "Workload file (docs/develop/workloads.md)")
      ->required();
  plan.add_option("--load", arguments->workload.overrides.load, "Multiplies the number of calls");
  plan.add_option("--recording-hours", arguments->recording_hours,
                  "Hours of the peak's recording that stay on the nodes; the default of 10 is about one day")
      ->check(CLI::Range(0.0, 1e6));
  plan.add_flag("--real-pixels", arguments->has_real_pixels, "Size the cores for the software encoder");
  plan.add_option("--cpu-factor", arguments->cpu_factor,
                  "Multiplies all CPU costs, for slower or faster machines (docs/operate/sizing.md)")
      ->check(CLI::Range(0.1, 10.0));
  SetCommandHandler(plan, [arguments] { return PrintPlan(*arguments); });
}

}  // namespace ronde
