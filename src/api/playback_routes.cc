#include "api/playback_routes.h"

#include <fmt/format.h>

#include "api/integer_parameter.h"
#include "playback/media_segment.h"
#include "playback/playlist.h"

namespace ronde {
namespace {

// Keeps the conversion of a time to 90 kHz ticks from overflowing.
constexpr TimeDelta kMaxStartTime = 24h * 366 * 100;

Result<TimeDelta> ParseTimeParameter(const ApiRequest& request, const std::string& name, TimeDelta min_time,
                                     TimeDelta max_time) {
  const Result<int64_t> value = ParseInteger<int64_t>(name, request.path_parameters.at(name));
  if (!value) return value.GetError();
  if (*value >= min_time.count() && *value <= max_time.count()) return TimeDelta(*value);
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{}={} must be from {} to {}", name, *value, min_time.count(), max_time.count())};
}

void RespondWithMp4(WorkerPool& worker_pool, std::function<Result<Bytes>()> create_file,
                    HttpResponder responder) {
  const auto response = std::make_shared<HttpResponse>();
  worker_pool.SubmitWork(
      {.work =
           [response, create_file = std::move(create_file)] {
             const Result<Bytes> file = create_file();
             *response = file ? HttpResponse{200, "video/mp4", std::string(AsText(*file))}
                              : MakeErrorResponse(file.GetError());
           },
       .on_complete = [response, responder = std::move(responder)] { responder(std::move(*response)); }});
}

void SendPlaylist(RecordingService& service, PlaylistKind kind, const ApiRequest& request,
                  HttpResponder responder) {
  service.GetRecording(request.path_parameters.at("id"), [kind, responder = std::move(responder)](
                                                             const Result<RecordingTimeline>& timeline) {
    if (!timeline) return responder(MakeErrorResponse(timeline.GetError()));
    responder({200, "application/vnd.apple.mpegurl", FormatPlaylist(CreatePlaylist(*timeline, kind))});
  });
}

void SendMediaSegment(RecordingService& service, WorkerPool& worker_pool, const ApiRequest& request,
                      HttpResponder responder) {
  const Result<TimeDelta> start_time = ParseTimeParameter(request, "start_us", 0us, kMaxStartTime);
  if (!start_time) return responder(MakeErrorResponse(start_time.GetError()));
  const Result<uint64_t> index = ParseInteger<uint64_t>("index", request.path_parameters.at("index"));
  if (!index) return responder(MakeErrorResponse(index.GetError()));
  service.ReadStoredSegment(
      request.path_parameters.at("id"), *index,
      [&worker_pool, start_time = *start_time, responder = std::move(responder)](Result<Segment> segment) {
        if (!segment) return responder(MakeErrorResponse(segment.GetError()));
        RespondWithMp4(worker_pool, std::bind_front(CreateMediaSegment, std::move(*segment), start_time),
                       responder);
      });
}

void SendGapSegment(WorkerPool& worker_pool, const ApiRequest& request, HttpResponder responder) {
  const Result<TimeDelta> start_time = ParseTimeParameter(request, "start_us", 0us, kMaxStartTime);
  if (!start_time) return responder(MakeErrorResponse(start_time.GetError()));
  const Result<TimeDelta> duration = ParseTimeParameter(request, "duration_us", 1us, kMaxGapEntryDuration);
  if (!duration) return responder(MakeErrorResponse(duration.GetError()));
  RespondWithMp4(worker_pool, std::bind_front(CreateGapSegment, *start_time, *duration),
                 std::move(responder));
}

}  // namespace

void AddPlaybackRoutes(HttpRouter& router, RecordingService& service, WorkerPool& worker_pool) {
  const auto add_route = [&](std::string_view path, HttpRouter::Handler handler) {
    router.AddRoute("GET", fmt::format("/v1/recordings/{{id}}/hls/{}", path), std::move(handler));
  };
  add_route("live.m3u8", std::bind_front(SendPlaylist, std::ref(service), PlaylistKind::kLive));
  add_route("snapshot.m3u8", std::bind_front(SendPlaylist, std::ref(service), PlaylistKind::kSnapshot));
  add_route("init.mp4", [&worker_pool](const ApiRequest&, HttpResponder responder) {
    RespondWithMp4(worker_pool, CreateInitializationSegment, std::move(responder));
  });
  add_route("segments/{start_us}/{index}/media.m4s",
            std::bind_front(SendMediaSegment, std::ref(service), std::ref(worker_pool)));
  add_route("gaps/{start_us}/{duration_us}/media.m4s",
            std::bind_front(SendGapSegment, std::ref(worker_pool)));
}

}  // namespace ronde
