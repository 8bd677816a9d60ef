#include "recording/service/recording_service.h"

#include "recording/model/timeline.h"
#include "recording/repair/evacuation.h"
#include "recording/repair/repair_scheduler.h"
#include "recording/repair/replica_client.h"
#include "recording/service/recording_control.h"
#include "recording/service/recording_reader.h"
#include "recording/service/recording_sweeper.h"
#include "recording/store/scrubber.h"
#include "recording/store/segment_store.h"
#include "recording/writer/writer_host.h"

namespace ronde {

struct RecordingService::Components {
  Components(const RecordingEnvironment& environment, std::function<void(const CallId&)> change_callback)
      : on_recording_changed(std::move(change_callback)),
        context{environment.scheduler, environment.messenger, environment.membership, environment.counters,
                RecordingCatalog(environment.scheduler, environment.metadata_store,
                                 [this](const LedgerId& ledger_id, const std::vector<NodeId>& nodes) {
                                   return FetchSegment(context, {ledger_id}, nodes);
                                 })},
        files(environment.disk),
        repair_scheduler(context, files),
        store(context, files,
              {.on_segment_received = std::bind_front(&RepairScheduler::AddLedger, &repair_scheduler),
               .on_corruption_found = CreateCheckCallback()}),
        tail_store(context),
        writer_host(context, std::bind_front(&RepairScheduler::ScheduleCheck, &repair_scheduler)),
        tasks(environment.scheduler) {
    tasks.AddTask(SweepRecordings(context, environment.retention));
    tasks.AddTask(ScrubSegments(context, files, store, CreateCheckCallback()));
  }

  std::function<void(const RecordingId&)> CreateCheckCallback() {
    return [this](const RecordingId& recording_id) { repair_scheduler.ScheduleCheck(recording_id, 0s); };
  }

  // Starts `create_task` for a client's `recording_id`, which cannot name a page of the archive.
  template <typename T, typename... Arguments>
  void RunRequest(Task<Result<T>> (*create_task)(RecordingContext&, RecordingId, Arguments...),
                  const RecordingId& recording_id, std::type_identity_t<Callback<T>> callback,
                  Arguments... arguments) {
    const auto reject_request = [](RecordingId page_id) -> Task<Result<T>> {
      co_return CreateNotFoundError(page_id);
    };
    tasks.AddTask(IsArchivePage(recording_id) ? reject_request(recording_id)
                                              : create_task(context, recording_id, arguments...),
                  std::move(callback));
  }

  const std::function<void(const CallId&)> on_recording_changed;
  RecordingContext context;
  LedgerFiles files;
  RepairScheduler repair_scheduler;
  SegmentStore store;
  TailStore tail_store;
  WriterHost writer_host;
  size_t unevacuated_count = 0;
  TaskSet tasks;
};

RecordingService::RecordingService(RecordingEnvironment environment,
                                   std::function<void(const CallId&)> on_recording_changed)
    : components_(std::make_unique<Components>(environment, std::move(on_recording_changed))) {}

RecordingService::~RecordingService() = default;

void RecordingService::StartRecording(const CallId& call_id, Callback<RecordingSummary> callback) {
  components_->tasks.AddTask(
      components_->context.catalog.CreateRecording(call_id),
      [this, call_id, callback = std::move(callback)](const Result<StoredRecording>& stored) {
        if (!stored) return callback(stored.GetError());
        components_->on_recording_changed(call_id);
        callback(CreateSummary(stored->id, stored->record));
      });
}

void RecordingService::StopRecording(const RecordingId& recording_id, Callback<RecordingSummary> callback) {
  components_->RunRequest(RequestStop, recording_id,
                          [this, callback = std::move(callback)](const Result<StoredRecording>& stored) {
                            if (!stored) return callback(stored.GetError());
                            components_->tasks.AddTask(WaitUntilStopped(components_->context, *stored),
                                                       callback);
                            components_->on_recording_changed(*ParseCallId(stored->id));
                          });
}

void RecordingService::DeleteRecording(const RecordingId& recording_id, Callback<std::monostate> callback) {
  components_->RunRequest(ronde::DeleteRecording, recording_id, std::move(callback));
}

void RecordingService::FindActiveRecording(const CallId& call_id,
                                           Callback<std::optional<RecordingId>> callback) {
  components_->tasks.AddTask(components_->context.catalog.FindActiveRecording(call_id), std::move(callback));
}

void RecordingService::ReportVideoStart(const RecordingId& recording_id, WallTime time,
                                        std::optional<WallTime> corrected_time) {
  components_->tasks.AddTask(MarkVideoStart(components_->context, recording_id, time, corrected_time));
}

void RecordingService::ReportMissingEncoder(const RecordingId& recording_id) {
  components_->tasks.AddTask(MarkMissingEncoder(components_->context, recording_id));
}

std::unique_ptr<RecordingSink> RecordingService::CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                                              std::function<void()> request_keyframe) {
  return components_->writer_host.CreateWriter(recording_id, epoch, std::move(request_keyframe));
}

size_t RecordingService::GetWriterCount() const { return components_->writer_host.GetWriterCount(); }

size_t RecordingService::CountDegradedRecordings() const {
  return components_->repair_scheduler.CountDegradedRecordings();
}

void RecordingService::EvacuateSegments(Callback<std::monostate> callback) {
  components_->tasks.AddTask(
      ronde::EvacuateSegments(components_->context, components_->files, components_->unevacuated_count),
      std::move(callback));
}

size_t RecordingService::GetUnevacuatedCount() const { return components_->unevacuated_count; }

void RecordingService::ListRecordings(RecordingQuery query, Callback<RecordingPage> callback) {
  components_->tasks.AddTask(ronde::ListRecordings(components_->context, std::move(query)),
                             std::move(callback));
}

void RecordingService::GetRecording(const RecordingId& recording_id, Callback<RecordingTimeline> callback) {
  components_->RunRequest(ReadTimeline, recording_id, std::move(callback));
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
  components_->RunRequest(ReadSavedSegment, recording_id, std::move(callback), segment_index);
}

void RecordingService::VerifyRecording(const RecordingId& recording_id,
                                       Callback<VerificationReport> callback) {
  components_->RunRequest(VerifyCopies, recording_id, std::move(callback));
}

}  // namespace ronde
