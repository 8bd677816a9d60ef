#include "recording/service/recording_test_support.h"
#include "testing/simulated_io/seed_count_test_support.h"

namespace ronde {
namespace {

// Random operator's actions. The test's parameter is the seed. Node 0 answers the requests.
class RandomOperationTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 8;
  static constexpr int kMaxDecommissionCount = 3;

  void AddRecording() {
    const RecordingId id = cluster.StartRecording(0, "call");
    for (uint64_t ledger_count = 1 + random.GenerateBelow(2); ledger_count > 0; --ledger_count) {
      if (random.GenerateBoolean(0.3)) backups.push_back(cluster.SaveBackup());
      cluster.StartEncoder(0, id);
      world.RunFor(5s);
      if (random.GenerateBoolean(0.3)) backups.push_back(cluster.SaveBackup());
      cluster.StopEncoders(0);
    }
    cluster.StopRecording(0, id);
    kept_recordings.push_back(cluster.GetTimeline(0, id));
  }
  void DeleteRecording() {
    if (kept_recordings.empty()) return;
    std::swap(kept_recordings[random.GenerateBelow(kept_recordings.size())], kept_recordings.back());
    deleted_ids.push_back(kept_recordings.back().summary.id);
    kept_recordings.pop_back();
    ASSERT_TRUE(
        cluster.CallService<std::monostate>(0, &RecordingService::DeleteRecording, deleted_ids.back()));
  }
  void DecommissionNode(size_t index) {
    if (!cluster.IsRunning(index) || ++decommission_count > kMaxDecommissionCount) return;
    cluster.MarkDecommissioning(index);
    ASSERT_TRUE(cluster.CallService<std::monostate>(index, &RecordingService::EvacuateSegments));
    cluster.KillNode(index);
    cluster.GetDisk(index).Wipe();
  }
  // The failure interrupts a recording whose replicas have changed, and destroys up to two disks.
  void RestoreDuringRecording() {
    const RecordingId id = cluster.StartRecording(0, "call");
    cluster.StartEncoder(0, id);
    for (int count = 0; count < 3; ++count) {
      world.RunFor(random.GenerateDelay(3s));
      if (random.GenerateBoolean(0.5)) backups.push_back(cluster.SaveBackup());
      if (const size_t index = 1 + random.GenerateBelow(kNodeCount - 1); cluster.IsRunning(index))
        cluster.RestartNode(index);
    }
    world.RunFor(random.GenerateDelay(3s));
    kept_recordings.push_back(cluster.GetTimeline(0, id));
    std::set<size_t> wiped_nodes;
    for (uint64_t count = random.GenerateBelow(3); count > 0; --count) {
      const size_t index = 1 + random.GenerateBelow(kNodeCount - 1);
      if (!cluster.IsRunning(index)) continue;
      cluster.KillNode(index);
      cluster.GetDisk(index).Wipe();
      wiped_nodes.insert(index);
    }
    cluster.RestoreBackup(backups[random.GenerateBelow(backups.size())]);
    for (const size_t index : wiped_nodes) cluster.RestartNode(index);
    cluster.CompleteCatalog();
    ExpectExactAnswers();
    world.RunFor(60s);
  }
  // A timeline may be unavailable, but never lacks a segment.
  void ExpectExactAnswers() {
    const auto page =
        cluster.CallService<RecordingPage>(0, &RecordingService::ListRecordings, RecordingQuery());
    ASSERT_TRUE(page) << page.GetError().message;
    std::set<RecordingId> listed_ids;
    for (const RecordingSummary& summary : page->recordings) {
      listed_ids.insert(summary.id);
      EXPECT_TRUE(summary.stop_time) << summary.id;
    }
    std::set<RecordingId> expected_ids;
    for (const RecordingTimeline& expected : kept_recordings) {
      expected_ids.insert(expected.summary.id);
      const auto timeline =
          cluster.CallService<RecordingTimeline>(0, &RecordingService::GetRecording, expected.summary.id);
      if (timeline) ExpectSegmentsKept(expected.segments, *timeline);
      EXPECT_TRUE(timeline || timeline.GetError().code == ErrorCode::kUnavailable);
    }
    EXPECT_EQ(listed_ids, expected_ids);
  }
  void RunOperation() {
    const size_t index = 1 + random.GenerateBelow(kNodeCount - 1);
    switch (random.GenerateBelow(8)) {
      case 0:
        return DeleteRecording();
      case 1:
        return DecommissionNode(index);
      case 2:
        cluster.RestoreBackup(backups[random.GenerateBelow(backups.size())]);
        cluster.CompleteCatalog();
        ExpectExactAnswers();
        if (random.GenerateBoolean(0.5)) DecommissionNode(index);
        return world.RunFor(30s);
      case 3:
        cluster.GetBucket().is_available = random.GenerateBoolean(0.5);
        return;
      case 4:  // Beyond the purge of tombstones, and within the maximum age of a backup.
        if (++clock_step_count <= 3) cluster.StepWallClocks(9 * 24h);
        return;
      case 5:
        return RestoreDuringRecording();
      default:
        return AddRecording();
    }
  }

  RecordingCluster cluster{
      kNodeCount,
      GetParam(),
      {},
      UploadConfig{.key_prefix = "prefix/", .should_drop_replicas = GetParam() % 2 == 0, .drop_delay = 0s}};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  simulation::RandomSource random{GetParam()};
  std::vector<std::vector<MetadataEntry>> backups = {cluster.SaveBackup()};
  std::vector<RecordingTimeline> kept_recordings;
  std::vector<RecordingId> deleted_ids;
  int decommission_count = 0;
  int clock_step_count = 0;
};

TEST_P(RandomOperationTest, KeepsExactlyTheUndeletedRecordings) {
  for (int count = 0; count < 25; ++count) {
    ASSERT_NO_FATAL_FAILURE(RunOperation());
    // The background work that follows every third operation finds the metadata store full.
    world.GetMetadataService().SetFull(count % 3 == 0);
    world.RunFor(1s + random.GenerateDelay(15s));
    world.GetMetadataService().SetFull(false);
  }
  cluster.GetBucket().is_available = true;
  world.RunFor(3min);
  for (const RecordingTimeline& expected : kept_recordings) {
    const Result<RecordingTimeline> timeline =
        cluster.CallService<RecordingTimeline>(0, &RecordingService::GetRecording, expected.summary.id);
    ASSERT_TRUE(timeline) << timeline.GetError().message;
    ExpectSegmentsKept(expected.segments, *timeline);
    cluster.ExpectValidTimeline(0, *timeline);
    if (GetParam() % 2 != 0) cluster.ExpectThreeCopies(0, expected.summary.id);
  }
  for (const RecordingId& id : deleted_ids)
    EXPECT_FALSE(cluster.CallService<std::monostate>(0, &RecordingService::CheckExistence, id)) << id;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperationTest,
                         testing::Range<uint64_t>(0, simulation::GetSeedCount(40)));

}  // namespace
}  // namespace ronde
