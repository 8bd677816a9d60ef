#include "recording/model/messages.h"
#include "recording/service/recording_fault_test_support.h"
#include "recording/store/ledger_files.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StorageFaultTest : public RecordingFaultTest {
 protected:
  // Counts the nodes whose files have an index entry for the segment.
  int CountStoredCopies(uint32_t segment_index) {
    int copy_count = 0;
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      const Bytes entries = cluster.ReadLedgerFiles(index)[id + ".0.1.index"];
      copy_count += entries.size() > segment_index * 64 && entries[segment_index * 64] == 1 ? 1 : 0;
    }
    return copy_count;
  }
  RecordingHealth GetListedHealth() {
    return cluster.CallService<RecordingPage>(reader, &RecordingService::ListRecordings, RecordingQuery())
        ->recordings.at(0)
        .health;
  }
  uint32_t CountDegradedRecordings() {
    uint32_t count = 0;
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
      count += cluster.IsRunning(index) ? cluster.GetService(index).ListDegradedRecordings().count : 0;
    return count;
  }
  void EraseRecordKey() {
    ASSERT_TRUE(world.GetMetadataService().ApplyTransaction({.writes = {{GetRecordKey(id)}}}));
  }
};

// Fails the first sync of an index file, as Linux does: the next one succeeds, and the data stays readable.
class OneFailedSyncDisk : public simulation::SimulatedDisk {
 public:
  using SimulatedDisk::SimulatedDisk;
  void SyncFile(std::string name, StatusCallback callback) override {
    const bool should_fail = name.ends_with(".index") && !std::exchange(has_failed_, true);
    SimulatedDisk::SyncFile(
        name, [=](const Status& status) { callback(should_fail ? Error{ErrorCode::kInternal} : status); });
  }

 private:
  bool has_failed_ = false;
};

class FailedSyncTest : public testing::Test {
 protected:
  template <typename T>
  T RunTask(Task<T> task) {
    std::optional<T> result;
    tasks.AddTask(std::move(task), [&](T value) { result = std::move(value); });
    world.RunUntil([&] { return result.has_value(); }, 1s);
    return result.value();
  }

  simulation::SimulatedWorld world;
  simulation::SimulatedHost& host = world.AddHost();
  simulation::RandomSource random{1};
  OneFailedSyncDisk disk{host, random};
  LedgerFiles files{disk};
  TaskSet tasks{host};
  const LedgerId ledger_id{CreateRecordingId("call", {}, 1), Epoch{1}};
  const Segment segment = EncodeSegment(std::array{CreateTestFrame(Epoch{1}, 1, {}, true)}, CaptureTime(1s));
};

TEST_F(FailedSyncTest, CopyIsNotDurableUntilItIsWrittenAgain) {
  EXPECT_FALSE(RunTask(files.WriteSegment(ledger_id, segment)));
  EXPECT_THAT(*RunTask(files.ListSegments(ledger_id, 0, 1)), IsEmpty());
  EXPECT_TRUE(RunTask(files.WriteSegment(ledger_id, segment)));
  EXPECT_EQ(RunTask(files.ListSegments(ledger_id, 0, 1))->size(), 1);
}

TEST_F(FailedSyncTest, WriteFailsWhenAnotherSyncGetsItsError) {
  Task<Status> first_write = files.WriteSegment(ledger_id, segment);
  Segment next_segment = segment;
  next_segment.info.index = 1;
  EXPECT_FALSE(RunTask(files.WriteSegment(ledger_id, next_segment)));
}

TEST_F(StorageFaultTest, ListedTailStaysReadableWithoutThirdWritableNode) {
  cluster.GetDisk(reader).SetFull(true);
  cluster.GetDisk(spare).SetFull(true);
  cluster.KillNode(writer);
  cluster.KillNode(replicas[0]);
  world.RunFor(5s);
  // The unsaved frames wait for a third disk.
  EXPECT_EQ(cluster.StopRecording(reader, id), RecordingState::kStopping);
  ExpectSegmentsKept(saved_segments, GetTimeline());
  cluster.ExpectValidTimeline(reader, GetTimeline());
  world.RunFor(90s);
  EXPECT_EQ(StopAndCheckRecording().summary.health, RecordingHealth::kDegraded);
}

