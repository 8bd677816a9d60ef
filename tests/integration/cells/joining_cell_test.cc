// A cell that has not joined yet refuses no call, and blocks no other cell.

#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

// At first, each cell is a cluster of its own.
class JoiningCellTest : public CellTest {
 protected:
  JoiningCellTest() : CellTest(1, /*has_cell_settings=*/false) {}

  void RestartMonitors(int cell_index) {
    cluster_.AddCellSettings(cell_index);
    for (const int index : cluster_.GetLayout().GetCell(cell_index).control_host_indexes) {
      ASSERT_TRUE(cluster_.RestartControlHost(index));
      world_.RunFor(1s);
    }
  }
  void RestartNodes(int begin_index, int end_index) {
    for (int index = begin_index; index < end_index; ++index) {
      ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
      world_.RunFor(2s);
    }
  }
  void AddFirstCell() {
    RestartMonitors(0);
    RestartNodes(0, 5);
    WaitForState("active", {0});
  }
  size_t CountCells() { return RequestFrom(0, "GET", "/v1/cells").at("cells").as_array().size(); }
};

TEST_F(JoiningCellTest, FirstNodeWithTheCellSettingServesAllCalls) {
  for (int index = 0; index < 10; ++index) Join("first", 1 + index % 4, fmt::format("early-{}", index));
  RestartMonitors(0);
  RestartNodes(0, 1);
  for (int index = 0; index < 10; ++index) {
    const std::string path = fmt::format("/v1/calls/early-{}", index);
    EXPECT_EQ(RequestFrom(0, "GET", path).at("participant_count"), 1);
    RequestFrom(0, "POST", path + "/participants/first/remove");
    EXPECT_TRUE(Join("first", 0, fmt::format("new-{}", index)).IsInCall());
    CreateCall(0, fmt::format("created-{}", index));
  }
}

TEST_F(JoiningCellTest, CellWithoutNodesBlocksNoRegionalId) {
  AddFirstCell();
  for (int index = 5; index < 10; ++index) cluster_.DrainNode(index);
  world_.RunFor(20s);
  RestartMonitors(1);
  EXPECT_EQ(CountCells(), 1);
  CreateCall(0, "region-eu.standup");
  RestartNodes(5, 10);
  WaitForState("active", {1});
}

TEST_F(JoiningCellTest, RetiresAFurtherCellThatNeverBecomesActive) {
  AddFirstCell();
  // Its nodes lack the setting.
  RestartMonitors(1);
  ASSERT_EQ(CountCells(), 2);
  CreateCall(0, "region-eu.standup", 503);
  EXPECT_EQ(RequestFrom(0, "POST", "/v1/cells/eu-1/retire-lost").at("state"), "retired");
  world_.RunFor(1s);
  CreateCall(0, "region-eu.standup");
}

TEST_F(JoiningCellTest, KeepsAFirstCellThatIsJoining) {
  RestartMonitors(0);
  RestartNodes(0, 1);
  RequestFrom(0, "POST", "/v1/cells/eu-0/retire-lost", "", 409);
}

}  // namespace
}  // namespace ronde::tools
