#include "recording/model/messages.h"
#include "recording/service/recording_fault_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(RecordingFaultTest, ContinuesAfterGapWhenWriterCrashes) {
  cluster.KillNode(writer);
  cluster.StartEncoder(spare, id);
  world.RunFor(5s);
  const RecordingTimeline timeline = StopAndCheckRecording();
  EXPECT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kWriterFailed));
  EXPECT_EQ(timeline.segments.at(2).index, kMaxLedgerSegments);
  ExpectRepairWithin(10s);
}

TEST_F(RecordingFaultTest, MarksGapAtEndWhenWriterHasNoSuccessor) {
  cluster.KillNode(writer);
  const RecordingTimeline timeline = StopAndCheckRecording();
  ASSERT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kWriterFailed));
  EXPECT_EQ(timeline.gaps[0].end_time.time_since_epoch(), timeline.summary.stop_time->time_since_epoch());
}

TEST_F(RecordingFaultTest, KeepsTimestampsIncreasingWhenSuccessorClockIsBehind) {
  cluster.KillNode(writer);
  cluster.GetNode(spare).host.StepWallClock(-1h);
  cluster.StartEncoder(spare, id);
  world.RunFor(3s);
  EXPECT_GT(StopAndCheckRecording().segments.back().time_offset, 59min);
}

TEST_F(RecordingFaultTest, StoresRejectAppendsFromStaleWriterThatKeepsItsLease) {
  cluster.RevokeNode(writer);
  cluster.StartEncoder(spare, id);
  world.RunFor(5s);
  EXPECT_GT(cluster.GetCounter("recording_stale_appends"), 0);
  EXPECT_EQ(cluster.GetNode(writer).counters.GetCounter("recording_segments_saved"), 2);
  EXPECT_EQ(cluster.GetService(writer).GetWriterCount(), 0);
  StopAndCheckRecording();
}

TEST_F(RecordingFaultTest, FenceRejectsAppendThatIsStillBeingWritten) {
  cluster.GetDisk(replicas[0]).SetLatency(300ms);
  world.RunFor(1200ms);  // The third segment is on two disks.
  for (const size_t replica : {replicas[1], replicas[2]}) {
    world.GetNetwork().SetPartitioned(cluster.GetNode(reader).host, cluster.GetNode(replica).host, true);
  }
  cluster.RevokeNode(writer);
  world.RunFor(1ms);
  GetTimeline();  // Its fence reaches only the slow replica.
  world.RunFor(2s);
  EXPECT_EQ(cluster.GetNode(replicas[0]).counters.GetCounter("recording_stale_appends"), 1);
  EXPECT_EQ(cluster.GetNode(writer).counters.GetCounter("recording_segments_saved"), 2);
}

TEST_F(RecordingFaultTest, StoreThatReportsNoTailToRecoveryNeverAcknowledgesIt) {
  std::optional<Result<Segment>> response;
  cluster.GetNode(reader).messenger->Call(
      NodeId(replicas[0]), ReadSegmentRequest{.ledger_id = {id, Epoch{1}}, .index = 2, .should_fence = true},
      1s, [&](Result<Segment> segment) { response = std::move(segment); });
  world.RunFor(3s);
  EXPECT_EQ(response.value().GetError().code, ErrorCode::kNotFound);
  EXPECT_EQ(cluster.GetCounter("recording_segments_saved"), 2);
}

TEST_F(RecordingFaultTest, RefusesWriterWithLowerEpoch) {
  cluster.StartEncoder(spare, id, Epoch{0});
  world.RunFor(3s);
  EXPECT_EQ(cluster.GetService(spare).GetWriterCount(), 0);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, SavesNothingWithoutLeaseAndCatchesUpAfterwards) {
  cluster.GetNode(writer).membership->SetLease(false);
  world.RunFor(5s);
  EXPECT_EQ(GetTimeline().segments.size(), 2);
  cluster.GetNode(writer).membership->SetLease(true);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, HidesSegmentUntilThirdAcknowledgement) {
  cluster.GetDisk(replicas[2]).SetLatency(400ms);
  world.RunFor(1500ms);
  EXPECT_EQ(cluster.GetCounter("recording_copies_stored"), 8);
  EXPECT_EQ(GetTimeline().segments.size(), 2);
  world.RunFor(1300ms);
  EXPECT_EQ(cluster.GetCounter("recording_segments_saved"), 3);
  EXPECT_EQ(GetTimeline().segments.size(), 2);
  world.RunFor(800ms);  // The confirmation's write and sync.
  EXPECT_EQ(GetTimeline().segments.size(), 3);
}

