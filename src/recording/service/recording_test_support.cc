#include "recording/service/recording_test_support.h"

#include <spdlog/spdlog.h>

#include "base/fixed_layout.h"
#include "base/hash.h"
#include "base/serialization.h"
#include "testing/recording_lifecycle.h"

namespace ronde {
namespace {

constexpr size_t kPayloadSize = 64;
constexpr uint32_t kKeyframePeriod = 60;

struct TestPayload {
  Epoch epoch{};
  uint32_t sequence = 0;
  CaptureTime time;
  bool is_keyframe = false;

  RONDE_SERIALIZE(epoch, sequence, time, is_keyframe)
};

using PayloadLayout = FixedLayout<Fields<TestPayload, 4>>;

template <typename T>
T RequireValue(Result<T> result) {
  if (!result) ADD_FAILURE() << result.GetError().message;
  return *std::move(result);
}

void ExpectContiguousEntries(const RecordingTimeline& timeline) {
  std::vector<std::pair<CaptureTime, CaptureTime>> intervals;
  intervals.reserve(timeline.segments.size() + timeline.gaps.size());
  for (const TimelineSegment& segment : timeline.segments)
    intervals.emplace_back(segment.start_time, segment.end_time);
  for (const TimelineGap& gap : timeline.gaps) intervals.emplace_back(gap.start_time, gap.end_time);
  std::ranges::sort(intervals);
  for (size_t index = 0; index < intervals.size(); ++index) {
    EXPECT_LT(intervals[index].first, intervals[index].second);
    if (index == 0) continue;
    EXPECT_EQ(intervals[index].first, intervals[index - 1].second);
  }
}

}  // namespace

FramePointer CreateTestFrame(Epoch epoch, uint32_t sequence, CaptureTime time, bool is_keyframe) {
  Bytes payload = PayloadLayout::Serialize(TestPayload{epoch, sequence, time, is_keyframe});
  payload.resize(kPayloadSize);
  return std::make_shared<Frame>(Frame{.codec = Codec::kH264,
                                       .epoch = epoch,
                                       .position = {0, time},
                                       .sequence = sequence,
                                       .is_keyframe = is_keyframe,
                                       .payload = std::move(payload)});
}

TestEncoder::TestEncoder(Scheduler& scheduler, RecordingService& service, const RecordingId& recording_id,
                         Epoch epoch)
    : scheduler_(scheduler),
      epoch_(epoch),
      clock_offset_(scheduler.GetWallTime().time_since_epoch() - scheduler.GetNow().time_since_epoch()),
      sink_(service.CreateWriter(recording_id, epoch, [this] { is_keyframe_requested_ = true; })),
      timer_(scheduler, [this] { WriteFrame(); }) {
  timer_.StartPeriodic(kTestFrameInterval);
}

void TestEncoder::WriteFrame() {
  const bool is_keyframe =
      std::exchange(is_keyframe_requested_, false) || frame_count_ % kKeyframePeriod == 0;
  const CaptureTime time(scheduler_.GetNow().time_since_epoch() + clock_offset_);
  sink_->WriteFrame(CreateTestFrame(epoch_, ++frame_count_, time, is_keyframe));
}

RecordingCluster::RecordingCluster(size_t node_count, uint64_t seed, std::optional<TimeDelta> retention,
                                   std::optional<UploadConfig> upload)
    : retention_(retention),
      upload_(std::move(upload)),
      world_(seed),
      cluster_(world_, node_count),
      services_(node_count) {
  spdlog::set_level(spdlog::level::err);
  for (size_t index = 0; index < node_count; ++index) StartService(index);
}

simulation::SimulatedDisk::Snapshot RecordingCluster::ReadLedgerFiles(size_t index) {
  simulation::SimulatedDisk::Snapshot files = GetDisk(index).TakeSnapshot();
  std::erase_if(files, [](const auto& file) { return file.first.ends_with(".record"); });
  return files;
}

uint64_t RecordingCluster::GetCounter(std::string_view name) {
  uint64_t sum = 0;
  for (size_t index = 0; index < GetNodeCount(); ++index) sum += GetNode(index).counters.GetCounter(name);
  return sum;
}

void RecordingCluster::CrashNode(size_t index) {
  GetNode(index).host.Crash();
  stops_.erase(index);
  services_[index].reset();
  StopEncoders(index);
  cluster_.CrashNode(index);
}

void RecordingCluster::KillNode(size_t index) {
  CrashNode(index);
  RevokeNode(index);
}

void RecordingCluster::RestartNode(size_t index) {
  if (IsRunning(index)) CrashNode(index);
  cluster_.RestartNode(index);
  StartService(index);
}

void RecordingCluster::RestoreBackup(const std::vector<MetadataEntry>& backup) {
  std::vector<size_t> running_nodes;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    if (IsRunning(index)) {
      running_nodes.push_back(index);
      CrashNode(index);
    }
  }
  std::map<std::string, std::optional<std::string>> values;
  for (const MetadataEntry& entry : SaveBackup()) values.try_emplace(entry.key);
  for (const MetadataEntry& entry : backup) values[entry.key] = entry.value;
  for (const auto& [key, value] : values)
    RequireValue(world_.GetMetadataService().ApplyTransaction({.writes = {{key, value}}}));
  for (size_t index = 0; index < GetNodeCount(); ++index) RevokeNode(index);
  cluster_.RaiseGeneration(RestoreRecord{GetNode(0).host.GetWallTime()});
  for (const size_t index : running_nodes) RestartNode(index);
}

