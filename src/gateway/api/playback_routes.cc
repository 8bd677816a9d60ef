#include "gateway/api/playback_routes.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>

#include "base/io/task.h"
#include "gateway/api/integer_parameter.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/link_progress.h"
#include "gateway/api/playback_link.h"
#include "gateway/api/playback_queue.h"
#include "gateway/api/recording_requests.h"
#include "gateway/api/track_routes.h"
#include "media/model/recording_sink.h"
#include "recording/playback/media_segment.h"
#include "recording/playback/playlist.h"

namespace ronde {
namespace {

// Keeps the conversion of a time to an MP4 timescale from overflowing.
constexpr TimeDelta kMaxStartTime = 24h * 366 * 100;
// Far above the duration of a segment. It bounds the size of a gap's response.
constexpr TimeDelta kMaxVideoDuration = 10min;
// Far above the distance between the boundaries of an entry's audio and of its video.
constexpr TimeDelta kMaxSpeechOffset = 5s;
// By which a file's speech may outlast its longest segment. It covers the joined parts, and a gap or lost
// segment.
constexpr TimeDelta kMaxExtraSpeechDuration = 10s;
// Above the duration of an ordinary segment. Each multiple of it adds one to the weight of a read.
constexpr TimeDelta kDurationPerWeight = 3s;
constexpr TimeDelta kDefaultLinkLifetime = 1h;
constexpr TimeDelta kMaxLinkLifetime = 7 * 24h;
// Chromium gives up on a live playlist with fewer files, so the answer to a link waits for them.
constexpr size_t kMinLiveFileCount = 3;
constexpr TimeDelta kLivePlaylistTimeout = 20s;
// Chromium reloads a live playlist when playback starts. It fails if that adds no file, so the answer
// to a link that knows the newest file waits for the next. hls.js allows 10 s.
constexpr TimeDelta kNextFileTimeout = 8s;
constexpr TimeDelta kLivePlaylistPollInterval = 500ms;
// The segments that are searched for one's late audio. They span kMaxAudioLateness also with a gap after each
// frame.
constexpr uint32_t kLateAudioSegmentCount = kMaxAudioLateness / kMaxRecordedFrameInterval + 2;

using Parameters = decltype(ApiRequest::path_parameters);

// `Duration` is the parameter's unit.
template <typename Duration>
Result<Duration> ParseTimeParameter(const Parameters& parameters, const std::string& name,
                                    TimeDelta max_time) {
  const int64_t max_value = std::chrono::floor<Duration>(max_time).count();
  const Result<int64_t> value = ParseInteger<int64_t>(name, parameters.at(name));
  if (!value) return value.GetError();
  if (*value >= 0 && *value <= max_value) return Duration(*value);
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{}={} must be from 0 to {}", name, *value, max_value)};
}

Result<SpeechRange> ParseSpeechRange(const Parameters& parameters, const PlaylistEntry& entry) {
  const auto origin = ParseTimeParameter<TimeDelta>(parameters, "speech_origin_us", 10 * kMaxStartTime);
  if (!origin) return origin.GetError();
  const auto begin =
      ParseTimeParameter<AudioPacketCount>(parameters, "speech_begin", entry.start_time + kMaxSpeechOffset);
  if (!begin) return begin.GetError();
  const auto end = ParseTimeParameter<AudioPacketCount>(
      parameters, "speech_end",
      std::min<TimeDelta>(*begin, entry.start_time) + entry.duration + kMaxSpeechOffset);
  if (!end) return end.GetError();
  return SpeechRange{CaptureTime(*origin), *begin, *end, parameters.at("speech_kind") == "p"};
}

// A media segment's URI holds its position, so that serving it does not read the recording's timeline.
Result<PlaylistEntry> ParseEntry(const Parameters& parameters) {
  const auto start_time = ParseTimeParameter<TimeDelta>(parameters, "start_us", kMaxStartTime);
  if (!start_time) return start_time.GetError();
  const auto begin_tick = ParseTimeParameter<VideoTicks>(parameters, "begin_tick", kMaxStartTime);
  if (!begin_tick) return begin_tick.GetError();
  const auto tick_count = ParseTimeParameter<VideoTicks>(parameters, "tick_count", kMaxVideoDuration);
  if (!tick_count) return tick_count.GetError();
  PlaylistEntry entry{.start_time = *start_time,
                      .duration = std::chrono::round<TimeDelta>(*tick_count),
                      .video_ticks = {*begin_tick, *begin_tick + *tick_count}};
  if (parameters.contains("index")) {
    const Result<uint64_t> index = ParseInteger<uint64_t>("index", parameters.at("index"));
    if (!index) return index.GetError();
    entry.segment_index = *index;
  } else {
    const auto duration = ParseTimeParameter<TimeDelta>(parameters, "duration_us", kMaxGapEntryDuration);
    if (!duration) return duration.GetError();
    entry.duration = *duration;
  }
  if (parameters.contains("speech_origin_us")) {
    const Result<SpeechRange> range = ParseSpeechRange(parameters, entry);
    if (!range) return range.GetError();
    entry.speech = *range;
  }
  if (!parameters.contains("previous_index")) return entry;
  const Result<uint64_t> index = ParseInteger<uint64_t>("previous_index", parameters.at("previous_index"));
  if (!index) return index.GetError();
  const auto previous_start_time =
      ParseTimeParameter<TimeDelta>(parameters, "previous_start_us", *start_time);
  if (!previous_start_time) return previous_start_time.GetError();
  const auto previous_end_time = ParseTimeParameter<TimeDelta>(parameters, "previous_end_us", *start_time);
  if (!previous_end_time) return previous_end_time.GetError();
  entry.audio_predecessor = {*index, *previous_start_time, *previous_end_time};
  return entry;
}

std::vector<std::string> SplitFields(const std::string& text, char separator) {
  std::vector<std::string> fields;
  boost::split(fields, text, [&](char character) { return character == separator; });
  return fields;
}

// Reverses the URI of `FormatPlaylist`.
Result<std::vector<PlaylistEntry>> ParseParts(const Parameters& path_parameters) {
  std::vector<Parameters> parts = {path_parameters};
  if (path_parameters.contains("parts")) {
    parts.clear();
    for (const std::string& text : SplitFields(path_parameters.at("parts"), '_')) {
      std::vector<std::string> fields = SplitFields(text, '-');
      Parameters part;
      if (fields.size() >= 9 && (fields.end()[-4] == "t" || fields.end()[-4] == "p")) {
        for (const char* name : {"speech_end", "speech_begin", "speech_origin_us", "speech_kind"}) {
          part[name] = fields.back();
          fields.pop_back();
        }
      }
      if ((fields.size() != 5 && fields.size() != 8) || (fields[0] != "s" && fields[0] != "g") ||
          parts.size() == kMaxPartCount)
        return Error{ErrorCode::kInvalidArgument, "parts is not a list that a playlist names"};
      const std::array<const char*, 7> names = {fields[0] == "s" ? "index" : "duration_us",
                                                "start_us",
                                                "begin_tick",
                                                "tick_count",
                                                "previous_index",
                                                "previous_start_us",
                                                "previous_end_us"};
      for (size_t index = 1; index < fields.size(); ++index) part[names[index - 1]] = fields[index];
      parts.push_back(std::move(part));
    }
  }
  std::vector<PlaylistEntry> entries;
  VideoTicks tick_count{};
  for (const Parameters& part : parts) {
    const Result<PlaylistEntry> entry = ParseEntry(part);
    if (!entry) return entry.GetError();
    tick_count += entry->video_ticks.end - entry->video_ticks.begin;
    entries.push_back(*entry);
  }
  if (tick_count <= kMaxVideoDuration) return entries;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("the parts' total tick_count={} is too high", tick_count.count())};
}

Task<HttpResponse> CreateMp4Response(WorkerPool& worker_pool, std::function<Result<Bytes>()> create_file) {
  const auto response = std::make_shared<HttpResponse>();
  Channel<bool> completions;
  worker_pool.SubmitWork({.work =
                              [response, create_file = std::move(create_file)] {
                                const Result<Bytes> file = create_file();
                                *response = file ? HttpResponse{200, "video/mp4", std::string(AsText(*file))}
                                                 : MakeErrorResponse(file.GetError());
                              },
                          .on_complete = std::bind_front(completions.CreateCallback(), true),
                          .is_background = true});
  co_await completions.Receive();
  co_return std::move(*response);
}

Task<HttpResponse> ReadPlaylist(RecordingService& service, RecordingId recording_id, PlaylistKind kind,
                                UnreachableSegments unreachable) {
  Channel<Result<RecordingTimeline>> reads;
  service.GetTimelineEntries(recording_id, unreachable, reads.CreateCallback());
  const Result<RecordingTimeline> timeline = co_await reads.Receive();
  if (!timeline) co_return MakeErrorResponse(timeline.GetError());
  co_return HttpResponse{200, "application/vnd.apple.mpegurl",
                         FormatPlaylist(CreatePlaylist(*timeline, kind))};
}

bool IsPlayable(std::string_view playlist) {
  size_t offset = 0;
  for (size_t count = 0; count < kMinLiveFileCount && offset != std::string_view::npos; ++count)
    offset = playlist.find("#EXTINF:", offset + 1);
  return offset != std::string_view::npos || playlist.ends_with("#EXT-X-ENDLIST\n");
}

// Returns the path parameter "parts" of the playlist's last file. It is empty if the playlist has ended.
std::string_view FindNewestFile(std::string_view playlist) {
  constexpr std::string_view kSuffix = "/media.m4s\n";
  if (!playlist.ends_with(kSuffix)) return {};
  playlist.remove_suffix(kSuffix.size());
  return playlist.substr(playlist.rfind('/') + 1);
}

// Unlike the playlist, the response is cheap to copy for each waiting request.
Task<HttpResponse> ReadNewestFile(RecordingService& service, RecordingId recording_id,
                                  UnreachableSegments unreachable) {
  HttpResponse response = co_await ReadPlaylist(service, recording_id, PlaylistKind::kLive, unreachable);
  response.body = std::string(FindNewestFile(response.body));
  co_return response;
}

// A link's request waits outside the queue, where it delays no other request.
Task<HttpResponse> WaitForPlaylist(PlaybackContext context, PlaybackQueue& queue, LinkProgress& link_progress,
                                   PlaylistKind kind, ApiRequest request) {
  const Result<UnreachableSegments> unreachable = ParseTimelineRequest(request);
  if (!unreachable) co_return MakeErrorResponse(unreachable.GetError());
  const RecordingId& id = request.path_parameters.at("id");
  const auto token = request.path_parameters.find("token");
  const Timestamp start_time = context.scheduler.GetNow();
  Channel<HttpResponse> responses;
  const auto request_playlist = [&] {
    queue.AddRequest(kind == PlaylistKind::kLive ? "live" : "snapshot", request, /*weight=*/1,
                     std::bind_front(ReadPlaylist, std::ref(context.service), id, kind, *unreachable),
                     responses.CreateCallback());
  };
  // The requests poll at the same times, so that they share their reads.
  const auto get_poll_delay = [&] {
    return kLivePlaylistPollInterval -
           context.scheduler.GetNow().time_since_epoch() % kLivePlaylistPollInterval;
  };
  request_playlist();
  HttpResponse response = co_await responses.Receive();
  if (token == request.path_parameters.end()) co_return response;
  while (response.status == 200 && !IsPlayable(response.body) &&
         context.scheduler.GetNow() < start_time + kLivePlaylistTimeout) {
    co_await SleepFor(context.scheduler, get_poll_delay());
    request_playlist();
    response = co_await responses.Receive();
  }
  const std::string newest_file(FindNewestFile(response.body));
  if (!newest_file.empty() && link_progress.HasFile(token->second, newest_file)) {
    response = {.body = newest_file};
    while (response.body == newest_file && context.scheduler.GetNow() < start_time + kNextFileTimeout) {
      co_await SleepFor(context.scheduler, get_poll_delay());
      queue.AddRequest("newest", request, /*weight=*/1,
                       std::bind_front(ReadNewestFile, std::ref(context.service), id, *unreachable),
                       responses.CreateCallback());
      response = co_await responses.Receive();
    }
    request_playlist();
    response = co_await responses.Receive();
  }
  link_progress.AddListedFile(token->second, FindNewestFile(response.body));
  co_return response;
}

struct MediaFileSources {
  std::vector<PlaylistEntry> parts;
  std::map<uint64_t, Segment> segments;
  std::vector<SpeechTracks> speech;  // Of each part.
};

Result<Bytes> CreateMediaFile(const MediaFileSources& sources) {
  Bytes file;
  for (size_t index = 0; index < sources.parts.size(); ++index) {
    const Result<Bytes> data =
        CreateMediaSegment(sources.parts[index], sources.segments, sources.speech[index]);
    if (!data) return data.GetError();
    AppendBytes(file, *data);
  }
  return file;
}

// Sets `part.late_audio_sources` from the segments that are saved by now.
Task<Status> FindLateAudioSources(RecordingService& service, RecordingId recording_id, PlaylistEntry& part) {
  if (part.speech || (!part.segment_index && !part.audio_predecessor)) co_return kOk;
  // A gap plays only the late audio of the segment before it.
  const uint64_t index = part.segment_index ? *part.segment_index : part.audio_predecessor->segment_index;
  const TimeDelta start_time = part.segment_index ? part.start_time : part.audio_predecessor->start_time;
  Channel<Result<std::vector<TimelineSegment>>> listings;
  service.ListSegments(recording_id, index, kLateAudioSegmentCount, listings.CreateCallback());
  Result<std::vector<TimelineSegment>> segments = co_await listings.Receive();
  if (!segments) co_return segments.GetError();
  if (segments->empty() || segments->front().index != index) co_return kOk;
  const PlaylistEntry entry =
      CreatePlaylist({.segments = *std::move(segments)}, PlaylistKind::kSnapshot).entries.front();
  for (const LateAudioSource& source : entry.late_audio_sources)
    part.late_audio_sources.push_back(
        {source.segment_index, source.start_time - entry.start_time + start_time});
  co_return kOk;
}

TimeDelta GetSpeechDuration(const PlaylistEntry& part) {
  return part.speech ? std::max<TimeDelta>(0us, part.speech->end - part.speech->begin) : 0us;
}

// The ranges come from a URI, and mixing them must not cost much more than a file of a playlist.
Status CheckSpeechDuration(const std::vector<PlaylistEntry>& parts,
                           const std::map<uint64_t, Segment>& segments) {
  TimeDelta max_duration = kMaxExtraSpeechDuration;
  for (const auto& [index, segment] : segments)
    max_duration =
        std::max(max_duration, segment.info.end_time - segment.info.start_time + kMaxExtraSpeechDuration);
  TimeDelta duration{};
  for (const PlaylistEntry& part : parts) duration += GetSpeechDuration(part);
  if (duration <= max_duration) return kOk;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("the parts' speech of duration_ms={} exceeds max_duration_ms={}", duration / 1ms,
                           max_duration / 1ms)};
}