TEST_F(StorageFaultTest, ListingReportsGapOfOpenLedger) {
  world.GetMetadataService().SetAvailable(false);
  cluster.GetNode(writer).host.Pause();
  world.RunFor(4s);
  cluster.GetNode(writer).host.Resume();
  world.RunFor(4s);
  world.GetMetadataService().SetAvailable(true);
  world.RunFor(5s);
  ASSERT_THAT(GetGapReasons(GetTimeline()), ElementsAre(GapReason::kNotSaved));
  EXPECT_EQ(GetListedHealth(), RecordingHealth::kIncomplete);
}

class FullMetadataStoreWriterTest : public StorageFaultTest {
 protected:
  // Returns the number of segments that are saved in the 24 s from the start of a disk fault of 4 s.
  uint64_t RunDiskFault() {
    const uint64_t initial_count = cluster.GetCounter("recording_segments_saved");
    world.GetMetadataService().SetFull(true);
    cluster.GetDisk(replicas[0]).SetFull(true);
    world.RunFor(4s);
    cluster.GetDisk(replicas[0]).SetFull(false);
    world.RunFor(20s);
    return cluster.GetCounter("recording_segments_saved") - initial_count;
  }
  void ExpectSegmentsSurviveWriterCrash() {
    saved_segments = GetTimeline().segments;
    cluster.KillNode(writer);
    world.GetMetadataService().SetFull(false);
    world.RunFor(10s);
    StopAndCheckRecording();
  }
};

TEST_F(FullMetadataStoreWriterTest, ContinuesWithOldWriteSetAfterRefusal) {
  EXPECT_EQ(RunDiskFault(), 12);
  ExpectSegmentsSurviveWriterCrash();
}

TEST_F(FullMetadataStoreWriterTest, AdoptsWriteSetThatWasAppliedDespiteRefusal) {
  world.GetMetadataService().ApplyNextRefusedWrite(GetRecordKey(id));
  EXPECT_EQ(RunDiskFault(), 12);
  EXPECT_EQ(cluster.GetCounter("recording_write_set_changes"), 1);
  ExpectSegmentsSurviveWriterCrash();
}

TEST_F(StorageFaultTest, TailThatOnlyTwoNodesStoredIsNotListed) {
  for (const size_t index : {replicas[0], writer, reader, spare}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(1100ms);
  ASSERT_EQ(CountStoredCopies(2), 2);
  for (const size_t index : {replicas[0], writer, reader, spare}) cluster.KillNode(index);
  world.RunFor(5s);
  EXPECT_EQ(cluster.GetTimeline(replicas[1], id).segments.size(), 2);
}

TEST_F(StorageFaultTest, RestartedReplicaKnowsWhetherItsTailWasListed) {
  const simulation::SimulatedDisk::Snapshot confirmed_disk = cluster.GetDisk(replicas[0]).TakeSnapshot();
  for (const size_t index : {replicas[1], replicas[2], writer, spare}) cluster.KillNode(index);
  RestartWithDisk(replicas[0], confirmed_disk);
  world.RunFor(5s);
  ExpectSegmentsKept(saved_segments, GetTimeline());
}

TEST_F(StorageFaultTest, TailThatOnlyOneRestartedReplicaHasIsNotListed) {
  cluster.CrashNode(replicas[1]);
  cluster.CrashNode(replicas[2]);
  world.RunFor(1200ms);
  ASSERT_EQ(CountStoredCopies(2), 1);
  for (const size_t index : {writer, spare}) cluster.KillNode(index);
  cluster.RestartNode(replicas[0]);
  for (const size_t index : {replicas[1], replicas[2]}) cluster.RevokeNode(index);
  world.RunFor(40s);
  EXPECT_EQ(GetTimeline().segments.size(), 2);
}

TEST_F(StorageFaultTest, SweepClosesLedgerOfWriterThatFailedBeforeItsFirstSegment) {
  const RecordingId other_id = cluster.StartRecording(reader, "other");
  cluster.StartEncoder(spare, other_id);
  world.RunFor(100ms);
  cluster.RestartNode(spare);
  cluster.EditRecord(other_id, [](RecordingRecord& record) {
    record.SetStopTime(record.start_time, StopReason::kParticipantsLost);
  });
  world.RunFor(80s);
  const auto page =
      cluster.CallService<RecordingPage>(reader, &RecordingService::ListRecordings, RecordingQuery{"other"});
  EXPECT_EQ(page->recordings.at(0).state, RecordingState::kStopped);
}

TEST_F(StorageFaultTest, SlowDisksDelaySegmentsAndHideNone) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetLatency(550ms);
  for (int round = 0; round < 10; ++round) {
    const auto timeline = cluster.CallService<RecordingTimeline>(reader, &RecordingService::GetRecording, id);
    if (timeline) ExpectSegmentsKept(saved_segments, *timeline);
    world.RunFor(3s);
  }
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetLatency(1ms);
  world.RunFor(20s);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(StorageFaultTest, FullDisksCostMetadataStoreFewWrites) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetFull(true);
  world.RunFor(10s);
  const Revision revision = world.GetMetadataService().ApplyTransaction({})->revision;
  world.RunFor(60s);
  EXPECT_LE(world.GetMetadataService().ApplyTransaction({})->revision - revision, 3);
}

