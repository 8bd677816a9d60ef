#include "cluster/membership/known_node.h"
#include "cluster/membership/restore_time.h"
#include "recording/service/recording_test_support.h"
#include "recording/store/ledger_files.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

using testing::IsEmpty;

class RestoreTest : public testing::Test {
 protected:
  size_t FindRunningNode() {
    size_t index = 0;
    while (!cluster.IsRunning(index)) ++index;
    return index;
  }
  template <typename T>
  Result<T> CallService(auto method, const auto&... arguments) {
    return cluster.CallService<T>(FindRunningNode(), method, arguments...);
  }
  Result<RecordingTimeline> GetTimeline(const RecordingId& id) {
    return CallService<RecordingTimeline>(&RecordingService::GetRecording, id);
  }
  // What the call's controller reads before it records.
  Result<ActiveRecord> ReadActiveRecord() {
    const Task<Result<ActiveRecord>> read = cluster.GetService(FindRunningNode()).ReadActiveRecord("call");
    world.RunFor(3s);
    return read.operator co_await().await_resume();
  }
  void RecordVideo(const RecordingId& id) {
    cluster.StartEncoder(FindRunningNode(), id);
    world.RunFor(5s);
    cluster.StopEncoders(FindRunningNode());
    world.RunFor(1s);
  }
  RecordingTimeline CreateStoppedRecording() {
    const RecordingId id = cluster.StartRecording(FindRunningNode());
    RecordVideo(id);
    cluster.StopRecording(FindRunningNode(), id);
    world.RunFor(1s);
    return *GetTimeline(id);
  }
  void DeleteRecording(const RecordingId& id) {
    cluster.StopRecording(FindRunningNode(), id);
    ASSERT_TRUE(CallService<std::monostate>(&RecordingService::DeleteRecording, id));
    world.RunFor(1s);
  }
  // The nodes with any file.
  std::vector<size_t> ListUsedNodes() {
    std::vector<size_t> nodes;
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      if (!cluster.GetDisk(index).TakeSnapshot().empty()) nodes.push_back(index);
    }
    return nodes;
  }
  // Evacuates `nodes` concurrently, and wipes each disk as soon as that is allowed.
  void DecommissionNodes(const std::vector<size_t>& nodes) {
    std::set<size_t> evacuated_nodes;
    for (const size_t index : nodes) {
      cluster.MarkDecommissioning(index);
      cluster.GetService(index).EvacuateSegments([&, index](const Status& status) {
        if (status) evacuated_nodes.insert(index);
      });
    }
    for (size_t count = 0; count < nodes.size(); ++count) {
      ASSERT_TRUE(world.RunUntil([&] { return !evacuated_nodes.empty(); }, 60s));
      const size_t index = evacuated_nodes.extract(evacuated_nodes.begin()).value();
      cluster.KillNode(index);
      cluster.GetDisk(index).Wipe();
    }
  }
  void ExpectRecordingKept(const RecordingTimeline& expected) {
    const Result<RecordingTimeline> timeline = GetTimeline(expected.summary.id);
    ASSERT_TRUE(timeline) << timeline.GetError().message;
    ASSERT_THAT(expected.segments, testing::Not(IsEmpty()));
    ExpectSegmentsKept(expected.segments, *timeline);
    cluster.ExpectThreeCopies(FindRunningNode(), expected.summary.id);
  }
  void ExpectDeleted(const RecordingId& id) {
    const Result<RecordingTimeline> timeline = GetTimeline(id);
    ASSERT_FALSE(timeline);
    EXPECT_EQ(timeline.GetError().code, ErrorCode::kNotFound);
  }

  RecordingCluster cluster{7};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  std::vector<MetadataEntry> backup = cluster.SaveBackup();
};

