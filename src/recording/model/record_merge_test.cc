#include "recording/model/record_merge.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

const LedgerId kLedgerId{"call-0000000000000001", Epoch{7}, 0};

TEST(RecordMergeTest, LedgerWithoutSegmentsAddsNothing) {
  RecordingRecord record{.storage_nodes = {NodeId{1}}};
  EXPECT_FALSE(AddStoredSegments({kLedgerId, 0}, NodeId{1}, record));
  EXPECT_TRUE(record.ledgers.empty());
}

TEST(RecordMergeTest, LedgerThatWasDerivedFromFilesDoesNotCloseOpenOne) {
  RecordingRecord copy;
  ASSERT_TRUE(AddStoredSegments({kLedgerId, 2}, NodeId{1}, copy));
  RecordingRecord record{.ledgers = {{.epoch = kLedgerId.epoch, .writer = {NodeId{2}, Incarnation{3}}}}};
  EXPECT_FALSE(MergeRecord(copy, record));
  EXPECT_EQ(record.ledgers[0].state, LedgerState::kOpen);
}

TEST(RecordMergeTest, StartTimesOfACancelledJoinStayCleared) {
  const RecordingRecord cancelled{.video_start_time = WallTime(1s), .meeting_time = WallTime(1s)};
  const RecordingRecord current{
      .video_start_time = WallTime(60s), .meeting_time = WallTime(60s), .unbind_count = 1};
  RecordingRecord record = current;
  EXPECT_FALSE(MergeRecord(cancelled, record));
  record = cancelled;
  EXPECT_TRUE(MergeRecord(current, record));
  EXPECT_EQ(record.video_start_time, WallTime(60s));
}

TEST(RecordMergeTest, DropsOnlyReplicasOfUploadedSegments) {
  const Ledger ledger{.state = LedgerState::kFinished, .fragments = {{0, 3, {NodeId{1}}}}};
  RecordingRecord record{.ledgers = {ledger},
                         .upload = UploadState{.copy = UploadedCopy{.segment_count = 3}}};
  record.DropReplicas();
  RecordingRecord copy{.ledgers = {ledger, ledger}};
  EXPECT_TRUE(MergeRecord(copy, record));
  EXPECT_TRUE(MergeRecord(record, copy));
  EXPECT_FALSE(MergeRecord(copy, record));
  EXPECT_TRUE(copy.ledgers[0].fragments.at(0).nodes.empty());
  EXPECT_EQ(copy.ledgers[1].fragments, ledger.fragments);
  EXPECT_FALSE(copy.AreReplicasDropped());
}

TEST(RecordMergeTest, StoredSegmentsReplaceMarker) {
  RecordingRecord record{.ledgers = {{.state = LedgerState::kNoEncoder}}};
  AddStoredSegments({kLedgerId, 2}, NodeId{1}, record);
  EXPECT_EQ(record.CountSealedSegments(), 2);
}

TEST(RecordMergeTest, CopyNeedsEachAttemptAndBucket) {
  const RecordingRecord record{.upload = UploadState{.attempt_count = 2, .bucket_urls = {"bucket"}}};
  EXPECT_TRUE(ContainsRecord(record, record));
  EXPECT_FALSE(ContainsRecord({.upload = UploadState{.attempt_count = 2}}, record));
  EXPECT_FALSE(
      ContainsRecord({.upload = UploadState{.attempt_count = 1, .bucket_urls = {"bucket"}}}, record));
}

TEST(RecordMergeTest, DeletionWinsInEitherOrder) {
  RecordingRecord stopped{.stop_time = WallTime(1s), .ledgers = {{.state = LedgerState::kFinished}}};
  RecordingRecord deleted = stopped;
  deleted.MarkDeleted(WallTime(2s));
  EXPECT_FALSE(MergeRecord(stopped, deleted));
  EXPECT_TRUE(MergeRecord(deleted, stopped));
  EXPECT_EQ(stopped.deletion_time, WallTime(2s));
  EXPECT_TRUE(stopped.ledgers.empty());
}

}  // namespace
}  // namespace ronde
