#include "recording/service/recording_fault_test_support.h"
#include "recording/store/timeout_disk.h"

namespace ronde {
namespace {

TEST(TimeoutDiskTest, FailsOperationsOnlyWhileOneExceedsTheTimeout) {
  simulation::SimulatedWorld world;
  simulation::SimulatedHost& host = world.AddHost();
  Counters counters;
  TimeoutDisk disk(host, host.GetDisk(), counters);
  std::vector<bool> outcomes;
  const auto write_file = [&](TimeDelta latency, TimeDelta duration) {
    host.GetDisk().SetLatency(latency);
    disk.WriteFile("a", 0, {1}, [&](const Status& status) { outcomes.push_back(status.IsOk()); });
    world.RunFor(duration);
  };
  write_file(TimeoutDisk::kTimeout - 1s, TimeoutDisk::kTimeout);
  write_file(TimeoutDisk::kTimeout + 2s, TimeoutDisk::kTimeout + 1s);
  EXPECT_THAT(outcomes, testing::ElementsAre(true, false));
  write_file(1ms, 2s);
  write_file(1ms, 1min);
  EXPECT_THAT(outcomes, testing::ElementsAre(true, false, false, true));
  EXPECT_EQ(counters.GetCounter("recording_disk_write_errors"), 1);
}

using HungDiskTest = RecordingFaultTest;

TEST_F(HungDiskTest, DecommissionEndsWithTheCopiesOfTheOtherReplicas) {
  StopAndCheckRecording();
  cluster.GetDisk(replicas[0]).SetLatency(24h);
  cluster.MarkDecommissioning(replicas[0]);
  ASSERT_TRUE(cluster.CallService<std::monostate>(replicas[0], &RecordingService::EvacuateSegments));
  EXPECT_GT(cluster.GetCounter("recording_disk_write_errors"), 0);
  cluster.KillNode(replicas[0]);
  cluster.ExpectThreeCopies(reader, id);
}

TEST(FullDiskDecommissionTest, EndsAlthoughEachPassOutlastsTheMemoryOfFailures) {
  RecordingCluster cluster(5);
  cluster.GetDisk(2).SetFull(true);
  for (int index = 0; index < 60; ++index)
    cluster.StopRecording(0, cluster.StartRecording(0, "call-" + std::to_string(index)));
  cluster.GetWorld().RunFor(1s);
  cluster.GetDisk(1).SetLatency(500ms);
  cluster.MarkDecommissioning(1);
  EXPECT_TRUE(cluster.CallService<std::monostate>(1, &RecordingService::EvacuateSegments));
}

}  // namespace
}  // namespace ronde
