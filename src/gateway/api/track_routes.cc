#include "gateway/api/track_routes.h"

#include <fmt/format.h>

#include <boost/json/array.hpp>

#include "base/io/task.h"
#include "gateway/api/json_conversion.h"
#include "gateway/api/recording_requests.h"
#include "recording/playback/ogg_writer.h"
#include "recording/playback/playlist.h"
#include "recording/playback/track_file_names.h"

namespace ronde {
namespace {

// Of one read. The main thread writes its pages in about 1 ms.
constexpr AudioPacketCount kMaxIntervalDuration = 2min;

Task<Result<SpeechTracks>> ReadSpeech(RecordingService& service, RecordingId recording_id,
                                      SpeechQuery query) {
  Channel<Result<SpeechTracks>> reads;
  service.ReadSpeech(recording_id, query, reads.CreateCallback());
  co_return co_await reads.Receive();
}

Result<SpeechQuery> ParseIdentityQuery(const ApiRequest& request) {
  if (const Status status = request.CheckNoParameters({"allow_partial"}); !status) return status.GetError();
  const Result<UnreachableSegments> unreachable = ParseTimelineRequest(request);
  if (!unreachable) return unreachable.GetError();
  return SpeechQuery{.lists_identities = true,
                     .unreachable = *unreachable,
                     .is_strict = *unreachable == UnreachableSegments::kFail};
}

// Joins the entries' ranges. The audio of a release before 0.3.0 has no tracks, and becomes silence.
std::vector<SpeechRange> ListIntervals(const Playlist& playlist) {
  std::vector<SpeechRange> intervals;
  for (const PlaylistEntry& entry : playlist.entries) {
    const SpeechRange range = entry.speech.value_or(
        SpeechRange{.end = std::chrono::ceil<AudioPacketCount>(entry.start_time + entry.duration)});
    if (intervals.empty() || intervals.back().origin != range.origin ||
        range.end - intervals.back().begin > kMaxIntervalDuration)
      intervals.push_back({range.origin, intervals.empty() ? AudioPacketCount() : intervals.back().end});
    intervals.back().end = range.end;
  }
  return intervals;
}

Task<Result<HttpResponse>> ListTracks(RecordingService& service, ApiRequest request) {
  const Result<SpeechQuery> query = ParseIdentityQuery(request);
  if (!query) co_return query.GetError();
  const RecordingId recording_id = request.path_parameters.at("id");
  const Result<SpeechTracks> tracks = co_await ReadSpeech(service, recording_id, *query);
  if (!tracks) co_return tracks.GetError();
  std::set<std::string> identities;
  for (const auto& track : *tracks) identities.insert(track.first);
  boost::json::array list;
  for (const auto& entry : CreateTrackFileNames(identities))
    list.emplace_back(boost::json::object{{"identity", entry.first}, {"file_name", entry.second}});
  boost::json::object body;
  body["tracks"] = std::move(list);
  co_return MakeJsonResponse(body);
}

Task<Result<HttpResponse>> CreateTrackFile(RecordingService& service, ApiRequest request) {
  Result<SpeechQuery> query = ParseIdentityQuery(request);
  if (!query) co_return query.GetError();
  const RecordingId recording_id = request.path_parameters.at("id");
  const std::string identity = request.path_parameters.at("identity");
  const Result<SpeechTracks> identities = co_await ReadSpeech(service, recording_id, *query);
  if (!identities) co_return identities.GetError();
  if (!identities->contains(identity)) {
    co_return Error{ErrorCode::kNotFound,
                    fmt::format("recording_id={} has no track of identity={:?}", recording_id, identity)};
  }
  Channel<Result<RecordingTimeline>> timelines;
  service.GetTimelineEntries(recording_id, query->unreachable, timelines.CreateCallback());
  const Result<RecordingTimeline> timeline = co_await timelines.Receive();
  if (!timeline) co_return timeline.GetError();

  query->lists_identities = false;
  query->identity = identity;
  OggOpusWriter writer(identity);
  const std::vector<SpeechRange> intervals =
      ListIntervals(CreatePlaylist(*timeline, PlaylistKind::kSnapshot));
  for (const SpeechRange& interval : intervals) {
    query->start_time = interval.origin + interval.begin;
    query->end_time = interval.origin + interval.end;
    Result<SpeechTracks> tracks = co_await ReadSpeech(service, recording_id, *query);
    if (!tracks) co_return tracks.GetError();
    writer.AppendInterval((*tracks)[identity], query->start_time, interval.end - interval.begin);
  }
  co_return HttpResponse{200, "audio/ogg", writer.FinishFile()};
}

Task<HttpResponse> ConvertToResponse(Task<Result<HttpResponse>> task) {
  Result<HttpResponse> response = co_await task;
  if (!response) co_return MakeErrorResponse(response.GetError());
  co_return *std::move(response);
}

}  // namespace

void AddTrackRoutes(HttpRouter& router, RecordingService& service,
                    const std::shared_ptr<PlaybackQueue>& queue) {
  const auto add_route = [&](std::string_view path, int weight, auto create_response) {
    router.AddRoute("GET", path, [=, &service](const ApiRequest& request, HttpResponder responder) {
      queue->AddRequest(
          path, request, weight,
          [=, &service] { return ConvertToResponse(create_response(service, request)); },
          std::move(responder));
    });
  };
  add_route("/v1/recordings/{id}/tracks", /*weight=*/1, ListTracks);
  add_route("/v1/recordings/{id}/tracks/{identity}", PlaybackQueue::kMaxReadWeight, CreateTrackFile);
}

}  // namespace ronde
