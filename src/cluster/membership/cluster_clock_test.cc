#include "cluster/membership/cluster_clock.h"

#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

// Monitor 4 keeps the true time in each test.
TimeDelta MeasureClockError(MembershipTestCluster& cluster, size_t node_index) {
  return std::chrono::abs(cluster.nodes[node_index].agent->GetClusterClock().GetWallTime() -
                          cluster.monitors[4].host.GetWallTime());
}

TEST(ClusterClockTest, IgnoresNodeClocksAndTwoWrongMonitors) {
  MembershipTestCluster cluster(3);
  cluster.nodes[0].host.StepWallClock(24h);
  cluster.nodes[1].host.StepWallClock(-3h);
  cluster.monitors[0].host.StepWallClock(1h);
  cluster.monitors[1].host.StepWallClock(2h);
  cluster.CrashProcess(cluster.nodes[1]);
  cluster.StartNode(1);
  cluster.RunFor(1s);
  for (size_t index = 0; index < 3; ++index) EXPECT_LT(MeasureClockError(cluster, index), 5ms);
}

TEST(ClusterClockTest, IgnoresAStepOfThreeMonitors) {
  MembershipTestCluster cluster(3);
  cluster.RunFor(1s);
  ASSERT_LT(MeasureClockError(cluster, 0), 5ms);
  for (size_t index = 0; index < 3; ++index) cluster.monitors[index].host.StepWallClock(24h);
  cluster.RunFor(1s);
  ExpectKnownIssue("2.14", MeasureClockError(cluster, 0) < 1h);
}

TEST(ClusterClockTest, ContinuesWithoutMonitors) {
  MembershipTestCluster cluster(3);
  cluster.SetControlPlaneRunning(false);
  cluster.nodes[0].host.StepWallClock(24h);
  cluster.RunFor(10s);
  EXPECT_LT(MeasureClockError(cluster, 0), 5ms);
}

TEST(ClusterClockTest, FollowsMajorityOfMonitors) {
  MembershipTestCluster cluster(3);
  for (size_t index = 2; index < 5; ++index) cluster.monitors[index].host.StepWallClock(-1h);
  cluster.RunFor(200ms);
  EXPECT_LT(MeasureClockError(cluster, 0), 5ms);
}

TEST(ClusterClockTest, SlewsASmallBackwardStepOfAllMonitors) {
  MembershipTestCluster cluster(3);
  cluster.RunFor(1s);
  const auto get_time = [&](size_t index) {
    return cluster.nodes[index].agent->GetClusterClock().GetWallTime();
  };
  for (auto& monitor : cluster.monitors) monitor.host.StepWallClock(-300ms);
  cluster.CrashProcess(cluster.nodes[1]);
  cluster.StartNode(1);
  for (int count = 0; count < 100; ++count) {
    const WallTime previous_time = get_time(0);
    cluster.RunFor(10ms);
    ASSERT_GT(get_time(0), previous_time);
  }
  EXPECT_LT(std::chrono::abs(get_time(0) - get_time(1)), 5ms);
  cluster.RunFor(60s);
  EXPECT_LT(MeasureClockError(cluster, 0), 5ms);
}

TEST(ClusterClockTest, SlewSurvivesARestartOfTheMonitors) {
  MembershipTestCluster cluster(3);
  cluster.RunFor(1s);
  for (auto& monitor : cluster.monitors) monitor.host.StepWallClock(-3s);
  cluster.RunFor(1s);
  const WallTime previous_time = cluster.nodes[0].agent->GetClusterClock().GetWallTime();
  for (size_t index = 0; index < 3; ++index) {
    cluster.CrashProcess(cluster.monitors[index]);
    cluster.StartMonitor(index);
  }
  cluster.RunFor(1s);
  EXPECT_GT(cluster.nodes[0].agent->GetClusterClock().GetWallTime(), previous_time);
}

}  // namespace
}  // namespace ronde
