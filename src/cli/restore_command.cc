// The commands that follow a restore of etcd.

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <thread>

#include "cli/api_command.h"
#include "cli/text_table.h"
#include "gateway/api/integer_parameter.h"
#include "recording/model/ledger.h"

namespace ronde {
namespace {

namespace json = boost::json;

constexpr TimeDelta kPollInterval = 500ms;
// A node repeats its merge at least every 8 s.
constexpr TimeDelta kDelayTimeout = 30s;
constexpr size_t kMaxNodeCount = 8192;

struct NodeLists {
  std::vector<std::string> nodes;
  std::vector<std::string> lost_nodes;
};

// Each element of `ranges` is "ID" or "FIRST-LAST".
Result<json::array> ExpandNodeRanges(std::string_view option, const std::vector<std::string>& ranges) {
  json::array node_ids;
  for (const std::string& range : ranges) {
    const size_t separator = range.find('-');
    const auto first = ParseInteger<uint32_t>(option, boost::trim_copy(range.substr(0, separator)));
    const auto last = separator == std::string::npos
                          ? first
                          : ParseInteger<uint32_t>(option, boost::trim_copy(range.substr(separator + 1)));
    if (!first || !last || *first > *last || node_ids.size() + (*last - *first) >= kMaxNodeCount) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("{} has {:?}: expected up to {} node IDs, such as 0-11,20", option, range,
                               kMaxNodeCount)};
    }
    for (uint64_t node_id = *first; node_id <= *last; ++node_id) node_ids.emplace_back(node_id);
  }
  return node_ids;
}

std::string DescribeCompletion(size_t lost_node_count) {
  return fmt::format(
      "{} The backup's short PINs are suspended until they are confirmed: see \"ronde sip confirm --help\". "
      "Earlier join tokens and SIP credentials are revoked, and long PINs need a rotation of token_key.\n",
      lost_node_count < kReplicaCount
          ? "The recording catalog is complete."
          : "The recording catalog is rebuilt. It lacks the changes that only the lost nodes had.");
}

// `delays` has an entry for each merging node.
Error CreateIncompleteError(const json::value& absent_nodes, const json::array& delays) {
  std::string causes;
  if (!absent_nodes.as_array().empty())
    causes = fmt::format("these nodes are not registered: {}. ", FormatCell(absent_nodes));
  for (const json::value& delay : delays) {
    causes += fmt::format("node {} cannot merge its disk: {}. ", FormatCell(delay.at("node_id")),
                          std::string_view(delay.at("cause").as_string()));
  }
  return {
      ErrorCode::kUnavailable,
      fmt::format("recordings stay unavailable, because {}Start or repair them, or name those whose disks "
                  "are gone with --lost, and repeat this command",
                  causes)};
}

Result<int> RestoreCluster(const ApiOptions& options, const NodeLists& lists) {
  const Result<json::array> nodes = ExpandNodeRanges("--nodes", lists.nodes);
  if (!nodes) return nodes.GetError();
  const Result<json::array> lost_nodes = ExpandNodeRanges("--lost", lists.lost_nodes);
  if (!lost_nodes) return lost_nodes.GetError();
  const json::value request = {{"nodes", *nodes}, {"lost_nodes", *lost_nodes}};
  auto progress_time = std::chrono::steady_clock::now();
  for (std::string previous_ids;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<json::value> progress =
        options.client.SendApiRequest("POST", "/v1/cluster/restore", request);
    if (!progress) return progress.GetError();
    if (progress->at("is_complete") == true)
      return options.PrintResult(*progress, DescribeCompletion(lost_nodes->size()));
    const size_t merging_count = progress->at("merging_nodes").as_array().size();
    const json::value* delay_field = progress->as_object().if_contains("delays");
    const json::array delays = delay_field != nullptr ? delay_field->as_array() : json::array();
    const auto now = std::chrono::steady_clock::now();
    if (delays.size() < merging_count) progress_time = now;
    if (merging_count == 0 || now - progress_time >= kDelayTimeout)
      return CreateIncompleteError(progress->at("absent_nodes"), delays);
    const std::string node_ids = FormatCell(progress->at("merging_nodes"));
    if (std::exchange(previous_ids, node_ids) != node_ids)
      fmt::print(stderr, "Waiting for the disks of these nodes, which log any catalog_rebuild_delayed: {}\n",
                 node_ids);
  }
}

Result<int> ConfirmPins(const ApiOptions& options, const std::string& pin) {
  const Result<json::value> result =
      pin.empty() ? options.client.SendApiRequest("POST", "/v1/sip/confirm-pins")
                  : options.client.SendApiRequest(
                        "POST", fmt::format("/v1/sip/pins/{}/confirm", EncodeUrlComponent(pin)),
                        json::object{{"call_id", options.call_id}});
  if (!result) return result.GetError();
  return options.PrintResult(*result,
                             pin.empty() ? "All short PINs are confirmed.\n" : "The PIN is confirmed.\n");
}

}  // namespace

void AddRestoreSubcommand(CLI::App& cluster) {
  const auto lists = std::make_shared<NodeLists>();
  CLI::App& command =
      AddApiSubcommand(cluster, "restore",
                       "After a restore of etcd, rebuild the recording catalog from the nodes' disks",
                       [lists](const ApiOptions& options) { return RestoreCluster(options, *lists); })
          .command;
  command.add_option("--nodes", lists->nodes, "IDs of all nodes at the time of the failure, such as 0-11,20")
      ->delimiter(',')
      ->required();
  command.add_option("--lost", lists->lost_nodes, "IDs of the nodes whose disks are gone")->delimiter(',');
}

void AddPinConfirmationSubcommand(CLI::App& sip) {
  const auto pin = std::make_shared<std::string>();
  const ApiSubcommand confirm = AddApiSubcommand(
      sip, "confirm", "Keep short PINs after a restore of etcd, or one PIN during a key rotation",
      [pin](const ApiOptions& options) { return ConfirmPins(options, *pin); });
  CLI::App& scope = *confirm.command.add_option_group("scope")->require_option(1);
  CLI::Option* pin_option = scope.add_option("--pin", *pin, "One PIN")->check([](const std::string& value) {
    return value.empty() ? "the PIN is empty" : "";
  });
  scope.add_flag("--all")->description("Every PIN of the backup, including those that were revoked after it");
  pin_option->needs(
      confirm.command.add_option("--call", confirm.options.call_id, "Call ID of the PIN")->needs(pin_option));
}

}  // namespace ronde
