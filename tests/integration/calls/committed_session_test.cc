// What joins, resumes and moderation do while etcd is slow or down, and what they write to it.

#include <fmt/format.h>

#include "call/state/call_keys.h"
#include "tests/integration/api/api_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CommittedSessionTest : public ApiTest {
 protected:
  explicit CommittedSessionTest(int node_count = kNodeCount)
      : ApiTest(/*seed=*/1, /*encoder_slots=*/24, WorkloadCluster().burn_ns_per_pixel, node_count) {}

  ScriptedParticipant& AddParticipant(const std::string& identity) {
    return participants_.emplace_back(client_host_, cluster_.GetEndpoints(), "call", identity);
  }

  // The refusal must precede the SDK's timeout of 1 s, and reveal nothing of the call.
  void ExpectRetryableRefusal(ScriptedParticipant& participant, int node_index) {
    participant.Connect(node_index, /*uses_join_token=*/true);
    ASSERT_TRUE(world_.RunUntil([&] { return !participant.is_open; }, 1s));
    const json::object error = participant.FindLastMessage("error").as_object();
    EXPECT_EQ(error.at("code"), "unavailable");
    EXPECT_EQ(error.at("cause"), "control_plane_unavailable");
    EXPECT_GT(error.at("retry_after_ms").as_int64(), 0);
    EXPECT_FALSE(error.contains("reason"));
    for (const char* type : {"joined", "call"}) EXPECT_EQ(participant.FindLastMessage(type), nullptr) << type;
  }

  // `removed` stays out by both of its tokens during an outage, and learns why after it.
  void ExpectRemovalToHoldInOutage(ScriptedParticipant& removed, int node_index) {
    store_.SetAvailable(false);
    ScriptedParticipant& alice = AddParticipant("alice");
    ExpectRetryableRefusal(alice, node_index);
    ExpectRetryableRefusal(removed, node_index);
    removed.Connect(node_index);
    world_.RunFor(5s);
    for (const char* type : {"call", "participants", "slots"})
      EXPECT_EQ(removed.FindLastMessage(type), nullptr) << type;
    store_.SetAvailable(true);
    EXPECT_EQ(WaitForEviction(removed), "removed");
    EXPECT_EQ(removed.FindLastMessage("call"), nullptr);
    alice.Connect(node_index);
    EXPECT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 1s));
  }

  // Returns each event as its type, identity and reason.
  std::vector<std::string> DescribeEvents() const {
    std::vector<std::string> descriptions;
    for (const json::value& event : events_) {
      std::string& description = descriptions.emplace_back(event.at("type").as_string());
      for (const char* field : {"identity", "reason"}) {
        if (const json::value* value = event.as_object().if_contains(field))
          description += fmt::format(" {}", value->as_string().c_str());
      }
    }
    return descriptions;
  }

  simulation::SimulatedMetadataService& store_ = world_.GetMetadataService();
};

TEST_F(CommittedSessionTest, JoinIsStoredBeforeItIsAnswered) {
  store_.SetLatency(50ms);
  ScriptedParticipant& alice = AddParticipant("alice");
  alice.Connect(0);
  ASSERT_TRUE(world_.RunUntil([&] { return !alice.FindLastMessage("joined").is_null(); }, 1s));
  EXPECT_EQ(store_.ReadRange({"/ronde/calls/sessions/call/", true}).size(), 1);
}

TEST_F(CommittedSessionTest, MessagesThatFollowAJoinWaitForItsCommit) {
  Join("alice", 0);
  ScriptedParticipant& bob = AddParticipant("bob");
  bob.pipelined_message = R"({"type": "source", "kind": "camera", "enabled": false})";
  bob.Connect(1);
  world_.RunFor(1s);
  ASSERT_TRUE(bob.IsInCall()) << bob.FindLastMessage("error");
  EXPECT_EQ(bob.FindLastMessage("call").at("sources").as_array().size(), 1);
}

