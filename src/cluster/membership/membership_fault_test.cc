#include <gtest/gtest.h>

#include "cluster/membership/membership_test_support.h"
#include "testing/simulated_io/seed_count_test_support.h"

namespace ronde {
namespace {

using Undo = std::function<void()>;

// Injects overlapping faults of random kind, target and duration.
class RandomFaults {
 public:
  explicit RandomFaults(MembershipTestCluster& cluster)
      : cluster_(cluster), random_(cluster.world.GetRandomSource()) {}

  void InjectFault() {
    simulation::SimulatedWorld& world = cluster_.world;
    world.GetEventQueue().ScheduleTask(world.GetNow() + random_.GenerateDelay(2s), StartFault());
  }

 private:
  Undo StartFault() {
    simulation::SimulatedMetadataService& store = cluster_.world.GetMetadataService();
    switch (random_.GenerateBelow(8)) {
      case 0:
        return StopProcess(cluster_.nodes, &MembershipTestCluster::StartNode);
      case 1:
        return StopProcess(cluster_.monitors, &MembershipTestCluster::StartMonitor);
      case 2:
        store.SetLatency(1ms, random_.GenerateDelay(900ms));
        store.SetUnknownOutcomeProbability(0.3);
        return [&store] {
          store.SetLatency(1ms);
          store.SetUnknownOutcomeProbability(0);
        };
      case 3:
        return ImpairLinks(cluster_.monitors, cluster_.monitors);
      case 4:
        return ImpairLinks(cluster_.nodes, cluster_.nodes);
      case 5:
        return ImpairLinks(cluster_.monitors, cluster_.nodes);
      default:
        return ImpairLinks(cluster_.nodes, cluster_.monitors);
    }
  }

  Undo StopProcess(std::deque<MembershipTestCluster::Process>& processes,
                   void (MembershipTestCluster::*start)(size_t)) {
    const size_t index = random_.GenerateBelow(processes.size());
    MembershipTestCluster::Process& process = processes[index];
    if (!stopped_ips_.insert(process.host.GetIp()).second) return [] {};
    const bool is_crash = random_.GenerateBoolean(0.5);
    is_crash ? cluster_.CrashProcess(process) : process.host.Pause();
    return [this, &process, index, start, is_crash] {
      stopped_ips_.erase(process.host.GetIp());
      is_crash ? (cluster_.*start)(index) : process.host.Resume();
    };
  }

  Undo ImpairLinks(const std::deque<MembershipTestCluster::Process>& sources,
                   const std::deque<MembershipTestCluster::Process>& destinations) {
    simulation::SimulatedNetwork& network = cluster_.world.GetNetwork();
    const double source_share = 0.25 * static_cast<double>(1 + random_.GenerateBelow(4));
    const simulation::LinkConditions conditions =
        random_.GenerateBoolean(0.7)
            ? simulation::LinkConditions{.loss_probability = 1}
            : simulation::LinkConditions{random_.GenerateDelay(300ms), 50ms, 0.2, 0.1, 0.2, 700ms};
    std::vector<std::pair<simulation::SimulatedHost*, simulation::SimulatedHost*>> links;
    for (const auto& source : sources) {
      if (!random_.GenerateBoolean(source_share)) continue;
      for (const auto& destination : destinations) {
        if (random_.GenerateBoolean(0.85)) links.emplace_back(&source.host, &destination.host);
      }
    }
    for (const auto& [source, destination] : links) network.SetConditions(*source, *destination, conditions);
    return [&network, links] {
      for (const auto& [source, destination] : links) network.SetConditions(*source, *destination, {});
    };
  }

  MembershipTestCluster& cluster_;
  simulation::RandomSource& random_;
  std::set<uint32_t> stopped_ips_;
};

// The nodes' views are stale here, so no node joins: see the conditions in docs/develop/membership.md.
TEST(MembershipFaultTest, RevokedNodeNeverHoldsLeaseWhileViewsAreStale) {
  uint64_t revocation_count = 0;
  for (int seed = 1; seed <= simulation::GetSeedCount(60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    MembershipTestCluster cluster(3 + seed % 8, seed);
    simulation::RandomSource& random = cluster.world.GetRandomSource();
    for (auto& node : cluster.nodes) {
      node.should_rejoin = false;
      cluster.world.GetMetadataService().SetReachable(node.host, false);
    }
    for (int step = 0; step < 30; ++step) {
      const simulation::SimulatedHost& host = cluster.nodes[random.GenerateBelow(cluster.nodes.size())].host;
      const bool is_partitioned = random.GenerateBoolean(0.7);
      for (const auto& monitor : cluster.monitors) {
        cluster.world.GetNetwork().SetPartitioned(host, monitor.host, is_partitioned);
      }
      cluster.RunFor(random.GenerateDelay(300ms));
    }
    revocation_count += cluster.SumCounter("monitor_revocations");
  }
  EXPECT_GT(revocation_count, 0);
}

void CheckRandomFaults(uint64_t seed_count, size_t min_node_count, size_t max_node_count) {
  uint64_t revocation_count = 0;
  uint64_t outage_lease_count = 0;
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    MembershipTestCluster cluster(min_node_count + seed % (max_node_count - min_node_count + 1), seed);
    RandomFaults faults(cluster);
    for (int step = 0; step < 25; ++step) {
      faults.InjectFault();
      cluster.RunFor(cluster.world.GetRandomSource().GenerateDelay(1s));
      outage_lease_count += cluster.HasLease(0) && !cluster.nodes[0].agent->IsControlPlaneReachable();
    }
    cluster.RunFor(6s);
    EXPECT_TRUE(cluster.IsConverged());
    revocation_count += cluster.SumCounter("monitor_revocations");
  }
  EXPECT_GT(revocation_count, seed_count);
  EXPECT_GT(outage_lease_count, 0);
  testing::Test::RecordProperty("revocation_count", std::to_string(revocation_count));
  testing::Test::RecordProperty("outage_lease_count", std::to_string(outage_lease_count));
}

TEST(MembershipFaultTest, RevokedNodeNeverHoldsLeaseAndClusterRecovers) {
  CheckRandomFaults(simulation::GetSeedCount(60), 2, 10);
}

TEST(MembershipFaultTest, RevokedNodeNeverHoldsLeaseInClusterWithRelays) {
  CheckRandomFaults(simulation::GetSeedCount(20), 17, 40);
}

}  // namespace
}  // namespace ronde
