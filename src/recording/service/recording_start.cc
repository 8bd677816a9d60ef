#include "recording/service/recording_start.h"

#include <fmt/format.h>

#include "recording/store/disk_probe.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

using Change = RecordingCatalog::Change;

// Outlasts the failover of a controller, and the time for which its successor waits for a resume.
constexpr TimeDelta kStartTimeout = 9s;
constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 20ms, .max_delay = 250ms};

// Applies a start request of `request_time` to the call's active recording, which is stopped if its meeting
// is over. Returns nothing while that is unknown.
Task<Result<std::optional<StoredRecording>>> RepeatStart(RecordingContext& context, MeetingQueries queries,
                                                         RecordingChange active, WallTime request_time,
                                                         std::optional<WallTime> call_end_time) {
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(*active.recording_id);
  if (!stored) co_return stored.GetError();
  if (stored->record.stop_time) co_return std::optional(*stored);

  MeetingStatus status;
  if (GetCreationTime(stored->id) <= call_end_time) {
    status = {true, PendingStop{request_time, request_time, StopReason::kCallEnded}};
  } else if (queries.fetch_status) {
    Channel<Result<MeetingStatus>> answers;
    queries.fetch_status(active, answers.CreateCallback());
    const Result<MeetingStatus> answer = co_await answers.Receive();
    if (!answer || answer->is_known == false) co_return std::optional<StoredRecording>();
    status = *answer;
  }
  const RecordingCatalog::Mutation apply_start = [&](RecordingRecord& record) -> Result<Change> {
    if (record.stop_time) return Change::kNone;
    if (const std::optional<PendingStop> end = status.is_known ? status.end : record.pending_stop) {
      record.SetStopTime(end->empty_time, end->reason);
      return Change::kWrite;
    }
    // The wait for a meeting starts again. A controller of release 0.2.0 learns of the request only so.
    if (record.armed_time >= request_time || (status.is_known && !record.armed_time)) return Change::kNone;
    record.armed_time = request_time;
    return Change::kWrite;
  };
  stored = co_await context.catalog.UpdateRecording(*active.recording_id, apply_start);
  if (!stored) co_return stored.GetError();
  co_return std::optional(*stored);
}

Task<Result<std::optional<WallTime>>> ReadCallEndTime(MeetingQueries queries, StartRequest request) {
  if (!queries.read_call_end_time) co_return std::optional<WallTime>();
  Channel<Result<std::optional<WallTime>>> results;
  // An edge of release 0.2.0 sends no `join_time`, and `time` is its upper bound.
  if (request.is_from_participant && !request.join_time) request.join_time = request.time;
  queries.read_call_end_time(request.call_id, request.join_time, results.CreateCallback());
  co_return co_await results.Receive();
}

StoredRecording CreateRecording(RecordingContext& context, const StartRequest& request, WallTime start_time) {
  RecordingRecord record{.start_time = start_time, .cluster_generation = context.GetClusterGeneration()};
  (request.is_from_participant ? record.meeting_time : record.armed_time) = start_time;
  if (request.is_from_participant) record.request_time = request.time;
  return {CreateRecordingId(request.call_id, start_time, context.scheduler.GenerateRandom()), record};
}

struct LatestStops {
  StopMarkers markers;
  std::optional<WallTime> call_end_time;
};

// Fails if a stop or an end has followed the start request. `initial` is what the request read first. Only
// the times show a stop before that read.
Status CheckForLaterStop(const StartRequest& request, const LatestStops& initial, const LatestStops& current,
                         WallTime now) {
  const auto is_after_request = [&](std::optional<WallTime> time) {
    return time > *request.time + kClockTolerance && time <= now;
  };
  bool has_stopped = current.call_end_time > initial.call_end_time || is_after_request(current.call_end_time);
  bool have_all_markers_changed = true;
  for (size_t index = 0; index < current.markers.size(); ++index) {
    const StopMarker& marker = current.markers[index];
    const bool has_changed = marker.revision != initial.markers[index].revision ||
                             (!request.has_waited_for_stop && is_after_request(marker.time));
    has_stopped |= has_changed && marker.call_id == request.call_id;
    have_all_markers_changed &= has_changed;
  }
  if (has_stopped) {
    return Error{ErrorCode::kConflict,
                 fmt::format("a later stop or end of call_id={} has cancelled this start", request.call_id)};
  }
  if (!have_all_markers_changed) return kOk;
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("it is unknown whether a stop of call_id={} has followed this start", request.call_id)};
}

}  // namespace

Task<Result<StoredRecording>> StartRecording(RecordingContext& context, MeetingQueries queries,
                                             StartRequest request) {
  const CallId& call_id = request.call_id;
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  if (call_id == kArchiveCallId)
    co_return Error{ErrorCode::kInvalidArgument, fmt::format("call_id={} is reserved", call_id)};
  request.time = request.time.value_or(context.scheduler.GetWallTime());
  const TimeDelta age = std::max(context.scheduler.GetWallTime() - *request.time, TimeDelta());
  if (age >= kStartTimeout) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("the start of call_id={} has expired after {} s", call_id, ToSeconds(age))};
  }
  const Timestamp deadline = context.scheduler.GetNow() + kStartTimeout - age;
  std::optional<LatestStops> initial_stops;
  for (Backoff backoff(kRetryPolicy); context.scheduler.GetNow() < deadline;) {
    WallTime now = context.scheduler.GetWallTime();
    const Task<Result<std::optional<WallTime>>> end_time_read = ReadCallEndTime(queries, request);
    const Result<ActiveRecording> active =
        co_await context.catalog.FindActiveRecording(call_id, FenceAccess::kRead);
    if (!active) co_return active.GetError();
    const Result<std::optional<WallTime>> end_time = co_await end_time_read;
    if (!end_time && end_time.GetError().code == ErrorCode::kConflict) co_return end_time.GetError();
    if (!initial_stops) initial_stops = {active->stop_markers, end_time ? *end_time : request.time};
    if (end_time && active->id) {
      const RecordingChange change{call_id, active->id, active->revision};
      const Result<std::optional<StoredRecording>> repeated =
          co_await RepeatStart(context, queries, change, now, *end_time);
      if (!repeated) co_return repeated.GetError();
      if (*repeated && !(*repeated)->record.stop_time) co_return **repeated;
      if (*repeated) continue;
    } else if (end_time) {
      const Status status = CheckForLaterStop(request, *initial_stops, {active->stop_markers, *end_time},
                                              context.scheduler.GetWallTime());
      if (!status) co_return status.GetError();
      // An ID has milliseconds, and must follow the end also if this node's clock is behind.
      if (*end_time) now = std::max(now, **end_time + 1ms);
      const StoredRecording recording = CreateRecording(context, request, now);
      const Status capacity = co_await CheckDiskCapacity(context, recording.id);
      if (!capacity) {
        context.counters.Increment("recording_starts_refused");
        co_return capacity.GetError();
      }
      const Result<RecordingId> id = co_await context.catalog.InsertRecording(recording, active->fence);
      if (id && *id == recording.id) co_return recording;
      if (!id && id.GetError().code != ErrorCode::kConflict) co_return id.GetError();
    }
    co_await SleepFor(context.scheduler, backoff.TakeDelay(context.scheduler));
  }
  co_return Error{
      ErrorCode::kUnavailable,
      fmt::format("it is unknown whether the meeting of the active recording of call_id={} is over",
                  call_id)};
}

}  // namespace ronde
