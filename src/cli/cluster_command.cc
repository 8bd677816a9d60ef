#include <fmt/format.h>

#include "cli/api_command.h"
#include "cli/text_table.h"

namespace ronde {
namespace {

namespace json = boost::json;

Result<int> ListNodes(const ApiOptions& options) {
  const Result<json::value> listing = options.client.ReadAllPages("/v1/nodes?", "nodes");
  if (!listing) return listing.GetError();
  std::vector<std::pair<std::string, std::string>> columns = {
      {"NODE", "/node_id"},          {"ZONE", "/zone"},
      {"STATE", "/state"},           {"SLOTS USED", "/load/slots_used"},
      {"SLOTS", "/slots_total"},     {"PARTICIPANTS", "/load/participant_count"},
      {"CALLS", "/load/call_count"}, {"RECORDINGS", "/load/recording_writer_count"},
      {"URL", "/public_url"}};
  if (listing->as_object().contains("unreachable_cells"))
    columns.insert(columns.begin() + 1, {"CELL", "/cell"});
  return options.PrintResult(*listing, FormatObjectTable(listing->at("nodes"), columns));
}

Result<int> ForgetNode(const ApiOptions& options) {
  const Result<json::value> result =
      options.client.SendApiRequest("DELETE", fmt::format("/v1/nodes/{}", options.node_id));
  if (!result) return result.GetError();
  return options.PrintResult(*result, fmt::format("Node {} is no longer listed.\n", options.node_id));
}

std::string DescribeControlHosts(const json::value& health) {
  const auto get_reachability = [&](std::string_view key) {
    return health.at(key) == true ? "reachable" : "unreachable";
  };
  return fmt::format("monitors {}, etcd {} (from node {})", get_reachability("are_monitors_reachable"),
                     get_reachability("is_metadata_store_reachable"),
                     FormatCell(health.at("answering_node")));
}

// `cell` is from GET /v1/cells, and `answers` are the "cells" of GET /v1/cluster.
std::string DescribeCell(const json::value& cell, const json::array& answers) {
  const auto health = std::ranges::find(answers, cell.at("name"),
                                        [](const json::value& answer) { return answer.at("name"); });
  if (health == answers.end())
    return fmt::format("no answer, protection {}", FormatCell(cell.at("protection")));
  std::string text = fmt::format("{}, {}", FormatCell(cell.at("state")), DescribeControlHosts(*health));
  if (health->at("is_metadata_store_reachable") == true && !health->at("metadata_write_error").is_null())
    text += ", etcd writes fail: " + FormatCell(health->at("metadata_write_error"));
  if (health->at("is_recording_catalog_complete") == false) text += ", recording catalog incomplete";
  return text;
}

Result<int> PrintClusterStatus(const ApiOptions& options) {
  const Result<json::value> status = options.client.SendApiRequest("GET", "/v1/cluster");
  if (!status) return status.GetError();
  const auto get = [&](std::string_view pointer) { return FormatCell(status->at_pointer(pointer)); };
  std::vector<std::string> zones;
  for (const auto& [zone, count] : status->at("node_counts_by_zone").as_object())
    zones.push_back(fmt::format("{} ({})", FormatCell(zone), FormatCell(count)));
  std::vector<std::string> states;
  for (const auto& [state, count] : status->at("node_counts_by_state").as_object())
    states.push_back(fmt::format("{} {}", FormatCell(count), FormatCell(state)));
  TextTable table({"Nodes", fmt::to_string(fmt::join(states, ", "))});
  if (!status->at("failed_nodes").as_array().empty()) table.AddRow({"Failed nodes", get("/failed_nodes")});
  table.AddRow({"Zones", fmt::to_string(fmt::join(zones, ", "))});
  if (status->as_object().contains("cells")) {
    const Result<json::value> listing = options.client.SendApiRequest("GET", "/v1/cells");
    if (!listing) return listing.GetError();
    table.AddRow({"Directory", listing->at("is_directory_reachable") == true
                                   ? "reachable"
                                   : "unreachable: only calls with a regional ID can start"});
    for (const json::value& cell : listing->at("cells").as_array()) {
      if (cell.at("state") != "retired")
        table.AddRow(
            {"Cell " + FormatCell(cell.at("name")), DescribeCell(cell, status->at("cells").as_array())});
    }
  } else {
    table.AddRow({"Control hosts", DescribeControlHosts(*status)});
    if (!status->at("metadata_write_error").is_null())
      table.AddRow({"etcd writes", "fail: " + get("/metadata_write_error")});
  }
  table.AddRow({"Encoder slots", fmt::format("{} of {} used, {} encodes refused", get("/load/slots_used"),
                                             get("/slots_total"), get("/load/refused_rendition_count"))});
  table.AddRow({"Calls", fmt::format("{} with {} participants", get("/load/call_count"),
                                     get("/load/participant_count"))});
  table.AddRow(
      {"Recordings",
       fmt::format("{} calls recorded, {} not being saved, {} lack a copy", get("/load/recorded_call_count"),
                   get("/load/unsaved_recording_count"), get("/load/degraded_recording_count"))});
  if (status->at("is_recording_catalog_complete") == false)
    table.AddRow({"Recording catalog", "unavailable until \"ronde cluster restore\" has completed it"});
  for (const auto& [title, key] :
       {std::pair("Not being saved", "unsaved_recordings"), {"Lacking a copy", "degraded_recordings"}}) {
    if (!status->at(key).as_array().empty()) table.AddRow({title, FormatCell(status->at(key))});
  }
  table.AddRow({"Webhooks", fmt::format("{} events waiting", get("/load/pending_webhook_count"))});
  return options.PrintResult(*status, table.Format());
}

}  // namespace

void AddNodeListSubcommand(CLI::App& node) {
  AddApiSubcommand(node, "list", "List the nodes with their state and load", ListNodes);
  const ApiSubcommand forget =
      AddApiSubcommand(node, "forget", "Remove a node that has left from the listings", ForgetNode);
  forget.command.add_option("id", forget.options.node_id, "Node ID")->required();
}

void AddClusterCommand(CLI::App& app) {
  CLI::App& cluster =
      *app.add_subcommand("cluster", "Inspect or restore the whole cluster")->require_subcommand(1);
  AddApiSubcommand(cluster, "status", "Summarise nodes, slots, calls and recordings", PrintClusterStatus);
  AddRestoreSubcommand(cluster);
}

}  // namespace ronde
