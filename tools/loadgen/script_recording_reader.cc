#include "tools/loadgen/script_recording_reader.h"

#include <fmt/format.h>

#include "media/stamp/h264_bitstream.h"
#include "tools/loadgen/track_snapshot.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// A node answers a stop request after at most 10 s.
constexpr TimeDelta kAttemptTimeout = 15s;
constexpr TimeDelta kRetryDuration = 60s;

Status AddTiles(ByteView video, ScriptRecordingRecord& recording) {
  for (const ByteView payload : SplitAccessUnits(video)) {
    const Result<FrameStamp> stamp = ReadFrameStamp(Codec::kH264, payload);
    if (!stamp) return stamp.GetError();
    for (const TileStamp& tile : stamp->tiles)
      recording.tile_times[tile.source.participant_id].insert(tile.capture_time);
  }
  return kOk;
}

}  // namespace

ScriptRecordingReader::ScriptRecordingReader(Scheduler& scheduler, const RunClock& clock,
                                             ApiClient& api_client, const CallId& call_id,
                                             ScriptHistory& history)
    : scheduler_(scheduler),
      clock_(clock),
      api_client_(api_client),
      history_(history),
      deadline_(scheduler.GetNow() + kRetryDuration) {
  ListRecordings("/v1/recordings?call_id=" + call_id, "");
}

void ScriptRecordingReader::SendRequest(std::string method, std::string target, Reader reader) {
  ++pending_request_count_;
  api_client_.SendRequest({std::move(method), std::move(target), "", kAttemptTimeout, deadline_},
                          guard_.Bind([this, reader = std::move(reader)](const Result<std::string>& body) {
                            if (const Status status = body ? reader(*body) : Status(body.GetError()); !status)
                              history_.error = status.GetError().message;
                            --pending_request_count_;
                          }));
}

void ScriptRecordingReader::SendJsonRequest(std::string method, std::string target,
                                            std::function<void(const json::value&)> reader) {
  SendRequest(std::move(method), std::move(target),
              [reader = std::move(reader)](const std::string& body) { return ReadJson(body, reader); });
}

void ScriptRecordingReader::ListRecordings(const std::string& target, const std::string& start_after) {
  SendJsonRequest("GET", start_after.empty() ? target : target + "&start_after=" + start_after,
                  [this, target, start_after](const json::value& page) {
                    if (page.at("is_complete") == false && scheduler_.GetNow() < deadline_)
                      return ListRecordings(target, start_after);
                    for (const json::value& recording : GetArray(page, "recordings")) {
                      history_.recordings.push_back({GetString(recording, "recording_id")});
                      StopRecording(history_.recordings.size() - 1);
                    }
                    if (!page.at("next_start_after").is_null())
                      ListRecordings(target, GetString(page, "next_start_after"));
                  });
}

void ScriptRecordingReader::StopRecording(size_t index) {
  SendJsonRequest("POST", GetPath(index) + "/stop", [this, index](const json::value& recording) {
    const std::string state = GetString(recording, "state");
    if (state == "stopped") return ReadRecording(index);
    if (scheduler_.GetNow() < deadline_) return StopRecording(index);
    history_.error = fmt::format("{} stays in state={}", GetPath(index), state);
  });
}

void ScriptRecordingReader::ReadRecording(size_t index) {
  ++pending_request_count_;
  ReadTrackSnapshot(scheduler_, clock_, api_client_, history_.recordings[index].recording_id, deadline_,
                    guard_.Bind([this, index](std::optional<TrackHistory> speech) {
                      --pending_request_count_;
                      if (!speech)
                        history_.error = fmt::format("the tracks of {} are unreadable", GetPath(index));
                      history_.recordings[index].speech = std::move(speech);
                    }));
  SendJsonRequest("GET", GetPath(index), [this, index](const json::value& listing) {
    history_.recordings[index].stop_reason = GetString(listing, "stop_reason");
    if (const json::value* id = listing.as_object().if_contains("continues"); id != nullptr && !id->is_null())
      history_.recordings[index].continued_id = GetString(listing, "continues");
    history_.recordings[index].has_gaps = !GetArray(listing, "gaps").empty();
    for (const json::value& segment : GetArray(listing, "segments")) {
      SendRequest("GET", fmt::format("{}/segments/{}", GetPath(index), GetInteger(segment, "index")),
                  [this, index](const std::string& video) {
                    return AddTiles(AsBytes(video), history_.recordings[index]);
                  });
    }
  });
}

}  // namespace ronde::tools
