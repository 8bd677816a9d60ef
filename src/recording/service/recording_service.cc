#include "recording/service/recording_service.h"

#include "recording/model/segment_trailer.h"
#include "recording/reader/recording_listing.h"
#include "recording/reader/recording_reader.h"
#include "recording/reader/speech_reader.h"
#include "recording/repair/catalog_rebuild.h"
#include "recording/repair/evacuation.h"
#include "recording/repair/repair_scheduler.h"
#include "recording/repair/replica_client.h"
#include "recording/repair/zone_rebalancer.h"
#include "recording/service/recording_control.h"
#include "recording/service/recording_sweeper.h"
#include "recording/store/disk_probe.h"
#include "recording/store/scrubber.h"
#include "recording/store/timeout_disk.h"
#include "recording/upload/upload_scheduler.h"
#include "recording/writer/writer_host.h"

namespace ronde {

struct RecordingService::Components {
  explicit Components(const RecordingEnvironment& environment)
      : context{environment.scheduler, environment.messenger, environment.membership, environment.counters,
                RecordingCatalog(
                    environment.scheduler, environment.metadata_store,
                    [this](const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
                      return FetchSegment(context, {ledger_id}, nodes);
                    },
                    std::bind_front(&Components::AnnounceWrite, this),
                    GetRebuildCompletionKey(environment.membership))},
        repair_context{context, environment.repair_rate},
        disk(environment.scheduler, environment.disk, environment.counters),
        files(disk),
        record_files(context, disk),
        disk_probe(context, disk),
        store(
            context, files,
            {.on_segment_received = std::bind_front(&RepairScheduler::AddLedger, &repair_scheduler),
             .on_corruption_found = [this](const RecordingId& id) { repair_scheduler.ScheduleCheck(id, 0s); },
             .on_write_finished = std::bind_front(&DiskProbe::ReportWrite, &disk_probe)}),
        local_recordings(repair_context, files, record_files, store,
                         [this](const StoredRecording& recording, bool has_ledgers) {
                           if (uploads) uploads->HandleRecord(recording, has_ledgers);
                           zone_rebalancer.HandleRecord(recording, has_ledgers);
                         }),
        repair_scheduler(context, local_recordings),
        catalog_rebuild(context, environment.metadata_store, local_recordings,
                        [this](const RecordingId& id, std::function<void(Status)> callback) {
                          if (observer.on_restored_stop)
                            return observer.on_restored_stop(id, std::move(callback));
                          callback(Error{ErrorCode::kUnavailable, "this node runs no call controllers yet"});
                        }),
        zone_rebalancer(context, environment.repair_rate),
        tail_store(context),
        writer_host(context, std::bind_front(&RepairScheduler::ScheduleCheck, &repair_scheduler),
                    [this](const WriterStatus& status) {
                      if (observer.on_writer_status) observer.on_writer_status(status);
                    }),
        reader(context, environment.object_store),
        bucket_url_handler(ServeBucketUrl(environment.messenger, environment.object_store)),
        tasks(environment.scheduler) {
    if (environment.object_store != nullptr) {
      uploads.emplace(
          UploadContext{context, reader, *environment.object_store, *environment.worker_pool,
                        environment.upload},
          [this](const RecordingId& id, const UploadedCopy& copy, std::function<void(Status)> callback) {
            observer.on_uploaded ? observer.on_uploaded(id, copy, std::move(callback)) : callback(kOk);
          });
    }
    tasks.AddTask(SweepRecordings(context, unreadable_recordings, uploads ? &*uploads : nullptr,
                                  environment.retention));
    tasks.AddTask(ScrubSegments(context, files, store, [this](const RecordingId& id) {
      repair_scheduler.ScheduleRoutineCheck(id, 1s);
    }));
  }

  void AnnounceWrite(const StoredRecording& stored) {
    context.messenger.SendToMany(stored.record.storage_nodes, RecordChangeMessage{stored.id, stored.record});
    // The sweep repeats a deletion that fails.
    if (uploads && stored.record.deletion_time && stored.record.upload)
      tasks.AddTask(uploads->RemoveObjects(stored));
  }

  // Starts `create_task` for a client's `recording_id`, which cannot name a page of the archive.
  template <typename T, typename Function>
  void RunRequest(const RecordingId& recording_id, Callback<T> callback, Function create_task) {
    const auto reject_request = [](RecordingId page_id) -> Task<Result<T>> {
      co_return CreateNotFoundError(page_id);
    };
    tasks.AddTask(IsArchivePage(recording_id) ? reject_request(recording_id) : create_task(),
                  std::move(callback));
  }

