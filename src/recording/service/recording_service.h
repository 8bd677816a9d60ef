#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/counters.h"
#include "base/io/disk.h"
#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "media/model/recording_sink.h"
#include "recording/catalog/recording_catalog.h"
#include "recording/model/orphaned_call.h"
#include "recording/model/rebuild_request.h"
#include "recording/model/recording_types.h"
#include "recording/model/segment.h"
#include "recording/model/speech_query.h"
#include "recording/model/upload_config.h"

namespace ronde {

class Membership;
class Messenger;
class ObjectStore;
struct RecordingContext;
class WorkerPool;

// Everything in it outlives the RecordingService.
struct RecordingEnvironment {
  Scheduler& scheduler;
  MetadataStore& metadata_store;
  Disk& disk;
  Messenger& messenger;
  Membership& membership;
  Counters& counters;
  // A recording is deleted this long after its stop. Without it, only a request deletes one.
  std::optional<TimeDelta> retention;
  // Both are needed for uploads.
  WorkerPool* worker_pool = nullptr;
  ObjectStore* object_store = nullptr;
  UploadConfig upload;
  // Of the copies that this node sends for repair: a tenth of a 10 Gbps link.
  DataRate repair_rate = DataRate::FromKbps(1'000'000);
};

// What the controllers of the calls must learn. Any callback may be null.
struct RecordingObserver {
  // Of a writer on this node.
  std::function<void(const WriterStatus&)> on_writer_status;
  // This node has uploaded the recording. It repeats the call until the last argument gets a success.
  std::function<void(const RecordingId&, const UploadedCopy&, std::function<void(Status)>)> on_uploaded;
  // A restore has stopped a recording that the backup lacks. One node repeats the call likewise.
  std::function<void(const RecordingId&, std::function<void(Status)>)> on_restored_stop;
};

// One node's part in recording: it writes ledgers, stores and repairs replicas, and answers for any
// recording in the cluster. The protocol is specified in docs/develop/recording-storage.md.
//
// Create exactly one per incarnation, once the node is registered. Each callback runs once, never from
// inside the call, unless the service is destroyed first.
class RecordingService {
 public:
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  explicit RecordingService(const RecordingEnvironment& environment);
  ~RecordingService();

  // For the modules that keep pages in the replicated storage.
  RecordingContext& GetContext();

  // There is one observer at a time. The registration must not outlive the service.
  Registration SetObserver(RecordingObserver observer);

  // Deletes a recording that is no longer active. Replicas that are down delete their copy on return.
  void DeleteRecording(const RecordingId& recording_id, Callback<std::monostate> callback);

  // A recording starts and stops in a transaction of its call, which uses these.
  RecordingCatalog& GetCatalog();
  // Fails with kUnavailable while the catalog is incomplete, and with kResourceExhausted if too few disks
  // accept writes.
  Task<Status> CheckStartPreconditions(RecordingId recording_id);
  // Reads only the record.
  Task<Result<RecordingSummary>> ReadSummary(RecordingId recording_id);
  // For a stopped recording. Returns once the last frames are saved and every ledger is closed, also if the
  // writer has failed. After 10 s, the state is kStopping and the replicas complete it later.
  void WaitForStop(const RecordingId& recording_id, Callback<RecordingSummary> callback);

  // For the controller of the call. The tasks must not outlive the service.
  struct LastActivity {
    WallTime time;
    bool is_lower_bound = false;  // Later segments may be on nodes that do not answer.
  };
  // Returns the latest time at which the recording is known to have had participants.
  Task<Result<LastActivity>> FindLastActivityTime(RecordingId recording_id);
  // Has the pending nodes of a stopped recording confirm it, and then ends its track ledgers. Fails with
  // kUnavailable while one is left.
  Task<Status> ConfirmStop(RecordingId recording_id);

  // Starts a ledger under the composite's `epoch`, and recovers the ledgers of earlier writers in the
  // background. `request_keyframe` is called only from inside `RecordingSink::WriteFrame`. The sink may
  // outlive the service, and then discards its input.
  std::unique_ptr<RecordingSink> CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                              std::function<void()> request_keyframe);
  // For an edge of one call. The sink must not outlive the service. See `Ledger::is_forwarded`.
  std::unique_ptr<SpeechSink> CreateSpeechSink(bool is_forwarded = false);
  // Whether a writer of this node has yet to commit its ledger in `recording_id`.
  bool HasUncommittedLedger(const RecordingId& recording_id) const;
  // Returns the number of writers that are open or still flushing. A draining node waits for zero.
  size_t GetWriterCount() const;
  DegradedRecordings ListDegradedRecordings() const;
  // The stopped recordings that this node has yet to upload.
  size_t CountPendingUploads() const;

  // False from a restore of the metadata store until `CompleteCatalog` has succeeded on any node. Meanwhile
  // every request fails with kUnavailable.
  bool IsCatalogComplete() const;
  void CompleteCatalog(RebuildRequest request, Callback<RebuildProgress> callback);

  // Calls `callback` once no segment depends on this node's disk. The node must be marked as decommissioning.
  // After an error, the disk must be kept.
  void EvacuateSegments(Callback<std::monostate> callback);
  // The recordings that the current pass of `EvacuateSegments` has not yet moved or confirmed.
  size_t GetUnevacuatedCount() const;

  void ListRecordings(RecordingQuery query, Callback<RecordingPage> callback);
  void CheckExistence(const RecordingId& recording_id, Callback<std::monostate> callback);
  // Shows saved segments only; works while recording. Fails with kUnavailable rather than omit one.
  void GetRecording(const RecordingId& recording_id, Callback<RecordingTimeline> callback);
  // The same, with a gap in place of the segments whose nodes do not answer.
  void GetReachablePart(const RecordingId& recording_id, Callback<RecordingTimeline> callback);
  // Either of the two for a playlist. It does not wait for each replica, so the health can be too good.
  void GetTimelineEntries(const RecordingId& recording_id, UnreachableSegments unreachable,
                          Callback<RecordingTimeline> callback);
  // Lists those of the `max_count` saved segments from `first_index` on that are readable. Their
  // `time_offset` ignores the earlier segments.
  void ListSegments(const RecordingId& recording_id, uint64_t first_index, uint32_t max_count,
                    Callback<std::vector<TimelineSegment>> callback);
  // Returns a saved segment as an H.264 Annex B stream that starts with a keyframe.
  void ReadSegment(const RecordingId& recording_id, uint64_t segment_index, Callback<Bytes> callback);
  // Returns a saved segment with all its tracks.
  void ReadStoredSegment(const RecordingId& recording_id, uint64_t segment_index, Callback<Segment> callback);
  // Returns the saved packets of each identity, in order. Two of its sessions can overlap briefly.
  void ReadSpeech(const RecordingId& recording_id, const SpeechQuery& query, Callback<SpeechTracks> callback);
  // Reads every copy of every saved segment. Damaged copies are then repaired in the background.
  void VerifyRecording(const RecordingId& recording_id, Callback<VerificationReport> callback);

 private:
  struct Components;

  // Returns nothing if the last writer has failed or does not answer.
  Task<Result<std::optional<WallTime>>> FindWriterActivityTime(RecordingId recording_id);
  std::unique_ptr<Components> components_;
};

}  // namespace ronde
