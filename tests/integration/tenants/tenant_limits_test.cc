#include "call/state/tenant_client.h"
#include "cluster/membership/rendezvous_hash.h"
#include "server/node/node_incarnation.h"
#include "testing/known_issue.h"
#include "tests/integration/cells/cell_test_support.h"
#include "tests/integration/tenants/tenant_test_support.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr const char* kParticipantLimit = "tenant_participant_limit";
constexpr const char* kEncoderLimit = "tenant_encoder_limit";

class TenantLimitsTest : public TenantFixture<ApiTest> {
 protected:
  int FindTenantNode() {
    const Membership& membership =
        cluster_.FindIncarnation(api_node_index_)->GetEdge().GetContext().membership;
    return static_cast<int>(
        SelectNodeByHash(membership.GetLiveNodes(), GetTenantRoleKey("acme"))->identity.id);
  }
  // Returns the composite's refusal, or "running".
  std::string GetCompositeState(const CallId& call_id) {
    const json::value explanation = RequestJson("GET", fmt::format("/v1/calls/{}/explain", call_id));
    const json::array& renditions = explanation.at("renditions").as_array();
    if (renditions.empty()) return "absent";
    const json::value& refusal = renditions.front().at("refusal");
    return refusal.is_null() ? "running" : refusal.as_string().c_str();
  }
};

TEST_F(TenantLimitsTest, AdmitsExactlyTheLimitOfConcurrentJoinsAndAllOfAnotherTenant) {
  SetTenant({"acme", {.max_participant_count = 13}});
  SetTenant({"beta", {.max_participant_count = 40}});
  for (int index = 0; index < 40; ++index) {
    for (const char* tenant : {"acme", "beta"})
      StartJoin(std::to_string(index), index % kNodeCount, fmt::format("{}~call-{}", tenant, index % 7));
  }
  std::array<std::map<std::string, int>, 2> outcome_counts;
  for (size_t index = 0; ScriptedParticipant & participant : participants_)
    ++outcome_counts.at(index++ % 2)[WaitForOutcome(participant)];
  EXPECT_THAT(outcome_counts[0], ElementsAre(Pair("joined", 13), Pair(kParticipantLimit, 27)));
  EXPECT_THAT(outcome_counts[1], ElementsAre(Pair("joined", 40)));
  EXPECT_EQ(TryJoin("alice", 0, "call"), "joined");
}

TEST_F(TenantLimitsTest, ARefusalWritesNothingAndNamesTheLimitInEachProtocol) {
  SetTenant({"acme", {.max_participant_count = 1}});
  Join("alice", 0, "acme~first");
  world_.RunFor(1s);
  const auto get_revision = [&] { return world_.GetMetadataService().ApplyTransaction({})->revision; };
  const Revision revision = get_revision();
  EXPECT_EQ(TryJoin("bob", 1, "acme~first"), kParticipantLimit);
  EXPECT_EQ(TryJoin("bob", 1, "acme~second"), kParticipantLimit);
  const HttpResponse response = SendRequest({"POST", "/v1/whip", "Bearer " + participants_.back().join_token,
                                             CreatePublisherSdp(client_host_), "application/sdp"});
  EXPECT_EQ(response.status, 403);
  EXPECT_THAT(response.body, HasSubstr(kParticipantLimit));
  cluster_.GetRoomNetwork(api_node_index_).dial_policy.destinations = {*DialPattern::Parse("room@0.0.0.0/0")};
  const std::string dial = fmt::format(R"({{"uri": "sip:room@{}"}})", client_host_.GetAddress(0).FormatIp());
  EXPECT_EQ(RequestJson("POST", "/v1/calls/acme~second/sip/dial", dial, 429).at_pointer("/error/cause"),
            kParticipantLimit);
  EXPECT_EQ(get_revision(), revision);

  std::string sip_response;
  world_.GetNetwork().SetDatagramFilter([&](const SocketAddress&, const SocketAddress&, ByteView datagram) {
    if (AsText(datagram).starts_with("SIP/2.0 403")) sip_response = AsText(datagram);
    return true;
  });
  ScriptedRoom& room = rooms_.emplace_back(world_, cluster_, CreateSdp());
  EXPECT_EQ(room.Dial(2, "acme~second").status, 403);
  world_.GetNetwork().SetDatagramFilter({});
  EXPECT_THAT(sip_response, HasSubstr(kParticipantLimit));
}

