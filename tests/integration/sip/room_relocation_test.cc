// The SIP dialogs of rooms whose node is saturated.

#include "tests/integration/sip/sip_room_test_support.h"

namespace ronde::tools {
namespace {

constexpr int kRoomCount = 16;

class RoomRelocationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.WaitUntilReady());
    world_.RunFor(1s);
    for (int index = 0; index < kRoomCount; ++index) {
      ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
      ASSERT_EQ(room.Dial(0, "call").status, 200);
      room.StartCamera();
    }
    world_.RunFor(3s);
  }

  void SaturateNode() { ASSERT_TRUE(cluster_.SetNodeSlowdown(0, 30)); }
  void RecoverNode() { ASSERT_TRUE(cluster_.SetNodeSlowdown(0, 1)); }

  // Counts the rooms that have received such a request.
  int64_t CountRooms(std::string_view method) const {
    return std::ranges::count_if(rooms_,
                                 [&](const ScriptedRoom& room) { return room.CountRequests(method) > 0; });
  }

  // Also waits for the timeout of any handover.
  void RecoverNodeLater() {
    world_.RunFor(3s);
    RecoverNode();
    world_.RunFor(20s);
  }

  void ExpectRoomsToStay() {
    RecoverNodeLater();
    EXPECT_EQ(CountRooms("BYE"), 0);
    for (ScriptedRoom& room : rooms_) room.frames.clear();
    world_.RunFor(1s);
    for (const ScriptedRoom& room : rooms_) EXPECT_FALSE(room.frames.empty());
  }

  simulation::SimulatedWorld world_{1, /*thread_count=*/1};
  SimulatedCluster cluster_{world_, {.node_count = 4, .burn_ns_per_pixel = 1, .node_core_count = 1}};
  std::deque<ScriptedRoom> rooms_;
  std::deque<ScriptedRoom> other_rooms_;
};

TEST_F(RoomRelocationTest, PreviousNodeDoesNotEndTheDialogOfARelocatedRoom) {
  std::vector<SipDialog> previous_dialogs;
  previous_dialogs.reserve(rooms_.size());
  for (const ScriptedRoom& room : rooms_) previous_dialogs.push_back(room.dialog);
  SaturateNode();
  world_.RunFor(3s);
  RecoverNode();
  world_.RunFor(1s);
  ASSERT_GT(CountRooms("INVITE"), 0);

  for (int index = 0; index < kRoomCount; ++index) {
    ScriptedRoom& room = rooms_[index];
    if (room.CountRequests("INVITE") == 0) continue;
    // A retransmission keeps its destination and its Request-URI.
    room.dialog = previous_dialogs[index];
    EXPECT_EQ(room.SendRequest(room.CreateRequest("INFO")).status, 500);
    room.dialog.remote.tag = "unknown";
    EXPECT_EQ(room.SendRequest(room.CreateRequest("INFO")).status, 481);
  }
}

TEST_F(RoomRelocationTest, RoomsStayDuringAnOutageOfEtcd) {
  world_.GetMetadataService().SetAvailable(false);
  world_.RunFor(4s);
  SaturateNode();
  ExpectRoomsToStay();
}

TEST_F(RoomRelocationTest, RoomsStayIfEtcdFailsJustBeforeTheirRelocation) {
  SaturateNode();
  world_.RunFor(100ms);
  world_.GetMetadataService().SetAvailable(false);
  ExpectRoomsToStay();
}

TEST_F(RoomRelocationTest, RoomsStayWhileEtcdIsAtItsQuota) {
  world_.GetMetadataService().SetFull(true);
  SaturateNode();
  ExpectRoomsToStay();
}

TEST_F(RoomRelocationTest, RoomsKeepTheirMediaIfEtcdFailsAfterTheFirstClaim) {
  SaturateNode();
  ASSERT_TRUE(world_.RunUntil([&] { return CountRooms("INVITE") > 0; }, 3s));
  world_.GetMetadataService().SetFull(true);
  ExpectRoomsToStay();
}

// The parameter is the node that keeps etcd, besides the saturated one. Only the call's controller commits
// claims.
class RoomRelocationPartitionTest : public RoomRelocationTest, public testing::WithParamInterface<int> {};

TEST_P(RoomRelocationPartitionTest, RoomsStayIfTheirStandbysCannotCommitPorts) {
  for (int index = 1; index < 4; ++index) {
    if (index == GetParam()) continue;
    ASSERT_TRUE(cluster_.SetNodeMetadataPartition(index, true));
    // Callers at the entry screen use up the ports that are committed already.
    for (int count = 0; count < 8; ++count) {
      other_rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(index, "call", [](SipMessage& invite) {
        invite.request_uri.text = "sip:node";
      });
    }
  }
  SaturateNode();
  ExpectRoomsToStay();
}

INSTANTIATE_TEST_SUITE_P(Nodes, RoomRelocationPartitionTest, testing::Range(0, 4));

TEST_F(RoomRelocationTest, RoomsStayIfNoStandbyHasPorts) {
  for (int index = 1; index < 4; ++index) {
    // Other rooms use up the ports that the node listens on, and it can bind no further one.
    RoomNetwork& network = cluster_.GetRoomNetwork(index);
    std::set<int> bound_ports;
    for (int port = network.rtp_ports.first; port <= network.rtp_ports.last; ++port) {
      if (world_.GetNetwork().IsDatagramPortBound(cluster_.GetNodeHost(index), port))
        bound_ports.insert(port);
    }
    network.bind_rtp_port = [bound_ports, bind_port = network.bind_rtp_port](uint16_t port) {
      return bound_ports.contains(port) ? bind_port(port) : Error{ErrorCode::kConflict, "the port is in use"};
    };
    for (int attempt = 0; attempt < 100; ++attempt) {
      if (other_rooms_.emplace_back(world_, cluster_, CreateSdp()).Dial(index, "other").status != 200) break;
    }
  }
  SaturateNode();
  ExpectRoomsToStay();
}

TEST_F(RoomRelocationTest, RoomsThatHangUpWhileTheirClaimsWaitAreNotTakenOver) {
  world_.GetMetadataService().SetFull(true);
  SaturateNode();
  world_.RunFor(3s);
  RecoverNode();
  for (ScriptedRoom& room : rooms_) EXPECT_EQ(room.SendRequest(room.CreateRequest("BYE")).status, 200);
  world_.GetMetadataService().SetFull(false);
  world_.RunFor(20s);
  EXPECT_EQ(CountRooms("INVITE"), 0);
  EXPECT_EQ(CountRooms("BYE"), 0);
}

TEST_F(RoomRelocationTest, RoomsMoveIfTheirNodeCrashesWhileTheirClaimsWait) {
  world_.GetMetadataService().SetFull(true);
  SaturateNode();
  world_.RunFor(3s);
  cluster_.KillNode(0);
  world_.GetMetadataService().SetFull(false);
  world_.RunFor(10s);
  EXPECT_EQ(CountRooms("INVITE"), kRoomCount);
  EXPECT_EQ(CountRooms("BYE"), 0);
}

}  // namespace
}  // namespace ronde::tools
