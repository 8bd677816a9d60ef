#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

// A recording that stopped 31 days ago, and is only in object storage.
class UploadedRecordTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;

  UploadedRecordTest() {
    cluster.StartEncoder(1, id);
    world.RunFor(5s);
    cluster.StopRecording(0, id);
    cluster.StopEncoders(1);
    expected_timeline = cluster.GetTimeline(0, id);
    world.RunFor(10s);
    for (size_t index = 0; index < kNodeCount; ++index)
      EXPECT_THAT(cluster.ReadLedgerFiles(index), testing::IsEmpty());
    AdvanceDays(31);
  }

  void AdvanceDays(int day_count) {
    cluster.StepWallClocks(day_count * 24h);
    world.RunFor(30s);
  }
  std::vector<size_t> ListNodesWithFiles() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (!cluster.GetDisk(index).TakeSnapshot().empty()) indexes.push_back(index);
    }
    return indexes;
  }
  void RestartWithEmptyDisks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster.KillNode(index);
    for (const size_t index : indexes) {
      cluster.GetDisk(index).RestoreSnapshot({});
      cluster.RestartNode(index);
    }
  }
  void ExpectRecordingAfterRestoreWithoutBackup() {
    cluster.RestoreBackup({});
    cluster.CompleteCatalog();
    ASSERT_THAT(world.GetMetadataService().ReadRange({GetRecordKey(id)}), testing::SizeIs(1));
    const RecordingTimeline timeline = cluster.GetTimeline(0, id);
    ASSERT_FALSE(expected_timeline.segments.empty());
    ExpectSegmentsKept(expected_timeline.segments, timeline);
    cluster.ExpectValidTimeline(0, timeline);
  }

  RecordingCluster cluster{kNodeCount, 1, std::nullopt,
                           UploadConfig{.should_drop_replicas = true, .drop_delay = 0s}};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  const RecordingId id = cluster.StartRecording(0);
  RecordingTimeline expected_timeline;
};

TEST_F(UploadedRecordTest, SurvivesRestoreWithoutBackup) { ExpectRecordingAfterRestoreWithoutBackup(); }

TEST_F(UploadedRecordTest, SurvivesSweepWithoutMetadataStore) {
  world.GetMetadataService().SetAvailable(false);
  AdvanceDays(2);
  world.GetMetadataService().SetAvailable(true);
  ExpectRecordingAfterRestoreWithoutBackup();
}

TEST_F(UploadedRecordTest, SurvivesReplacementOfEachDisk) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    RestartWithEmptyDisks({index});
    world.RunFor(10s);
  }
  ExpectRecordingAfterRestoreWithoutBackup();
}

TEST_F(UploadedRecordTest, RegainsCopiesFromCatalog) {
  RestartWithEmptyDisks({0, 1, 2, 3, 4, 5});
  world.RunFor(70s);
  EXPECT_THAT(ListNodesWithFiles(), testing::SizeIs(3));
  ExpectRecordingAfterRestoreWithoutBackup();
}

TEST_F(UploadedRecordTest, CopiesExpireAfterDeletionAlsoOnOldDisk) {
  ASSERT_THAT(ListNodesWithFiles(), testing::Not(testing::IsEmpty()));
  const size_t index = ListNodesWithFiles().back();
  const simulation::SimulatedDisk::Snapshot old_disk = cluster.GetDisk(index).TakeSnapshot();
  ASSERT_TRUE(cluster.CallService<std::monostate>(0, &RecordingService::DeleteRecording, id));
  world.RunFor(30s);
  for (int step = 0; step < 2; ++step) AdvanceDays(31);
  EXPECT_THAT(ListNodesWithFiles(), testing::IsEmpty());
  cluster.KillNode(index);
  cluster.GetDisk(index).RestoreSnapshot(old_disk);
  cluster.RestartNode(index);
  world.RunFor(30s);
  EXPECT_THAT(ListNodesWithFiles(), testing::IsEmpty());
}

}  // namespace
}  // namespace ronde
