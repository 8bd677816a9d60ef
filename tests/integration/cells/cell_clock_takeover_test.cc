// The times of one cell are converted before another compares them with its own.

#include "tests/integration/calls/rtmp_server_test_support.h"
#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

// The parameter is the offset of one cell's clock, in seconds.
class CellClockTest : public CellTakeoverTest, public testing::WithParamInterface<int> {
 protected:
  void StepCellClock(int cell_index) {
    // The cluster clock slews a backward step, so the other cells step forward instead.
    for (int other_index = 0; other_index < kCellCount; ++other_index) {
      if ((other_index == cell_index) != (GetParam() > 0)) continue;
      for (const int index : cluster_.GetLayout().GetCell(other_index).control_host_indexes)
        cluster_.GetControlHost(index).StepWallClock(std::abs(GetParam()) * 1s);
    }
    world_.RunFor(3s);
  }
  // Returns the recording's path.
  std::string StartRecording() {
    const json::value recording = RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})");
    world_.RunFor(5s);
    return "/v1/recordings/" + std::string(recording.at("recording_id").as_string());
  }
  bool IsRecorded(const ScriptedParticipant& participant) {
    world_.RunFor(5s);
    return participant.FindLastMessage("call").at("recording").as_bool();
  }
};

using NodeClockTest = CellTakeoverTest;

TEST_F(NodeClockTest, NodesWhoseOwnClocksAreBehindCreateACall) {
  for (int index = kUsNode; index < kAsiaNode; ++index) cluster_.GetNodeHost(index).StepWallClock(-1h);
  RequestJson("POST", "/v1/calls", R"({"call_id": "call", "home_region": "us"})");
}

// The clock of the home has the offset.
class CellClockTakeoverTest : public CellClockTest {
 protected:
  CellClockTakeoverTest() {
    StartCall();
    StepCellClock(home_);
  }
};
INSTANTIATE_TEST_SUITE_P(Offsets, CellClockTakeoverTest, testing::Values(-55, 55));

TEST_P(CellClockTakeoverTest, LateTakeoverRecordsNoLaterMeeting) {
  JoinCall("first", 5 * home_);
  StartRecording();
  cluster_.KillCell(home_);
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(40s);
  cluster_.SetDirectoryKilled(false);
  EXPECT_FALSE(IsRecorded(JoinUntilAdmitted("stranger", 5 * partner_)));
}

TEST_P(CellClockTakeoverTest, RecordsAReloadAfterALeave) {
  ScriptedParticipant& participant = JoinCall("first", 5 * home_);
  StartRecording();
  participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1s);
  cluster_.KillCell(home_);
  EXPECT_TRUE(IsRecorded(JoinUntilAdmitted("first", 5 * partner_)));
}

TEST_P(CellClockTakeoverTest, RecordsNoJoinLongAfterALeave) {
  ScriptedParticipant& participant = JoinCall("first", 5 * home_);
  StartRecording();
  participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(4s);
  cluster_.KillCell(home_);
  world_.RunFor(9s);
  EXPECT_FALSE(IsRecorded(JoinUntilAdmitted("stranger", 5 * partner_)));
}

TEST_P(CellClockTakeoverTest, LiveStreamContinuesItsTimestamps) {
  SimulatedRtmpServer server(cluster_, 5 * kCellCount, client_host_);
  ScriptedParticipant& participant = JoinCall("first", 5 * home_);
  Post("streams", R"({"url": "rtmp://stream.test/live/key"})");
  world_.RunFor(10s);
  const SimulatedRtmpServer::Channel& channel = server.channels["key"];
  ASSERT_FALSE(channel.packets.empty());
  const SimulatedRtmpServer::Packet earlier = channel.packets.back();
  cluster_.KillCell(home_);
  ASSERT_TRUE(Resume(participant, 5 * partner_));
  world_.RunFor(3s);
  const SimulatedRtmpServer::Packet later = channel.packets.back();
  ASSERT_GT(later.connection_index, earlier.connection_index);
  EXPECT_NEAR(ToSeconds(later.time - earlier.time), ToSeconds(later.arrival_time - earlier.arrival_time), 1);
}

TEST_P(CellClockTakeoverTest, LostCellStopsItsRecordingByItsOwnClock) {
  JoinCall("first", 5 * home_);
  const std::string path = StartRecording();
  cluster_.KillCell(home_);
  const WallTime loss_time = client_host_.GetWallTime() + std::max(GetParam(), 0) * 1s;
  WaitForTakeover(home_);
  cluster_.RestartCell(home_);
  ASSERT_TRUE(WaitForProtection());
  const WallTime stop_time{TimeDelta(RequestJson("GET", path).at("stopped_at_us").as_int64())};
  EXPECT_GE(stop_time, loss_time);
  EXPECT_LE(stop_time, loss_time + kTakeoverDeadline);
}

// The main call is in eu, and the clock of us-0 has the offset.
class CellClockBreakoutTest : public CellClockTest {
 protected:
  ScriptedParticipant& JoinAndMove(std::string_view breakout_region, int node_index) {
    StepCellClock(2);
    StartCall();
    RequestJson("POST", "/v1/calls",
                fmt::format(R"({{"call_id": "call.breakout-1", "home_region": "{}"}})", breakout_region));
    ScriptedParticipant& participant = JoinCall("first", node_index);
    StartRecording();
    Post("participants/first/move", R"({"call_id": "call.breakout-1"})");
    world_.RunFor(15s);
    return participant;
  }
  void ExpectMeetingToContinue(std::string_view breakout_region, int node_index) {
    const ScriptedParticipant& participant = JoinAndMove(breakout_region, node_index);
    Post("participants/first/move", R"({"call_id": "call"})");
    EXPECT_TRUE(IsRecorded(participant));
  }
  void ExpectLateJoinToContinueNothing(std::string_view breakout_region, int node_index) {
    JoinAndMove(breakout_region, node_index).CloseConnection();
    world_.RunFor(14s);
    JoinAs(Role::kGuest, "first", node_index);
    world_.RunFor(3s);
    EXPECT_FALSE(IsRecorded(JoinCall("stranger", 5 * home_)));
  }
};
INSTANTIATE_TEST_SUITE_P(Offsets, CellClockBreakoutTest, testing::Values(-55, 55));

TEST_P(CellClockBreakoutTest, TokenOfARemoteBreakoutJoins) {
  StepCellClock(2);
  StartCall();
  RequestJson("POST", "/v1/calls", R"({"call_id": "call.breakout-1", "home_region": "us"})");
  EXPECT_TRUE(JoinAs(Role::kGuest, "guest", kUsNode, "call.breakout-1").IsInCall());
}

TEST_P(CellClockBreakoutTest, RemoteParticipantContinuesTheMeeting) {
  ExpectMeetingToContinue("eu", kUsNode);
}

TEST_P(CellClockBreakoutTest, RemoteBreakoutContinuesTheMeeting) { ExpectMeetingToContinue("us", kUsNode); }

TEST_P(CellClockBreakoutTest, LateJoinOfARemoteParticipantContinuesNothing) {
  ExpectLateJoinToContinueNothing("eu", kUsNode);
}

TEST_P(CellClockBreakoutTest, LateJoinOfARemoteBreakoutContinuesNothing) {
  ExpectLateJoinToContinueNothing("us", kUsNode);
}

}  // namespace
}  // namespace ronde::tools
