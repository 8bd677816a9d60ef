#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/counters.h"
#include "base/io/disk.h"
#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "media/model/recording_sink.h"
#include "recording/model/recording_types.h"
#include "recording/model/segment.h"

namespace ronde {

class Membership;
class Messenger;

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
};

// One node's part in recording: it writes ledgers, stores and repairs replicas, and answers for any
// recording in the cluster. The protocol is specified in docs/integrate/recording.md.
//
// Create exactly one per incarnation, once the node is registered. Each callback runs once, never from
// inside the call, unless the service is destroyed first.
class RecordingService {
 public:
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  // `on_recording_changed` runs on the node that started or stopped a recording, once the change is durable.
  RecordingService(RecordingEnvironment environment, std::function<void(const CallId&)> on_recording_changed);
  ~RecordingService();

  // Returns the call's active recording if it has one. The call need not have participants.
  void StartRecording(const CallId& call_id, Callback<RecordingSummary> callback);
  // Returns once the last frames are saved and every ledger is closed, also if the writer has failed. If
  // that takes longer than 10 s, the state is kStopping and the replicas complete it later. Idempotent.
  void StopRecording(const RecordingId& recording_id, Callback<RecordingSummary> callback);
  // Deletes a recording that is no longer active. Replicas that are down delete their copy on return.
  void DeleteRecording(const RecordingId& recording_id, Callback<std::monostate> callback);

  // One metadata read.
  void FindActiveRecording(const CallId& call_id, Callback<std::optional<RecordingId>> callback);
  // Records that the call has video but its composite could not be started, so that the timeline has a gap
  // from now until the next writer or the stop. Repeat it every few seconds while that lasts: each repeat
  // costs one metadata read.
  void ReportMissingEncoder(const RecordingId& recording_id);
  // Records that the call has had video since `time`, so that the timeline starts with a gap if no writer
  // saved that video. The first report counts, unless a later one names it as `corrected_time`. It is retried
  // until the metadata store answers.
  void ReportVideoStart(const RecordingId& recording_id, WallTime time,
                        std::optional<WallTime> corrected_time = {});

  // Starts a ledger under the composite's `epoch`, and recovers the ledgers of earlier writers in the
  // background. `request_keyframe` is called only from inside `RecordingSink::WriteFrame`. The sink may
  // outlive the service, and then discards its input.
  std::unique_ptr<RecordingSink> CreateWriter(const RecordingId& recording_id, Epoch epoch,
                                              std::function<void()> request_keyframe);
  // Returns the number of writers that are open or still flushing. A draining node waits for zero.
  size_t GetWriterCount() const;
  // Counts the recordings on this node's disk that lack a third copy.
  size_t CountDegradedRecordings() const;

  // Calls `callback` once no segment depends on this node's disk. The node must be marked as draining.
  void EvacuateSegments(Callback<std::monostate> callback);
  // The recordings that the current pass of `EvacuateSegments` has not yet moved or confirmed.
  size_t GetUnevacuatedCount() const;

  void ListRecordings(RecordingQuery query, Callback<RecordingPage> callback);
  // Shows saved segments only; works while recording.
  void GetRecording(const RecordingId& recording_id, Callback<RecordingTimeline> callback);
  // Returns a saved segment as an H.264 Annex B stream that starts with a keyframe.
  void ReadSegment(const RecordingId& recording_id, uint64_t segment_index, Callback<Bytes> callback);
  // Returns a saved segment with all its tracks.
  void ReadStoredSegment(const RecordingId& recording_id, uint64_t segment_index, Callback<Segment> callback);
  // Reads every copy of every saved segment. Damaged copies are then repaired in the background.
  void VerifyRecording(const RecordingId& recording_id, Callback<VerificationReport> callback);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace ronde
