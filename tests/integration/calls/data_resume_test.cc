// A confirmed data message reaches its recipients across their failovers, and nobody else.

#include <fmt/format.h>

#include "call/protocol/data_log.h"
#include "testing/known_issue.h"
#include "tests/integration/calls/host_controls_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DataResumeTest : public HostControlsFixture<ApiTest> {
 protected:
  DataResumeTest() {
    ScriptedParticipant& first = Join("first", 0);
    controller_index_ = FindController();
    first.SendMessage(R"({"type": "leave"})");
    api_node_index_ = GetNodeIndex(4);
  }

  // `offset` 0 is the controller's node.
  int GetNodeIndex(int offset) const { return (controller_index_ + offset) % kNodeCount; }

  void SendData(std::string_view payload) {
    RequestJson("POST", "/v1/calls/call/data", json::serialize(json::object{{"payload", payload}}));
    world_.RunFor(50ms);
  }

  void Resume(ScriptedParticipant& participant, int node_offset) {
    participant.Connect(GetNodeIndex(node_offset));
    ASSERT_TRUE(world_.RunUntil([&] { return !participant.FindLastMessage("access").is_null(); }, 5s));
    world_.RunFor(1s);
  }

  int controller_index_ = 0;
};

TEST_F(DataResumeTest, DeliversMissedMessagesInOrderOnAnyNode) {
  ScriptedParticipant& alice = Join("alice", GetNodeIndex(1));
  std::vector<std::string> expected_payloads;
  for (const int node_offset : {1, 2, 0, 1}) {
    alice.CloseConnection();
    SendData(expected_payloads.emplace_back(fmt::format("missed {}", expected_payloads.size())));
    alice.Connect(GetNodeIndex(node_offset));
    for (int count = 0; count < 5; ++count)
      SendData(expected_payloads.emplace_back(fmt::format("later {}", expected_payloads.size())));
    world_.RunFor(1s);
    EXPECT_EQ(alice.data_payloads, expected_payloads);
  }
}

TEST_F(DataResumeTest, DeliversFromAnotherEdgeIfTheControllerFailsWithTheRecipientsNode) {
  ScriptedParticipant& alice = Join("alice", GetNodeIndex(0));
  const ScriptedParticipant& bob = Join("bob", GetNodeIndex(1));
  alice.CloseConnection();
  SendData("missed");
  cluster_.KillNode(controller_index_);
  Resume(alice, 2);
  SendData("later");
  EXPECT_THAT(alice.data_payloads, ElementsAre("missed", "later"));
  EXPECT_THAT(bob.data_payloads, ElementsAre("missed", "later"));
  EXPECT_EQ(bob.data_message_count, 2);
}

TEST_F(DataResumeTest, DeliversAfterASwitchToTheStandbyOfAFailedOnlyNode) {
  ScriptedParticipant& alice = Join("alice", GetNodeIndex(0));
  ScriptedParticipant& standby =
      participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", "unused");
  standby.CopyResumeToken(alice, 2);
  standby.is_standby = true;
  Reconnect(standby, GetNodeIndex(1));
  SendData("received");
  const json::value sequence = alice.FindLastMessage("data").at("sequence");
  alice.CloseConnection();
  SendData("missed");
  cluster_.KillNode(controller_index_);
  standby.SendMessage(json::serialize(json::object{{"type", "switch"},
                                                   {"resume_token", alice.GetResumeToken()},
                                                   {"view", {{"layout", "main"}}},
                                                   {"last_data", sequence}}));
  world_.RunFor(3s);
  EXPECT_THAT(standby.data_payloads, ElementsAre("missed"));
}

TEST_F(DataResumeTest, DeliversAMessageThatAFailedControllerHasSentToOnlyOneEdge) {
  const ScriptedParticipant& alice = Join("alice", GetNodeIndex(1));
  const ScriptedParticipant& bob = Join("bob", GetNodeIndex(2));
  ASSERT_TRUE(cluster_.SetNodePartition(GetNodeIndex(2), false, true));
  SendData("partial");
  cluster_.KillNode(controller_index_);
  ASSERT_TRUE(cluster_.SetNodePartition(GetNodeIndex(2), false, false));
  ASSERT_THAT(bob.data_payloads, IsEmpty());
  world_.RunFor(3s);
  SendData("later");
  EXPECT_THAT(alice.data_payloads, ElementsAre("partial", "later"));
  EXPECT_THAT(bob.data_payloads, ElementsAre("partial", "later"));
}

TEST_F(DataResumeTest, RevealsNothingFromBeforeAJoinAnAdmissionOrAGrant) {
  ScriptedParticipant& restricted = JoinAs(Role::kGuest, "restricted", GetNodeIndex(1));
  RequestJson("PATCH", "/v1/calls/call/participants/restricted", R"({"can_subscribe": false})");
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": true})");
  ScriptedParticipant& waiting = JoinAs(Role::kGuest, "waiting", GetNodeIndex(1));
  SendData("secret");
  RequestJson("PATCH", "/v1/calls/call/participants/restricted", R"({"can_subscribe": true})");
  RequestJson("PATCH", "/v1/calls/call", R"({"has_waiting_room": false})");
  RequestJson("PATCH", "/v1/calls/call/participants/waiting", R"({"is_waiting": false})");
  ScriptedParticipant& late = JoinAs(Role::kGuest, "late", GetNodeIndex(3));
  for (const int node_offset : {1, 2}) {
    for (ScriptedParticipant* participant : {&restricted, &waiting, &late}) {
      participant->CloseConnection();
      if (node_offset == 2) {
        RequestJson("POST", "/v1/calls/call/data", R"({"payload": "public", "idempotency_key": "1"})");
      }
      Resume(*participant, node_offset);
    }
  }
  for (const ScriptedParticipant* participant : {&restricted, &waiting, &late})
    EXPECT_THAT(participant->data_payloads, ElementsAre("public"));
}

TEST_F(DataResumeTest, RepeatsNoMessageBeyondTheMaximumAge) {
  ScriptedParticipant& alice = Join("alice", GetNodeIndex(1));
  SendData("old");
  world_.RunFor(DataLog::kMaxAge + 2s);
  for (const int node_offset : {1, 2}) Resume(alice, node_offset);
  EXPECT_EQ(alice.data_message_count, 1);
}

TEST_F(DataResumeTest, KnownIssueDeliversAMessageAfterTheFailureOfAllNodesOfTheCall) {
  ScriptedParticipant& alice = Join("alice", GetNodeIndex(0));
  alice.CloseConnection();
  SendData("missed");
  cluster_.KillNode(controller_index_);
  Resume(alice, 1);
  ASSERT_TRUE(alice.IsInCall());
  ExpectKnownIssue("OPEN-13", !alice.data_payloads.empty());
}

}  // namespace
}  // namespace ronde::tools
