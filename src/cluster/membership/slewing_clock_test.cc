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

TEST(SlewingClockTest, DoesNotAccumulateErrorsOfSingleHosts) {
  for (const bool should_restart : {false, true}) {
    MembershipTestCluster cluster(3);
    cluster.RunFor(1s);
    for (size_t index = 0; index < 3; ++index) {
      if (should_restart) cluster.CrashProcess(cluster.monitors[index]);
      cluster.monitors[index].host.StepWallClock(300s);
      if (should_restart) cluster.StartMonitor(index);
      cluster.RunFor(1s);
      cluster.monitors[index].host.StepWallClock(-300s);
      cluster.RunFor(3s);
    }
    const WallTime cluster_time = cluster.nodes[0].agent->GetClusterClock().GetWallTime();
    EXPECT_LT(std::chrono::abs(cluster_time - cluster.monitors[4].host.GetWallTime()), 5ms)
        << "should_restart=" << should_restart;
  }
}

TEST(SlewingClockTest, DoesNotAccumulateErrorsWithoutNodes) {
  MembershipTestCluster cluster(1);
  cluster.CrashProcess(cluster.nodes[0]);
  for (size_t index = 0; index < 3; ++index) {
    for (const TimeDelta step : {300s, -300s}) {
      cluster.monitors[index].host.StepWallClock(step);
      cluster.RunFor(1s);
    }
  }
  cluster.StartNode(0);
  cluster.RunFor(3s);
  const WallTime cluster_time = cluster.nodes[0].agent->GetClusterClock().GetWallTime();
  EXPECT_LT(std::chrono::abs(cluster_time - cluster.monitors[4].host.GetWallTime()), 5ms);
}

TEST(SlewingClockTest, NewNodeDoesNotEndASlewWhileTwoMonitorsAreBehind) {
  MembershipTestCluster cluster(3);
  cluster.RunFor(1s);
  for (size_t index = 0; index < 5; ++index)
    cluster.monitors[index].host.StepWallClock(index < 2 ? -1h : -60s);
  for (int count = 0; count < 5; ++count) {
    cluster.CrashProcess(cluster.nodes[1]);
    cluster.StartNode(1);
    cluster.RunFor(2s);
  }
  EXPECT_GT(cluster.nodes[0].agent->GetClusterClock().GetWallTime(),
            cluster.monitors[4].host.GetWallTime() + 59s);
}

}  // namespace
}  // namespace ronde
