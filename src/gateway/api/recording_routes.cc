#include "gateway/api/recording_routes.h"

#include <fmt/format.h>

#include <boost/json/array.hpp>

#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/recording_requests.h"
#include "gateway/api/upload_json.h"

namespace ronde {
namespace {

namespace json = boost::json;

template <typename Enum>
json::value ToNullableName(const std::optional<Enum>& value) {
  return value ? json::value(GetName(*value)) : nullptr;
}

json::object ToJson(std::monostate) { return {}; }

json::object ToJson(const RecordingSummary& summary) { return ToRecordingJson(summary); }

json::object ToJson(const RecordingPage& page) {
  json::array recordings;
  for (const RecordingSummary& summary : page.recordings) recordings.emplace_back(ToJson(summary));
  return {{"recordings", std::move(recordings)},
          {"next_start_after", ToNullable(page.next_start_after)},
          {"is_complete", page.is_complete}};
}

json::object ToJson(const RecordingTimeline& timeline) {
  json::array segments;
  for (const TimelineSegment& segment : timeline.segments) {
    segments.emplace_back(
        json::object{{"index", segment.index},
                     {"epoch", ToInteger(segment.epoch)},
                     {"start_us", ToMicroseconds(segment.GetListedStartTime())},
                     {"end_us", ToMicroseconds(segment.end_time)},
                     {"time_offset_us", (segment.time_offset - segment.lead_duration).count()},
                     {"frame_count", segment.frame_count},
                     {"missing_frame_count", segment.CountMissingFrames()},
                     {"is_frame_rate_reduced", segment.IsFrameRateReduced()},
                     {"has_undecodable_source", segment.has_undecodable_source},
                     {"checksum", fmt::format("{:016x}", segment.checksum)},
                     {"replicas", ToIdArray(segment.replicas)}});
  }
  json::array gaps;
  for (const TimelineGap& gap : timeline.gaps) {
    gaps.emplace_back(json::object{{"start_us", ToMicroseconds(gap.start_time)},
                                   {"end_us", ToMicroseconds(gap.end_time)},
                                   {"reason", GetName(gap.reason)}});
  }
  json::array speech_gaps;
  for (const SpeechGap& gap : timeline.speech_gaps) {
    speech_gaps.emplace_back(
        json::object{{"start_us", ToMicroseconds(gap.start_time)},
                     {"end_us", ToMicroseconds(gap.end_time)},
                     {"reason", GetName(gap.reason)},
                     {"edge_node", gap.edge_node ? json::value(ToInteger(*gap.edge_node)) : nullptr}});
  }
  json::object object = ToJson(timeline.summary);
  object["segments"] = std::move(segments);
  object["gaps"] = std::move(gaps);
  object["speech_gaps"] = std::move(speech_gaps);
  return object;
}

json::object ToJson(const VerificationReport& report) {
  json::array copy_counts;
  uint64_t intact_copy_count = 0;
  for (const auto& [index, copy_count] : report.intact_copy_counts) {
    if (index >= kFirstTrackSegmentIndex) break;
    copy_counts.emplace_back(json::object{{"index", index}, {"intact_copies", copy_count}});
    intact_copy_count += copy_count;
  }
  const size_t segment_count = copy_counts.size();
  return {{"recording_id", report.recording_id},
          {"health", GetName(report.health)},
          {"is_intact",
           !report.intact_copy_counts.empty() && report.health != RecordingHealth::kNotSaving &&
               report.unrecovered_ledger_count == 0 &&
               report.corrupt_copy_count + report.missing_copy_count + report.unreachable_copy_count == 0},
          {"segment_count", segment_count},
          {"track_segment_count", report.intact_copy_counts.size() - segment_count},
          {"intact_copies", intact_copy_count},
          {"corrupt_copies", report.corrupt_copy_count},
          {"missing_copies", report.missing_copy_count},
          {"unreachable_copies", report.unreachable_copy_count},
          {"unrecovered_ledgers", report.unrecovered_ledger_count},
          {"copy_counts", std::move(copy_counts)}};
}

auto RespondWithJson(HttpResponder responder) {
  return [responder = std::move(responder)](const auto& result) {
    responder(result ? MakeJsonResponse(ToJson(*result)) : MakeErrorResponse(result.GetError()));
  };
}

}  // namespace

json::object ToRecordingJson(const RecordingSummary& summary) {
  return {{"recording_id", summary.id},
          {"call_id", summary.call_id},
          {"state", GetName(summary.state)},
          {"health", GetName(summary.health)},
          {"not_saving_reason", ToNullableName(summary.save_fault)},
          {"stop_reason", ToNullableName(summary.stop_reason)},
          {"continues", ToNullable(summary.continued_id)},
          {"started_at_us", ToMicroseconds(summary.start_time)},
          {"media_started_at_us", ToNullable(summary.media_start_time)},
          {"stopped_at_us", ToNullable(summary.stop_time)},
          {"writer_node", ToNullable(summary.writer_node)},
          {"replicas", ToIdArray(summary.replicas)},
          {"upload", ToUploadJson(summary.uploaded_copy)}};
}

void AddRecordingRoutes(HttpRouter& router, RecordingService& service) {
  router.AddRoute("GET", "/v1/recordings", [&service](const ApiRequest& request, HttpResponder responder) {
    const Result<RecordingQuery> query = ParseListRequest(request);
    if (!query) return responder(MakeErrorResponse(query.GetError()));
    service.ListRecordings(*query, RespondWithJson(std::move(responder)));
  });

  const auto add_recording_route = [&](const char* method, std::string_view path_pattern, auto operation) {
    router.AddRoute(
        method, path_pattern, [&service, operation](const ApiRequest& request, HttpResponder responder) {
          if (const Status status = request.CheckNoArguments(); !status)
            return responder(MakeErrorResponse(status.GetError()));
          (service.*operation)(request.path_parameters.at("id"), RespondWithJson(std::move(responder)));
        });
  };
  router.AddRoute(
      "GET", "/v1/recordings/{id}", [&service](const ApiRequest& request, HttpResponder responder) {
        if (const Status status = request.CheckNoParameters({"allow_partial"}); !status)
          return responder(MakeErrorResponse(status.GetError()));
        const Result<UnreachableSegments> unreachable = ParseTimelineRequest(request);
        if (!unreachable) return responder(MakeErrorResponse(unreachable.GetError()));
        const auto operation = *unreachable == UnreachableSegments::kFail
                                   ? &RecordingService::GetRecording
                                   : &RecordingService::GetReachablePart;
        (service.*operation)(request.path_parameters.at("id"), RespondWithJson(std::move(responder)));
      });
  add_recording_route("DELETE", "/v1/recordings/{id}", &RecordingService::DeleteRecording);
  add_recording_route("POST", "/v1/recordings/{id}/verify", &RecordingService::VerifyRecording);

  router.AddRoute(
      "GET", "/v1/recordings/{id}/segments/{index}",
      [&service](const ApiRequest& request, HttpResponder responder) {
        if (const Status status = request.CheckNoArguments(); !status)
          return responder(MakeErrorResponse(status.GetError()));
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