TEST_F(TenantLimitsTest, ALeaveOrARefusedJoinFreesItsCapacityAtOnce) {
  SetTenant({"acme", {.max_participant_count = 1}});
  RequestJson("POST", "/v1/calls", R"({"call_id": "acme~locked", "is_locked": true})");
  EXPECT_EQ(TryJoin("alice", 0, "acme~locked"), "call_locked");
  for (int index = 0; index < 5; ++index) Leave(Join("alice", index, fmt::format("acme~call-{}", index)));
}

TEST_F(TenantLimitsTest, NeverRefusesAResumeAReplacementOrAMove) {
  ScriptedParticipant& alice = Join("alice", 0, "acme~call");
  ScriptedParticipant& bob = Join("bob", 1, "acme~call");
  ScriptedParticipant& carol = Join("carol", 2, "acme~call");
  Join("dave", 3, "acme~call");
  SetTenant({"acme", {.max_participant_count = 0}});
  alice.Connect(3);
  EXPECT_EQ(WaitForOutcome(alice), "joined");
  EXPECT_EQ(TryJoin("dave", 4, "acme~call"), "joined");

  bob.CloseConnection();
  world_.RunFor(30s);
  ASSERT_EQ(events_.back().at("reason"), "timeout");
  bob.Connect(2);
  EXPECT_EQ(WaitForOutcome(bob), "joined");

  RequestJson("POST", "/v1/calls/acme~call/participants/carol/move", R"({"call_id": "acme~other"})");
  world_.RunFor(2s);
  EXPECT_EQ(RequestJson("GET", "/v1/calls/acme~other").at("participant_count"), 1);
  // A new join that the move forwards is a newcomer, unless it replaces the session in the destination.
  carol.CloseConnection();
  EXPECT_EQ(TryJoin("carol", 0, "acme~call"), "joined");
  Leave(participants_.back());
  EXPECT_EQ(TryJoin("carol", 0, "acme~call"), kParticipantLimit);
  SetTenant({"acme"});
  EXPECT_EQ(TryJoin("erin", 0, "acme~call"), "joined");
}

TEST_F(TenantLimitsTest, HoldsThroughTheLossOfTheNodeThatCounts) {
  SetTenant({"acme", {.max_participant_count = 3}});
  const int lost_index = FindTenantNode();
  api_node_index_ = (lost_index + 1) % kNodeCount;
  for (const char* call_id : {"acme~a", "acme~b"}) Join("alice", api_node_index_, call_id);
  cluster_.KillNode(lost_index);
  std::map<std::string, int> outcome_counts;
  for (int index = 0; index < 30; ++index) {
    ++outcome_counts[TryJoin("bob", api_node_index_, fmt::format("acme~call-{}", index))];
    world_.RunFor(100ms);
  }
  EXPECT_EQ(outcome_counts["joined"], 1);
  EXPECT_GT(outcome_counts[kParticipantLimit], 20);
}

TEST_F(TenantLimitsTest, RefusesAnEncoderUntilAnotherCallOfTheTenantFreesOne) {
  SetTenant({"acme", {.max_slot_count = 1}});
  DialRoom(0, "acme~first");
  ScriptedRoom& waiting_room = DialRoom(1, "acme~second");
  DialRoom(2, "beta~first");
  EXPECT_EQ(GetCompositeState("acme~first"), "running");
  EXPECT_EQ(GetCompositeState("acme~second"), kEncoderLimit);
  EXPECT_EQ(GetCompositeState("beta~first"), "running");
  EXPECT_EQ(waiting_room.CountKeyframes(), 0U);
  const json::value refusal = RequestJson("POST", "/v1/recordings", R"({"call_id": "acme~second"})", 429);
  EXPECT_EQ(refusal.at_pointer("/error/cause"), kEncoderLimit);
  EXPECT_EQ(refusal.at_pointer("/error/message"), "tenant=acme has reached its max_encoder_slots=1");
  // It shares the room's composite.
  StartRecording("acme~first");

  RequestJson("POST", "/v1/calls/acme~first/end");
  EXPECT_TRUE(world_.RunUntil([&] { return waiting_room.CountKeyframes() > 0; }, 3s));
  EXPECT_EQ(GetCompositeState("acme~second"), "running");
}