TEST_F(CommittedSessionTest, JoinWritesOneTransactionAndResumeWritesNone) {
  const auto get_head_revision = [&] { return store_.ReadRange({"/ronde/calls/heads/call"}).at(0).revision; };
  const auto get_revision = [&] { return store_.ApplyTransaction({})->revision; };
  // Without an acknowledgement, no outbox entry is deleted.
  get_receiver_status_ = [] { return 500; };
  Join("host", 0);
  const Revision first_revision = get_revision();
  for (int index = 0; index < 10; ++index) Join(fmt::format("guest-{}", index), index % kNodeCount);
  EXPECT_EQ(get_head_revision(), first_revision + 10);
  for (ScriptedParticipant& participant : participants_) {
    participant.Connect((participant.node_index + 1) % kNodeCount);
    ASSERT_TRUE(world_.RunUntil([&] { return participant.IsInCall(); }, 1s));
  }
  world_.RunFor(1s);
  EXPECT_EQ(get_revision(), first_revision + 10);
}

TEST_F(CommittedSessionTest, RefusedJoinLeavesNoTraceAndSucceedsAfterTheOutage) {
  RestartAllNodes();
  store_.SetAvailable(false);
  ScriptedParticipant& alice = AddParticipant("alice");
  for (int index = 0; index < kNodeCount; ++index) ExpectRetryableRefusal(alice, index);
  store_.SetAvailable(true);
  world_.RunFor(3s);
  EXPECT_THAT(DescribeEvents(), IsEmpty());
  alice.Connect(0);
  EXPECT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 1s));
}

TEST_F(CommittedSessionTest, RefusedJoinDoesNotReplaceTheSessionOfItsIdentity) {
  const ScriptedParticipant& first = Join("alice", 0);
  store_.SetAvailable(false);
  ExpectRetryableRefusal(AddParticipant("alice"), 1);
  store_.SetAvailable(true);
  world_.RunFor(3s);
  EXPECT_TRUE(first.IsInCall());
  EXPECT_THAT(DescribeEvents(), ElementsAre("call.started", "participant.joined alice"));
}

TEST_F(CommittedSessionTest, ParticipantResumesWithoutEtcdAfterItsNodeAndControllerHaveFailed) {
  ScriptedParticipant& alice = Join("alice", 0);
  const int controller_index = FindController();
  alice.Connect(controller_index);
  const ScriptedParticipant& bob = Join("bob", (controller_index + 1) % kNodeCount);
  world_.RunFor(1s);
  store_.SetAvailable(false);
  cluster_.KillNode(controller_index);
  alice.Connect(bob.node_index);
  EXPECT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 1s));
  world_.RunFor(30s);
  store_.SetAvailable(true);
  world_.RunFor(30s);
  EXPECT_TRUE(alice.IsInCall());
  EXPECT_EQ(bob.FindLastMessage("call").at("participant_count"), 2);
  EXPECT_THAT(DescribeEvents(), ElementsAre("call.started", "participant.joined alice",
                                            "participant.joined bob", "call.recovered"));
}

TEST_F(CommittedSessionTest, ManyLeavesOfOneEdgeDuringAnOutageAreNoTimeouts) {
  constexpr int kParticipantCount = 260;
  for (int index = 0; index < kParticipantCount; ++index) {
    ScriptedParticipant& participant = AddParticipant(std::to_string(index));
    participant.has_sources = false;
    participant.Connect(0, /*uses_join_token=*/true);
    ASSERT_TRUE(world_.RunUntil([&] { return participant.IsInCall(); }, 3s));
  }
  store_.SetAvailable(false);
  for (ScriptedParticipant& participant : participants_) participant.SendMessage(R"({"type": "leave"})");
  world_.RunFor(30s);
  store_.SetAvailable(true);
  world_.RunFor(10s);
  const auto is_leave = [](const json::value& event) {
    return event.at("type") == "participant.left" && event.at("reason") == "left";
  };
  EXPECT_EQ(std::ranges::count_if(events_, is_leave), kParticipantCount);
}

TEST_F(CommittedSessionTest, RepeatOfARequestWithAnIdUndoesNoLaterChange) {
  const HttpRequest readmission{.method = "POST",
                                .target = "/v1/calls/call/participants/rex/readmit",
                                .authorization = "Bearer " + cluster_.GetEndpoints().keys.api_key,
                                .request_id = 7};
  ASSERT_EQ(SendRequest(readmission).status, 200);
  RequestJson("POST", "/v1/calls/call/participants/rex/remove");
  world_.RunFor(8s);
  api_node_index_ = 1;
  ASSERT_EQ(SendRequest(readmission).status, 200);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/call").at("removed_identities"), json::array{"rex"});
}