TEST_F(RestoreTest, LateNodesKeepRecordingThatIsOlderThanAnExpiredTombstone) {
  const RecordingTimeline kept = CreateStoppedRecording();
  const std::vector<size_t> replicas = ListUsedNodes();
  for (const size_t index : replicas) cluster.KillNode(index);
  const RecordingId deleted_id = CreateStoppedRecording().summary.id;
  DeleteRecording(deleted_id);
  cluster.StepWallClocks(8 * 24h);
  cluster.RestoreBackup(backup);
  world.RunFor(30s);
  ASSERT_EQ(cluster.GetCounter("recording_tombstones_removed"), 1);
  for (const size_t index : replicas) cluster.RestartNode(index);
  world.RunFor(10s);
  ExpectRecordingKept(kept);
  ExpectDeleted(deleted_id);
}

class RestoredListingTest : public RestoreTest {
 protected:
  RecordingPage ListRecordings() {
    return *CallService<RecordingPage>(&RecordingService::ListRecordings, RecordingQuery());
  }
  RecordingPage WaitForCompleteListing() {
    RecordingPage page = ListRecordings();
    for (int attempt_count = 0; !page.is_complete && attempt_count < 600; ++attempt_count) {
      world.RunFor(100ms);
      page = ListRecordings();
    }
    EXPECT_TRUE(page.is_complete);
    return page;
  }
};

TEST_F(RestoredListingTest, IsIncompleteUntilLaterStartsAndDeletionsAreMerged) {
  const RecordingId deleted_id = CreateStoppedRecording().summary.id;
  backup = cluster.SaveBackup();
  DeleteRecording(deleted_id);
  const RecordingId kept_id = CreateStoppedRecording().summary.id;
  cluster.RestoreBackup(backup);
  EXPECT_THAT(WaitForCompleteListing().recordings,
              testing::ElementsAre(testing::Field(&RecordingSummary::id, kept_id)));
}

TEST_F(RestoredListingTest, IsIncompleteUntilLateNodesHaveMergedTheirDisks) {
  CreateStoppedRecording();
  const std::vector<size_t> replicas = ListUsedNodes();
  for (const size_t index : replicas) {
    const MetadataWrite write = MakeKnownNodeWrite({cluster.GetNode(index).record});
    backup.push_back({write.key, *write.value});
    cluster.KillNode(index);
  }
  cluster.RestoreBackup(backup);
  world.RunFor(60s);
  EXPECT_FALSE(ListRecordings().is_complete);
  cluster.RestartNode(replicas.front());
  EXPECT_THAT(WaitForCompleteListing().recordings, testing::SizeIs(1));
}

TEST_F(RestoredListingTest, IsCompleteOnNodeThatRestartsLongAfterTheRestore) {
  CreateStoppedRecording();
  backup.push_back({GetRestoreTimeKey(1), RestoreFormat::Encode({cluster.GetNode(0).host.GetWallTime()})});
  cluster.RestoreBackup(backup);
  world.RunFor(10min);
  cluster.RestartNode(0);
  EXPECT_TRUE(ListRecordings().is_complete);
}

// Release 0.2.0 stores no restore time.
TEST_F(RestoredListingTest, IsCompleteOnNodeThatIsUpgradedLongAfterTheRestore) {
  CreateStoppedRecording();
  cluster.RestoreBackup(backup);
  world.RunFor(10min);
  ASSERT_THAT(world.GetMetadataService().ReadRange({GetRestoreTimeKey(1)}), IsEmpty());
  cluster.RestartNode(0);
  ExpectKnownIssue("FIX-121", ListRecordings().is_complete);
}

TEST_F(RestoreTest, ContinuesRecordingThatWaitedAtTheBackupInNewLedger) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  const RecordingTimeline expected = *GetTimeline(id);
  cluster.RestoreBackup(backup);
  cluster.StartEncoder(0, id);
  world.RunFor(100ms);
  ASSERT_TRUE(ReadActiveRecord()->recording);
  world.RunFor(5s);
  cluster.StopRecording(0, id);
  ExpectRecordingKept(expected);
  EXPECT_GE(GetTimeline(id)->segments.back().index, kMaxLedgerSegments);
}