Task<Result<MediaFileSources>> ReadSegments(RecordingService& service, RecordingId recording_id,
                                            std::vector<PlaylistEntry> parts, bool is_strict) {
  std::map<uint64_t, Segment> segments;
  for (PlaylistEntry& part : parts) {
    const Status status = co_await FindLateAudioSources(service, recording_id, part);
    if (!status) co_return status.GetError();
    for (const uint64_t index : ListSourceSegments(part)) segments.try_emplace(index);
  }
  for (auto& entry : segments) {
    Channel<Result<Segment>> reads;
    service.ReadStoredSegment(recording_id, entry.first, reads.CreateCallback());
    Result<Segment> segment = co_await reads.Receive();
    if (segment) {
      entry.second = std::move(*segment);
      continue;
    }
    // A player would stop at an error. The next playlist has a gap here.
    const bool may_substitute = !is_strict || std::ranges::count(parts, std::optional(entry.first),
                                                                 &PlaylistEntry::segment_index) == 0;
    if (segment.GetError().code != ErrorCode::kDataCorrupted || !may_substitute) co_return segment.GetError();
  }
  if (const Status status = CheckSpeechDuration(parts, segments); !status) co_return status.GetError();
  std::vector<SpeechTracks> speech;
  for (const PlaylistEntry& part : parts) {
    speech.emplace_back();
    if (std::optional<SpeechQuery> query = CreateSpeechQuery(part)) {
      query->is_strict = is_strict;
      Channel<Result<SpeechTracks>> reads;
      service.ReadSpeech(recording_id, *query, reads.CreateCallback());
      Result<SpeechTracks> tracks = co_await reads.Receive();
      if (!tracks) co_return tracks.GetError();
      speech.back() = *std::move(tracks);
    }
  }
  co_return MediaFileSources{std::move(parts), std::move(segments), std::move(speech)};
}

