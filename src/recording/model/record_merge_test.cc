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
