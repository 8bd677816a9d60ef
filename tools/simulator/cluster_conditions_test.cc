#include "tools/simulator/cluster_conditions.h"

#include <gtest/gtest.h>

namespace ronde::tools {
namespace {

constexpr int kNodeCount = 6;

class ClusterConditionsTest : public testing::Test {
 protected:
  std::vector<simulation::SimulatedHost*> AddHosts() {
    std::vector<simulation::SimulatedHost*> hosts(kNodeCount + kWorkloadControlHostCount);
    for (simulation::SimulatedHost*& host : hosts) host = &world_.AddHost();
    return hosts;
  }
  std::optional<TimeDelta> MeasureDelay(size_t source, size_t destination) {
    const auto time = world_.GetNetwork().GenerateArrivalTime(*hosts_[source], *hosts_[destination]);
    return time ? std::optional(*time - world_.GetNow()) : std::nullopt;
  }
  bool CanUseMetadata(size_t host_index) {
    bool has_response = false;
    hosts_[host_index]->GetMetadataStore().ExecuteTransaction(
        {}, [&](const auto& response) { has_response = response.IsOk(); });
    world_.RunFor(2s);
    return has_response;
  }

  simulation::SimulatedWorld world_;
  const std::vector<simulation::SimulatedHost*> hosts_ = AddHosts();
  const DeploymentLayout layout_{{.node_count = kNodeCount}};
  ClusterConditions conditions_{world_, layout_, hosts_, {&world_.GetMetadataService()}};
};

TEST_F(ClusterConditionsTest, KeepsLinkBlockedUntilEachFaultIsUndone) {
  const WorkloadEvent event{.action = EventAction::kPartitionLink, .is_one_way = true};
  conditions_.SetFault(event, {.node_ids = {NodeId{0}, NodeId{1}}}, true);
  conditions_.SetNodePartition(0, true, true);
  EXPECT_FALSE(MeasureDelay(1, 0));
  conditions_.SetNodePartition(0, false, false);
  EXPECT_FALSE(MeasureDelay(0, 1));
  EXPECT_TRUE(MeasureDelay(1, 0));
  EXPECT_TRUE(MeasureDelay(0, 2));
  conditions_.SetFault(event, {}, false);
  EXPECT_TRUE(MeasureDelay(0, 1));
}

TEST_F(ClusterConditionsTest, CutsZoneFromOtherZonesAndMetadataOnly) {
  const WorkloadEvent event{.action = EventAction::kPartitionZone};
  conditions_.SetFault(event, {.node_ids = {NodeId{0}, NodeId{3}}}, true);
  EXPECT_TRUE(MeasureDelay(0, 3));
  EXPECT_TRUE(MeasureDelay(0, kNodeCount));
  EXPECT_FALSE(MeasureDelay(0, 1));
  EXPECT_FALSE(CanUseMetadata(0));
  EXPECT_FALSE(CanUseMetadata(kNodeCount));
  EXPECT_TRUE(CanUseMetadata(1));
}

TEST_F(ClusterConditionsTest, DelaysOnlyLinksOfImpairedNode) {
  const WorkloadEvent event{.action = EventAction::kImpairNetwork, .delay = 30ms};
  conditions_.SetFault(event, {.node_ids = {NodeId{0}}}, true);
  EXPECT_EQ(MeasureDelay(1, 0), 30ms);
  EXPECT_EQ(MeasureDelay(1, 2), 1ms);
}

}  // namespace
}  // namespace ronde::tools