TEST_F(StorageFaultTest, RefusesNewRecordingWhileFewerThanThreeDisksAcceptWrites) {
  for (const size_t index : {replicas[0], writer, reader, spare}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(2s);
  const auto start = [&](const CallId& call_id) { return cluster.TryStartRecording(reader, call_id); };
  EXPECT_EQ(start("other").GetError().code, ErrorCode::kResourceExhausted);
  cluster.GetDisk(spare).SetFull(false);
  world.RunFor(2s);
  EXPECT_TRUE(start("other"));
}

TEST_F(StorageFaultTest, StopsWithoutReplicaThatNeverReturns) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.KillNode(index);
  for (const size_t index : {replicas[0], replicas[1], writer, reader, spare}) cluster.RestartNode(index);
  world.RunFor(50s);
  const RecordingTimeline timeline = StopAndCheckRecording();
  EXPECT_FALSE(timeline.gaps.at(0).is_pending);
  ExpectRepairWithin(10s);

  for (const size_t index : {replicas[0], replicas[1], writer, reader, spare})
    cluster.GetNode(index).membership->SetDrainState(NodeId(replicas[0]), DrainState::kDecommissioning);
  EXPECT_TRUE(cluster.CallService<std::monostate>(replicas[0], &RecordingService::EvacuateSegments));
}

TEST_F(StorageFaultTest, ReplicaThatReturnsLateExtendsClosedLedger) {
  std::vector<simulation::SimulatedDisk::Snapshot> old_disks;
  old_disks.reserve(replicas.size());
  for (const size_t replica : replicas) old_disks.push_back(cluster.GetDisk(replica).TakeSnapshot());
  world.RunFor(6s);
  saved_segments = GetTimeline().segments;
  cluster.KillNode(writer);
  cluster.KillNode(replicas[2]);
  for (const int position : {0, 1}) RestartWithDisk(replicas[position], old_disks[position]);
  world.RunFor(60s);
  EXPECT_EQ(cluster.StopRecording(reader, id), RecordingState::kStopped);
  EXPECT_THAT(GetGapReasons(GetTimeline()), ElementsAre(GapReason::kRecovering));
  EXPECT_EQ(
      cluster.CallService<Bytes>(reader, &RecordingService::ReadSegment, id, saved_segments.back().index)
          .GetError()
          .code,
      ErrorCode::kUnavailable);
  cluster.RestartNode(replicas[2]);
  ExpectRepairWithin(10s);
  EXPECT_THAT(GetGapReasons(StopAndCheckRecording()), ElementsAre(GapReason::kWriterFailed));
}

TEST_F(StorageFaultTest, KeepsExactlyThreeCopiesAfterEachNodeWasDown) {
  const auto restart_each_node = [&] {
    for (const size_t index : {replicas[0], replicas[1], replicas[2], spare}) {
      cluster.KillNode(index);
      world.RunFor(20s);
      cluster.RestartNode(index);
      world.RunFor(5s);
    }
    world.RunFor(10s);
    for (const TimelineSegment& segment : saved_segments)
      EXPECT_EQ(CountStoredCopies(segment.index), 3) << segment.index;
    cluster.ExpectThreeCopies(reader, id);
  };
  restart_each_node();
  saved_segments = StopAndCheckRecording().segments;
  restart_each_node();
}