TEST_F(CommittedSessionTest, LeaveDuringAnOutageIsReportedAfterIt) {
  ScriptedParticipant& alice = Join("alice", 0);
  world_.RunFor(1s);
  store_.SetAvailable(false);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(1min);
  store_.SetAvailable(true);
  world_.RunFor(3s);
  EXPECT_THAT(DescribeEvents(), ElementsAre("call.started", "participant.joined alice",
                                            "participant.left alice left", "call.ended empty"));
}

TEST_F(CommittedSessionTest, ResumeThatOvertakesItsLeaveDoesNotContinueTheSession) {
  Join("probe", 0);
  const int controller_index = FindController();
  const int edge_index = (controller_index + 1) % kNodeCount;
  const int standby_index = (controller_index + 2) % kNodeCount;
  ScriptedParticipant& alice = Join("alice", edge_index);
  // The edge reads the leave after the resume.
  cluster_.SetNodePaused(edge_index, true);
  alice.SendMessage(R"({"type": "leave"})");
  alice.Connect(standby_index);
  ASSERT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 200ms));
  cluster_.SetNodePaused(edge_index, false);
  ASSERT_TRUE(world_.RunUntil([&] { return !alice.is_open; }, 3s));
  EXPECT_EQ(alice.FindLastMessage("error").at("code"), "conflict");
  EXPECT_THAT(DescribeEvents(), ::testing::Contains("participant.left alice left"));
}

TEST_F(CommittedSessionTest, DrainWaitsForAnUncommittedLeave) {
  Join("probe", 0);
  const int controller_index = api_node_index_ = FindController();
  const int edge_index = (controller_index + 1) % kNodeCount;
  ScriptedParticipant& alice = Join("alice", edge_index);
  SendRequest({"POST", fmt::format("/v1/nodes/{}/drain", edge_index),
               "Bearer " + cluster_.GetEndpoints().keys.api_key});
  world_.RunFor(200ms);
  store_.SetAvailable(false);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(8s);
  cluster_.KillNode(controller_index);
  store_.SetAvailable(true);
  world_.RunFor(30s);
  EXPECT_THAT(DescribeEvents(), ::testing::Contains("participant.left alice left"));
}

TEST_F(CommittedSessionTest, UnregisteredNodeRefusesAJoinForTheControlPlane) {
  store_.SetAvailable(false);
  cluster_.KillNode(1);
  ASSERT_TRUE(cluster_.RestartNode(1, EventDisk::kKept));
  world_.RunFor(2s);
  ExpectRetryableRefusal(AddParticipant("alice"), 1);
}

TEST_F(CommittedSessionTest, StartIsRefusedPromptlyWithoutEtcdAndTheController) {
  Join("probe", 0);
  const int controller_index = FindController();
  api_node_index_ = (controller_index + 1) % kNodeCount;
  store_.SetAvailable(false);
  cluster_.KillNode(controller_index);
  const Timestamp start_time = client_host_.GetNow();
  EXPECT_EQ(RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})", 503).at_pointer("/error/cause"),
            "control_plane_unavailable");
  EXPECT_LT(client_host_.GetNow() - start_time, 5s);
}

TEST_F(CommittedSessionTest, ControllerThatHasNotReadTheCallAdmitsNoEndedSession) {
  ScriptedParticipant& alice = Join("alice", 0);
  const int controller_index = FindController();
  const int edge_index = (controller_index + 1) % kNodeCount;
  Join("bob", edge_index);
  alice.SendMessage(R"({"type": "leave"})");
  world_.RunFor(2s);
  store_.SetLatency(300ms);
  cluster_.KillNode(controller_index);
  alice.Connect(edge_index);
  ASSERT_TRUE(world_.RunUntil([&] { return !alice.is_open; }, 10s));
  EXPECT_EQ(alice.FindLastMessage("error").at("code"), "conflict");
  EXPECT_EQ(alice.FindLastMessage("call"), nullptr);
}

