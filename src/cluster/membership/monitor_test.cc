#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

constexpr TimeDelta kDetectionBound = kSilenceTimeout + 50ms;

TEST(MonitorTest, RevokesCrashedNodeAfterSilenceTimeout) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    MembershipTestCluster cluster(2 + seed % 6, seed);
    const NodeIdentity identity = cluster.GetIdentity(1);
    const auto is_revoked = [&] { return cluster.nodes[0].agent->IsRevoked(identity); };
    cluster.CrashProcess(cluster.nodes[1]);
    EXPECT_FALSE(cluster.RunUntil(is_revoked, kLeaseDuration));
    EXPECT_TRUE(cluster.RunUntil(is_revoked, kDetectionBound - kLeaseDuration));
    cluster.RunFor(1s);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 1);
  }
}

TEST(MonitorTest, IsNotIdleFromFirstMissedHeartbeatUntilFailoverHasEnded) {
  MembershipTestCluster cluster(5);
  const auto count_idle_monitors = [&] {
    return std::ranges::count(cluster.monitors, true, &MembershipTestCluster::Process::is_idle);
  };
  cluster.RunFor(kFailoverDeadline);
  ASSERT_EQ(count_idle_monitors(), MembershipTestCluster::kMonitorCount);
  EXPECT_FALSE(cluster.RunUntil([&] { return count_idle_monitors() < 5; }, 5s));

  cluster.CrashProcess(cluster.nodes[1]);
  cluster.RunFor(2 * kHeartbeatInterval);
  EXPECT_FALSE(cluster.RunUntil([&] { return count_idle_monitors() > 0; }, kFailoverDeadline));
  cluster.RunFor(1s);
  EXPECT_EQ(count_idle_monitors(), MembershipTestCluster::kMonitorCount);
}

TEST(MonitorTest, RevokesWholeZoneThatFailsWithTwoMonitors) {
  MembershipTestCluster cluster(330);
  cluster.should_check_leases = false;
  for (size_t index = 0; index < cluster.nodes.size(); index += 3) cluster.CrashProcess(cluster.nodes[index]);
  cluster.CrashProcess(cluster.monitors[0]);
  cluster.CrashProcess(cluster.monitors[3]);
  cluster.RunFor(kDetectionBound + 50ms);
  EXPECT_EQ(cluster.nodes[1].agent->GetLiveNodes().size(), 220);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(MonitorTest, RevokesPausedNodeWhichRejoins) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  cluster.nodes[0].host.Pause();
  cluster.RunFor(kDetectionBound);
  EXPECT_FALSE(cluster.IsInStore(identity));
  cluster.nodes[0].host.Resume();
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsConverged(); }, 200ms));
}

TEST(MonitorTest, RevokesNodeThatReceivesNoReplies) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  for (const auto& monitor : cluster.monitors) {
    cluster.world.GetNetwork().SetBlocked(monitor.host, cluster.nodes[0].host, true);
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 1s));
}