TEST_F(RestoreTest, ReturnsNewestRecordingBeforeMostOlderOnes) {
  std::vector<RecordingId> older_ids(3000);
  for (size_t index = 0; index < older_ids.size(); ++index)
    older_ids[index] = cluster.StartRecording(0, "daily-" + std::to_string(index));
  world.RunFor(1s);
  const RecordingId newest_id = cluster.StartRecording(0, "weekly");
  world.RunFor(1s);
  cluster.RestoreBackup(backup);
  const auto is_in_catalog = [&](const RecordingId& id) {
    return !world.GetMetadataService().ReadRange({GetRecordKey(id)}).empty();
  };
  ASSERT_TRUE(world.RunUntil([&] { return is_in_catalog(newest_id); }, 60s));
  EXPECT_LT(std::ranges::count_if(older_ids, is_in_catalog), std::ssize(older_ids) / 2);
}

TEST_F(RestoreTest, ReturnsDeletionOfOldestRecordingBeforeMostNewerOnes) {
  const RecordingId deleted_id = CreateStoppedRecording().summary.id;
  backup = cluster.SaveBackup();
  DeleteRecording(deleted_id);
  constexpr int kNewerCount = 3000;
  for (int index = 0; index < kNewerCount; ++index)
    cluster.StartRecording(0, "daily-" + std::to_string(index));
  world.RunFor(1s);
  cluster.RestoreBackup(backup);
  const auto is_deleted = [&] {
    return DecodeEntry(world.GetMetadataService().ReadRange({GetRecordKey(deleted_id)}).at(0))
        ->record.deletion_time.has_value();
  };
  ASSERT_TRUE(world.RunUntil(is_deleted, 60s));
  EXPECT_LT(world.GetMetadataService().ReadRange({"recordings/daily-", true}).size(), kNewerCount / 2);
}

TEST_F(RestoreTest, ReservesLedgerOfWhichOnlyFilesRemain) {
  const RecordingId id = cluster.StartRecording(0);
  // As release 0.2.0 stored a recording without segments.
  cluster.EditRecord(id, [](RecordingRecord& record) { record.storage_nodes.clear(); });
  backup = cluster.SaveBackup();
  RecordVideo(id);
  const RecordingTimeline expected = *GetTimeline(id);
  for (const size_t index : ListUsedNodes())
    cluster.GetDisk(index).RestoreSnapshot(cluster.ReadLedgerFiles(index));
  cluster.RestoreBackup(backup);
  cluster.StartEncoder(0, id);
  world.RunFor(20s);
  ASSERT_TRUE(ReadActiveRecord()->recording);
  world.RunFor(5s);
  cluster.StopRecording(0, id);
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, KeepsDeletionOfRecordingWithoutSegments) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  DeleteRecording(id);
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  EXPECT_FALSE(ReadActiveRecord()->recording);
  ExpectDeleted(id);
}

TEST_F(RestoreTest, KeepsStartOfRecordingWithoutSegmentsWhenTwoDisksAreLost) {
  const RecordingId id = cluster.StartRecording(0);
  world.RunFor(1s);
  const std::vector<size_t> holders = ListUsedNodes();
  ASSERT_EQ(holders.size(), 3);
  for (const size_t index : {holders[0], holders[1]}) cluster.KillNode(index);
  cluster.RestoreBackup(backup);
  world.RunFor(20s);
  EXPECT_EQ(ReadActiveRecord()->recording.value().id, id);
}

TEST_F(RestoreTest, DoesNotTrustOneStaleCopy) {
  const RecordingId id = cluster.StartRecording(0);
  RecordVideo(id);
  backup = cluster.SaveBackup();
  const size_t stale_node = ListUsedNodes().front();
  cluster.KillNode(stale_node);
  cluster.StopRecording(FindRunningNode(), id);
  world.RunFor(1s);
  std::vector<size_t> late_nodes = ListUsedNodes();
  std::erase(late_nodes, stale_node);
  for (const size_t index : late_nodes) cluster.KillNode(index);
  cluster.RestoreBackup(backup);
  cluster.RestartNode(stale_node);
  world.RunFor(100ms);
  EXPECT_FALSE(ReadActiveRecord());
  for (const size_t index : late_nodes) cluster.RestartNode(index);
  world.RunFor(100ms);
  EXPECT_FALSE(ReadActiveRecord()->recording);
}

