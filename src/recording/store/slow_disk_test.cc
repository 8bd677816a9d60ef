#include "recording/service/recording_fault_test_support.h"

namespace ronde {
namespace {

// An append takes four operations of a simulated disk, and a copy takes five.
class SlowDiskTest : public RecordingFaultTest {
 protected:
  void SetSpareLatency(TimeDelta latency) {
    for (const size_t index : {writer, reader, spare}) cluster.GetDisk(index).SetLatency(latency);
  }

  uint64_t CountSavedSegments(TimeDelta duration) {
    const uint64_t previous_count = cluster.GetCounter("recording_segments_saved");
    world.RunFor(duration);
    return cluster.GetCounter("recording_segments_saved") - previous_count;
  }
};

TEST_F(SlowDiskTest, WriterAndRepairReplaceAReplicaWithASlowSpare) {
  SetSpareLatency(450ms);
  cluster.KillNode(replicas[0]);
  EXPECT_GE(CountSavedSegments(60s), 29);
  EXPECT_EQ(cluster.GetCounter("recording_repair_failures"), 0);
  SetSpareLatency(1ms);
  EXPECT_THAT(StopAndCheckRecording().gaps, testing::IsEmpty());
  EXPECT_GE(cluster.GetCounter("recording_copies_repaired"), 2);
}

TEST_F(SlowDiskTest, WriterSavesAlthoughEachSpareMissesTheFirstTimeout) {
  SetSpareLatency(600ms);
  cluster.KillNode(replicas[0]);
  EXPECT_GE(CountSavedSegments(60s), 18);
}

TEST_F(SlowDiskTest, SlowRepairPausesWhileTheWriterIsBehind) {
  world.RunFor(60s);
  cluster.EditRecord(id, [](RecordingRecord& record) { record.save_fault = SaveFault::kStorageUnavailable; });
  SetSpareLatency(300ms);
  cluster.KillNode(replicas[0]);
  world.RunFor(40s);
  EXPECT_THAT(cluster.GetCounter("recording_copies_repaired"),
              testing::AllOf(testing::Gt(0), testing::Lt(16)));
  cluster.EditRecord(id, [](RecordingRecord& record) { record.save_fault.reset(); });
  world.RunFor(30s);
  EXPECT_GE(cluster.GetCounter("recording_copies_repaired"), 32);
}

TEST_F(SlowDiskTest, StoppedRecordingIsRepaired) {
  StopAndCheckRecording();
  SetSpareLatency(900ms);
  cluster.KillNode(replicas[0]);
  ExpectRepairWithin(30s);
  EXPECT_EQ(cluster.GetCounter("recording_repair_failures"), 0);
}

TEST_F(SlowDiskTest, RecoveryCopiesTheLastSegmentToASlowSpare) {
  SetSpareLatency(900ms);
  cluster.KillNode(replicas[0]);
  cluster.KillNode(writer);
  cluster.BeginStop(reader, id);
  world.RunFor(30s);
  EXPECT_EQ(cluster.GetCounter("recording_repair_failures"), 0);
  EXPECT_EQ(GetTimeline().summary.state, RecordingState::kStopped);
  cluster.ExpectThreeCopies(reader, id);
}

TEST_F(SlowDiskTest, ReplicaThatGraduallyBecomesTooSlowIsReplaced) {
  for (const TimeDelta latency : {300ms, 500ms, 800ms}) {
    cluster.GetDisk(replicas[0]).SetLatency(latency);
    world.RunFor(6s);
  }
  world.RunFor(30s);
  EXPECT_EQ(cluster.GetCounter("recording_write_set_changes"), 1);
  EXPECT_EQ(CountSavedSegments(20s), 10);
}

}  // namespace
}  // namespace ronde