TEST_F(CommittedSessionTest, SessionEndsAfterTheLossOfAllNodesWithTheirDisks) {
  Join("alice", 0);
  world_.RunFor(2s);
  RestartAllNodes(EventDisk::kEmpty);
  world_.RunFor(70s);
  EXPECT_THAT(DescribeEvents(), ElementsAre("call.started", "participant.joined alice", "call.recovered",
                                            "participant.left alice timeout", "call.ended empty"));
}

TEST_F(CommittedSessionTest, SweepDeletesOnlyExpiredSettingsAndTheirHeads) {
  for (const auto& [call_id, ttl_s] : {std::pair("short", 10'800), {"long", 86'400}})
    RequestJson("POST", "/v1/calls", fmt::format(R"({{"call_id": "{}", "ttl_s": {}}})", call_id, ttl_s));
  const auto count_keys = [&](const CallId& call_id) {
    return store_.ReadRange({GetCallKey(kCallHeadPrefix, call_id)}).size() +
           store_.ReadRange({GetCallKey(kCallSettingsPrefix, call_id)}).size();
  };
  ASSERT_EQ(count_keys("short"), 2);
  for (int number = 1;; ++number) {
    simulation::SimulatedHost* host =
        world_.FindHost(*SocketAddress::Parse(fmt::format("10.0.0.{}:1", number)));
    if (host == nullptr) break;
    host->StepWallClock(3h);
  }
  world_.RunFor(12min);
  EXPECT_EQ(count_keys("short"), 0);
  EXPECT_EQ(count_keys("long"), 2);
}

TEST_F(CommittedSessionTest, RecordingThatWaitsIsBoundByAResumeAfterTheTimeout) {
  ScriptedParticipant& alice = Join("alice", 0);
  alice.CloseConnection();
  world_.RunFor(30s);
  const std::string recording_id(
      RequestJson("POST", "/v1/recordings", R"({"call_id": "call"})").at("recording_id").as_string());
  alice.Connect(1);
  world_.RunFor(15s);
  EXPECT_EQ(alice.FindLastMessage("call").at("recording"), true);
  EXPECT_EQ(RequestJson("GET", "/v1/recordings/" + recording_id).at("state"), "recording");
}

// The parameter is the time between two steps of each test: the removal or the restart, and the next fault.
class RemovalInOutageTest : public CommittedSessionTest, public testing::WithParamInterface<TimeDelta> {};

TEST_P(RemovalInOutageTest, HoldsAfterTheControllerHasMoved) {
  ScriptedParticipant& bob = Join("bob", 0);
  const int controller_index = FindController();
  api_node_index_ = (controller_index + 1) % kNodeCount;
  world_.RunFor(3s);
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  world_.RunFor(GetParam());
  cluster_.KillNode(controller_index);
  world_.RunFor(1500ms);
  ExpectRemovalToHoldInOutage(bob, (controller_index + 2) % kNodeCount);
}

TEST_P(RemovalInOutageTest, HoldsAfterEveryNodeHasRestarted) {
  ScriptedParticipant& bob = Join("bob", 0);
  RequestJson("POST", "/v1/calls/call/participants/bob/remove");
  RestartAllNodes();
  world_.RunFor(GetParam());
  ExpectRemovalToHoldInOutage(bob, 1);
}

INSTANTIATE_TEST_SUITE_P(Delays, RemovalInOutageTest, testing::Values(0s, 10s));

class ThreeNodeSessionTest : public CommittedSessionTest {
 protected:
  ThreeNodeSessionTest() : CommittedSessionTest(/*node_count=*/3) {}
};

TEST_F(ThreeNodeSessionTest, JoinIsRefusedWithinASecondWithoutEtcdAndOneNode) {
  ScriptedParticipant& probe = Join("probe", 0);
  const int controller_index = FindController();
  probe.SendMessage(R"({"type": "leave"})");
  world_.RunFor(5min);
  store_.SetAvailable(false);
  cluster_.KillNode((controller_index + 1) % 3);
  world_.RunFor(5s);
  ScriptedParticipant& alice = AddParticipant("alice");
  ExpectRetryableRefusal(alice, controller_index);
  store_.SetAvailable(true);
  alice.Connect(controller_index);
  EXPECT_TRUE(world_.RunUntil([&] { return alice.IsInCall(); }, 1s));
}

}  // namespace
}  // namespace ronde::tools