TEST_F(TenantLimitsTest, ACallKeepsItsEncoderThroughTheLossOfEachNode) {
  SetTenant({"acme", {.max_slot_count = 1}});
  ScriptedParticipant& alice = Join("alice", 0, "acme~first");
  StartRecording("acme~first");
  world_.RunFor(1s);
  DialRoom(1, "acme~second");
  for (int index = 0; index < kNodeCount; ++index) {
    cluster_.KillNode(index);
    api_node_index_ = (index + 1) % kNodeCount;
    world_.RunFor(1s);
    if (alice.node_index == index) alice.Connect(api_node_index_);
    world_.RunFor(7s);
    EXPECT_EQ(GetCompositeState("acme~first"), "running") << index;
    EXPECT_EQ(GetCompositeState("acme~second"), kEncoderLimit) << index;
    ASSERT_TRUE(cluster_.RestartNode(index, EventDisk::kKept));
    world_.RunFor(3s);
  }
}

TEST_F(TenantLimitsTest, ARecordingKeepsItsSlotWhileItsParticipantsMayResume) {
  SetTenant({"acme", {.max_slot_count = 1}});
  ScriptedParticipant& alice = Join("alice", 0, "acme~first");
  const std::string recording_id = StartRecording("acme~first");
  world_.RunFor(1s);
  DialRoom(1, "acme~second");
  alice.CloseConnection();
  world_.RunFor(30s);
  alice.Connect(2);
  world_.RunFor(2s);
  EXPECT_EQ(GetCompositeState("acme~first"), "running");
  EXPECT_EQ(GetCompositeState("acme~second"), kEncoderLimit);
  RequestJson("POST", "/v1/recordings/" + recording_id + "/stop");
  world_.RunFor(3s);
  EXPECT_EQ(GetCompositeState("acme~second"), "running");
}

using CellLimitsTest = TenantFixture<CellTest>;

TEST_F(CellLimitsTest, CountsOtherCellsAndKeepsTheirLastCountsDuringAPartition) {
  SetTenant({"acme", {.max_participant_count = 3}});
  ScriptedParticipant& alice = Join("alice", kAsiaNode, "acme~asia");
  Join("bob", kAsiaNode, "acme~asia");
  Join("carol", kUsNode, "acme~us");
  EXPECT_EQ(TryJoin("dave", kUsNode, "acme~us"), kParticipantLimit);
  EXPECT_EQ(TryJoin("dave", 0, "acme~eu"), kParticipantLimit);
  Leave(alice);
  world_.RunFor(1s);
  ScriptedParticipant& dave = Join("dave", kUsNode, "acme~us");

  cluster_.SetRegionPartitioned(2, true);
  world_.RunFor(5s);
  EXPECT_EQ(TryJoin("erin", kUsNode, "acme~us"), kParticipantLimit);
  Leave(dave);
  EXPECT_EQ(TryJoin("erin", kUsNode, "acme~us"), "joined");
}

TEST_F(CellLimitsTest, KnownIssueBothSidesOfAPartitionKeepTheLimitTogether) {
  SetTenant({"acme", {.max_participant_count = 3}});
  Join("alice", kAsiaNode, "acme~asia");
  Join("bob", kUsNode, "acme~us");
  world_.RunFor(1s);
  cluster_.SetRegionPartitioned(2, true);
  world_.RunFor(5s);
  const bool has_carol_joined = TryJoin("carol", kAsiaNode, "acme~asia") == "joined";
  const bool has_dave_joined = TryJoin("dave", kUsNode, "acme~us") == "joined";
  ExpectKnownIssue("OPEN-38", !has_carol_joined || !has_dave_joined);
  // Each side still obeys the limit by itself.
  EXPECT_NE(TryJoin("erin", kAsiaNode, "acme~asia"), "joined");
  EXPECT_NE(TryJoin("erin", kUsNode, "acme~us"), "joined");
}

}  // namespace
}  // namespace ronde::tools
