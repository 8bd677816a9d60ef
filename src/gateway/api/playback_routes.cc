#include "gateway/api/playback_routes.h"

#include <fmt/format.h>

#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/playback_link.h"
#include "gateway/api/recording_requests.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/playlist.h"

namespace ronde {
namespace {

// Keeps the conversion of a time to an MP4 timescale from overflowing.
constexpr TimeDelta kMaxStartTime = 24h * 366 * 100;
// Far above the duration of a segment. It bounds the size of a gap's response.
constexpr TimeDelta kMaxVideoDuration = 10min;
constexpr TimeDelta kDefaultLinkLifetime = 1h;
constexpr TimeDelta kMaxLinkLifetime = 7 * 24h;

// `Duration` is the parameter's unit.
template <typename Duration>
Result<Duration> ParseTimeParameter(const ApiRequest& request, const std::string& name, TimeDelta max_time) {
  const int64_t max_value = std::chrono::floor<Duration>(max_time).count();
  const Result<int64_t> value = ParseInteger<int64_t>(name, request.path_parameters.at(name));
  if (!value) return value.GetError();
  if (*value >= 0 && *value <= max_value) return Duration(*value);
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{}={} must be from 0 to {}", name, *value, max_value)};
}

// A media segment's URI holds its position, so that serving it does not read the recording's timeline.
Result<PlaylistEntry> ParsePosition(const ApiRequest& request) {
  const auto start_time = ParseTimeParameter<TimeDelta>(request, "start_us", kMaxStartTime);
  if (!start_time) return start_time.GetError();
  const auto begin_tick = ParseTimeParameter<VideoTicks>(request, "begin_tick", kMaxStartTime);
  if (!begin_tick) return begin_tick.GetError();
  const auto tick_count = ParseTimeParameter<VideoTicks>(request, "tick_count", kMaxVideoDuration);
  if (!tick_count) return tick_count.GetError();
  return PlaylistEntry{.start_time = *start_time, .video_ticks = {*begin_tick, *begin_tick + *tick_count}};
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
  const Result<UnreachableSegments> unreachable = ParseTimelineRequest(request);
  if (!unreachable) return responder(MakeErrorResponse(unreachable.GetError()));
  service.GetTimelineEntries(
      request.path_parameters.at("id"), *unreachable,
      [kind, responder = std::move(responder)](const Result<RecordingTimeline>& timeline) {
        if (!timeline) return responder(MakeErrorResponse(timeline.GetError()));
        responder({200, "application/vnd.apple.mpegurl", FormatPlaylist(CreatePlaylist(*timeline, kind))});
      });
}

void SendMediaSegment(RecordingService& service, WorkerPool& worker_pool, const ApiRequest& request,
                      HttpResponder responder) {
  const Result<PlaylistEntry> entry = ParsePosition(request);
  if (!entry) return responder(MakeErrorResponse(entry.GetError()));
  const Result<uint64_t> index = ParseInteger<uint64_t>("index", request.path_parameters.at("index"));
  if (!index) return responder(MakeErrorResponse(index.GetError()));
  service.ReadStoredSegment(
      request.path_parameters.at("id"), *index,
      [&worker_pool, entry = *entry, may_substitute = !request.query_parameters.contains("strict"),
       responder = std::move(responder)](Result<Segment> segment) {
        // A player would stop at an error. The next playlist has a gap here.
        if (!segment && segment.GetError().code == ErrorCode::kDataCorrupted && may_substitute) {
          const auto duration =
              std::chrono::round<TimeDelta>(entry.video_ticks.end - entry.video_ticks.begin);
          return RespondWithMp4(
              worker_pool, std::bind_front(CreateGapSegment, entry.start_time, duration, entry.video_ticks),
              responder);
        }
        if (!segment) return responder(MakeErrorResponse(segment.GetError()));
        RespondWithMp4(
            worker_pool,
            std::bind_front(CreateMediaSegment, std::move(*segment), entry.start_time, entry.video_ticks),
            responder);
      });
}

void SendGapSegment(WorkerPool& worker_pool, const ApiRequest& request, HttpResponder responder) {
  const Result<PlaylistEntry> entry = ParsePosition(request);
  if (!entry) return responder(MakeErrorResponse(entry.GetError()));
  const Result<TimeDelta> duration =
      ParseTimeParameter<TimeDelta>(request, "duration_us", kMaxGapEntryDuration);
  if (!duration) return responder(MakeErrorResponse(duration.GetError()));
  RespondWithMp4(worker_pool,
                 std::bind_front(CreateGapSegment, entry->start_time, *duration, entry->video_ticks),
                 std::move(responder));
}

Result<TimeDelta> ParseLinkLifetime(const ApiRequest& request) {
  const Result<boost::json::object> body =
      request.body.empty() ? boost::json::object() : request.ParseJsonBody();
  if (!body) return body.GetError();
  TimeDelta lifetime = kDefaultLinkLifetime;
  for (const auto& [name, value] : *body) {
    const double seconds = value.is_number() ? value.to_number<double>() : 0;
    if (name != "ttl_s" || seconds < 1 || seconds > ToSeconds(kMaxLinkLifetime)) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the only field is \"ttl_s\", a number from 1 to {}", kMaxLinkLifetime / 1s)};
    }
    lifetime = FromSeconds(seconds);
  }
  return lifetime;
}

