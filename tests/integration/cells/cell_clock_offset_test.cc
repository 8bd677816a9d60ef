#include "base/auth/tokens.h"
#include "tests/integration/cells/cell_test_support.h"

namespace ronde::tools {
namespace {

// The parameter is the offset of the clocks of us-0, in seconds.
class CellClockOffsetTest : public CellTest, public testing::WithParamInterface<int> {
 protected:
  CellClockOffsetTest() {
    constexpr int kCellIndex = 2;
    const TimeDelta offset = GetParam() * 1s;
    cluster_.KillCell(kCellIndex);
    for (const int index : cluster_.GetLayout().GetCell(kCellIndex).control_host_indexes)
      cluster_.GetControlHost(index).StepWallClock(offset);
    for (int index = kUsNode; index < kAsiaNode; ++index)
      EXPECT_TRUE(cluster_.SetNodeClockOffset(index, offset));
    cluster_.RestartCell(kCellIndex);
    world_.RunFor(10s);
  }
};
INSTANTIATE_TEST_SUITE_P(Offsets, CellClockOffsetTest, testing::Values(-30, -8, 30));

TEST_P(CellClockOffsetTest, HostInAnotherCellStartsAndStopsTheRecording) {
  CreateCall(0, "call");
  ASSERT_LT(ListHomes("call").at(0), 2);
  ScriptedParticipant& host =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "host");
  JoinClaims claims{.call_id = "call", .identity = "host", .expiry_time = client_host_.GetWallTime() + 1h};
  claims.can_record = true;
  host.join_token = CreateJoinToken(claims, cluster_.GetEndpoints().keys.token_key);
  host.Connect(kUsNode);
  ASSERT_TRUE(world_.RunUntil([&] { return host.IsInCall(); }, 5s));
  for (const bool is_enabled : {true, false, true, false}) {
    host.SendMessage(fmt::format(R"({{"type": "recording", "enabled": {}}})", is_enabled));
    world_.RunFor(4s);
    ASSERT_EQ(host.FindLastMessage("call").at("recording"), is_enabled);
  }
}

}  // namespace
}  // namespace ronde::tools
