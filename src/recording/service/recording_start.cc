#include "recording/service/recording_start.h"

#include <fmt/format.h>

#include "recording/repair/catalog_restore.h"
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
  if (stored) stored = co_await ConfirmGeneration(context, *stored);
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

Task<Result<std::optional<WallTime>>> ReadCallEndTime(MeetingQueries queries, CallId call_id) {
  if (!queries.read_call_end_time) co_return std::optional<WallTime>();
  Channel<Result<std::optional<WallTime>>> results;
  queries.read_call_end_time(call_id, results.CreateCallback());
  co_return co_await results.Receive();
}

StoredRecording CreateRecording(RecordingContext& context, const CallId& call_id, WallTime start_time) {
  return {CreateRecordingId(call_id, start_time, context.scheduler.GenerateRandom()),
          {.start_time = start_time,
           .cluster_generation = context.GetClusterGeneration(),
           .armed_time = start_time}};
}

}  // namespace

Task<Result<StoredRecording>> StartRecording(RecordingContext& context, MeetingQueries queries,
                                             CallId call_id) {
  if (const Status status = ValidateCallId(call_id); !status) co_return status.GetError();
  if (call_id == kArchiveCallId)
    co_return Error{ErrorCode::kInvalidArgument, fmt::format("call_id={} is reserved", call_id)};
  const Timestamp deadline = context.scheduler.GetNow() + kStartTimeout;
  for (Backoff backoff(kRetryPolicy); context.scheduler.GetNow() < deadline;) {
    WallTime now = context.scheduler.GetWallTime();
    const Task<Result<std::optional<WallTime>>> end_time_read = ReadCallEndTime(queries, call_id);
    const Result<ActiveRecording> active =
        co_await context.catalog.FindActiveRecording(call_id, FenceAccess::kRead);
    if (!active) co_return active.GetError();
    const Result<std::optional<WallTime>> end_time = co_await end_time_read;
    if (end_time && active->id) {
      const RecordingChange change{call_id, active->id, active->revision};
      const Result<std::optional<StoredRecording>> repeated =
          co_await RepeatStart(context, queries, change, now, *end_time);
      if (!repeated) co_return repeated.GetError();
      if (*repeated && !(*repeated)->record.stop_time) co_return **repeated;
      if (*repeated) continue;
    } else if (end_time) {
      // An ID has milliseconds, and must follow the end also if this node's clock is behind.
      if (*end_time) now = std::max(now, **end_time + 1ms);
      const StoredRecording recording = CreateRecording(context, call_id, now);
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
