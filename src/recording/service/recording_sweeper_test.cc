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

TEST(RecordingSweeperTest, KeepsRecordingsWithoutRetention) {
  RecordingCluster cluster(3);
  const RecordingId recording_id = CreateStoppedRecording(cluster);
  AdvanceWallClocks(cluster, 24h * 3650);
  cluster.ExpectThreeCopies(0, recording_id);
}

}  // namespace
}  // namespace ronde
