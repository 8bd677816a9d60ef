#include <gtest/gtest.h>

#include "cluster/membership/membership_keys.h"
#include "tools/simulator/simulated_cluster.h"

namespace ronde::tools {
namespace {

// The cells 0 and 1 are in the region 0, and each has five nodes.
class SimulatedRegionsTest : public testing::Test {
 protected:
  SimulatedRegionsTest() { EXPECT_TRUE(cluster_.WaitUntilReady()); }

  std::optional<TimeDelta> MeasureDelay(simulation::SimulatedHost& source, int node_index) {
    const auto time = world_.GetNetwork().GenerateArrivalTime(source, cluster_.GetNodeHost(node_index));
    return time ? std::optional(*time - world_.GetNow()) : std::nullopt;
  }
  size_t CountRegisteredNodes(int cell_index) {
    return cluster_.GetMetadataService(cell_index).ReadRange({std::string(kNodePrefix), true}).size();
  }
  std::optional<TimeDelta> MeasureDirectoryLatency(int node_index) {
    const auto client = cluster_.FindDirectoryService()->CreateClient(cluster_.GetNodeHost(node_index));
    std::optional<TimeDelta> latency;
    client->ExecuteTransaction({}, [&, start_time = world_.GetNow()](const auto& response) {
      if (response) latency = world_.GetNow() - start_time;
    });
    world_.RunFor(2s);
    return latency;
  }

  simulation::SimulatedWorld world_;
  SimulatedCluster cluster_{world_,
                            CreateRegionalCluster({{"eu", 2, 10}, {"us", 1, 5}, {"asia", 1, 5}}, 80ms)};
};

TEST_F(SimulatedRegionsTest, RegistersEachNodeInTheMetadataOfItsCell) {
  for (int cell_index = 0; cell_index < 4; ++cell_index) EXPECT_EQ(CountRegisteredNodes(cell_index), 5u);
}

TEST_F(SimulatedRegionsTest, DelaysAndCutsNodesAndClientsByRegion) {
  simulation::SimulatedHost& client = cluster_.AddClientHost(1);
  simulation::SimulatedHost& observer = cluster_.AddClientHost();
  EXPECT_EQ(MeasureDelay(cluster_.GetNodeHost(0), 5), 1ms);
  EXPECT_EQ(MeasureDelay(cluster_.GetNodeHost(0), 10), 40ms);
  EXPECT_EQ(MeasureDelay(client, 0), 40ms);
  cluster_.SetRegionPartitioned(0, true);
  EXPECT_FALSE(MeasureDelay(client, 0));
  EXPECT_FALSE(MeasureDelay(cluster_.GetNodeHost(0), 10));
  EXPECT_EQ(MeasureDelay(client, 10), 0ms);
  EXPECT_EQ(MeasureDelay(client, 15), 40ms);
  EXPECT_EQ(MeasureDelay(observer, 0), 0ms);
  cluster_.SetRegionPartitioned(0, false);
  EXPECT_EQ(MeasureDelay(client, 0), 40ms);
}

TEST_F(SimulatedRegionsTest, CutsOnlyTheInputOfARegionOneWay) {
  const WorkloadEvent event{.action = EventAction::kPartitionRegion, .is_one_way = true, .region_index = 1};
  ASSERT_TRUE(cluster_.SetDeploymentFault(event, 0, /*is_active=*/true));
  EXPECT_FALSE(MeasureDelay(cluster_.GetNodeHost(0), 10));
  EXPECT_EQ(MeasureDelay(cluster_.GetNodeHost(10), 0), 40ms);
  EXPECT_FALSE(MeasureDirectoryLatency(10));
  EXPECT_TRUE(MeasureDirectoryLatency(0));
}

TEST_F(SimulatedRegionsTest, ServesTheDirectoryOnTheSideOfItsMajority) {
  EXPECT_EQ(MeasureDirectoryLatency(0), 82ms);
  EXPECT_EQ(MeasureDirectoryLatency(10), 162ms);
  cluster_.SetRegionPartitioned(0, true);
  EXPECT_FALSE(MeasureDirectoryLatency(10));
  EXPECT_FALSE(MeasureDirectoryLatency(0));
  EXPECT_EQ(MeasureDirectoryLatency(10), 82ms);
  EXPECT_FALSE(MeasureDirectoryLatency(0));
  cluster_.SetDirectoryKilled(true);
  EXPECT_FALSE(MeasureDirectoryLatency(10));
}

}  // namespace
}  // namespace ronde::tools
