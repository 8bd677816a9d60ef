#include "cluster/membership/view_follower.h"

#include <gtest/gtest.h>

#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

TEST(ViewFollowerTest, ViewIsStaleWhileNeitherWatchNorMonitorDeliversNewerVersion) {
  simulation::SimulatedWorld world;
  simulation::FakeCluster cluster(world, 2);
  simulation::FakeNode& node = cluster.GetNode(0);
  NodeDirectory directory(node.host.GetMetadataStore(),
                          {[](const NodeRecord&) {}, [](const NodeIdentity&) {}, [] {}});
  ViewFollower follower(node.host, *node.messenger, directory, node.counters, [] {});
  world.RunFor(10ms);
  world.GetMetadataService().SetReachable(node.host, false);
  cluster.RevokeNode(1);

  // Node 1 stands for a monitor that answers no request.
  follower.HandleMonitorVersion(cluster.GetNode(1).record.peer_address,
                                ViewVersion{ToInteger(directory.GetVersion()) + 1});
  world.RunFor(ViewFollower::kMaxLag - 1ms);
  EXPECT_TRUE(follower.IsCurrent());
  world.RunFor(3s);
  EXPECT_FALSE(follower.IsCurrent());
  EXPECT_EQ(node.counters.GetCounter("membership_watch_restarts"), 1);

  world.GetMetadataService().SetReachable(node.host, true);
  world.RunFor(10ms);
  EXPECT_TRUE(follower.IsCurrent());
}

}  // namespace
}  // namespace ronde