TEST_F(RestoreTest, RepairFromOneStaleReplicaDoesNotConfirmItsRecord) {
  const RecordingId id = cluster.StartRecording(0);
  RecordVideo(id);
  const size_t stale_node = ListUsedNodes().back();
  cluster.KillNode(stale_node);
  world.RunFor(60s);
  backup = cluster.SaveBackup();
  cluster.StopRecording(FindRunningNode(), id);
  world.RunFor(1s);
  std::vector<size_t> late_nodes = ListUsedNodes();
  std::erase(late_nodes, stale_node);
  for (const size_t index : late_nodes) cluster.KillNode(index);
  cluster.RestoreBackup(backup);
  cluster.RestartNode(stale_node);
  world.RunFor(90s);
  ASSERT_GT(cluster.GetCounter("recording_copies_repaired"), 0);
  EXPECT_FALSE(ReadActiveRecord());
  for (const size_t index : late_nodes) cluster.RestartNode(index);
  world.RunFor(5s);
  EXPECT_FALSE(ReadActiveRecord()->recording);
}

TEST_F(RestoreTest, ReportsAndThenStopsRecordingWhoseNodesAllStayAway) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  cluster.StopRecording(0, id);
  const RecordingTimeline expected = *GetTimeline(id);
  world.RunFor(1s);
  const std::vector<size_t> replicas = ListUsedNodes();
  for (const size_t index : replicas) cluster.KillNode(index);
  cluster.RestoreBackup(backup);
  for (int attempt = 0; attempt < 2; ++attempt) {
    world.RunFor(30s);
    EXPECT_FALSE(ReadActiveRecord());
  }
  EXPECT_EQ(GetTimeline(id)->summary.health, RecordingHealth::kNotSaving);
  world.RunFor(10min);
  EXPECT_FALSE(ReadActiveRecord()->recording);
  for (const size_t index : replicas) cluster.RestartNode(index);
  world.RunFor(10s);
  ExpectRecordingKept(expected);
  EXPECT_EQ(GetTimeline(id)->summary.stop_time, expected.summary.stop_time);
}

TEST_F(RestoreTest, DecommissionCopiesRecordingThatTheBackupLacks) {
  const RecordingTimeline expected = CreateStoppedRecording();
  cluster.RestoreBackup(backup);
  DecommissionNodes(ListUsedNodes());
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, DecommissionCopiesLedgerThatTheBackupLacks) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  cluster.StopRecording(0, id);
  const RecordingTimeline expected = *GetTimeline(id);
  cluster.RestoreBackup(backup);
  DecommissionNodes(ListUsedNodes());
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, KeepsDeletionWhoseReplicasWereDecommissioned) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  backup = cluster.SaveBackup();
  DeleteRecording(id);
  DecommissionNodes(ListUsedNodes());
  cluster.RestoreBackup(backup);
  world.RunFor(10s);
  ExpectDeleted(id);
}

TEST_F(RestoreTest, KeepsStartWhoseHoldersWereDecommissioned) {
  const RecordingId id = cluster.StartRecording(0);
  world.RunFor(1s);
  DecommissionNodes(ListUsedNodes());
  cluster.RestoreBackup(backup);
  world.RunFor(30s);
  const Result<ActiveRecord> active = ReadActiveRecord();
  ASSERT_TRUE(active) << active.GetError().message;
  EXPECT_EQ(active->recording.value().id, id);
}

