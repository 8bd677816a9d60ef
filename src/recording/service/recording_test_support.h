#pragma once

#include <gmock/gmock.h>

#include "base/io/timer.h"
#include "recording/service/recording_service.h"
#include "testing/fake_cluster/fake_cluster.h"
#include "testing/simulated_io/simulated_object_store.h"

namespace ronde {

inline constexpr TimeDelta kTestFrameInterval = 33'333us;

// Returns a frame whose payload identifies it.
FramePointer CreateTestFrame(Epoch epoch, uint32_t sequence, CaptureTime time, bool is_keyframe);

// Feeds one writer with 30 frames a second and a keyframe every 2 s, as the encoder of a composite does.
class TestEncoder {
 public:
  TestEncoder(Scheduler& scheduler, RecordingService& service, const RecordingId& recording_id, Epoch epoch);

  uint32_t GetFrameCount() const { return frame_count_; }
  RecordingSink& GetSink() { return *sink_; }

 private:
  void WriteFrame();

  Scheduler& scheduler_;
  const Epoch epoch_;
  const TimeDelta clock_offset_;
  uint32_t frame_count_ = 0;
  bool is_keyframe_requested_ = false;
  const std::unique_ptr<RecordingSink> sink_;
  Timer timer_;
};

// Simulated nodes that each run a RecordingService.
class RecordingCluster {
 public:
  explicit RecordingCluster(size_t node_count, uint64_t seed = 1, std::optional<TimeDelta> retention = {},
                            std::optional<UploadConfig> upload = {});

  // With `upload`.
  simulation::SimulatedBucket& GetBucket() { return bucket_; }
  simulation::SimulatedObjectStore& GetObjectStore(size_t index) { return object_stores_.at(index); }

  simulation::SimulatedWorld& GetWorld() { return world_; }
  simulation::FakeNode& GetNode(size_t index) { return cluster_.GetNode(index); }
  simulation::SimulatedDisk& GetDisk(size_t index) { return GetNode(index).host.GetDisk(); }
  // The files of ledgers, without the copies of records.
  simulation::SimulatedDisk::Snapshot ReadLedgerFiles(size_t index);
  size_t GetNodeCount() const { return cluster_.GetNodeCount(); }
  RecordingService& GetService(size_t index) { return *services_.at(index); }
  bool IsRunning(size_t index) const { return services_.at(index) != nullptr; }
  // Sums a counter over all nodes and incarnations.
  uint64_t GetCounter(std::string_view name);

  // Loses unsynced writes. The other nodes list the node as live until it is revoked or restarted.
  void CrashNode(size_t index);
  void RevokeNode(size_t index) { cluster_.RevokeNode(index); }
  void KillNode(size_t index);
  // Crashes the node first if it is running.
  void RestartNode(size_t index);

  std::vector<MetadataEntry> SaveBackup() { return world_.GetMetadataService().ReadRange({"", true}); }
  // Kills all nodes, replaces the metadata with `backup`, raises the generation and restarts the nodes that
  // were running.
  void RestoreBackup(const std::vector<MetadataEntry>& backup);
  // One request of the operator, who names all nodes.
  RebuildProgress RequestCompletion(const std::set<NodeId>& lost_nodes = {});
  // Repeats that request until it succeeds, and declares the nodes lost that are not running.
  void CompleteCatalog();
  // Marks the node as being decommissioned in the views of the running nodes.
  void MarkDecommissioning(size_t index);
  void StepWallClocks(TimeDelta step);

  // Each encoder has a higher epoch than the last, unless `epoch` is given.
  TestEncoder& StartEncoder(size_t index, const RecordingId& recording_id, std::optional<Epoch> epoch = {});
  void StopEncoders(size_t index) { encoders_.erase(index); }

  // Calls a method of a node's service and runs the world until it has answered.
  template <typename T, typename... Arguments>
  Result<T> CallService(size_t index, auto method, const Arguments&... arguments) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    (GetService(index).*method)(arguments..., [result](Result<T> value) { *result = std::move(value); });
    if (world_.RunUntil([&] { return result->has_value(); }, 300s)) return **result;
    return Error{ErrorCode::kTimeout, "the service did not call back"};
  }
  Result<RecordingId> TryStartRecording(size_t index, const CallId& call_id);
  Result<RecordingSummary> TryStopRecording(size_t index, const RecordingId& recording_id);
  // Does not run the world.
  void BeginStop(size_t index, const RecordingId& recording_id);
  // These abort unless the operation succeeds.
  RecordingId StartRecording(size_t index, const CallId& call_id = "call");
  RecordingState StopRecording(size_t index, const RecordingId& recording_id);
  // Edits the record directly in the metadata store.
  void EditRecord(const RecordingId& recording_id, const std::function<void(RecordingRecord&)>& edit);
  RecordingTimeline GetTimeline(size_t index, const RecordingId& recording_id);
  VerificationReport VerifyRecording(size_t index, const RecordingId& recording_id);

  // Reads every segment. Expects intact frames in order, a gap wherever frames are missing, and entries that
  // cover one interval.
  void ExpectValidTimeline(size_t index, const RecordingTimeline& timeline);
  void ExpectThreeCopies(size_t index, const RecordingId& recording_id);

 private:
  void StartService(size_t index);
  template <typename T>
  Result<T> RunTask(size_t index, Task<Result<T>> task);

  const std::optional<TimeDelta> retention_;
  const std::optional<UploadConfig> upload_;
  simulation::SimulatedWorld world_;
  simulation::FakeCluster cluster_;
  simulation::SimulatedBucket bucket_;
  std::deque<simulation::SimulatedObjectStore> object_stores_;
  std::vector<std::unique_ptr<RecordingService>> services_;
  std::multimap<size_t, Task<Result<RecordingSummary>>> stops_;  // By node index.
  std::multimap<size_t, TestEncoder> encoders_;                  // By node index.
  uint64_t last_epoch_ = 0;
};

// Expects that each of `expected_segments` is in `timeline` with the same content.
void ExpectSegmentsKept(const std::vector<TimelineSegment>& expected_segments,
                        const RecordingTimeline& timeline);

std::vector<GapReason> GetGapReasons(const RecordingTimeline& timeline);
uint32_t CountFrames(const RecordingTimeline& timeline);

}  // namespace ronde
