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
                     FormatCell(stream.at("measured_frame_rate")),
                     FormatCell(stream.at("measured_rate_kbps")));
}

std::string FormatSubscribers(const json::array& subscribers) {
  TextTable table(
      {"SUBSCRIBER", "NODE", "DOWNLINK", "SOURCE", "REQUEST", "MODE", "REASON", "STREAM, AS SENT"});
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

std::string FormatLoss(const json::value& share) {
  return share.is_null() ? "-" : fmt::format("{:.1f}%", 100 * share.to_number<double>());
}

// Has a row for each connection, those that have ended first.
std::string FormatQuality(const json::value& explanation) {
  TextTable table({"CONNECTION", "NODE", "ENDED (UTC)", "SECONDS", "LOSS DOWN", "LOSS UP", "MAX RTT MS",
                   "KBPS DOWN", "KBPS UP", "FREEZES", "KEYFRAME REQUESTS"});
  for (const char* list_name : {"ended_connections", "subscribers"}) {
    for (const json::value& connection : explanation.at(list_name).as_array()) {
      const json::value& quality = connection.at("quality");
      if (quality.is_null()) continue;
      const auto get = [&](std::string_view name) { return FormatCell(quality.at(name)); };
      const json::value* end_time = connection.as_object().if_contains("ended_at_us");
      table.AddRow({FormatCell(connection.at("identity")), FormatCell(connection.at("node_id")),
                    end_time != nullptr ? FormatTimeCell(*end_time) : "-",
                    fmt::to_string(quality.at("duration_ms").to_number<int64_t>() / 1000),
                    FormatLoss(quality.at("downlink_loss")), FormatLoss(quality.at("uplink_loss")),
                    get("max_round_trip_ms"), get("sent_video_kbps"), get("received_kbps"),
                    quality.at("freeze_count") == 0
                        ? "0"
                        : fmt::format("{} ({} ms)", get("freeze_count"), get("freeze_ms")),
                    get("keyframe_request_count")});
    }
  }
  return table.Format();
}

std::string FormatDelivery(const json::value& explanation) {
  const json::value& call = explanation.at("call");
  if (call.at("participant_count") == 0) return "no participants now\n";
  const json::value& renditions = explanation.at("renditions");
  return fmt::format("{} participants, controller on node {}, recording: {}\n\n{}\n{}",
                     FormatCell(call.at("participant_count")), FormatCell(call.at("controller_node")),
                     FormatCell(call.at("recording_id")),
                     renditions.as_array().empty()
                         ? "No shared encodes.\n"
                         : FormatObjectTable(renditions, {{"SHARED ENCODE", "/rendition"},
                                                          {"NODE", "/node_id"},
                                                          {"EPOCH", "/epoch"},
                                                          {"REFUSAL", "/refusal"}}),
                     FormatSubscribers(explanation.at("subscribers").as_array()));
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
  const Result<std::string> path =
      options.GetCallPath(fmt::format("/explain?identity={}&", EncodeUrlComponent(options.identity)));
  if (!path) return path.GetError();
  const Result<json::value> explanation = options.client.ReadAllPages(*path, "subscribers");
  if (!explanation) return explanation.GetError();
  const json::array& timeline = explanation->at("timeline").as_array();
  return options.PrintResult(
      *explanation,
      fmt::format("Call {}: {}\n{}\n{}", options.call_id, FormatDelivery(*explanation),
                  FormatQuality(*explanation), timeline.empty() ? "No events.\n" : FormatTimeline(timeline)));
}

}  // namespace

void AddExplainSubcommand(CLI::App& call) {
  ApiSubcommand explain = AddApiSubcommand(
      call, "explain", "Show what each participant gets and why, its measured quality, and a timeline",
      ExplainCall);
  explain.RequireCallId().command.add_option("--identity", explain.options.identity,
                                             "Show only this participant");
}

}  // namespace ronde
