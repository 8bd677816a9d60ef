#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

void AdvanceWallClocks(RecordingCluster& cluster, TimeDelta step) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    cluster.GetNode(index).host.StepWallClock(step);
  cluster.GetWorld().RunFor(30s);
}

bool HasRecording(RecordingCluster& cluster, const RecordingId& recording_id) {
  return static_cast<bool>(
      cluster.CallService<RecordingTimeline>(0, &RecordingService::GetRecording, recording_id));
}

RecordingId CreateStoppedRecording(RecordingCluster& cluster) {
  RecordingId recording_id = cluster.StartRecording(0, "stopped");
  cluster.StartEncoder(1, recording_id);
  cluster.GetWorld().RunFor(5s);
  cluster.StopEncoders(1);
  cluster.StopRecording(0, recording_id);
  return recording_id;
}

TEST(RecordingSweeperTest, RetentionDeletesOnlyRecordingsThatStoppedLongEnoughAgo) {
  RecordingCluster cluster(3, 1, 48h);
  const RecordingId active_id = cluster.StartRecording(0, "active");
  const RecordingId stopped_id = CreateStoppedRecording(cluster);
  AdvanceWallClocks(cluster, 47h);
  EXPECT_TRUE(HasRecording(cluster, stopped_id));
  AdvanceWallClocks(cluster, 2h);
  EXPECT_FALSE(HasRecording(cluster, stopped_id));
  EXPECT_TRUE(HasRecording(cluster, active_id));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    EXPECT_THAT(cluster.ReadLedgerFiles(index), testing::IsEmpty());
}

TEST(RecordingSweeperTest, RecordOfUnknownVersionIsKeptAndReportedAndBlocksNoOther) {
  RecordingCluster cluster(3, 1, 48h);
  const RecordingId stopped_id = CreateStoppedRecording(cluster);
  const std::string key = GetRecordKey("later-0000000000000001");
  simulation::SimulatedMetadataService& metadata = cluster.GetWorld().GetMetadataService();
  ASSERT_TRUE(metadata.ApplyTransaction({.writes = {{key, "\x7f"}}}));
  const Result<RecordingPage> page =
      cluster.CallService<RecordingPage>(0, &RecordingService::ListRecordings, RecordingQuery());
  ASSERT_TRUE(page);
  EXPECT_EQ(page->recordings.size(), 1);
  EXPECT_FALSE(page->is_complete);
  AdvanceWallClocks(cluster, 49h);
  EXPECT_FALSE(HasRecording(cluster, stopped_id));
  EXPECT_EQ(metadata.ReadRange({key}).size(), 1);
  EXPECT_GT(cluster.GetCounter("recording_sweep_failures"), 0);
}

TEST(RecordingSweeperTest, TombstonesOfNodeThatNeverReturnsLeaveTheMetadataStore) {
  RecordingCluster cluster(4, 1, 1h);
  for (int index = 0; index < 20; ++index) CreateStoppedRecording(cluster);
  cluster.KillNode(3);
  for (int day = 0; day < 10; ++day) AdvanceWallClocks(cluster, 24h);
  EXPECT_THAT(cluster.GetWorld().GetMetadataService().ReadRange({"recordings/stopped/", true}),
              testing::IsEmpty());
  ASSERT_THAT(cluster.ReadLedgerFiles(3), testing::Not(testing::IsEmpty()));
  cluster.RestartNode(3);
  cluster.GetWorld().RunFor(10s);
  EXPECT_THAT(cluster.ReadLedgerFiles(3), testing::IsEmpty());
}

TEST(RecordingSweeperTest, KeepsRecordingsWithoutRetention) {
  RecordingCluster cluster(3);
  const RecordingId recording_id = CreateStoppedRecording(cluster);
  AdvanceWallClocks(cluster, 24h * 3650);
  cluster.ExpectThreeCopies(0, recording_id);
}

}  // namespace
}  // namespace ronde