TEST(MonitorTest, DoesNotAccumulateVotesOfSuccessiveMinorities) {
  MembershipTestCluster cluster(5);
  for (size_t step = 0; step < 10; ++step) {
    for (const bool is_partitioned : {true, false}) {
      for (const size_t index : {step % 5, (step + 2) % 5}) {
        cluster.world.GetNetwork().SetPartitioned(cluster.monitors[index].host, cluster.nodes[0].host,
                                                  is_partitioned);
      }
      cluster.RunFor(is_partitioned ? 2s : 300ms);
    }
  }
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(MonitorTest, WithdrawsVotesOfSuccessiveMinoritiesWithoutForwardedHeartbeats) {
  MembershipTestCluster cluster(5);
  for (size_t step = 0; step < 10; ++step) {
    const uint64_t write_count = cluster.SumCounter("monitor_key_writes");
    for (const bool is_blocked : {true, false}) {
      cluster.SetHeartbeatsBlocked({step % 5, (step + 2) % 5}, is_blocked);
      cluster.RunFor(is_blocked ? 2s : 300ms);
    }
    EXPECT_EQ(cluster.SumCounter("monitor_key_writes"), write_count + 2) << "step=" << step;
  }
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(MonitorTest, KeepsNodesThroughShortStallsAndPacketLoss) {
  MembershipTestCluster cluster(5);
  for (int round = 0; round < 20; ++round) {
    simulation::SimulatedHost& host = cluster.nodes[round % 5].host;
    host.Pause();
    cluster.RunFor(490ms);
    host.Resume();
    cluster.RunFor(333ms);
  }
  cluster.world.GetNetwork().SetDefaultConditions({.jitter = 20ms, .loss_probability = 0.1});
  cluster.RunFor(60s);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
}

TEST(MonitorTest, KeepsNodesThroughStallOfWholeMachine) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    MembershipTestCluster cluster(5, seed);
    simulation::RandomSource& random = cluster.world.GetRandomSource();
    const Timestamp stall_end_time = cluster.world.GetNow() + 300ms + random.GenerateDelay(2s);
    for (auto* processes : {&cluster.monitors, &cluster.nodes}) {
      for (auto& process : *processes) {
        process.host.Pause();
        cluster.world.GetEventQueue().ScheduleTask(stall_end_time + random.GenerateDelay(500ms),
                                                   [&process] { process.host.Resume(); });
      }
    }
    cluster.RunFor(5s);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0) << "seed=" << seed;
    EXPECT_TRUE(cluster.IsConverged());
  }
}

// Pauses node 0 until the monitors have sent its revocation, which takes `latency` to reach the store.
void DelayRevocation(MembershipTestCluster& cluster, TimeDelta latency) {
  constexpr TimeDelta kTimeBeforeVotes = kSilenceTimeout - kHeartbeatInterval - 10ms;
  cluster.nodes[0].host.Pause();
  cluster.RunFor(kTimeBeforeVotes);
  cluster.world.GetMetadataService().SetLatency(latency);
  cluster.RunFor(kDetectionBound - kTimeBeforeVotes);
}

TEST(MonitorTest, WithholdsLeaseWhileRevocationMayStillBeApplied) {
  for (const bool should_restart_monitors : {false, true}) {
    MembershipTestCluster cluster(5);
    const NodeIdentity identity = cluster.GetIdentity(0);
    DelayRevocation(cluster, 450ms);
    cluster.nodes[0].host.Resume();
    ASSERT_TRUE(cluster.IsInStore(identity));
    for (size_t index = 0; should_restart_monitors && index < cluster.monitors.size(); ++index) {
      cluster.CrashProcess(cluster.monitors[index]);
      cluster.StartMonitor(index);
    }
    EXPECT_FALSE(cluster.RunUntil([&] { return cluster.HasLease(0); }, 500ms));
    EXPECT_FALSE(cluster.IsInStore(identity));
  }
}

// Its watches work and its transactions are never answered.
class WatchOnlyStore : public MetadataStore {
 public:
  explicit WatchOnlyStore(MetadataStore& store) : store_(store) {}
  void ExecuteTransaction(MetadataTransaction, Callback) override {}
  Registration WatchPrefix(std::string prefix,
                           std::function<void(const MetadataChanges&)> callback) override {
    return store_.WatchPrefix(std::move(prefix), std::move(callback));
  }

 private:
  MetadataStore& store_;
};

TEST(MonitorTest, GrantsNothingAfterRestartUntilEarlierVotesAreVoid) {
  std::deque<WatchOnlyStore> stores;
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  DelayRevocation(cluster, 2s);
  cluster.world.GetMetadataService().SetLatency(1ms);
  for (size_t index = 0; index < cluster.monitors.size(); ++index) {
    cluster.CrashProcess(cluster.monitors[index]);
    cluster.StartMonitorWithStore(index,
                                  stores.emplace_back(cluster.monitors[index].host.GetMetadataStore()));
  }
  cluster.nodes[0].host.Resume();
  EXPECT_FALSE(cluster.RunUntil([&] { return cluster.HasLease(0); }, 2s));
  EXPECT_FALSE(cluster.IsInStore(identity));
}

