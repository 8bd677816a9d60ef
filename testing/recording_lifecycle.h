#pragma once

// The writes with which a call's transactions start and stop a recording, for tests that have no calls.

#include "recording/catalog/recording_context.h"
#include "recording/service/recording_service.h"

namespace ronde::simulation {

inline Task<Result<RecordingId>> StartRecordingWithoutCall(RecordingService& service, CallId call_id) {
  RecordingContext& context = service.GetContext();
  const WallTime now = context.scheduler.GetWallTime();
  const StoredRecording recording{CreateRecordingId(call_id, now, context.scheduler.GenerateRandom()),
                                  {.start_time = now, .cluster_generation = context.GetClusterGeneration()}};
  Status status = co_await service.CheckStartPreconditions(recording.id);
  if (status) status = co_await context.catalog.InsertRecording(recording);
  if (!status) co_return status.GetError();
  co_return recording.id;
}

inline Task<Result<RecordingSummary>> StopRecordingWithoutCall(RecordingService& service,
                                                               RecordingId recording_id) {
  const RecordingCatalog::Mutation stop =
      [now = service.GetContext().scheduler.GetWallTime()](RecordingRecord& record) {
        return record.SetStopTime(now, StopReason::kRequested) ? RecordingCatalog::Change::kWrite
                                                               : RecordingCatalog::Change::kNone;
      };
  const Result<StoredRecording> stored = co_await service.GetCatalog().UpdateRecording(recording_id, stop);
  if (!stored) co_return stored.GetError();
  Channel<Result<RecordingSummary>> summaries;
  service.WaitForStop(recording_id, summaries.CreateCallback());
  co_return co_await summaries.Receive();
}

}  // namespace ronde::simulation
