#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"

namespace ronde {
namespace {

TEST(SlewingClockTest, ContinuesAcrossARestartOfAllMonitors) {
  MembershipTestCluster cluster(3);
  const auto get_clock = [&](size_t index) -> ClusterClock& {
    return cluster.nodes[index].agent->GetClusterClock();
  };
  cluster.SetControlPlaneRunning(false);
  for (auto& monitor : cluster.monitors) monitor.host.StepWallClock(-300ms);
  cluster.SetControlPlaneRunning(true);
  for (int count = 0; count < 300; ++count) {
    const WallTime previous_time = get_clock(0).GetWallTime();
    cluster.RunFor(10ms);
    ASSERT_GT(get_clock(0).GetWallTime(), previous_time);
  }
  cluster.CrashProcess(cluster.nodes[1]);
  cluster.StartNode(1);
  cluster.RunFor(1s);
  const Scheduler& host = cluster.monitors[0].host;
  EXPECT_LT(std::chrono::abs(get_clock(1).GetWallTime() - get_clock(0).GetWallTime()), 5ms);
  EXPECT_LT(std::chrono::abs(get_clock(1).GetHostTime() - host.GetWallTime()), 5ms);
  cluster.RunFor(60s);
  EXPECT_LT(std::chrono::abs(get_clock(0).GetWallTime() - host.GetWallTime()), 5ms);
}

}  // namespace
}  // namespace ronde