TEST_F(RecordingFaultTest, SavesNothingWhileOnlyTwoDisksAcceptWrites) {
  for (const size_t index : {replicas[2], writer, reader, spare}) cluster.GetDisk(index).SetFull(true);
  world.RunFor(10s);
  EXPECT_EQ(GetTimeline().segments.size(), 2);
  cluster.GetDisk(spare).SetFull(false);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, SavesNothingWhileOutcomeOfReplacementIsUnknown) {
  simulation::SimulatedMetadataService& metadata = world.GetMetadataService();
  const auto get_revision = [&] { return metadata.ApplyTransaction({})->revision; };
  cluster.GetDisk(replicas[0]).SetFull(true);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.GetCounter("recording_append_failures") > 0; }, 2s));
  // The replacement reads the record, and its write is then applied without a response.
  ASSERT_TRUE(world.RunUntil(
      [&, count = metadata.GetTransactionCount()] { return metadata.GetTransactionCount() > count; }, 1s));
  metadata.SetResponsesLost(true);
  cluster.GetDisk(replicas[0]).SetFull(false);
  const Revision previous_revision = get_revision();
  world.RunFor(20s);
  ASSERT_GT(get_revision(), previous_revision);
  EXPECT_EQ(cluster.GetCounter("recording_segments_saved"), 2);
  metadata.SetResponsesLost(false);
  world.RunFor(5s);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
  cluster.ExpectThreeCopies(reader, id);
}

TEST_F(RecordingFaultTest, RestartedStoreRejectsAppendToItsEarlierIncarnation) {
  const NodeIdentity replica = cluster.GetNode(replicas[0]).record.identity;
  cluster.RestartNode(replicas[0]);
  world.RunFor(100ms);
  const std::array frames = {CreateTestFrame(Epoch{1}, 1, CaptureTime(), true)};
  Status status = kOk;
  cluster.GetNode(writer).messenger->Call(
      replica.id, AppendSegmentRequest{{id, Epoch{1}}, {replica}, EncodeSegment(frames, CaptureTime(1s))}, 1s,
      [&](Status response) { status = std::move(response); });
  world.RunFor(1100ms);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.GetError().message, testing::HasSubstr("incarnation"));
}

TEST_F(RecordingFaultTest, ReplacesTwoFailedReplicasWithoutGap) {
  cluster.KillNode(replicas[0]);
  cluster.KillNode(replicas[1]);
  ExpectRepairWithin(10s);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, ReplacesPausedReplicaThatIsNotRevoked) {
  cluster.GetNode(replicas[0]).host.Pause();
  world.RunFor(6s);
  const RecordingTimeline timeline = StopAndCheckRecording();
  EXPECT_THAT(timeline.gaps, IsEmpty());
  EXPECT_THAT(timeline.segments.back().replicas, testing::Not(testing::Contains(NodeId(replicas[0]))));
}

TEST_F(RecordingFaultTest, ReplacesReplicaWithFullDiskWithoutGap) {
  cluster.GetDisk(replicas[0]).SetFull(true);
  world.RunFor(4s);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
  cluster.ExpectThreeCopies(reader, id);
}

TEST_F(RecordingFaultTest, MarksGapWhenAllDisksAreFull) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.GetDisk(index).SetFull(true);
  world.RunFor(4s);
  EXPECT_EQ(cluster.StopRecording(reader, id), RecordingState::kStopping);
  EXPECT_EQ(GetTimeline().summary.health, RecordingHealth::kNotSaving);
  EXPECT_THAT(GetGapReasons(GetTimeline()), ElementsAre(GapReason::kNotSaved));
  world.RunFor(90s);
  const RecordingTimeline timeline = StopAndCheckRecording();
  EXPECT_EQ(timeline.segments.size(), 2);
  EXPECT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kNotSaved));
}

TEST_F(RecordingFaultTest, KeepsSavingDuringMetadataOutage) {
  world.GetMetadataService().SetAvailable(false);
  world.RunFor(30s);
  EXPECT_EQ(cluster.GetCounter("recording_segments_saved"), 17);
  world.GetMetadataService().SetAvailable(true);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, RecoversWithoutWaitingForPausedReplicas) {
  cluster.GetNode(replicas[0]).host.Pause();
  cluster.GetNode(replicas[1]).host.Pause();
  cluster.KillNode(writer);
  EXPECT_THAT(GetGapReasons(StopAndCheckRecording()), ElementsAre(GapReason::kWriterFailed));
}

TEST_F(RecordingFaultTest, OldAndEmptyDisksDoNotEndLedgerEarly) {
  const simulation::SimulatedDisk::Snapshot old_disk = cluster.GetDisk(replicas[0]).TakeSnapshot();
  world.RunFor(4s);
  saved_segments = GetTimeline().segments;
  cluster.KillNode(writer);
  cluster.KillNode(replicas[2]);
  RestartWithDisk(replicas[0], old_disk);
  RestartWithDisk(replicas[1], {});
  cluster.StartEncoder(spare, id);
  world.RunFor(20s);
  const RecordingTimeline incomplete_timeline = GetTimeline();
  EXPECT_THAT(GetGapReasons(incomplete_timeline), ElementsAre(GapReason::kRecovering));
  EXPECT_GT(incomplete_timeline.segments.back().index, kMaxLedgerSegments);

  cluster.RestartNode(replicas[2]);
  ExpectRepairWithin(10s);
  EXPECT_THAT(GetGapReasons(StopAndCheckRecording()), ElementsAre(GapReason::kWriterFailed));
}

