// A join between distant regions is not refused without a fault, since it may be committed and reported.

#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

using CachedHomeTest = CellTakeoverTest;

TEST_F(CachedHomeTest, NodeForgetsAHomeThatHasReturnedFromALoss) {
  StartCall();
  const auto find_home = [&] {
    std::optional<CellId> home;
    cluster_.FindIncarnation(kAsiaNode)->GetEdge().GetContext().remote_cells->ResolveHome(
        call_id_, {}, [&](const Result<std::optional<CallHome>>& result) { home = (*result)->cell; });
    EXPECT_TRUE(world_.RunUntil([&] { return home.has_value(); }, 2s));
    return cluster_.FindIncarnation(kAsiaNode)->GetCellTable().FindCell(home.value())->name;
  };
  ASSERT_EQ(find_home(), GetCellName(home_));
  cluster_.KillCell(home_);
  WaitForTakeover(home_);
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  EXPECT_EQ(find_home(), GetCellName(partner_));
}

}  // namespace
}  // namespace ronde::tools