TEST(MonitorTest, ExtendsRunningLeasesAfterRestartWithoutMetadataStore) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    MembershipTestCluster cluster(5, seed);
    cluster.CrashProcess(cluster.monitors[2]);
    cluster.RunFor(1s + cluster.world.GetRandomSource().GenerateDelay(kHeartbeatInterval));
    cluster.world.GetMetadataService().SetAvailable(false);
    cluster.StartMonitor(2);
    // The two remaining nodes are too few for the control-plane exception.
    for (const size_t index : {0, 2, 3}) cluster.CrashProcess(cluster.nodes[index]);
    for (const size_t index : {0, 3}) cluster.CrashProcess(cluster.monitors[index]);
    const auto has_lost_lease = [&] { return !cluster.HasLease(1) || !cluster.HasLease(4); };
    EXPECT_FALSE(cluster.RunUntil(has_lost_lease, 2s));
    cluster.world.GetMetadataService().SetAvailable(true);
    EXPECT_FALSE(cluster.RunUntil(has_lost_lease, 2s));
  }
}

// The fixture fails if node 0 holds a lease after its revocation.
TEST(MonitorTest, IgnoresDelayedVotesOfEarlierProcess) {
  std::optional<WatchOnlyStore> store;
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  simulation::SimulatedNetwork& network = cluster.world.GetNetwork();
  simulation::SimulatedHost& voter = cluster.monitors[2].host;
  network.SetPartitioned(voter, cluster.nodes[0].host, true);
  cluster.RunFor(1s);
  for (const size_t index : {0, 1})
    network.SetConditions(voter, cluster.monitors[index].host, simulation::LinkConditions{.delay = 2s});
  cluster.SetHeartbeatsBlocked({2}, true);
  cluster.RunFor(kDetectionBound);
  cluster.CrashProcess(cluster.monitors[2]);
  cluster.SetHeartbeatsBlocked({2}, false);
  cluster.StartMonitorWithStore(2, store.emplace(voter.GetMetadataStore()));
  cluster.SetHeartbeatsBlocked({0, 1}, true);
  for (const size_t index : {0, 1}) network.SetBlocked(voter, cluster.monitors[index].host, false);
  cluster.RunFor(4s);
  EXPECT_TRUE(cluster.IsInStore(identity));
  EXPECT_TRUE(cluster.HasLease(0));
}

TEST(MonitorTest, VoidsDelayedRevocationByWithdrawingVotes) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  DelayRevocation(cluster, 5s);
  cluster.world.GetMetadataService().SetLatency(1ms);
  cluster.nodes[0].host.Resume();
  // Later, the timeout of a store probe would rewrite the monitors' keys too.
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.HasLease(0); }, 2 * kHeartbeatInterval));
  cluster.RunFor(10s);
  EXPECT_TRUE(cluster.IsInStore(identity));
  EXPECT_TRUE(cluster.HasLease(0));
}

TEST(MonitorTest, GrantsNodeThatReturnsWhileStoreIsDown) {
  MembershipTestCluster cluster(5);
  cluster.world.GetMetadataService().SetAvailable(false);
  for (const TimeDelta duration : {700ms, 3000ms}) {
    cluster.nodes[0].host.Pause();
    cluster.SetNodesIsolated({1}, true);
    cluster.RunFor(duration);
    cluster.nodes[0].host.Resume();
    cluster.SetNodesIsolated({1}, false);
    EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsConverged(); }, 2 * kHeartbeatInterval));
  }
  cluster.world.GetMetadataService().SetAvailable(true);
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
}

TEST(MonitorTest, KnownIssueStoreThatFailsJustBeforeRevocationLeavesNodeWithoutLease) {
  MembershipTestCluster cluster(5);
  DelayRevocation(cluster, 1s);
  cluster.world.GetMetadataService().SetAvailable(false);
  cluster.nodes[0].host.Resume();
  ExpectKnownIssue("3.3", cluster.RunUntil([&] { return cluster.HasLease(0); }, kFailoverDeadline));
  cluster.world.GetMetadataService().SetLatency(1ms);
  cluster.world.GetMetadataService().SetAvailable(true);
  EXPECT_TRUE(cluster.RunUntil([&] { return cluster.IsConverged(); }, 1s));
}

