// Links between cells that fail in part, or change.

#include "call/home/cell_protection.h"
#include "tests/integration/cells/protected_cells_test_support.h"

namespace ronde::tools {
namespace {

class CellLinksTest : public ProtectedCellsTest {};

TEST_F(CellLinksTest, TakesOverACellThatSendsAndReceivesNothing) {
  const CallId call_id = CreateCallInFirstCell();
  SetDirectoryReachable(0, false);
  for (int cell_index = 1; cell_index < kCellCount; ++cell_index)
    SetLinkConditions(cell_index, 0, {.is_blocked = true});
  ASSERT_TRUE(WaitForTakeover(0, 4s));
  for (int node_index = 0; node_index < 5; ++node_index) EXPECT_FALSE(HasLease(node_index));
  EXPECT_EQ(RequestFrom(kUsNode, "GET", "/v1/calls/" + call_id).at("cell"), "eu-1");
}

TEST_F(CellLinksTest, RenewsAgainAfterABriefCutFromThePartnerAndTheDirectory) {
  SetDirectoryReachable(0, false);
  SetLinkConditions(1, 0, {.is_blocked = true});
  world_.RunFor(1s);
  SetLinkConditions(1, 0, {});
  EXPECT_FALSE(
      world_.RunUntil([&] { return !HasLease(0) || GetProtection(0) != ProtectionState::kProtected; }, 5s));
}

TEST_F(CellLinksTest, NodeThatRestartsInAReleasedCellGetsItsLease) {
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(10s);
  cluster_.KillCell(1);
  world_.RunFor(3s);
  cluster_.KillNode(2);
  world_.RunFor(2s);
  ASSERT_TRUE(cluster_.RestartNode(2, EventDisk::kKept));
  EXPECT_TRUE(world_.RunUntil([&] { return HasLease(2); }, 3s));
}

TEST_F(CellLinksTest, CellsKeepTheirLeasesWhenAllControlHostsOfTheirRegionFail) {
  for (const int cell_index : {0, 1}) {
    for (const int index : cluster_.GetLayout().GetCell(cell_index).control_host_indexes)
      cluster_.KillControlHost(index);
  }
  EXPECT_FALSE(world_.RunUntil([&] { return !HasLease(0) || !HasLease(9); }, 8s));
}

TEST_F(CellLinksTest, CellWithoutControlHostsOutlastsItsPartner) {
  for (const int index : cluster_.GetLayout().GetCell(0).control_host_indexes)
    cluster_.KillControlHost(index);
  world_.RunFor(5s);
  cluster_.KillCell(1);
  EXPECT_FALSE(world_.RunUntil([&] { return !HasLease(0) || !HasLease(4); }, 8s));
}

TEST_F(CellLinksTest, ReadsACallRightAfterItsFirstJoinInAnotherRegion) {
  for (int index = 0; index < 5; ++index) {
    const CallId call_id = fmt::format("region-eu.call-{}", index);
    Join("first", kAsiaNode, call_id);
    EXPECT_EQ(RequestFrom(0, "GET", "/v1/calls/" + call_id).at("participant_count"), 1);
  }
}

TEST_F(CellLinksTest, ApiFollowsARouteThatBecomesMuchLonger) {
  const auto set_round_trip = [&](TimeDelta round_trip) {
    SetLinkConditions(0, 2, {.delay = round_trip / 2});
    SetLinkConditions(2, 0, {.delay = round_trip / 2});
  };
  const std::string path = "/v1/calls/" + CreateCallInFirstCell();
  set_round_trip(10ms);
  world_.RunFor(10s);
  RequestFrom(kUsNode, "GET", path);
  EXPECT_LT(GetContext(kUsNode).membership.GetRoundTrip(NodeId{0}), 40ms);
  set_round_trip(290ms);
  world_.RunFor(3s);
  EXPECT_GT(GetContext(kUsNode).membership.GetRoundTrip(NodeId{0}), 260ms);
  RequestFrom(kUsNode, "GET", path);
}

TEST_F(CellLinksTest, EdgesOfTwoRegionsThatAreCutApartUseTheHomeAsTheirRoute) {
  const CallId call_id = CreateCallInFirstCell();
  Join("speaker", kUsNode, call_id);
  Join("listener", kAsiaNode, call_id);
  const auto is_answered = [&] {
    std::optional<bool> is_ok;
    GetContext(kAsiaNode).messenger.Call(GetContext(kUsNode).membership.GetSelf().identity.id, TermProbe(),
                                         2s, [&](const Status& status) { is_ok = status.IsOk(); });
    world_.RunUntil([&] { return is_ok.has_value(); }, 3s);
    return is_ok == true;
  };
  ASSERT_TRUE(is_answered());
  SetLinkConditions(2, 3, {.is_blocked = true});
  SetLinkConditions(3, 2, {.is_blocked = true});
  for (int index = 0; index < 5; ++index) {
    EXPECT_TRUE(is_answered()) << index;
    world_.RunFor(2s);
  }
}

}  // namespace
}  // namespace ronde::tools