  RecordingObserver observer;
  RecordingContext context;
  RepairContext repair_context;
  TimeoutDisk disk;
  LedgerFiles files;
  RecordFiles record_files;
  DiskProbe disk_probe;
  SegmentStore store;
  LocalRecordings local_recordings;
  RepairScheduler repair_scheduler;
  CatalogRebuild catalog_rebuild;
  ZoneRebalancer zone_rebalancer;
  TailStore tail_store;
  WriterHost writer_host;
  RecordingReader reader;
  SpeechReader speech_reader{context, reader};
  UnreadableRecordings unreadable_recordings{context};
  Registration bucket_url_handler;
  std::optional<UploadScheduler> uploads;
  size_t unevacuated_count = 0;
  TaskSet tasks;
};

RecordingService::RecordingService(const RecordingEnvironment& environment)
    : components_(std::make_unique<Components>(environment)) {}

RecordingService::~RecordingService() = default;

RecordingContext& RecordingService::GetContext() { return components_->context; }

Registration RecordingService::SetObserver(RecordingObserver observer) {
  components_->observer = std::move(observer);
  return Registration([this] { components_->observer = {}; });
}

void RecordingService::DeleteRecording(const RecordingId& recording_id, Callback<std::monostate> callback) {
  components_->RunRequest(recording_id, std::move(callback),
                          [&] { return ronde::DeleteRecording(components_->context, recording_id); });
}

RecordingCatalog& RecordingService::GetCatalog() { return components_->context.catalog; }

Task<Status> RecordingService::CheckStartPreconditions(RecordingId recording_id) {
  const Status completeness = co_await GetCatalog().CheckCompleteness();
  if (!completeness) co_return completeness;
  const Status status = co_await ronde::CheckDiskCapacity(components_->context, std::move(recording_id));
  if (!status) components_->context.counters.Increment("recording_starts_refused");
  co_return status;
}

Task<Result<RecordingSummary>> RecordingService::ReadSummary(RecordingId recording_id) {
  RecordingContext& context = components_->context;
  const Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (!stored) co_return stored.GetError();
  if (stored->record.deletion_time || IsArchivePage(recording_id))
    co_return CreateNotFoundError(recording_id);
  co_return CreateSummary(recording_id, stored->record, context.membership.GetLiveNodes());
}

void RecordingService::WaitForStop(const RecordingId& recording_id, Callback<RecordingSummary> callback) {
  components_->RunRequest(recording_id, std::move(callback),
                          [&] { return ronde::WaitForStop(components_->context, recording_id); });
}

Task<Result<RecordingService::LastActivity>> RecordingService::FindLastActivityTime(
    RecordingId recording_id) {
  const Result<RecordingTimeline> timeline =
      co_await components_->reader.ReadEntries(recording_id, UnreachableSegments::kMarkAsGap);
  if (!timeline) co_return timeline.GetError();
  const bool is_lower_bound = timeline->unreachable_segment_count > 0 || timeline->has_unreachable_ledger ||
                              std::ranges::any_of(timeline->gaps, &TimelineGap::is_pending);
  if (timeline->segments.empty()) co_return LastActivity{timeline->summary.start_time, is_lower_bound};
  const TimelineSegment& segment = timeline->segments.back();
  const WallTime end_time((segment.end_time - segment.time_offset).time_since_epoch());
  const Result<std::optional<WallTime>> activity_time = co_await FindWriterActivityTime(recording_id);
  if (!activity_time) co_return activity_time.GetError();
  if (*activity_time) co_return LastActivity{std::min(end_time, **activity_time), is_lower_bound};
  const Result<Segment> saved = co_await components_->reader.ReadSavedSegment(recording_id, segment.index);
  if (!saved) co_return LastActivity{end_time - kMaxOrphanDuration, /*is_lower_bound=*/true};
  co_return LastActivity{end_time - ReadIdleDuration(saved->data), is_lower_bound};
}

Task<Result<std::optional<WallTime>>> RecordingService::FindWriterActivityTime(RecordingId recording_id) {
  RecordingContext& context = components_->context;
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(recording_id);
  if (stored && stored->record.FindLastCompositeNumber()) {
    const Ledger& ledger = *stored->record.FindLastCompositeLedger();
    if (ledger.state == LedgerState::kOpen && !context.membership.IsRevoked(ledger.writer)) {
      const QueryActivityRequest request{ledger.writer, ledger.writer_sequence};
      const Result<std::optional<WallTime>> time =
          co_await context.CallNode(ledger.writer.id, request, kStoreTimeout);
      if (time) co_return time;
      // The writer may have closed its ledger meanwhile.
      stored = co_await context.catalog.ReadRecording(recording_id);
    }
  }
  if (!stored) co_return stored.GetError();
  const Ledger* last_ledger = stored->record.FindLastCompositeLedger();
  co_return last_ledger != nullptr ? last_ledger->last_activity_time : std::nullopt;
}

std::unique_ptr<RecordingSink> RecordingService::CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                                              std::function<void()> request_keyframe) {
  return components_->writer_host.CreateWriter(recording_id, epoch, std::move(request_keyframe));
}