RebuildProgress RecordingCluster::RequestCompletion(const std::set<NodeId>& lost_nodes) {
  RebuildRequest request{.lost_nodes = lost_nodes};
  for (size_t index = 0; index < GetNodeCount(); ++index)
    request.nodes.insert(GetNode(index).record.identity.id);
  size_t index = 0;
  while (!IsRunning(index)) ++index;
  return RequireValue(CallService<RebuildProgress>(index, &RecordingService::CompleteCatalog, request));
}

void RecordingCluster::CompleteCatalog() {
  std::set<NodeId> lost_nodes;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    if (!IsRunning(index)) lost_nodes.insert(GetNode(index).record.identity.id);
  }
  for (int attempt_count = 0; !RequestCompletion(lost_nodes).IsComplete(); ++attempt_count) {
    ASSERT_LT(attempt_count, 600);
    world_.RunFor(100ms);
  }
}

void RecordingCluster::MarkDecommissioning(size_t index) {
  for (size_t viewer = 0; viewer < GetNodeCount(); ++viewer) {
    if (IsRunning(viewer))
      GetNode(viewer).membership->SetDrainState(GetNode(index).record.identity.id,
                                                DrainState::kDecommissioning);
  }
}

void RecordingCluster::StepWallClocks(TimeDelta step) {
  for (size_t index = 0; index < GetNodeCount(); ++index) GetNode(index).host.StepWallClock(step);
}

TestEncoder& RecordingCluster::StartEncoder(size_t index, const RecordingId& recording_id,
                                            std::optional<Epoch> epoch) {
  return encoders_
      .emplace(std::piecewise_construct, std::tuple(index),
               std::forward_as_tuple(GetNode(index).host, GetService(index), recording_id,
                                     epoch.value_or(Epoch{++last_epoch_})))
      ->second;
}

template <typename T>
Result<T> RecordingCluster::RunTask(size_t index, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  TaskSet tasks(GetNode(index).host);
  tasks.AddTask(std::move(task), [&](Result<T> value) { result = std::move(value); });
  if (world_.RunUntil([&] { return result.has_value(); }, 300s)) return *result;
  return Error{ErrorCode::kTimeout, "the task did not finish"};
}

Result<RecordingId> RecordingCluster::TryStartRecording(size_t index, const CallId& call_id) {
  return RunTask(index, simulation::StartRecordingWithoutCall(GetService(index), call_id));
}

Result<RecordingSummary> RecordingCluster::TryStopRecording(size_t index, const RecordingId& recording_id) {
  return RunTask(index, simulation::StopRecordingWithoutCall(GetService(index), recording_id));
}

void RecordingCluster::BeginStop(size_t index, const RecordingId& recording_id) {
  stops_.emplace(index, simulation::StopRecordingWithoutCall(GetService(index), recording_id));
}

RecordingId RecordingCluster::StartRecording(size_t index, const CallId& call_id) {
  return RequireValue(TryStartRecording(index, call_id));
}

RecordingState RecordingCluster::StopRecording(size_t index, const RecordingId& recording_id) {
  return RequireValue(TryStopRecording(index, recording_id)).state;
}

void RecordingCluster::EditRecord(const RecordingId& recording_id,
                                  const std::function<void(RecordingRecord&)>& edit) {
  simulation::SimulatedMetadataService& metadata = world_.GetMetadataService();
  const std::string key = GetRecordKey(recording_id);
  StoredRecording stored = RequireValue(DecodeEntry(metadata.ReadRange({key}).at(0)));
  edit(stored.record);
  RequireValue(metadata.ApplyTransaction({.writes = {{key, EncodeRecord(stored.record)}}}));
}

