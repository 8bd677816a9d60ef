#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <cstdio>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/recording_export.h"
#include "recording/model/recording_id.h"

namespace ronde {
namespace {

namespace json = boost::json;

// Verification reads every copy of every segment before it answers.
constexpr TimeDelta kVerifyTimeout = 1h;

struct RecordingOptions {
  ClusterClient client;
  std::string id;  // Of a call or of a recording, depending on the subcommand.
  bool print_json = false;
  std::string output_path;
  std::string track_directory;
  bool overwrite = false;
  bool allow_partial = false;
  std::string healths;
  std::optional<double> max_age_hours;
  int link_lifetime_s = 3600;
};

std::string_view GetText(const json::value& object, std::string_view key) {
  return object.at(key).as_string();
}

Result<json::value> PostToRecording(const RecordingOptions& options, std::string_view action,
                                    TimeDelta timeout) {
  if (const Result<CallId> call_id = ParseCallId(options.id); !call_id) return call_id.GetError();
  return options.client.SendApiRequest("POST", fmt::format("/v1/recordings/{}/{}", options.id, action),
                                       nullptr, timeout);
}

void PrintResponse(const RecordingOptions& options, const json::value& response, std::string_view text) {
  fmt::print(options.output_path == kStandardOutputPath ? stderr : stdout, "{}\n",
             options.print_json ? json::serialize(response) : text);
}

Result<int> StartRecording(const RecordingOptions& options) {
  const Result<json::value> summary =
      options.client.SendApiRequest("POST", "/v1/recordings", json::object{{"call_id", options.id}});
  if (!summary) return summary.GetError();
  PrintResponse(options, *summary, GetText(*summary, "recording_id"));
  return 0;
}

Result<int> StopRecording(const RecordingOptions& options) {
  const Result<json::value> summary = PostToRecording(options, "stop", 60s);
  if (!summary) return summary.GetError();
  PrintResponse(options, *summary, fmt::format("{} {}", options.id, GetText(*summary, "state")));
  return 0;
}

// It omits the wait for the meeting.
std::string FormatDuration(const json::value& summary) {
  const json::value& stop_time = summary.at("stopped_at_us");
  const json::value* media_time = summary.as_object().if_contains("media_started_at_us");
  if (stop_time.is_null() || media_time == nullptr) return "-";
  const int64_t duration_us =
      media_time->is_null() ? 0 : stop_time.to_number<int64_t>() - media_time->to_number<int64_t>();
  return fmt::format("{:.1f} s", ToSeconds(TimeDelta(std::max<int64_t>(duration_us, 0))));
}

std::string FormatRecordingTable(const json::array& recordings) {
  constexpr std::string_view kRowFormat = "{:<9}  {:<11}  {:<19}  {:>10}  {}";
  std::string table = fmt::format(kRowFormat, "STATE", "HEALTH", "STARTED (UTC)", "DURATION", "RECORDING");
  for (const json::value& summary : recordings) {
    const TimeDelta start_time(summary.at("started_at_us").to_number<int64_t>());
    table += '\n' + fmt::format(kRowFormat, GetText(summary, "state"), GetText(summary, "health"),
                                fmt::format("{:%F %T}", fmt::gmtime(start_time / 1s)),
                                FormatDuration(summary), GetText(summary, "recording_id"));
  }
  return table;
}

Result<int> ListRecordings(const RecordingOptions& options) {
  if (const Status status = ValidateCallId(options.id); !status && !options.id.empty())
    return status.GetError();
  std::string target =
      fmt::format("/v1/recordings?call_id={}&health={}&", options.id, EncodeUrlComponent(options.healths));
  if (options.max_age_hours) {
    const auto now = std::chrono::floor<TimeDelta>(std::chrono::system_clock::now().time_since_epoch());
    target += fmt::format("started_from_us={}&", (now - FromSeconds(*options.max_age_hours * 3600)).count());
  }
  const Result<json::value> listing = options.client.ReadAllPages(target, "recordings");
  if (!listing) return listing.GetError();
  const json::array& recordings = listing->at("recordings").as_array();
  PrintResponse(options, recordings, FormatRecordingTable(recordings));
  if (listing->at("is_complete") == true) return 0;
  if (const json::value* cells = listing->as_object().if_contains("unreachable_cells");
      cells != nullptr && !cells->as_array().empty()) {
    fmt::print(stderr, "ronde: the list is incomplete: no answer from cells={}\n", json::serialize(*cells));
  } else {
    fmt::print(stderr,
               "ronde: the list is incomplete: the node cannot decode a record (see "
               "recording_record_unreadable in the logs)\n");
  }
  return kIncompleteExitCode;
}

Result<int> VerifyRecording(const RecordingOptions& options) {
  const Result<json::value> report = PostToRecording(options, "verify", kVerifyTimeout);
  if (!report) return report.GetError();
  const auto get_count = [&](std::string_view key) { return report->at(key).to_number<uint64_t>(); };
  const auto unreadable_count =
      std::ranges::count_if(report->at("copy_counts").as_array(),
                            [](const json::value& segment) { return segment.at("intact_copies") == 0; });
  const bool is_intact = report->at("is_intact").as_bool();
  std::string text = fmt::format(
      "{} is {} (health: {})\nsegments: {} saved, {} unreadable\ncopies: {} intact, {} corrupt, {} "
      "missing, {} unreachable",
      options.id, is_intact ? "intact" : "not intact", GetText(*report, "health"), get_count("segment_count"),
      unreadable_count, get_count("intact_copies"), get_count("corrupt_copies"), get_count("missing_copies"),
      get_count("unreachable_copies"));
  if (get_count("unrecovered_ledgers") > 0) {
    text += fmt::format("\n{} failed writers may have saved further segments, which are not recovered yet",
                        get_count("unrecovered_ledgers"));
  }
  PrintResponse(options, *report, text);
  return is_intact ? 0 : 1;
}

Result<int> DeleteRecording(const RecordingOptions& options) {
  if (const Result<CallId> call_id = ParseCallId(options.id); !call_id) return call_id.GetError();
  const Result<json::value> response =
      options.client.SendApiRequest("DELETE", "/v1/recordings/" + options.id);
  if (!response) return response.GetError();
  PrintResponse(options, *response, options.id + " deleted");
  return 0;
}

Result<int> CreateLink(const RecordingOptions& options) {
  if (const Result<CallId> call_id = ParseCallId(options.id); !call_id) return call_id.GetError();
  const Result<json::value> link =
      options.client.SendApiRequest("POST", fmt::format("/v1/recordings/{}/links", options.id),
                                    json::object{{"ttl_s", options.link_lifetime_s}});
  if (!link) return link.GetError();
  PrintResponse(options, *link, GetText(*link, "url"));
  return 0;
}

Result<int> ExportToFile(const RecordingOptions& options) {
  if (const Result<CallId> call_id = ParseCallId(options.id); !call_id) return call_id.GetError();
  if (options.output_path.empty() && options.track_directory.empty())
    return Error{ErrorCode::kInvalidArgument, "--output or --tracks is required"};
  const Result<ExportResult> result = ExportRecording(
      options.client,
      {options.id, options.output_path, options.track_directory, options.allow_partial, options.overwrite});
  if (!result) return result.GetError();

  const json::value* timeline = &result->timeline;
  const json::array& segments = timeline->at("segments").as_array();
  const json::array& gaps = timeline->at("gaps").as_array();
  const auto get_time = [](const json::value& entry, std::string_view key) {
    return TimeDelta(entry.at(key).to_number<int64_t>());
  };
  TimeDelta origin = TimeDelta::max();
  for (const json::array* entries : {&segments, &gaps}) {
    if (!entries->empty()) origin = std::min(origin, get_time(entries->front(), "start_us"));
  }
  std::string text = fmt::format("wrote {} (state: {})",
                                 options.output_path.empty() ? options.track_directory : options.output_path,
                                 GetText(*timeline, "state"));
  for (const std::filesystem::path& path : result->track_paths) text += "\ntrack " + path.string();
  if (!options.track_directory.empty() && result->track_paths.empty())
    text += result->speech_error ? "\nno track is readable" : "\nthe recording has no tracks";
  bool lacks_saved_segments = result->corrupt_segment_count > 0;
  if (lacks_saved_segments)
    text += fmt::format("\n{} segments have no intact copy, and are gaps", result->corrupt_segment_count);
  if (result->speech_error) {
    lacks_saved_segments = true;
    text += "\nthe tracks may lack saved speech: " + result->speech_error->message;
  }
  if (const json::value& reason = timeline->at("not_saving_reason"); !reason.is_null())
    text += fmt::format("\nthe recording is not being saved: {}", std::string_view(reason.as_string()));
  for (const auto& [key, label] : {std::pair("gaps", "gap"), {"speech_gaps", "speech may be missing"}}) {
    for (const json::value& gap : timeline->at(key).as_array()) {
      const std::string_view reason = GetText(gap, "reason");
      text += fmt::format("\n{} from {:.1f} s to {:.1f} s: {}", label,
                          ToSeconds(std::max(0us, get_time(gap, "start_us") - origin)),
                          ToSeconds(std::max(0us, get_time(gap, "end_us") - origin)), reason);
      lacks_saved_segments |=
          reason == "no_readable_copy" || reason == "unreachable" || reason == "recovering";
    }
  }
  PrintResponse(options, *timeline, text);
  return lacks_saved_segments ? 1 : 0;
}

}  // namespace

void AddRecordingCommand(CLI::App& app) {
  CLI::App& recording =
      *app.add_subcommand("recording", "Start, stop, list, verify, export, share and delete recordings")
           ->require_subcommand(1);
  const auto options = std::make_shared<RecordingOptions>();
  const auto add_subcommand = [&](const char* name, const char* description,
                                  Result<int> (*handler)(const RecordingOptions&)) {
    CLI::App* subcommand = recording.add_subcommand(name, description);
    subcommand->add_flag("--json", options->print_json, "Print the result as JSON");
    options->client.AddOptions(*subcommand);
    SetCommandHandler(*subcommand, [options, handler] { return handler(*options); });
    return subcommand;
  };
  add_subcommand("start", "Record a call and print the recording ID", StartRecording)
      ->add_option("call,--call", options->id, "Call ID")
      ->required();
  add_subcommand("stop", "Stop a recording and wait until it is saved", StopRecording)
      ->add_option("recording", options->id, "Recording ID")
      ->required();
  CLI::App* list_command = add_subcommand("list", "List recordings", ListRecordings);
  list_command->add_option("--call", options->id, "List only the recordings of this call");
  list_command->add_option("--health", options->healths,
                           "List only those with one of these healths, separated by commas");
  list_command
      ->add_option("--max-age-hours", options->max_age_hours, "List only those that started this recently")
      ->check(CLI::Range(0.0, 1e6));
  CLI::App* link_command =
      add_subcommand("link", "Print an HLS URL that plays without the API key until it expires", CreateLink);
  link_command->add_option("recording", options->id, "Recording ID")->required();
  link_command->add_option("--ttl", options->link_lifetime_s, "Seconds until it expires")
      ->capture_default_str();
  add_subcommand("verify", "Read every copy; exit with 1 unless each segment has three intact copies",
                 VerifyRecording)
      ->add_option("recording", options->id, "Recording ID")
      ->required();
  CLI::App* export_command = add_subcommand(
      "export", "Write a recording as MP4; exit with 1 if it may lack a saved segment", ExportToFile);
  export_command->add_option("recording", options->id, "Recording ID")->required();
  export_command->add_option("-o,--output", options->output_path, "MP4 file, or - for the standard output");
  export_command->add_option("--tracks", options->track_directory,
                             "Directory for one Ogg Opus file per identity");
  export_command->add_flag("--allow-partial", options->allow_partial,
                           "Write a gap for segments whose nodes are down");
  export_command->add_flag("--overwrite", options->overwrite, "Replace existing files");
  add_subcommand("delete", "Delete every copy of a stopped recording", DeleteRecording)
      ->add_option("recording", options->id, "Recording ID")
      ->required();
}

}  // namespace ronde