std::unique_ptr<SpeechSink> RecordingService::CreateSpeechSink(bool is_forwarded) {
  return components_->writer_host.CreateSpeechSink(is_forwarded);
}

bool RecordingService::HasUncommittedLedger(const RecordingId& recording_id) const {
  return components_->writer_host.HasUncommittedLedger(recording_id);
}

Task<Status> RecordingService::ConfirmStop(RecordingId recording_id) {
  return ronde::ConfirmStop(components_->context, std::move(recording_id));
}

size_t RecordingService::GetWriterCount() const { return components_->writer_host.GetWriterCount(); }

DegradedRecordings RecordingService::ListDegradedRecordings() const {
  DegradedRecordings degraded = components_->repair_scheduler.ListDegradedRecordings();
  components_->unreadable_recordings.AddRecordings(degraded);
  return degraded;
}

size_t RecordingService::CountPendingUploads() const {
  return components_->uploads ? components_->uploads->CountPendingUploads() : 0;
}

bool RecordingService::IsCatalogComplete() const { return components_->context.catalog.IsKnownComplete(); }

void RecordingService::CompleteCatalog(RebuildRequest request, Callback<RebuildProgress> callback) {
  components_->tasks.AddTask(components_->catalog_rebuild.CompleteCatalog(std::move(request)),
                             std::move(callback));
}

void RecordingService::EvacuateSegments(Callback<std::monostate> callback) {
  components_->tasks.AddTask(
      ronde::EvacuateSegments(components_->repair_context, components_->local_recordings,
                              components_->unevacuated_count),
      std::move(callback));
}

size_t RecordingService::GetUnevacuatedCount() const { return components_->unevacuated_count; }

void RecordingService::ListRecordings(RecordingQuery query, Callback<RecordingPage> callback) {
  components_->tasks.AddTask(ronde::ListRecordings(components_->context, std::move(query)),
                             std::move(callback));
}

void RecordingService::CheckExistence(const RecordingId& recording_id, Callback<std::monostate> callback) {
  components_->RunRequest<StoredRecording>(
      recording_id,
      [recording_id, callback = std::move(callback)](const Result<StoredRecording>& stored) {
        if (!stored) return callback(stored.GetError());
        callback(stored->record.deletion_time ? Status(CreateNotFoundError(recording_id)) : kOk);
      },
      [&] { return components_->context.catalog.ReadRecording(recording_id); });
}

void RecordingService::GetRecording(const RecordingId& recording_id, Callback<RecordingTimeline> callback) {
  components_->RunRequest(recording_id, std::move(callback), [&] {
    return components_->reader.ReadTimeline(recording_id, UnreachableSegments::kFail);
  });
}

void RecordingService::GetReachablePart(const RecordingId& recording_id,
                                        Callback<RecordingTimeline> callback) {
  components_->RunRequest(recording_id, std::move(callback), [&] {
    return components_->reader.ReadTimeline(recording_id, UnreachableSegments::kMarkAsGap);
  });
}

void RecordingService::GetTimelineEntries(const RecordingId& recording_id, UnreachableSegments unreachable,
                                          Callback<RecordingTimeline> callback) {
  components_->RunRequest(recording_id, std::move(callback),
                          [&] { return components_->reader.ReadEntries(recording_id, unreachable); });
}

void RecordingService::ListSegments(const RecordingId& recording_id, uint64_t first_index, uint32_t max_count,
                                    Callback<std::vector<TimelineSegment>> callback) {
  components_->RunRequest(recording_id, std::move(callback), [&] {
    return components_->reader.ListSegments(recording_id, first_index, max_count);
  });
}

void RecordingService::ReadSegment(const RecordingId& recording_id, uint64_t segment_index,
                                   Callback<Bytes> callback) {
  ReadStoredSegment(recording_id, segment_index,
                    [callback = std::move(callback)](const Result<Segment>& segment) {
                      callback(segment ? ExtractVideo(segment->data) : segment.GetError());
                    });
}

void RecordingService::ReadStoredSegment(const RecordingId& recording_id, uint64_t segment_index,
                                         Callback<Segment> callback) {
  components_->RunRequest(recording_id, std::move(callback), [&] {
    // No composite ledger has this index either.
    return components_->reader.ReadSavedSegment(recording_id,
                                                std::min(segment_index, kFirstTrackSegmentIndex - 1));
  });
}

void RecordingService::ReadSpeech(const RecordingId& recording_id, const SpeechQuery& query,
                                  Callback<SpeechTracks> callback) {
  components_->RunRequest(recording_id, std::move(callback),
                          [&] { return components_->speech_reader.ReadSpeech(recording_id, query); });
}

void RecordingService::VerifyRecording(const RecordingId& recording_id,
                                       Callback<VerificationReport> callback) {
  components_->RunRequest(recording_id, std::move(callback),
                          [&] { return components_->reader.VerifyCopies(recording_id); });
}

}  // namespace ronde
