#include <cstdlib>
#include <set>

#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

constexpr size_t kNodeCount = 6;
constexpr int kRoundCount = 3;
constexpr int kFaultsPerRound = 10;
// Saved segments must survive this many damaged disks, and any number of other faults.
constexpr size_t kMaxDamagedDisks = 2;
// Longer than the longest back-off of repair.
constexpr TimeDelta kRepairTimeout = 45s;

// Applies rounds of random faults to a cluster with two recordings, and repairs the cluster after each round.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed) : cluster_(kNodeCount, seed), random_(seed) {
    for (const char* call_id : {"first", "second"})
      recordings_.push_back({cluster_.StartRecording(0, call_id)});
  }

  void RunRound() {
    world_.GetNetwork().SetDefaultConditions({.jitter = random_.GenerateDelay(20ms),
                                              .loss_probability = 0.03,
                                              .duplication_probability = 0.03,
                                              .reordering_probability = 0.03});
    world_.GetMetadataService().SetLatency(1ms, random_.GenerateDelay(50ms));
    world_.GetMetadataService().SetUnknownOutcomeProbability(random_.GenerateBoolean(0.5) ? 0.2 : 0);
    for (int fault_count = 0; fault_count < kFaultsPerRound; ++fault_count) {
      if (random_.GenerateBoolean(0.7)) ReplaceFailedEncoders();
      PollTimelines();
      WaitForFaultTime();
      InjectFault(SelectNode());
    }
    world_.RunFor(random_.GenerateDelay(5s));
    RemoveFaults();
    world_.RunFor(kRepairTimeout);
    for (const Recording& recording : recordings_) cluster_.ExpectThreeCopies(0, recording.id);
  }

  void StopAndCheckRecordings() {
    size_t segment_count = 0;
    for (const Recording& recording : recordings_) {
      EXPECT_EQ(cluster_.StopRecording(0, recording.id), RecordingState::kStopped);
      const RecordingTimeline timeline = cluster_.GetTimeline(0, recording.id);
      for (const auto& segment : *recording.listed_segments) ExpectSegmentsKept({segment.second}, timeline);
      EXPECT_THAT(GetGapReasons(timeline), testing::Not(testing::Contains(GapReason::kNoReadableCopy)));
      cluster_.ExpectValidTimeline(0, timeline);
      segment_count += timeline.segments.size();
    }
    EXPECT_GE(segment_count, cluster_.GetCounter("recording_segments_saved"));
    EXPECT_GT(segment_count, 0);
    // Only a restored metadata store can lack what a disk knows.
    EXPECT_EQ(cluster_.GetCounter("recording_records_merged"), 0);
  }

 private:
  struct Recording {
    RecordingId id;
    std::optional<NodeIdentity> writer;
    // As first listed, by index.
    std::shared_ptr<std::map<uint64_t, TimelineSegment>> listed_segments =
        std::make_shared<std::map<uint64_t, TimelineSegment>>();
  };

  size_t SelectNode() { return random_.GenerateBelow(kNodeCount); }
  simulation::SimulatedHost& GetHost(size_t index) { return cluster_.GetNode(index).host; }
  bool IsLive(size_t index) const { return cluster_.IsRunning(index) && !revoked_nodes_.contains(index); }

  // Half of the faults come while a segment is on some of its replicas only.
  void WaitForFaultTime() {
    if (random_.GenerateBoolean(0.5)) return world_.RunFor(random_.GenerateDelay(3s));
    const auto get_copy_count = [&] { return cluster_.GetCounter("recording_copies_stored"); };
    world_.RunUntil([&, copy_count = get_copy_count()] { return get_copy_count() > copy_count; }, 3s);
  }

  // A successor sometimes starts while its predecessor is healthy, as under two controllers.
  void ReplaceFailedEncoders() {
    for (Recording& recording : recordings_) {
      const size_t writer = recording.writer ? ToInteger(recording.writer->id) : 0;
      const bool is_running = IsLive(writer) && cluster_.GetNode(writer).record.identity == recording.writer;
      const size_t successor = SelectNode();
      if ((is_running && random_.GenerateBoolean(0.95)) || !IsLive(successor)) continue;
      cluster_.StartEncoder(successor, recording.id);
      recording.writer = cluster_.GetNode(successor).record.identity;
    }
  }

  void PollTimelines() {
    for (const Recording& recording : recordings_) {
      const size_t reader = SelectNode();
      if (!cluster_.IsRunning(reader)) continue;
      cluster_.GetService(reader).GetRecording(
          recording.id, [segments = recording.listed_segments](const Result<RecordingTimeline>& timeline) {
            if (!timeline) return;
            for (const TimelineSegment& segment : timeline->segments)
              segments->emplace(segment.index, segment);
          });
    }
  }

  void InjectFault(size_t index) {
    if (!cluster_.IsRunning(index)) return RestartNode(index);
    switch (random_.GenerateBelow(11)) {
      case 0:
        return cluster_.CrashNode(index);
      case 1:
        return cluster_.KillNode(index);
      case 2:
      case 3:
        cluster_.CrashNode(index);
        return RestartNode(index);
      case 4:  // The node keeps its lease, so its writes still arrive.
        revoked_nodes_.insert(index);
        return cluster_.RevokeNode(index);
      case 5:
        GetHost(index).Pause();
        world_.GetEventQueue().ScheduleTask(world_.GetNow() + random_.GenerateDelay(6s),
                                            [this, index] { GetHost(index).Resume(); });
        return;
      case 6:
        return world_.GetNetwork().SetBlocked(
            GetHost(index), GetHost((index + 1 + random_.GenerateBelow(kNodeCount - 1)) % kNodeCount), true);
      case 7:
        return cluster_.GetDisk(index).SetFull(true);
      case 8:
        return cluster_.GetDisk(index).SetLatency(random_.GenerateDelay(600ms));
      case 9:
        return world_.GetMetadataService().SetReachable(GetHost(index), false);
      default:
        old_disks_[index] = cluster_.GetDisk(index).TakeSnapshot();
        return GetHost(index).StepWallClock(random_.GenerateDelay(20s) - 10s);
    }
  }

  void RestartNode(size_t index) {
    if (cluster_.IsRunning(index)) cluster_.CrashNode(index);
    if ((damaged_disks_.size() < kMaxDamagedDisks || damaged_disks_.contains(index)) &&
        random_.GenerateBoolean(0.7)) {
      damaged_disks_.insert(index);
      cluster_.GetDisk(index).RestoreSnapshot(old_disks_[index]);
    }
    revoked_nodes_.erase(index);
    cluster_.RestartNode(index);
  }

  void RemoveFaults() {
    world_.GetNetwork().SetDefaultConditions({});
    world_.GetMetadataService().SetUnknownOutcomeProbability(0);
    for (size_t index = 0; index < kNodeCount; ++index) {
      cluster_.GetDisk(index).SetFull(false);
      cluster_.GetDisk(index).SetLatency(1ms);
      world_.GetMetadataService().SetReachable(GetHost(index), true);
      for (size_t peer = 0; peer < kNodeCount; ++peer)
        world_.GetNetwork().SetBlocked(GetHost(index), GetHost(peer), false);
      if (!IsLive(index)) RestartNode(index);
    }
    damaged_disks_.clear();
  }

  RecordingCluster cluster_;
  simulation::SimulatedWorld& world_ = cluster_.GetWorld();
  simulation::RandomSource random_;
  std::vector<Recording> recordings_;
  std::set<size_t> revoked_nodes_;
  std::set<size_t> damaged_disks_;
  std::map<size_t, simulation::SimulatedDisk::Snapshot> old_disks_;  // Empty unless a snapshot was taken.
};

uint64_t GetSeedCount() {
  const char* seed_count = std::getenv("RONDE_RECORDING_SEED_COUNT");
  return seed_count != nullptr ? std::stoull(seed_count) : 40;
}

// The test's parameter, which ends its name, is the seed.
class RecordingRandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RecordingRandomFaultTest, KeepsEverySavedSegment) {
  RandomFaultRun run(GetParam());
  for (int round = 0; round < kRoundCount; ++round) run.RunRound();
  run.StopAndCheckRecordings();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecordingRandomFaultTest, testing::Range<uint64_t>(0, GetSeedCount()));

}  // namespace
}  // namespace ronde