void CreateLink(const PlaybackContext& context, const ApiRequest& request, const HttpResponder& responder) {
  const Result<TimeDelta> lifetime = ParseLinkLifetime(request);
  if (!lifetime) return responder(MakeErrorResponse(lifetime.GetError()));
  const RecordingId& id = request.path_parameters.at("id");
  const WallTime expiry_time =
      std::chrono::ceil<std::chrono::seconds>(context.scheduler.GetWallTime() + *lifetime);
  const std::string path =
      fmt::format("/v1/playback/{}/{}/live.m3u8", id, CreatePlaybackToken(id, expiry_time, context.link_key));
  const boost::json::object link = {
      {"url", context.public_url + path}, {"path", path}, {"expires_at_us", ToMicroseconds(expiry_time)}};
  context.service.CheckExistence(id, [link, responder](const Status& status) {
    responder(status ? MakeJsonResponse(link) : MakeErrorResponse(status.GetError()));
  });
}

// A page of any origin may play a link, since the link is the whole credential.
void HandleLinkRequest(const PlaybackContext& context, const HttpRouter::Handler& handler,
                       const ApiRequest& request, HttpResponder responder) {
  const auto respond = [responder = std::move(responder)](HttpResponse response) {
    response.headers.emplace_back("Access-Control-Allow-Origin", "*");
    responder(std::move(response));
  };
  const Status status =
      VerifyPlaybackToken(request.path_parameters.at("token"), request.path_parameters.at("id"),
                          context.scheduler.GetWallTime(), context.link_key);
  status ? handler(request, respond) : respond(MakeErrorResponse(status.GetError()));
}

}  // namespace

void AddPlaybackRoutes(HttpRouter& router, const PlaybackContext& context) {
  RecordingService& service = context.service;
  WorkerPool& worker_pool = context.worker_pool;
  router.AddRoute("POST", "/v1/recordings/{id}/links", std::bind_front(CreateLink, context));
  const auto add_route = [&](std::string_view path, const HttpRouter::Handler& handler) {
    router.AddRoute("GET", fmt::format("/v1/recordings/{{id}}/hls/{}", path), handler);
    router.AddRoute("GET", fmt::format("/v1/playback/{{id}}/{{token}}/{}", path),
                    std::bind_front(HandleLinkRequest, context, handler), HttpRouter::Access::kPublic);
  };
  add_route("live.m3u8", std::bind_front(SendPlaylist, std::ref(service), PlaylistKind::kLive));
  add_route("snapshot.m3u8", std::bind_front(SendPlaylist, std::ref(service), PlaylistKind::kSnapshot));
  add_route("init.mp4", [&worker_pool](const ApiRequest&, HttpResponder responder) {
    RespondWithMp4(worker_pool, CreateInitializationSegment, std::move(responder));
  });
  add_route("segments/{index}/{start_us}/{begin_tick}/{tick_count}/media.m4s",
            std::bind_front(SendMediaSegment, std::ref(service), std::ref(worker_pool)));
  add_route("gaps/{duration_us}/{start_us}/{begin_tick}/{tick_count}/media.m4s",
            std::bind_front(SendGapSegment, std::ref(worker_pool)));
}

}  // namespace ronde