RecordingTimeline RecordingCluster::GetTimeline(size_t index, const RecordingId& recording_id) {
  return RequireValue(CallService<RecordingTimeline>(index, &RecordingService::GetRecording, recording_id));
}

VerificationReport RecordingCluster::VerifyRecording(size_t index, const RecordingId& recording_id) {
  return RequireValue(
      CallService<VerificationReport>(index, &RecordingService::VerifyRecording, recording_id));
}

void RecordingCluster::ExpectValidTimeline(size_t index, const RecordingTimeline& timeline) {
  ExpectContiguousEntries(timeline);
  std::optional<TestPayload> previous_frame;
  std::optional<CaptureTime> previous_end_time;
  for (const TimelineSegment& segment : timeline.segments) {
    SCOPED_TRACE(testing::Message() << "segment index=" << segment.index);
    const Result<Bytes> video =
        CallService<Bytes>(index, &RecordingService::ReadSegment, timeline.summary.id, segment.index);
    ASSERT_TRUE(video) << video.GetError().message;
    ASSERT_EQ(video->size(), segment.frame_count * kPayloadSize);
    EXPECT_EQ(ComputeHash(*video), segment.checksum);
    EXPECT_GE(segment.start_time, previous_end_time);
    for (size_t offset = 0; offset < video->size(); offset += kPayloadSize) {
      const TestPayload frame = *PayloadLayout::Deserialize<TestPayload>(ByteView(*video).subspan(offset));
      ASSERT_EQ(frame.epoch, segment.epoch);
      ASSERT_TRUE(offset > 0 || frame.is_keyframe);
      ASSERT_GE(frame.time + segment.time_offset, segment.start_time);
      ASSERT_LT(frame.time + segment.time_offset, segment.end_time);
      if (previous_frame) {
        ASSERT_GT(std::pair(frame.epoch, frame.sequence),
                  std::pair(previous_frame->epoch, previous_frame->sequence));
        const bool is_continuous = frame.epoch == previous_frame->epoch &&
                                   frame.sequence == previous_frame->sequence + 1 &&
                                   frame.time - previous_frame->time <= kMaxRecordedFrameInterval;
        const bool follows_gap = offset == 0 && segment.start_time > previous_end_time;
        ASSERT_NE(is_continuous, follows_gap) << "frame sequence=" << frame.sequence;
      }
      previous_frame = frame;
    }
    previous_end_time = segment.end_time;
  }
}

void RecordingCluster::ExpectThreeCopies(size_t index, const RecordingId& recording_id) {
  const VerificationReport report = VerifyRecording(index, recording_id);
  EXPECT_THAT(report.intact_copy_counts, testing::Each(testing::Pair(testing::_, 3)));
}

void RecordingCluster::StartService(size_t index) {
  simulation::FakeNode& node = GetNode(index);
  if (upload_ && object_stores_.size() == index) object_stores_.emplace_back(node.host, bucket_);
  services_[index] = std::make_unique<RecordingService>(
      RecordingEnvironment{node.host, node.host.GetMetadataStore(), node.host.GetDisk(), *node.messenger,
                           *node.membership, node.counters, retention_, &node.host.GetWorkerPool(),
                           upload_ ? &object_stores_[index] : nullptr, upload_.value_or(UploadConfig())});
}

void ExpectSegmentsKept(const std::vector<TimelineSegment>& expected_segments,
                        const RecordingTimeline& timeline) {
  for (const TimelineSegment& expected : expected_segments) {
    const auto actual = std::ranges::find(timeline.segments, expected.index, &TimelineSegment::index);
    ASSERT_NE(actual, timeline.segments.end()) << "saved segment index=" << expected.index << " is lost";
    EXPECT_EQ(actual->checksum, expected.checksum);
  }
}

std::vector<GapReason> GetGapReasons(const RecordingTimeline& timeline) {
  std::vector<GapReason> reasons;
  reasons.reserve(timeline.gaps.size());
  for (const TimelineGap& gap : timeline.gaps) reasons.push_back(gap.reason);
  return reasons;
}

uint32_t CountFrames(const RecordingTimeline& timeline) {
  uint32_t frame_count = 0;
  for (const TimelineSegment& segment : timeline.segments) frame_count += segment.frame_count;
  return frame_count;
}

}  // namespace ronde