TEST_F(RestoreTest, DecommissionOfUnreadableDiskCopiesFromOtherReplicas) {
  const RecordingTimeline expected = CreateStoppedRecording();
  const size_t index = ListUsedNodes().front();
  cluster.GetDisk(index).SetUnreadable(true);
  cluster.RestartNode(index);
  DecommissionNodes({index});
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, DecommissionFailsIfDiskWasNotListedSinceTheRestore) {
  CreateStoppedRecording();
  const size_t index = ListUsedNodes().front();
  cluster.GetDisk(index).SetUnreadable(true);
  cluster.RestoreBackup(backup);
  cluster.MarkDecommissioning(index);
  const Status status = cluster.CallService<std::monostate>(index, &RecordingService::EvacuateSegments);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.GetError().message, testing::HasSubstr("cannot be listed"));
}

TEST_F(RestoreTest, ContinuesWithinSecondsWithoutOneNode) {
  const RecordingId id = cluster.StartRecording(0);
  RecordVideo(id);
  cluster.KillNode(ListUsedNodes().back());
  backup = cluster.SaveBackup();
  cluster.RestoreBackup(backup);
  world.RunFor(3s);
  EXPECT_TRUE(ReadActiveRecord());
}

TEST_F(RestoreTest, KeepsCancellationOfPendingStop) {
  const RecordingId id = cluster.StartRecording(0);
  const auto set_pending_stop = [&](std::optional<PendingStop> pending_stop) {
    const auto update = cluster.GetService(0).UpdateRecord(id, [=](RecordingRecord& record) {
      record.pending_stop = pending_stop;
      return RecordingCatalog::Change::kWrite;
    });
    world.RunFor(1s);
  };
  set_pending_stop(PendingStop());
  backup = cluster.SaveBackup();
  set_pending_stop(std::nullopt);
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  EXPECT_FALSE(ReadActiveRecord()->recording.value().record.pending_stop);
}

TEST_F(RestoreTest, DiskImageOfAnyAgeDoesNotReturnDeletedRecording) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  const size_t index = ListUsedNodes().front();
  const simulation::SimulatedDisk::Snapshot image = cluster.GetDisk(index).TakeSnapshot();
  DeleteRecording(id);
  cluster.StepWallClocks(1000 * 24h);
  world.RunFor(30s);
  cluster.KillNode(index);
  cluster.GetDisk(index).RestoreSnapshot(image);
  cluster.RestartNode(index);
  world.RunFor(10s);
  ExpectDeleted(id);
  EXPECT_EQ(cluster.GetDisk(index).TakeSnapshot(), image);
}

TEST_F(RestoreTest, UpdateSeesLedgersThatTheBackupLacks) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  cluster.RestoreBackup(backup);
  std::set<size_t> ledger_counts;
  const auto update = cluster.GetService(0).UpdateRecord(id, [&](RecordingRecord& record) {
    ledger_counts.insert(record.ledgers.size());
    return RecordingCatalog::Change::kNone;
  });
  world.RunFor(1s);
  EXPECT_FALSE(ledger_counts.contains(0));
}

TEST_F(RestoreTest, SavedLedgerReplacesMarkerWithItsNumber) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  const RecordingTimeline expected = *GetTimeline(id);
  cluster.RestoreBackup(backup);
  const WallTime now = cluster.GetNode(0).host.GetWallTime();
  cluster.EditRecord(id, [&](RecordingRecord& record) { record.MarkMissingEncoder(now, now); });
  world.RunFor(10s);
  cluster.StopRecording(0, id);
  ExpectRecordingKept(expected);
  EXPECT_THAT(GetGapReasons(*GetTimeline(id)), testing::ElementsAre(GapReason::kNoEncoder));
}

TEST_F(RestoreTest, RequestsAreUnavailableUntilLostRecordingHasReturned) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  cluster.RestoreBackup(backup);
  const auto expect_no_final_error = [](const auto& result) {
    EXPECT_TRUE(result || result.GetError().code == ErrorCode::kUnavailable);
  };
  expect_no_final_error(GetTimeline(id));
  expect_no_final_error(CallService<RecordingSummary>(&RecordingService::StopRecording, id));
  expect_no_final_error(CallService<std::monostate>(&RecordingService::DeleteRecording, id));
  world.RunFor(20s);
  EXPECT_TRUE(CallService<std::monostate>(&RecordingService::DeleteRecording, id));
  ExpectDeleted(CreateRecordingId("unknown", {}, 1));
}

