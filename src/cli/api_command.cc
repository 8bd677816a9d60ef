#include "cli/api_command.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/identifiers.h"
#include "cli/text_table.h"

namespace ronde {
namespace {

namespace json = boost::json;

}  // namespace

Result<std::string> ApiOptions::GetCallPath(std::string_view suffix) const {
  if (const Status status = ValidateCallId(call_id); !status) return status.GetError();
  return fmt::format("/v1/calls/{}{}", call_id, suffix);
}

Result<json::value> ApiOptions::SendChange(const std::string& path, json::object fields,
                                           const std::string& method) const {
  if (ttl_s) fields["ttl_s"] = *ttl_s;
  return client.SendApiRequest(method, path, fields);
}

int ApiOptions::PrintResult(const json::value& response, std::string_view text) const {
  fmt::print("{}", print_json ? json::serialize(response) + "\n" : text);
  std::fflush(stdout);
  const json::object& fields = response.as_object();
  const json::value* nodes = fields.if_contains("unreachable_nodes");
  const json::value* has_store = fields.if_contains("is_metadata_store_reachable");
  const bool lacks_nodes = nodes != nullptr && !nodes->as_array().empty();
  const bool lacks_store = has_store != nullptr && *has_store == false;
  if (lacks_nodes) fmt::print(stderr, "ronde: incomplete: no answer from node {}\n", FormatCell(*nodes));
  if (lacks_store) fmt::print(stderr, "ronde: incomplete: no answer from etcd\n");
  const json::value* cells = fields.if_contains("unreachable_cells");
  const bool lacks_cells = cells != nullptr && !cells->as_array().empty();
  if (lacks_cells) fmt::print(stderr, "ronde: incomplete: no answer from cell {}\n", FormatCell(*cells));
  if (lacks_nodes || lacks_store || lacks_cells) return kIncompleteExitCode;
  const json::value* is_complete = fields.if_contains("is_complete");
  if (!fields.contains("calls") || is_complete == nullptr || *is_complete == true) return 0;
  fmt::print(stderr, "ronde: incomplete: calls are moving between nodes\n");
  return kIncompleteExitCode;
}

ApiSubcommand& ApiSubcommand::RequireCallId() {
  command.add_option("call,--call", options.call_id, "Call ID")->required();
  return *this;
}

ApiSubcommand& ApiSubcommand::AddTtlOption() {
  command.add_option("--ttl", options.ttl_s, "Seconds for which the cluster keeps this; default: 86400");
  return *this;
}

ApiSubcommand AddApiSubcommand(CLI::App& parent, const char* name, const char* description,
                               ApiHandler handler) {
  const auto options = std::make_shared<ApiOptions>();
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_flag("--json", options->print_json, "Print the result as JSON");
  options->client.AddOptions(command);
  SetCommandHandler(command, [options, handler = std::move(handler)] { return handler(*options); });
  return {command, *options};
}

}  // namespace ronde
