#include <fmt/format.h>

#include <thread>

#include "cli/api_command.h"
#include "cli/text_table.h"

namespace ronde {
namespace {

namespace json = boost::json;

constexpr TimeDelta kPollInterval = 250ms;
constexpr int kMaxFailedPollCount = 20;

void PrintProgress(const json::value& status, std::string& previous_line) {
  if (status.at("remaining").is_null()) return;
  std::string line = FormatCell(status.at("state")) + ", remaining:";
  for (const auto& [name, count] : status.at("remaining").as_object())
    line += fmt::format(" {}={}", std::string_view(name), FormatCell(count));
  if (std::exchange(previous_line, line) != line) fmt::print(stderr, "{}\n", line);
}

// Sends `action`, and returns the node's status once its incarnation has left the cluster.
Result<json::value> RunMaintenance(const ApiOptions& options, std::string_view action) {
  const std::string path = fmt::format("/v1/nodes/{}/", options.node_id);
  Result<json::value> status = options.client.SendApiRequest("POST", path + std::string(action));
  if (!status) return status;
  std::string progress_line;
  for (int failed_poll_count = 0; failed_poll_count < kMaxFailedPollCount;) {
    if (status && status->at("state") != "draining" && status->at("state") != "decommissioning")
      return status;
    if (status) PrintProgress(*status, progress_line);
    std::this_thread::sleep_for(kPollInterval);
    status = options.client.SendApiRequest("GET", path + "maintenance");
    failed_poll_count = status ? 0 : failed_poll_count + 1;
  }
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("the outcome is unknown, since the server no longer answers ({}): ask another node for "
                  "GET {}maintenance",
                  status.GetError().message, path)};
}

Result<int> DrainNode(const ApiOptions& options) {
  const Result<json::value> status = RunMaintenance(options, "drain");
  if (!status) return status.GetError();
  return options.PrintResult(*status,
                             fmt::format("Node {} has left the cluster. Keep its disk.\n", options.node_id));
}

Result<int> DecommissionNode(const ApiOptions& options) {
  const Result<json::value> status = RunMaintenance(options, "decommission");
  if (!status) return status.GetError();
  if (status->at("state") != "decommissioned") {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("node_id={} stopped before its segments were copied: keep its disk, start it, and "
                    "repeat this command",
                    options.node_id)};
  }
  return options.PrintResult(*status,
                             fmt::format("Node {} is decommissioned: its segments have three copies on other "
                                         "nodes, and its disk may be wiped.\n",
                                         options.node_id));
}

}  // namespace

void AddMaintenanceSubcommands(CLI::App& node) {
  for (const ApiSubcommand& subcommand :
       {AddApiSubcommand(node, "drain", "Move a node's calls and encodes away, and wait until it exits",
                         DrainNode),
        AddApiSubcommand(node, "decommission", "Drain a node, and copy its recordings to other nodes",
                         DecommissionNode)})
    subcommand.command.add_option("id", subcommand.options.node_id, "Node ID")->required();
}

}  // namespace ronde
