// The usage of a call while some nodes are paused, cut off or down.

#include "testing/known_issue.h"
#include "tests/integration/tenants/tenant_test_support.h"

namespace ronde::tools {
namespace {

// Of the conversion to minutes.
constexpr double kRoundingSeconds = 1e-5;

class UsageOutageTest : public TenantFixture<ApiTest> {
 protected:
  UsageOutageTest() : TenantFixture(1) {
    ScriptedParticipant& probe = Join("probe", 0, "acme~call");
    controller_index_ = FindController("acme~call");
    Leave(probe);
    api_node_index_ = (controller_index_ + 1) % kNodeCount;
  }

  ScriptedParticipant& JoinOtherNode(const std::string& identity) {
    return Join(identity, api_node_index_, "acme~call");
  }
  void SetEtcdAvailable(bool is_available) { world_.GetMetadataService().SetAvailable(is_available); }
  void SetMonitorsPaused(bool are_paused) {
    for (int index = 0; index < 3; ++index) cluster_.SetControlHostPaused(index, are_paused);
  }
  // Returns the usage minus the sum over the webhooks.
  double EndCallAndGetExcessSeconds() {
    RequestJson("POST", "/v1/calls/acme~call/end");
    world_.RunFor(10s);
    return GetSeconds(GetUsage(), "participant") - SumReportedSeconds();
  }

  int controller_index_ = 0;
};

TEST_F(UsageOutageTest, CountsAPauseOfOnlyTheControllerWhileEtcdIsDown) {
  const ScriptedParticipant& alice = JoinOtherNode("alice");
  for (const bool are_monitors_down : {false, true}) {
    SetEtcdAvailable(false);
    SetMonitorsPaused(are_monitors_down);
    world_.RunFor(2s);
    cluster_.SetNodePaused(controller_index_, true);
    world_.RunFor(30s);
    cluster_.SetNodePaused(controller_index_, false);
    world_.RunFor(3s);
    SetMonitorsPaused(false);
    SetEtcdAvailable(true);
    world_.RunFor(10s);
  }
  ASSERT_TRUE(alice.IsInCall());
  EXPECT_NEAR(EndCallAndGetExcessSeconds(), 0, kRoundingSeconds);
}

// The controller commits the leave as soon as it can.
TEST_F(UsageOutageTest, CountsAPartitionOfOnlyTheControllerWithAPendingCommit) {
  const ScriptedParticipant& alice = JoinOtherNode("alice");
  ScriptedParticipant& bob = JoinOtherNode("bob");
  SetEtcdAvailable(false);
  SetMonitorsPaused(true);
  Leave(bob);
  world_.RunFor(2s);
  ASSERT_TRUE(cluster_.SetNodePartition(controller_index_, true, true));
  world_.RunFor(30s);
  ASSERT_TRUE(cluster_.SetNodePartition(controller_index_, false, false));
  SetEtcdAvailable(true);
  world_.RunFor(5s);
  SetMonitorsPaused(false);
  world_.RunFor(10s);
  ASSERT_TRUE(alice.IsInCall());
  EXPECT_NEAR(EndCallAndGetExcessSeconds(), 0, kRoundingSeconds);
}

TEST_F(UsageOutageTest, SkipsOnlyThatPartOfAPauseInWhichAllNodesWerePaused) {
  ScriptedParticipant& alice = JoinOtherNode("alice");
  SetEtcdAvailable(false);
  cluster_.SetNodePaused(controller_index_, true);
  world_.RunFor(30s);
  for (const bool is_paused : {true, false}) {
    for (int index = 0; index < kNodeCount; ++index) cluster_.SetNodePaused(index, is_paused);
    world_.RunFor(is_paused ? 60s : 3s);
  }
  SetEtcdAvailable(true);
  alice.Connect(api_node_index_);
  world_.RunFor(10s);
  ASSERT_TRUE(alice.IsInCall());
  EXPECT_NEAR(EndCallAndGetExcessSeconds(), -60, 3);
}

TEST_F(UsageOutageTest, CountsAParticipantOfAFailedMajorityOnlyUntilItsTimeout) {
  JoinOtherNode("alice");
  world_.RunFor(10s);
  for (int offset = 1; offset < kNodeCount; ++offset)
    cluster_.KillNode((controller_index_ + offset) % kNodeCount);
  world_.RunFor(2min);
  for (int offset = 1; offset < kNodeCount; ++offset)
    ASSERT_TRUE(cluster_.RestartNode((controller_index_ + offset) % kNodeCount, EventDisk::kKept));
  world_.RunFor(40s);
  const boost::json::value usage = GetUsage();
  EXPECT_EQ(usage.at("open_call_count"), 0);
  // The timeout runs from the participant's last report, and not from the nodes' return.
  EXPECT_NEAR(GetSeconds(usage, "participant"), 10 + 20, 2);
}

TEST_F(UsageOutageTest, KnownIssueCountsAParticipantWhoStaysOnANodeWithoutALease) {
  const ScriptedParticipant& alice = JoinOtherNode("alice");
  // Neither the monitors nor a majority of the nodes can grant a lease.
  for (const bool is_paused : {true, false}) {
    SetMonitorsPaused(is_paused);
    for (int offset = 2; offset < kNodeCount; ++offset)
      cluster_.SetNodePaused((controller_index_ + offset) % kNodeCount, is_paused);
    world_.RunFor(is_paused ? 60s : 10s);
  }
  ASSERT_TRUE(alice.IsInCall());
  const double excess_seconds = EndCallAndGetExcessSeconds();
  ExpectKnownIssue("TRUNK-3b", excess_seconds > -1 || GetUsage().at("is_complete") == false);
}

}  // namespace
}  // namespace ronde::tools