TEST_F(RestoreTest, StopByCallStopsRecordingThatTheBackupLacks) {
  const RecordingId earlier_id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  cluster.StopRecording(0, earlier_id);
  RecordVideo(cluster.StartRecording(0));
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  cluster.GetService(0).StopCallRecording({"call"}, [](const Status& status) { EXPECT_TRUE(status); });
  world.RunFor(20s);
  EXPECT_FALSE(ReadActiveRecord()->recording);
}

TEST_F(RestoreTest, StopByCallIsUnavailableWhileAllHoldersAreAbsent) {
  RecordVideo(cluster.StartRecording(0));
  for (const size_t index : ListUsedNodes()) {
    const MetadataWrite write = MakeKnownNodeWrite({cluster.GetNode(index).record});
    backup.push_back({write.key, *write.value});
    cluster.KillNode(index);
  }
  cluster.RestoreBackup(backup);
  world.RunFor(60s);
  Status status = kOk;
  cluster.GetService(FindRunningNode()).StopCallRecording({"call"}, [&](const Status& result) {
    status = result;
  });
  world.RunFor(5s);
  EXPECT_FALSE(status);
  cluster.StartRecording(FindRunningNode(), "other");
}

TEST_F(RestoreTest, RepeatedStartReturnsRecordingThatTheBackupLacks) {
  const RecordingId id = cluster.StartRecording(0);
  RecordVideo(id);
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  EXPECT_EQ(cluster.StartRecording(0), id);
}

TEST_F(RestoreTest, ControllerReadsRecordingThatTheBackupLacks) {
  RecordVideo(cluster.StartRecording(0));
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  EXPECT_TRUE(ReadActiveRecord()->recording);
}

TEST_F(RestoreTest, FirstReadSeesDeletionOfRecordingThatHadStoppedAtTheBackup) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  backup = cluster.SaveBackup();
  DeleteRecording(id);
  cluster.RestoreBackup(backup);
  EXPECT_FALSE(CallService<std::monostate>(&RecordingService::CheckExistence, id));
}

TEST_F(RestoreTest, RequestsByCallWaitForAbsentHoldersThatTheBackupLacks) {
  const RecordingId id = cluster.StartRecording(0);
  RecordVideo(id);
  for (const size_t index : ListUsedNodes()) cluster.KillNode(index);
  cluster.RestoreBackup(backup);
  world.RunFor(1s);
  ExpectKnownIssue("OP-52", !ReadActiveRecord());
}

TEST_F(RestoreTest, SegmentsThatMovedAfterTheBackupAreNotReportedAsLost) {
  const RecordingTimeline expected = CreateStoppedRecording();
  backup = cluster.SaveBackup();
  const std::vector<size_t> replicas = ListUsedNodes();
  DecommissionNodes(replicas);
  for (const size_t index : replicas) cluster.RestartNode(index);
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  if (const Result<RecordingTimeline> timeline = GetTimeline(expected.summary.id))
    ExpectSegmentsKept(expected.segments, *timeline);
  world.RunFor(10s);
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, FinishedLedgerReplacesRecoveryOfItsStateInTheBackup) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  cluster.EditRecord(id, [](RecordingRecord& record) {
    record.ledgers.at(0).state = LedgerState::kRecovered;
    record.ledgers.at(0).end_time.reset();
  });
  cluster.RestoreBackup(cluster.SaveBackup());
  world.RunFor(10s);
  EXPECT_THAT(GetGapReasons(*GetTimeline(id)), testing::Not(testing::Contains(GapReason::kWriterFailed)));
}

