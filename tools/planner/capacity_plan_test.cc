#include "tools/planner/capacity_plan.h"

#include <gmock/gmock.h>

#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

TEST(PeakDemandTest, CountsConcurrentCallsAndSharedEncodes) {
  const PeakDemand demand = ComputePeakDemand(*CreateRunPlan(*ParseWorkload(R"(
name = "test"
duration_s = 100
[cluster]
nodes = 5
[[calls]]
name = "early"
count = 10
members = { browser = 2, room = 2 }
recorded_share = 1.0
length_s = [40, 40]
[[calls]]
name = "late"
count = 30
members = { browser = 2 }
start_s = [50, 50]
)",
                                                                            "test.toml")));
  EXPECT_EQ(demand.participant_count, 60);
  EXPECT_EQ(demand.slot_count, 10);
  EXPECT_EQ(demand.encoded_pixels_per_second, 10.0 * 1280 * 720 * 30);
  EXPECT_EQ(demand.recorded_bits_per_second, 10 * 3 * 1532e3);
  EXPECT_NEAR(demand.sent_bits_per_second, 40 * 1.645e6 + 1.06 * demand.recorded_bits_per_second, 1);
}

TEST(CapacityPlanTest, SurvivorsOfLargestZoneCarryEveryResource) {
  const PeakDemand demand{
      .slot_count = 12'600, .sent_bits_per_second = 375e9, .recorded_bits_per_second = 21e9};
  WorkloadCluster cluster{.node_count = 600};
  const CapacityPlan plan = *CreateCapacityPlan(cluster, demand, 1h);
  EXPECT_EQ(plan.node_count, 788);
  EXPECT_EQ(plan.surviving_node_count, 525);
  EXPECT_EQ(plan.limiting_resource, "encoder slots");
  EXPECT_NEAR(plan.disk_bytes, 24e9, 1);

  cluster.node_link_rate = DataRate::FromKbps(1'000'000);
  EXPECT_EQ(CreateCapacityPlan(cluster, demand, 1h)->node_count, 900);
  cluster.zone_count = 4;
  EXPECT_EQ(CreateCapacityPlan(cluster, demand, 1h)->node_count, 800);
  cluster.node_core_count = 1;
  EXPECT_EQ(CreateCapacityPlan(cluster, demand, 1h)->limiting_resource, "cores");
  cluster.zone_count = 2;
  EXPECT_THAT(CreateCapacityPlan(cluster, demand, 1h).GetError().message, testing::HasSubstr("zones=2"));
}

}  // namespace
}  // namespace ronde::tools