TEST(MonitorTest, RevokesWhileMostMonitorsAreCutFromStore) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  for (const size_t index : {0, 1, 2, 3})
    cluster.world.GetMetadataService().SetReachable(cluster.monitors[index].host, false);
  cluster.CrashProcess(cluster.nodes[0]);
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, kDetectionBound + 25ms));
}

TEST(MonitorTest, RevokesWhileEveryRequestToStoreTimesOut) {
  MembershipTestCluster cluster(5);
  const NodeIdentity identity = cluster.GetIdentity(0);
  cluster.world.GetMetadataService().SetLatency(600ms);
  cluster.CrashProcess(cluster.nodes[0]);
  EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, 3300ms));
}

TEST(MonitorTest, GetsForwardedHeartbeatsBeforeItsSilenceTimeout) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    MembershipTestCluster cluster(5, seed);
    cluster.RunFor(static_cast<int>(seed) * kHeartbeatInterval);
    const uint64_t write_count = cluster.SumCounter("monitor_key_writes");
    for (const size_t index : {0, 1})
      cluster.world.GetNetwork().SetPartitioned(cluster.nodes[0].host, cluster.monitors[index].host, true);
    cluster.RunFor(2s);
    // The withdrawal of a vote is a write.
    EXPECT_EQ(cluster.SumCounter("monitor_key_writes"), write_count) << "seed=" << seed;
  }
}

// The nodes hold their leases by their peers' reports, and the store stays down.
void RestartMonitorsWithoutStore(MembershipTestCluster& cluster) {
  cluster.SetControlPlaneRunning(false);
  cluster.RunFor(2s);
  for (size_t index = 0; index < cluster.monitors.size(); ++index) cluster.StartMonitor(index);
}

TEST(MonitorTest, ExtendsOutageLeasesAfterRestartWithoutMetadataStore) {
  for (const size_t node_count : {6, 40}) {
    MembershipTestCluster cluster(node_count);
    RestartMonitorsWithoutStore(cluster);
    cluster.RunFor(1s);
    for (size_t index = 0; index < node_count / 2; ++index) cluster.CrashProcess(cluster.nodes[index]);
    cluster.RunFor(1s);
    cluster.world.GetMetadataService().SetAvailable(true);
    cluster.RunFor(2s);
    EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
    EXPECT_EQ(cluster.SumCounter("monitor_revocations"), node_count / 2);
  }
}

TEST(MonitorTest, NodesWithExtendedLeasesKeepSupportingAPeerWithoutExtension) {
  MembershipTestCluster cluster(5);
  RestartMonitorsWithoutStore(cluster);
  for (const auto& monitor : cluster.monitors)
    cluster.world.GetNetwork().SetPartitioned(cluster.nodes[0].host, monitor.host, true);
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
}

TEST(MonitorTest, RevokesWithinOneGracePeriodAfterControlPlaneReturns) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    MembershipTestCluster cluster(5, seed);
    const NodeIdentity identity = cluster.GetIdentity(0);
    cluster.SetControlPlaneRunning(false);
    cluster.RunFor(1s);
    cluster.CrashProcess(cluster.nodes[0]);
    cluster.SetControlPlaneRunning(true);
    EXPECT_TRUE(cluster.RunUntil([&] { return !cluster.IsInStore(identity); }, kGracePeriod + 250ms));
    EXPECT_EQ(cluster.SumCounter("membership_lease_losses"), 0);
  }
}

TEST(MonitorTest, RevokesNobodyWhileMostNodesAreSilent) {
  MembershipTestCluster cluster(5);
  for (const size_t index : {0, 1, 2}) cluster.CrashProcess(cluster.nodes[index]);
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  EXPECT_TRUE(cluster.HasLease(3));

  cluster.StartNode(0);
  cluster.RunFor(kGracePeriod);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 0);
  cluster.RunFor(400ms);
  EXPECT_EQ(cluster.SumCounter("monitor_revocations"), 2);
}

}  // namespace
}  // namespace ronde