Task<HttpResponse> ReadMediaFile(PlaybackContext context, RecordingId recording_id,
                                 std::vector<PlaylistEntry> parts, bool is_strict) {
  Result<MediaFileSources> sources = co_await ReadSegments(context.service, recording_id, parts, is_strict);
  if (!sources) co_return MakeErrorResponse(sources.GetError());
  const Task<HttpResponse> response =
      CreateMp4Response(context.worker_pool, std::bind_front(CreateMediaFile, std::move(*sources)));
  co_return co_await response;
}

void SendMediaFile(const PlaybackContext& context, const std::shared_ptr<PlaybackQueue>& queue,
                   const std::shared_ptr<LinkProgress>& link_progress, const ApiRequest& request,
                   HttpResponder responder) {
  const Parameters& parameters = request.path_parameters;
  const Result<std::vector<PlaylistEntry>> parts = ParseParts(parameters);
  if (!parts) return responder(MakeErrorResponse(parts.GetError()));
  if (parameters.contains("token") && parameters.contains("parts"))
    link_progress->AddRequestedFile(parameters.at("token"), parameters.at("parts"));
  int weight = 0;
  for (const PlaylistEntry& part : *parts)
    weight += 1 + static_cast<int>(std::max(part.duration, GetSpeechDuration(part)) / kDurationPerWeight);
  queue->AddRequest("media", request, weight,
                    std::bind_front(ReadMediaFile, context, request.path_parameters.at("id"), *parts,
                                    request.query_parameters.contains("strict")),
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
      fmt::format("/v1/playback/{}/{}/live.m3u8", id,
                  CreatePlaybackToken(id, expiry_time, context.link_key, request.issuer_id));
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
  const auto tasks = std::make_shared<TaskSet>(context.scheduler);
  const auto queue = std::make_shared<PlaybackQueue>(context.scheduler);
  const auto link_progress = std::make_shared<LinkProgress>();
  WorkerPool& worker_pool = context.worker_pool;
  router.AddRoute("POST", "/v1/recordings/{id}/links", std::bind_front(CreateLink, context));
  AddTrackRoutes(router, context.service, queue);
  const auto add_route = [&](std::string_view path, const HttpRouter::Handler& send_file) {
    // A player's own parameters must not keep its requests from sharing a read.
    const HttpRouter::Handler handler = [send_file](ApiRequest request, HttpResponder responder) {
      std::erase_if(request.query_parameters, [](const auto& parameter) {
        return parameter.first != "strict" && parameter.first != "allow_partial";
      });
      send_file(request, std::move(responder));
    };
    router.AddRoute("GET", fmt::format("/v1/recordings/{{id}}/hls/{}", path), handler);
    router.AddRoute("GET", fmt::format("/v1/playback/{{id}}/{{token}}/{}", path),
                    std::bind_front(HandleLinkRequest, context, handler), HttpRouter::Access::kPublic);
  };
  for (const PlaylistKind kind : {PlaylistKind::kLive, PlaylistKind::kSnapshot}) {
    add_route(
        kind == PlaylistKind::kLive ? "live.m3u8" : "snapshot.m3u8",
        [context, tasks, queue, link_progress, kind](const ApiRequest& request, HttpResponder responder) {
          tasks->AddTask(WaitForPlaylist(context, *queue, *link_progress, kind, request),
                         std::move(responder));
        });
  }
  add_route("init.mp4", [&worker_pool, queue](const ApiRequest& request, HttpResponder responder) {
    queue->AddRequest(
        "init", request, /*weight=*/1,
        [&worker_pool] { return CreateMp4Response(worker_pool, CreateInitializationSegment); },
        std::move(responder));
  });
  for (const char* path : {"segments/{index}/{start_us}/{begin_tick}/{tick_count}/media.m4s",
                           "gaps/{duration_us}/{start_us}/{begin_tick}/{tick_count}/media.m4s",
                           "segments/{parts}/media.m4s", "gaps/{parts}/media.m4s"})
    add_route(path, std::bind_front(SendMediaFile, context, queue, link_progress));
}

}  // namespace ronde
