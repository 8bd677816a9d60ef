#include "api/recording_routes.h"

#include <fmt/format.h>

#include <boost/json/array.hpp>

#include "api/integer_parameter.h"

namespace ronde {
namespace {

namespace json = boost::json;

std::string_view GetName(RecordingState state) {
  switch (state) {
    case RecordingState::kRecording:
      return "recording";
    case RecordingState::kStopping:
      return "stopping";
    case RecordingState::kStopped:
      break;
  }
  return "stopped";
}

std::string_view GetName(GapReason reason) {
  switch (reason) {
    case GapReason::kWriterFailed:
      return "writer_failed";
    case GapReason::kRecovering:
      return "recovering";
    case GapReason::kNoVideo:
      return "no_video";
    case GapReason::kNoEncoder:
      return "no_encoder";
    case GapReason::kNotSaved:
      return "not_saved";
    case GapReason::kNoReadableCopy:
      break;
  }
  return "no_readable_copy";
}

template <typename Clock>
int64_t ToMicroseconds(std::chrono::time_point<Clock, TimeDelta> time) {
  return time.time_since_epoch().count();
}

json::array ToJson(const std::vector<NodeId>& nodes) {
  json::array node_ids;
  for (const NodeId node_id : nodes) node_ids.emplace_back(ToInteger(node_id));
  return node_ids;
}

json::object ToJson(std::monostate) { return {}; }

json::object ToJson(const RecordingSummary& summary) {
  return {
      {"recording_id", summary.id},
      {"call_id", summary.call_id},
      {"state", GetName(summary.state)},
      {"started_at_us", ToMicroseconds(summary.start_time)},
      {"stopped_at_us", summary.stop_time ? json::value(ToMicroseconds(*summary.stop_time)) : json::value()},
      {"writer_node", summary.writer_node ? json::value(ToInteger(*summary.writer_node)) : json::value()},
      {"replicas", ToJson(summary.replicas)}};
}

json::object ToJson(const RecordingPage& page) {
  json::array recordings;
  for (const RecordingSummary& summary : page.recordings) recordings.emplace_back(ToJson(summary));
  return {{"recordings", std::move(recordings)},
          {"next_start_after", page.next_start_after ? json::value(*page.next_start_after) : json::value()}};
}

json::object ToJson(const RecordingTimeline& timeline) {
  json::array segments;
  for (const TimelineSegment& segment : timeline.segments) {
    segments.emplace_back(json::object{{"index", segment.index},
                                       {"epoch", ToInteger(segment.epoch)},
                                       {"start_us", ToMicroseconds(segment.start_time)},
                                       {"end_us", ToMicroseconds(segment.end_time)},
                                       {"time_offset_us", segment.time_offset.count()},
                                       {"frame_count", segment.frame_count},
                                       {"checksum", fmt::format("{:016x}", segment.checksum)},
                                       {"replicas", ToJson(segment.replicas)}});
  }
  json::array gaps;
  for (const TimelineGap& gap : timeline.gaps) {
    gaps.emplace_back(json::object{{"start_us", ToMicroseconds(gap.start_time)},
                                   {"end_us", ToMicroseconds(gap.end_time)},
                                   {"reason", GetName(gap.reason)}});
  }
  json::object object = ToJson(timeline.summary);
  object["segments"] = std::move(segments);
  object["gaps"] = std::move(gaps);
  return object;
}

json::object ToJson(const VerificationReport& report) {
  json::array copy_counts;
  uint64_t intact_copy_count = 0;
  for (const auto& [index, copy_count] : report.intact_copy_counts) {
    copy_counts.emplace_back(json::object{{"index", index}, {"intact_copies", copy_count}});
    intact_copy_count += copy_count;
  }
  return {{"recording_id", report.recording_id},
          {"is_intact",
           report.corrupt_copy_count + report.missing_copy_count + report.unreachable_copy_count == 0},
          {"segment_count", report.intact_copy_counts.size()},
          {"intact_copies", intact_copy_count},
          {"corrupt_copies", report.corrupt_copy_count},
          {"missing_copies", report.missing_copy_count},
          {"unreachable_copies", report.unreachable_copy_count},
          {"copy_counts", std::move(copy_counts)}};
}

auto RespondWithJson(HttpResponder responder) {
  return [responder = std::move(responder)](const auto& result) {
    responder(result ? MakeJsonResponse(ToJson(*result)) : MakeErrorResponse(result.GetError()));
  };
}

Result<CallId> ParseStartRequest(const ApiRequest& request) {
  const Result<json::object> body = request.ParseJsonBody();
  if (!body) return body.GetError();
  const json::value* call_id = body->if_contains("call_id");
  if (call_id == nullptr || !call_id->is_string()) {
    return Error{ErrorCode::kInvalidArgument, "the request body needs the string field \"call_id\""};
  }
  return CallId(call_id->get_string());
}

// An empty parameter counts as absent.
Result<RecordingQuery> ParseListRequest(const ApiRequest& request) {
  RecordingQuery query;
  for (const auto& [name, value] : request.query_parameters) {
    if (value.empty()) continue;
    if (name == "call_id") {
      query.call_id = value;
    } else if (name == "start_after") {
      query.start_after = value;
    } else if (name == "limit") {
      const Result<int> limit = ParseInteger<int>(name, value);
      if (!limit) return limit.GetError();
      query.limit = *limit;
    } else {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("unknown query parameter {:?}, expected call_id, start_after or limit", name)};
    }
  }
  return query;
}

}  // namespace

void AddRecordingRoutes(HttpRouter& router, RecordingService& service) {
  router.AddRoute("POST", "/v1/recordings", [&service](const ApiRequest& request, HttpResponder responder) {
    const Result<CallId> call_id = ParseStartRequest(request);
    if (!call_id) return responder(MakeErrorResponse(call_id.GetError()));
    service.StartRecording(*call_id, RespondWithJson(std::move(responder)));
  });
  router.AddRoute("GET", "/v1/recordings", [&service](const ApiRequest& request, HttpResponder responder) {
    const Result<RecordingQuery> query = ParseListRequest(request);
    if (!query) return responder(MakeErrorResponse(query.GetError()));
    service.ListRecordings(*query, RespondWithJson(std::move(responder)));
  });

  const auto add_recording_route = [&](const char* method, std::string_view path_pattern, auto operation) {
    router.AddRoute(
        method, path_pattern, [&service, operation](const ApiRequest& request, HttpResponder responder) {
          (service.*operation)(request.path_parameters.at("id"), RespondWithJson(std::move(responder)));
        });
  };
  add_recording_route("GET", "/v1/recordings/{id}", &RecordingService::GetRecording);
  add_recording_route("DELETE", "/v1/recordings/{id}", &RecordingService::DeleteRecording);
  add_recording_route("POST", "/v1/recordings/{id}/stop", &RecordingService::StopRecording);
  add_recording_route("POST", "/v1/recordings/{id}/verify", &RecordingService::VerifyRecording);

  router.AddRoute(
      "GET", "/v1/recordings/{id}/segments/{index}",
      [&service](const ApiRequest& request, HttpResponder responder) {
        const Result<uint64_t> index = ParseInteger<uint64_t>("index", request.path_parameters.at("index"));
        if (!index) return responder(MakeErrorResponse(index.GetError()));
        service.ReadSegment(request.path_parameters.at("id"), *index,
                            [responder = std::move(responder)](const Result<Bytes>& video) {
                              responder(video ? HttpResponse{200, "video/h264", std::string(AsText(*video))}
                                              : MakeErrorResponse(video.GetError()));
                            });
      });
}

}  // namespace ronde