TEST_F(StorageFaultTest, RepairDoesNotCountOnCopiesThatWereTrimmedMeanwhile) {
  StopAndCheckRecording();
  for (const size_t index : {writer, reader, spare}) cluster.GetDisk(index).SetLatency(200ms);
  cluster.KillNode(replicas[0]);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.GetCounter("recording_copies_repaired") > 0; }, 10s));
  cluster.EditRecord(id, [](RecordingRecord& record) { ++record.trim_count; });
  ExpectRepairWithin(20s);
  EXPECT_EQ(cluster.GetCounter("recording_repair_failures"), 1);
}

TEST_F(StorageFaultTest, CountsEachDegradedRecordingOnceAndListsItsHealth) {
  StopAndCheckRecording();
  EXPECT_EQ(GetListedHealth(), RecordingHealth::kOk);
  for (const size_t index : {writer, reader, spare, replicas[0]}) cluster.GetDisk(index).SetFull(true);
  cluster.KillNode(replicas[0]);
  for (const TimeDelta delay : {500ms, 10'000ms}) {
    world.RunFor(delay);
    EXPECT_EQ(CountDegradedRecordings(), 1);
    EXPECT_EQ(GetListedHealth(), RecordingHealth::kDegraded);
  }
  cluster.GetDisk(replicas[0]).Wipe();
  cluster.RestartNode(replicas[0]);
  world.RunFor(10s);
  EXPECT_EQ(CountDegradedRecordings(), 1);
  EXPECT_EQ(GetListedHealth(), RecordingHealth::kDegraded);
  cluster.GetDisk(spare).SetFull(false);
  world.RunFor(120s);
  EXPECT_EQ(CountDegradedRecordings(), 0);
  EXPECT_EQ(GetListedHealth(), RecordingHealth::kOk);
}

TEST_F(StorageFaultTest, ListsRecordingWithLostSegmentAsDamaged) {
  StopAndCheckRecording();
  for (const size_t replica : replicas) cluster.GetDisk(replica).CorruptByte(id + ".0.1.segments", 100);
  world.RunFor(20s);
  EXPECT_EQ(GetListedHealth(), RecordingHealth::kDamaged);
  EXPECT_THAT(GetGapReasons(GetTimeline()), ElementsAre(GapReason::kNoReadableCopy));
}

TEST_F(StorageFaultTest, RestoresMissingRecordFromDisks) {
  const RecordingTimeline expected_timeline = StopAndCheckRecording();
  world.RunFor(1s);
  EraseRecordKey();
  cluster.RestartNode(replicas[0]);
  world.RunFor(5s);
  ExpectSegmentsKept(expected_timeline.segments, GetTimeline());
  EXPECT_EQ(GetTimeline().summary.stop_time, expected_timeline.summary.stop_time);
}

TEST_F(StorageFaultTest, RestoresRecordOfFilesWithoutCopyOfIt) {
  saved_segments = StopAndCheckRecording().segments;
  world.RunFor(1s);
  EraseRecordKey();
  for (const size_t replica : replicas) RestartWithDisk(replica, cluster.ReadLedgerFiles(replica));
  world.RunFor(20s);
  EXPECT_EQ(StopAndCheckRecording().summary.stop_reason, StopReason::kCatalogRestored);
  cluster.ExpectThreeCopies(reader, id);
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  world.RunFor(1s);
  EXPECT_EQ(CountStoredCopies(0), 0);
}

TEST_F(StorageFaultTest, ReplicaThatMissedDeletionDoesNotRestoreRecording) {
  StopAndCheckRecording();
  world.RunFor(1s);
  cluster.CrashNode(replicas[0]);
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  world.RunFor(1s);
  EraseRecordKey();
  cluster.GetNode(reader).messenger->Send(NodeId(replicas[1]), CheckRecordingMessage{id});
  world.RunFor(1s);
  cluster.RestartNode(replicas[0]);
  world.RunFor(5s);
  EXPECT_EQ(CountStoredCopies(0), 0);
}

TEST_F(StorageFaultTest, OldDiskDoesNotRestoreRecordingWhoseTombstoneIsGone) {
  StopAndCheckRecording();
  const simulation::SimulatedDisk::Snapshot old_disk = cluster.GetDisk(replicas[0]).TakeSnapshot();
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    cluster.GetNode(index).host.StepWallClock(8 * 24h);
  world.RunFor(30s);
  ASSERT_THAT(world.GetMetadataService().ReadRange({GetRecordKey(id)}), IsEmpty());
  RestartWithDisk(replicas[0], old_disk);
  // The node's own check finds the tombstone, before `RecordCopyRepair` sends it.
  world.RunFor(4s);
  EXPECT_THAT(cluster.ReadLedgerFiles(replicas[0]), IsEmpty());
  world.RunFor(6s);
  EXPECT_THAT(world.GetMetadataService().ReadRange({GetRecordKey(id)}), IsEmpty());
  EXPECT_THAT(cluster.ReadLedgerFiles(replicas[0]), IsEmpty());
}

TEST_F(StorageFaultTest, MarksStallOfWriterThatIsShorterThanHalfASecond) {
  cluster.GetNode(writer).host.Pause();
  world.RunFor(200ms);
  cluster.GetNode(writer).host.Resume();
  world.RunFor(3s);
  EXPECT_EQ(StopAndCheckRecording().gaps.size(), 1);
}

TEST_F(StorageFaultTest, StopReadsMetadataStoreThreeTimesHoweverLongTheWriterTakes) {
  for (const size_t replica : replicas) cluster.GetDisk(replica).SetLatency(400ms);
  cluster.EditRecord(id, [&](RecordingRecord& record) {
    record.SetStopTime(cluster.GetNode(reader).host.GetWallTime(), StopReason::kRequested);
  });
  const uint64_t read_count = world.GetMetadataService().GetLoad().read_count;
  EXPECT_EQ(cluster.CallService<RecordingSummary>(reader, &RecordingService::WaitForStop, id)->state,
            RecordingState::kStopped);
  EXPECT_EQ(world.GetMetadataService().GetLoad().read_count - read_count, 3);
}

// Stopped recordings of one segment each.
std::vector<RecordingId> CreateRecordings(RecordingCluster& cluster, int count) {
  std::vector<RecordingId> ids;
  for (int index = 0; index < count; ++index) {
    ids.push_back(cluster.StartRecording(0, std::to_string(index)));
    cluster.StartEncoder(0, ids.back());
    cluster.GetWorld().RunFor(50ms);
    cluster.StopEncoders(0);
    cluster.StopRecording(0, ids.back());
  }
  return ids;
}

TEST(RepairLoadTest, RestartReadsRecordsInBatches) {
  RecordingCluster cluster(3);
  CreateRecordings(cluster, 300);
  const uint64_t transaction_count = cluster.GetWorld().GetMetadataService().GetTransactionCount();
  cluster.RestartNode(1);
  cluster.GetWorld().RunFor(8s);
  EXPECT_LT(cluster.GetWorld().GetMetadataService().GetTransactionCount() - transaction_count, 30);
}

TEST(RepairLoadTest, StoppedRecordingsWithTwoCopiesWaitForTheFailoverOfAZone) {
  RecordingCluster cluster(9);
  const std::vector<RecordingId> ids = CreateRecordings(cluster, 400);
  for (const size_t index : {1, 4, 7}) cluster.KillNode(index);
  cluster.GetWorld().RunFor(4s);
  EXPECT_EQ(cluster.GetCounter("recording_copies_repaired"), 0);
  cluster.KillNode(2);
  cluster.GetWorld().RunFor(6s);
  const uint64_t urgent_count = cluster.GetCounter("recording_copies_repaired");
  EXPECT_THAT(urgent_count, testing::AllOf(testing::Gt(200), testing::Lt(400)));
}

TEST(RepairLoadTest, TwoFailuresDuringAZoneOutageLoseNoSegment) {
  RecordingCluster cluster(9);
  const std::vector<RecordingId> ids = CreateRecordings(cluster, 400);
  for (const size_t index : {1, 4, 7}) cluster.KillNode(index);
  cluster.GetWorld().RunFor(100s);
  for (const size_t index : {2, 3}) cluster.KillNode(index);
  cluster.GetWorld().RunFor(20s);
  for (const RecordingId& id : ids)
    EXPECT_GT(cluster.VerifyRecording(0, id).intact_copy_counts.at(0), 0) << id;
}

TEST(ScrubTest, ReadsFasterThanSegmentsArriveAtThePeak) {
  RecordingCluster cluster(3);
  for (int index = 0; index < 25; ++index)
    cluster.StartEncoder(0, cluster.StartRecording(0, std::to_string(index)));
  cluster.GetWorld().RunFor(60s);
  EXPECT_GT(cluster.GetCounter("recording_copies_scrubbed"), cluster.GetCounter("recording_copies_stored"));
}

}  // namespace
}  // namespace ronde
