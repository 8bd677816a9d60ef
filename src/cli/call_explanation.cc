#include <fmt/format.h>

#include "cli/api_command.h"
#include "cli/text_table.h"

namespace ronde {
namespace {

namespace json = boost::json;

// Returns "alice camera" for the source "17:camera" of the identity "alice".
std::string FormatSource(const json::value& entry) {
  std::string source = FormatCell(entry.at("source"));
  if (entry.at("source_identity").is_null()) return source;
  return fmt::format("{} {}", FormatCell(entry.at("source_identity")), source.substr(source.find(':') + 1));
}

std::string FormatStream(const json::value& slot) {
  const json::value& stream = slot.at("stream");
  if (stream.is_null()) return "-";
  const std::string name = stream.at("rendition").is_null() ? "layer " + FormatCell(stream.at("layer_index"))
                                                            : FormatCell(stream.at("rendition"));
  return fmt::format("{}{} from node {}, {}p {} fps {} kbps", name,
                     stream.at("source") == slot.at("source") ? "" : " of " + FormatCell(stream.at("source")),
                     FormatCell(stream.at("origin_node")), FormatCell(stream.at("height")),
                     FormatCell(stream.at("frame_rate")), FormatCell(stream.at("rate_kbps")));
}

std::string FormatSubscribers(const json::array& subscribers) {
  TextTable table({"SUBSCRIBER", "NODE", "DOWNLINK", "SOURCE", "REQUEST", "MODE", "REASON", "STREAM"});
  for (const json::value& subscriber : subscribers) {
    const json::value& estimate = subscriber.at("downlink_estimate_kbps");
    std::vector<std::string> cells = {
        FormatCell(subscriber.at("identity")), FormatCell(subscriber.at("node_id")),
        estimate.is_null() ? FormatCell(subscriber.at("state")) : FormatCell(estimate) + " kbps"};
    const json::array& slots = subscriber.at("slots").as_array();
    if (slots.empty()) table.AddRow({cells[0], cells[1], cells[2], "-"});
    for (const json::value& slot : slots) {
      cells.insert(cells.end(),
                   {FormatSource(slot), FormatCell(slot.at("requested_height")) + "p",
                    FormatCell(slot.at("mode")), FormatCell(slot.at("reason")), FormatStream(slot)});
      table.AddRow(std::exchange(cells, {"", "", ""}));
    }
  }
  return table.Format();
}

std::string FormatTimeline(const json::array& events) {
  TextTable table({"TIME (UTC)", "EVENT", "NODE", "PARTICIPANT", "SOURCE", "DETAIL"});
  for (const json::value& event : events) {
    table.AddRow({FormatTimeCell(event.at("time_us"), true), FormatCell(event.at("type")),
                  FormatCell(event.at("node_id")), FormatCell(event.at("identity")), FormatSource(event),
                  FormatCell(event.at("detail"))});
  }
  return table.Format();
}

Result<int> ExplainCall(const ApiOptions& options) {
  const Result<std::string> path = options.GetCallPath("/explain?");
  if (!path) return path.GetError();
  const Result<json::value> explanation = options.client.ReadAllPages(*path, "subscribers");
  if (!explanation) return explanation.GetError();
  const json::value& call = explanation->at("call");
  const json::value& renditions = explanation->at("renditions");
  const json::array& timeline = explanation->at("timeline").as_array();
  return options.PrintResult(
      *explanation,
      fmt::format("Call {}: {} participants, controller on node {}, recording: {}\n\n{}\n{}\n{}",
                  options.call_id, FormatCell(call.at("participant_count")),
                  FormatCell(call.at("controller_node")), FormatCell(call.at("recording_id")),
                  renditions.as_array().empty()
                      ? "No shared encodes.\n"
                      : FormatObjectTable(renditions, {{"SHARED ENCODE", "/rendition"},
                                                       {"NODE", "/node_id"},
                                                       {"EPOCH", "/epoch"},
                                                       {"REFUSAL", "/refusal"}}),
                  FormatSubscribers(explanation->at("subscribers").as_array()),
                  timeline.empty() ? "No downgrades, late tiles or failovers.\n" : FormatTimeline(timeline)));
}

}  // namespace

void AddExplainSubcommand(CLI::App& call) {
  AddApiSubcommand(call, "explain", "Show what each subscriber gets, from where and why, and a timeline",
                   ExplainCall)
      .RequireCallId();
}

}  // namespace ronde