TEST_F(RestoreTest, FirstTimelineHasLedgersThatTheBackupLacks) {
  const RecordingId id = cluster.StartRecording(0);
  backup = cluster.SaveBackup();
  RecordVideo(id);
  const RecordingTimeline expected = *GetTimeline(id);
  cluster.RestoreBackup(backup);
  world.RunFor(100ms);
  ExpectRecordingKept(expected);
}

TEST_F(RestoreTest, WaitForMeetingDoesNotBecomeGap) {
  for (const auto member : {&RecordingRecord::video_start_time, &RecordingRecord::meeting_time}) {
    const RecordingId id = cluster.StartRecording(0);
    backup = cluster.SaveBackup();
    world.RunFor(15s);
    const auto update = cluster.GetService(0).UpdateRecord(id, [&](RecordingRecord& record) {
      record.*member = cluster.GetNode(0).host.GetWallTime();
      return RecordingCatalog::Change::kWrite;
    });
    RecordVideo(id);
    cluster.StopRecording(0, id);
    world.RunFor(1s);
    const std::vector<GapReason> expected_reasons = GetGapReasons(*GetTimeline(id));
    cluster.RestoreBackup(backup);
    world.RunFor(10s);
    EXPECT_EQ(GetGapReasons(*GetTimeline(id)), expected_reasons);
  }
}

TEST_F(RestoreTest, KeepsWaitingRecordingOfRelease020) {
  const WallTime now = cluster.GetNode(0).host.GetWallTime();
  const RecordingId id = CreateRecordingId("call", now, 1);
  ASSERT_TRUE(world.GetMetadataService().ApplyTransaction(
      {.writes = {{GetRecordKey(id), EncodeRecord({.start_time = now, .armed_time = now})},
                  {std::string(kActivePrefix) + "call", id}}}));
  world.RunFor(12s);
  cluster.RestoreBackup(backup);
  world.RunFor(5s);
  EXPECT_TRUE(ReadActiveRecord()->recording);
}

// The parameter says whether each node restarts with an empty disk.
class RecordCopyRepairTest : public RestoreTest, public testing::WithParamInterface<bool> {
 protected:
  void WipeHoldersInSequence() {
    world.RunFor(1s);
    for (const size_t index : ListUsedNodes()) {
      cluster.KillNode(index);
      cluster.GetDisk(index).Wipe();
      if (GetParam()) cluster.RestartNode(index);
      world.RunFor(10s);
      EXPECT_GE(ListUsedNodes().size(), kReplicaCount);
    }
    cluster.RestoreBackup(backup);
    world.RunFor(30s);
  }
};
INSTANTIATE_TEST_SUITE_P(Restarts, RecordCopyRepairTest, testing::Bool());

TEST_P(RecordCopyRepairTest, KeepsWaitingRecording) {
  cluster.StartRecording(0);
  WipeHoldersInSequence();
  EXPECT_TRUE(ReadActiveRecord()->recording);
}

TEST_P(RecordCopyRepairTest, KeepsDeletion) {
  const RecordingId id = CreateStoppedRecording().summary.id;
  backup = cluster.SaveBackup();
  DeleteRecording(id);
  WipeHoldersInSequence();
  ExpectDeleted(id);
}

// The parameter says whether release 0.2.0 removed the tombstone.
class DiskImageTest : public RestoreTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Releases, DiskImageTest, testing::Bool());

TEST_P(DiskImageTest, ImagesOfAllReplicasDoNotReturnDeletedRecording) {
  const RecordingTimeline kept = CreateStoppedRecording();
  const RecordingId id = CreateStoppedRecording().summary.id;
  std::map<size_t, simulation::SimulatedDisk::Snapshot> images;
  for (const size_t index : ListUsedNodes()) images[index] = cluster.GetDisk(index).TakeSnapshot();
  const WallTime deletion_time = cluster.GetNode(0).host.GetWallTime();
  DeleteRecording(id);
  if (GetParam()) {
    ASSERT_TRUE(world.GetMetadataService().ApplyTransaction(
        {.writes = {{"recording-purge-time", std::to_string(deletion_time.time_since_epoch().count())},
                    {GetRecordKey(id), std::nullopt}}}));
  }
  cluster.StepWallClocks(8 * 24h);
  world.RunFor(30s);
  for (const auto& [index, image] : images) {
    cluster.KillNode(index);
    cluster.GetDisk(index).RestoreSnapshot(image);
    cluster.RestartNode(index);
  }
  world.RunFor(10s);
  ExpectDeleted(id);
  ExpectRecordingKept(kept);
}