TEST_F(RecordingFaultTest, KeepsSavedSegmentsWhenAllNodesLosePower) {
  ASSERT_TRUE(world.RunUntil([&] { return cluster.GetCounter("recording_segments_saved") == 3; }, 2s));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.CrashNode(index);
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.RestartNode(index);
  world.RunFor(1ms);
  StopAndCheckRecording();
  cluster.ExpectThreeCopies(reader, id);
}

TEST_F(RecordingFaultTest, RepairsStoppedRecordingAfterEachLoss) {
  StopAndCheckRecording();
  for (const size_t replica : replicas) {
    cluster.KillNode(replica);
    ExpectRepairWithin(10s);
  }
  StopAndCheckRecording();
}

TEST_F(RecordingFaultTest, RepairsCopyOnReplicaThatJoinedDuringLastSegment) {
  cluster.GetDisk(replicas[0]).SetFull(true);
  const std::vector<NodeId> last_replicas = StopAndCheckRecording().segments.back().replicas;
  world.RunFor(10s);
  for (const NodeId node_id : last_replicas) {
    if (std::ranges::count(replicas, ToInteger(node_id)) == 0) RestartWithDisk(ToInteger(node_id), {});
  }
  world.RunFor(1ms);
  ExpectRepairWithin(10s);
}

TEST_F(RecordingFaultTest, RefillsEmptyDisk) {
  StopAndCheckRecording();
  RestartWithDisk(replicas[0], {});
  ExpectRepairWithin(10s);
}

TEST_F(RecordingFaultTest, VerifyReportsCorruptCopiesAndStartsRepair) {
  StopAndCheckRecording();
  for (const size_t replica : {replicas[0], replicas[1]}) {
    cluster.GetDisk(replica).CorruptByte(id + ".0.1.segments", 100);
  }
  const VerificationReport report = cluster.VerifyRecording(reader, id);
  EXPECT_EQ(report.corrupt_copy_count, 2);
  EXPECT_EQ(report.intact_copy_counts.at(0), 1);
  ExpectRepairWithin(2s);
}

TEST_F(RecordingFaultTest, ScrubRepairsCorruptionThatNobodyReads) {
  StopAndCheckRecording();
  cluster.GetDisk(replicas[0]).CorruptFiles();
  cluster.GetDisk(replicas[1]).CorruptFiles();
  ExpectRepairWithin(8s);
}

TEST_F(RecordingFaultTest, ReportsUnreachableSegmentsUntilReplicaReturns) {
  StopAndCheckRecording();
  for (const size_t replica : replicas) cluster.KillNode(replica);
  world.RunFor(10s);
  EXPECT_EQ(
      cluster.CallService<RecordingTimeline>(reader, &RecordingService::GetRecording, id).GetError().code,
      ErrorCode::kUnavailable);
  const auto reachable_part =
      cluster.CallService<RecordingTimeline>(reader, &RecordingService::GetReachablePart, id);
  EXPECT_THAT(GetGapReasons(*reachable_part), ElementsAre(GapReason::kUnreachable));
  EXPECT_EQ(reachable_part->summary.health, RecordingHealth::kUnreachable);
  cluster.RestartNode(replicas[1]);
  ExpectRepairWithin(10s);
  EXPECT_THAT(StopAndCheckRecording().gaps, IsEmpty());
}

TEST_F(RecordingFaultTest, DeletionReachesReplicaThatWasDown) {
  StopAndCheckRecording();
  cluster.KillNode(replicas[0]);
  world.RunFor(10s);
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  world.RunFor(1s);
  cluster.RestartNode(replicas[0]);
  world.RunFor(5s);
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    EXPECT_THAT(cluster.ReadLedgerFiles(index), IsEmpty()) << "node index=" << index;
  }
}

TEST_F(RecordingFaultTest, KeepsTombstoneUntilEveryFormerReplicaHasDeletedItsFiles) {
  const auto count_records = [&] {
    return world.GetMetadataService().ReadRange({.key = "recordings/", .is_prefix = true}).size();
  };
  StopAndCheckRecording();
  cluster.KillNode(replicas[0]);
  world.RunFor(10s);
  ASSERT_TRUE(cluster.CallService<std::monostate>(reader, &RecordingService::DeleteRecording, id));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    cluster.GetNode(index).host.StepWallClock(8 * 24h);
  }
  world.RunFor(60s);
  EXPECT_EQ(count_records(), 1);
  cluster.RestartNode(replicas[0]);
  ASSERT_TRUE(world.RunUntil([&] { return count_records() == 0; }, 60s));
  EXPECT_THAT(cluster.ReadLedgerFiles(replicas[0]), IsEmpty());
}

}  // namespace
}  // namespace ronde
