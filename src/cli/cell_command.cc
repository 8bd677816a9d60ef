#include <fmt/format.h>

#include "cli/api_command.h"
#include "cli/text_table.h"
#include "cluster/cells/cell_table.h"

namespace ronde {
namespace {

namespace json = boost::json;

Result<int> ListCells(const ApiOptions& options) {
  const Result<json::value> listing = options.client.SendApiRequest("GET", "/v1/cells");
  if (!listing) return listing.GetError();
  if (listing->at("cells").as_array().empty())
    return options.PrintResult(*listing, "The cluster is not part of a deployment of cells.\n");
  // The table's states are those that an operator has set. Only the cells can tell whether they run.
  const Result<json::value> status = options.client.SendApiRequest("GET", "/v1/cluster");
  json::value rows = listing->at("cells");
  for (json::value& cell : rows.as_array()) {
    if (!status || cell.at("state") == "retired") continue;
    const bool is_unreachable =
        std::ranges::count(status->at("unreachable_cells").as_array(), cell.at("name")) > 0;
    cell.as_object()["answers"] = is_unreachable ? "no" : "yes";
  }
  std::string text = FormatObjectTable(rows, {{"CELL", "/name"},
                                              {"REGION", "/region"},
                                              {"STATE", "/state"},
                                              {"ANSWERS", "/answers"},
                                              {"PROTECTION", "/protection"},
                                              {"PARTNER", "/partner"},
                                              {"FIRST NODE", "/first_node_id"},
                                              {"LAST NODE", "/last_node_id"},
                                              {"URLS", "/public_urls"}});
  if (listing->at("is_directory_reachable") == false)
    text += "The directory is unreachable, so this is a node's copy.\n";
  return options.PrintResult(*listing, text);
}

Result<int> ChangeCell(std::string_view action, const ApiOptions& options) {
  if (const Status status = ValidateCellName(options.cell_name); !status) return status.GetError();
  const Result<json::value> cell =
      options.client.SendApiRequest("POST", fmt::format("/v1/cells/{}/{}", options.cell_name, action));
  if (!cell) return cell.GetError();
  return options.PrintResult(
      *cell, fmt::format("Cell {} is {}.\n", options.cell_name, FormatCell(cell->at("state"))));
}

Result<int> RebuildDirectory(const ApiOptions& options) {
  const Result<json::value> result = options.client.SendApiRequest("POST", "/v1/cells/rebuild-directory");
  if (!result) return result.GetError();
  return options.PrintResult(
      *result,
      fmt::format(
          "The directory is open again, with {} calls. Short PINs are suspended until they are confirmed.\n",
          FormatCell(result->at("call_count"))));
}

}  // namespace

void AddCellCommand(CLI::App& app) {
  CLI::App& cell = *app.add_subcommand("cell", "Manage the cells of a deployment")->require_subcommand(1);
  AddApiSubcommand(cell, "list", "List the cells with their regions and states", ListCells);
  AddApiSubcommand(cell, "rebuild-directory", "Rebuild a directory that has lost data from the cells",
                   RebuildDirectory);
  for (const auto& [action, description] :
       {std::pair("drain", "Start no new call in a cell; its calls continue"),
        std::pair("activate", "Undo a drain"),
        std::pair(
            "retire-lost",
            "Remove a cell whose calls have moved or that never became active, and give up its recordings"),
        std::pair("retire", "Remove a drained cell that has no call, participant or recording, for good")}) {
    const ApiSubcommand command =
        AddApiSubcommand(cell, action, description, std::bind_front(ChangeCell, action));
    command.command.add_option("name", command.options.cell_name, "Name of the cell")->required();
  }
}

}  // namespace ronde
