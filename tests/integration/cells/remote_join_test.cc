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

class DistantJoinTest : public ApiTest {
 protected:
  static constexpr int kRemoteNode = 5;

  DistantJoinTest() : ApiTest(CreateRegionalCluster({{"eu", 1, 5}, {"us", 1, 5}}, 300ms)) {
    world_.RunFor(3s);
  }
};

TEST_F(DistantJoinTest, JoinWhoseFirstPacketsAreLostIsAdmitted) {
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "eu"})");
  Join("first", kRemoteNode);
  world_.RunFor(1s);
  simulation::SimulatedHost& controller = cluster_.GetNodeHost(FindController());
  world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(kRemoteNode), controller, true);
  ScriptedParticipant& second =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "second");
  second.Connect(kRemoteNode);
  world_.RunFor(1s);
  world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(kRemoteNode), controller, false);
  world_.RunFor(3s);
  EXPECT_TRUE(second.IsInCall());
  ASSERT_FALSE(events_.empty());
  EXPECT_EQ(events_.back().at("type"), "participant.joined");
  EXPECT_EQ(events_.back().at("identity"), "second");
}

}  // namespace
}  // namespace ronde::tools