TEST(UploadRestoreTest, KeepsEveryLedgerOfRecordingWhoseReplicasWereDropped) {
  RecordingCluster cluster(
      6, 1, {}, UploadConfig{.key_prefix = "prefix/", .should_drop_replicas = true, .drop_delay = 0s});
  const RecordingId id = cluster.StartRecording(0);
  for (const size_t writer : {1, 2}) {
    cluster.StopEncoders(1);
    cluster.StartEncoder(writer, id);
    cluster.GetWorld().RunFor(5s);
  }
  const std::vector<MetadataEntry> backup = cluster.SaveBackup();
  cluster.StopRecording(0, id);
  cluster.GetWorld().RunFor(20s);
  const RecordingTimeline expected = cluster.GetTimeline(0, id);
  cluster.RestoreBackup(backup);
  cluster.GetWorld().RunFor(20s);
  ExpectSegmentsKept(expected.segments, cluster.GetTimeline(0, id));
  cluster.ExpectValidTimeline(0, expected);
}

TEST(UploadRestoreTest, UploadsLedgerThatReturnsAfterReplicasWereDropped) {
  RecordingCluster cluster(3, 1, {}, UploadConfig{.should_drop_replicas = true, .drop_delay = 0s});
  simulation::SimulatedWorld& world = cluster.GetWorld();
  const RecordingId id = cluster.StartRecording(0);
  for (int ledger_count = 0; ledger_count < 2; ++ledger_count) {
    cluster.StartEncoder(0, id);
    world.RunFor(5s);
    cluster.StopEncoders(0);
    world.RunFor(1s);
  }
  const RecordingTimeline expected = cluster.GetTimeline(0, id);
  cluster.RestoreBackup(cluster.SaveBackup());
  // The record of an earlier backup is stopped, and its write starts the upload before any node has merged
  // its copy.
  cluster.EditRecord(id, [&](RecordingRecord& record) {
    record.ledgers.pop_back();
    record.SetStopTime(cluster.GetNode(0).host.GetWallTime(), StopReason::kCatalogRestored);
  });
  world.RunFor(100ms);
  const auto update = cluster.GetService(0).UpdateRecord(
      id, [](RecordingRecord&) { return RecordingCatalog::Change::kWrite; });
  world.RunFor(20s);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  ExpectSegmentsKept(expected.segments, timeline);
  cluster.ExpectValidTimeline(0, timeline);
  EXPECT_EQ(timeline.summary.uploaded_copy.value().attempt, 2);
  EXPECT_EQ(timeline.summary.uploaded_copy->segment_count, expected.segments.size());
  EXPECT_THAT(cluster.ReadLedgerFiles(0), IsEmpty());
}

TEST(FindEndIndexTest, PassesHoleThatIsLongerThanOneRead) {
  simulation::SimulatedWorld world;
  LedgerFiles files(world.AddHost().GetDisk());
  const LedgerId ledger_id{CreateRecordingId("call", {}, 1), Epoch{1}};
  Segment segment = EncodeSegment(std::array{CreateTestFrame(Epoch{1}, 1, {}, true)}, CaptureTime(1s));
  segment.info.index = 3 * LedgerFiles::kMaxListedSegments;
  const Task<Status> write = files.WriteSegment(ledger_id, segment);
  world.RunFor(1s);
  const Task<Result<uint32_t>> search = files.FindEndIndex(ledger_id, 0);
  world.RunFor(1s);
  EXPECT_EQ(*search.operator co_await().await_resume(), segment.info.index + 1);
}

}  // namespace
}  // namespace ronde
