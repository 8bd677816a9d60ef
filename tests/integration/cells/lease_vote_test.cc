// A cell's lease from the votes of its partner's monitors. See docs/develop/cell-takeover.md.

#include "cluster/cells/lease_voter.h"
#include "cluster/membership/membership_keys.h"
#include "tests/integration/cells/cell_takeover_test_support.h"

namespace ronde::tools {
namespace {

class LeaseVoteTest : public CellTakeoverTest {
 protected:
  LeaseVoteTest() {
    StartCall();
    world_.RunFor(kLongLeaseFenceTimeout);
  }

  // Returns the index of the partner's control host.
  int GetPartnerHostIndex(int offset) {
    return cluster_.GetLayout().GetCell(partner_).control_host_indexes[offset];
  }
  void SetHomeCutOffFromDirectory() {
    for (const int index : cluster_.GetLayout().GetCell(home_).control_host_indexes)
      cluster_.FindDirectoryService()->SetReachable(cluster_.GetControlHost(index), false);
  }
  void SetPartnerMonitorsCutOffFromEtcd(int monitor_count) {
    for (int offset = 0; offset < monitor_count; ++offset) {
      cluster_.GetMetadataService(partner_).SetReachable(cluster_.GetControlHost(GetPartnerHostIndex(offset)),
                                                         false);
    }
  }
  bool IsHomeFenced() {
    return std::ranges::any_of(
        cluster_.GetMetadataService(partner_).ReadRange({"/ronde/cells/verdicts/", /*is_prefix=*/true}),
        [](const MetadataEntry& entry) { return entry.value == kFencedVerdict; });
  }
};

TEST_F(LeaseVoteTest, CellOutlastsItsPartnersEtcdAndTheDirectory) {
  ScriptedParticipant& alice = JoinCall("alice", 5 * home_);
  cluster_.SetDirectoryKilled(true);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  EXPECT_TRUE(KeepsLease(5 * home_, 20s));
  EXPECT_TRUE(alice.IsInCall());
  // The change has no copy, and the term cannot end.
  api_node_index_ = 5 * home_;
  Post("participants/rex/remove", "", 503);

  cluster_.GetMetadataService(partner_).SetAvailable(true);
  cluster_.SetDirectoryKilled(false);
  EXPECT_TRUE(KeepsLease(5 * home_, 10s));
  EXPECT_FALSE(IsHomeFenced());
}

TEST_F(LeaseVoteTest, CellAdmitsJoinsWithoutItsPartnersNodesAndTheDirectory) {
  JoinCall("alice", 5 * home_);
  for (const int node_index : cluster_.GetLayout().GetCell(partner_).node_indexes)
    cluster_.KillNode(node_index);
  cluster_.SetDirectoryKilled(true);
  JoinUntilAdmitted("bob", 5 * home_);
  cluster_.KillCell(partner_);
  EXPECT_TRUE(KeepsLease(5 * home_ + 1, 5s));
}

TEST_F(LeaseVoteTest, ReleasedCellEndsItsTermWhenTheDirectoryReturns) {
  cluster_.SetDirectoryKilled(true);
  world_.RunFor(8s);
  cluster_.KillCell(partner_);
  cluster_.SetDirectoryKilled(false);
  EXPECT_TRUE(world_.RunUntil([&] { return GetProtection(home_) == ProtectionState::kNone; }, 10s));
}

TEST_F(LeaseVoteTest, ThreeMonitorsSuffice) {
  cluster_.SetDirectoryKilled(true);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  for (const int offset : {0, 1}) cluster_.KillControlHost(GetPartnerHostIndex(offset));
  EXPECT_TRUE(KeepsLease(5 * home_, 20s));
}

// The lease key does not change, and the partner's node reaches its etcd and the directory.
TEST_F(LeaseVoteTest, PartnerDoesNotFenceACellThatHoldsVotes) {
  SetHomeCutOffFromDirectory();
  SetPartnerMonitorsCutOffFromEtcd(3);
  for (const int node_index : cluster_.GetLayout().GetCell(home_).node_indexes) {
    for (const int offset : {3, 4}) {
      world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(node_index),
                                         cluster_.GetControlHost(GetPartnerHostIndex(offset)), true);
    }
  }
  EXPECT_TRUE(KeepsLease(5 * home_, 10s));
  EXPECT_FALSE(IsHomeFenced());

  SetCellCutOff(home_, true);
  ASSERT_TRUE(world_.RunUntil([&] { return IsHomeFenced(); }, kTakeoverDeadline));
  EXPECT_FALSE(HasLease(5 * home_));
}

// A node has no handler for the requests, like a monitor of 0.3.0.
TEST_F(LeaseVoteTest, MonitorOfRelease030ConsentsAndDoesNotVote) {
  const EdgeContext& context = cluster_.FindIncarnation(0)->GetEdge().GetContext();
  const std::vector addresses{context.membership.FindNode(NodeId{1})->peer_address};
  std::optional<bool> has_consent;
  std::optional<bool> has_votes;
  TaskSet tasks(context.scheduler);
  tasks.AddTask(CollectFenceConsents(context.messenger, addresses, {}),
                [&](bool result) { has_consent = result; });
  tasks.AddTask(CollectLeaseVotes(context.messenger, addresses, {}),
                [&](bool result) { has_votes = result; });
  world_.RunFor(1s);
  EXPECT_EQ(has_consent, true);
  EXPECT_EQ(has_votes, false);
}

TEST_F(LeaseVoteTest, NodeOfRelease030InThePartnerEndsTheVotes) {
  simulation::SimulatedMetadataService& service = cluster_.GetMetadataService(partner_);
  const MetadataEntry entry = service.ReadRange({std::string(kNodePrefix), /*is_prefix=*/true}).back();
  NodeRecord node = *DecodeNodeRecord(entry);
  node.can_play_all_speech.reset();
  ASSERT_TRUE(service.ApplyTransaction({.writes = {{entry.key, EncodeNodeRecord(node, 0)}}}));
  world_.RunFor(20ms);
  cluster_.SetDirectoryKilled(true);
  service.SetAvailable(false);
  EXPECT_FALSE(KeepsLease(5 * home_, 3s));
}

TEST_F(LeaseVoteTest, FencedCellGetsNoVotes) {
  SetCellCutOff(home_, true);
  ASSERT_TRUE(world_.RunUntil([&] { return IsHomeFenced(); }, kTakeoverDeadline));
  WaitForTakeover(home_);
  cluster_.SetDirectoryKilled(true);
  cluster_.GetMetadataService(partner_).SetAvailable(false);
  SetCellCutOff(home_, false);
  EXPECT_FALSE(world_.RunUntil([&] { return HasLease(5 * home_); }, 5s));
}

}  // namespace
}  // namespace ronde::tools
