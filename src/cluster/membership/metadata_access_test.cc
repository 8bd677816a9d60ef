#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"

namespace ronde {
namespace {

class MetadataAccessTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;

  void SetReachable(size_t index, bool is_reachable) {
    cluster_.world.GetMetadataService().SetReachable(cluster_.nodes[index].host, is_reachable);
  }
  const Membership& GetView(size_t index) { return *cluster_.nodes[index].agent; }

  MembershipTestCluster cluster_{kNodeCount};
};

TEST_F(MetadataAccessTest, MonitorsRelayChangesThatWatchDoesNotDeliver) {
  SetReachable(0, false);
  const NodeIdentity old_identity = cluster_.GetIdentity(1);
  cluster_.CrashProcess(cluster_.nodes[1]);
  cluster_.StartNode(1);
  ASSERT_TRUE(cluster_.world.GetMetadataService().ApplyTransaction(
      MakeDrainTransaction(cluster_.GetIdentity(2), DrainState::kDraining)));
  cluster_.nodes[3].should_rejoin = false;
  cluster_.nodes[3].agent->Deregister();
  cluster_.RunFor(300ms);
  EXPECT_TRUE(GetView(0).IsRevoked(old_identity));
  EXPECT_EQ(GetView(0).GetLiveNodes().size(), kNodeCount - 1);
  EXPECT_EQ(GetView(0).GetLiveNodes(), GetView(4).GetLiveNodes());
  EXPECT_TRUE(GetView(0).HasAuthority());
}

TEST_F(MetadataAccessTest, DetachesIdleNodeInEveryViewUntilStoreAnswersAgain) {
  const NodeIdentity identity = cluster_.GetIdentity(2);
  SetReachable(2, false);
  cluster_.RunFor(3500ms);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_TRUE(GetView(index).IsUnschedulable(identity.id));
  EXPECT_EQ(GetView(2).CheckAvailability().GetError().message, "the node cannot reach etcd");
  EXPECT_TRUE(cluster_.HasLease(2));

  SetReachable(2, true);
  cluster_.RunFor(3500ms);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_EQ(GetView(index).GetSchedulableNodes().size(), kNodeCount);
  EXPECT_EQ(cluster_.GetIdentity(2), identity);
}

TEST_F(MetadataAccessTest, ReturnsSoonerFromFirstDetachmentThanFromRepeatedOne) {
  for (const bool is_repeated : {false, true}) {
    SetReachable(2, false);
    cluster_.RunFor(3500ms);
    SetReachable(2, true);
    cluster_.RunFor(1400ms);
    EXPECT_EQ(GetView(0).IsUnschedulable(cluster_.GetIdentity(2).id), is_repeated);
  }
}

TEST_F(MetadataAccessTest, DetachesNobodyForOutageOrOverloadOfWholeStore) {
  simulation::SimulatedMetadataService& store = cluster_.world.GetMetadataService();
  for (TimeDelta duration = 300ms; duration < 4s; duration += 370ms) {
    store.SetAvailable(false);
    cluster_.RunFor(duration);
    store.SetAvailable(true);
    cluster_.RunFor(2500ms);
  }
  store.SetLatency(100ms, 600ms);
  cluster_.RunFor(20s);
  EXPECT_EQ(cluster_.SumCounter("monitor_detachments"), 0);
}

TEST_F(MetadataAccessTest, DetachesAtMostHalfOfNodes) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    SetReachable(index, false);
    cluster_.RunFor(4s);
  }
  EXPECT_EQ(GetView(0).GetSchedulableNodes().size(), kNodeCount / 2);
}

TEST_F(MetadataAccessTest, HealthyClusterAsksMonitorsForNoChanges) {
  cluster_.nodes[1].agent->Deregister();
  cluster_.RunFor(5s);
  EXPECT_TRUE(cluster_.IsConverged());
  EXPECT_EQ(cluster_.SumCounter("membership_relayed_changes"), 0);
}

}  // namespace
}  // namespace ronde
