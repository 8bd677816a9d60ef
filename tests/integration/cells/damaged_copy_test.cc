// Copies that a restore brings back, or that the partner cannot decode. See docs/develop/cell-takeover.md.

#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A copy whose head has a type that no release has.
struct UndecodableCopy {
  CellId cell{};
  uint32_t term = 0;
  uint32_t head = 1;

  RONDE_SERIALIZE(cell, term, head)
};

// The backup of the cell 0 has the copy of a call of the cell 1.
class DamagedCopyTest : public CellTakeoverTest, public testing::WithParamInterface<const char*> {
 protected:
  DamagedCopyTest() {
    for (int index = 0; index == 0 || home_ != 1; ++index) StartCall(fmt::format("{}-{}", GetParam(), index));
    JoinCall("first", 5);
    RequestJson("POST", "/v1/recordings", fmt::format(R"({{"call_id": "{}"}})", call_id_));
    Post("participants/rex/remove");
    backup_ = cluster_.GetMetadataService(0).TakeSnapshot();
  }
  void LoseHome() {
    cluster_.KillCell(1);
    WaitForTakeover(1);
  }
  size_t CountRecordings() {
    return RequestJson("GET", "/v1/recordings?call_id=" + call_id_).at("recordings").as_array().size();
  }

  simulation::SimulatedMetadataService::Snapshot backup_;
};
INSTANTIATE_TEST_SUITE_P(CallIds, DamagedCopyTest, testing::Values("call", "region-eu.call"));

TEST_P(DamagedCopyTest, BackupFromBeforeTheTakeoverKeepsTheSettings) {
  LoseHome();
  RestoreBackup(backup_);
  EXPECT_EQ(GetCall().at("removed_identities"), boost::json::array{"rex"});
  EXPECT_THAT(ListHomes(call_id_), testing::Contains(0));
}

TEST_P(DamagedCopyTest, KeepsThemWithoutARequestAfterTheLostCellHasReturned) {
  LoseHome();
  cluster_.RestartCell(1);
  ASSERT_TRUE(WaitForProtection());
  const size_t recording_count = CountRecordings();
  RestoreBackup(backup_);
  world_.RunFor(70s);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(0));
  EXPECT_EQ(GetCall().at("removed_identities"), boost::json::array{"rex"});
  EXPECT_LE(CountRecordings(), recording_count);
  EXPECT_TRUE(WaitForProtection());
}

TEST_P(DamagedCopyTest, InheritsNoCallThatHasMovedBack) {
  LoseHome();
  cluster_.RestartCell(1);
  ASSERT_TRUE(WaitForProtection());
  cluster_.KillCell(0);
  WaitForTakeover(0);
  Post("participants/first/remove");
  cluster_.RestartCell(0);
  ASSERT_TRUE(WaitForProtection());
  RestoreBackup(backup_);
  EXPECT_EQ(RequestFrom(0, "GET", "/v1/calls/" + call_id_).at("removed_identities").as_array().size(), 2);
  world_.RunFor(70s);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(1));
}

TEST_P(DamagedCopyTest, InheritsNothingWithoutALoss) {
  RestoreBackup(backup_);
  world_.RunFor(70s);
  EXPECT_THAT(ListHomes(call_id_), ElementsAre(1));
}

TEST_P(DamagedCopyTest, UndecodableCopyOfAnEarlierTermBlocksNoTakeover) {
  const std::string key = GetCallKey(kCallCopyPrefix, "obsolete");
  const CellId cell_id =
      DecodeCallCopy(cluster_.GetMetadataService(0).ReadRange({GetCallKey(kCallCopyPrefix, call_id_)}))->cell;
  const std::string value = RecordFormat<UndecodableCopy, 1>::Encode({cell_id});
  ASSERT_FALSE(CallCopyFormat::Decode(value, key));
  ASSERT_TRUE(cluster_.GetMetadataService(0).ApplyTransaction({.writes = {{key, value}}}));
  LoseHome();
  world_.RunFor(70s);
  EXPECT_THAT(cluster_.GetMetadataService(0).ReadRange({key}), IsEmpty());
}

}  // namespace
}  // namespace ronde::tools
