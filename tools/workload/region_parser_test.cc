#include <gmock/gmock.h>

#include "tools/workload/deployment_layout.h"
#include "tools/workload/run_plan.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kRegions = R"(duration_s = 60
regions = [{ name = "eu", cells = 2, nodes = 101 }, { name = "us", nodes = 40 }, { name = "asia", nodes = 20 }]
region_links = [{ between = ["eu", "us"], round_trip_ms = 80, loss_percent = 0.1 },
                { between = ["asia", "us"], round_trip_ms = 140 }, { between = ["eu", "asia"], round_trip_ms = 300 }]
)";

Result<Workload> ParseWithRegions(std::string_view text, const WorkloadOverrides& overrides = {}) {
  return ParseWorkload(std::string(kRegions).append(text), "w.toml", overrides);
}

std::vector<size_t> ListCellSizes(const DeploymentLayout& layout) {
  std::vector<size_t> sizes(layout.CountCells());
  for (int index = 0; index < layout.CountNodes(); ++index) ++sizes[layout.GetCellOfNode(index)];
  return sizes;
}

TEST(RegionParserTest, NumbersNodesConsecutivelyOverCellsWithZonesOfTheirOwn) {
  const Result<Workload> workload = ParseWithRegions("");
  ASSERT_TRUE(workload) << workload.GetError().message;
  EXPECT_EQ(workload->cluster.node_count, 161);
  const DeploymentLayout layout(workload->cluster);
  EXPECT_THAT(ListCellSizes(layout), ElementsAre(51, 50, 40, 20));
  EXPECT_EQ(layout.GetCell(1).name, "eu-1");
  EXPECT_EQ(layout.GetRegionOfNode(101), 1);
  EXPECT_EQ(layout.GetZoneOfNode(101), 0);
  EXPECT_EQ(layout.GetRegionNodes(0).size(), 101u);
  EXPECT_EQ(layout.GetLink(1, 0).loss_percent, 0.1);
  EXPECT_EQ(layout.GetLink(0, 2).round_trip, 300ms);
  EXPECT_EQ(layout.GetShortestDelay(0, 2), 110ms);
}

TEST(RegionParserTest, ScalesEachRegionToAtLeastFiveNodesPerCell) {
  const Result<Workload> workload = ParseWithRegions("", {.scale = 0.15});
  EXPECT_THAT(ListCellSizes(DeploymentLayout(workload->cluster)), ElementsAre(8, 7, 6, 5));
  EXPECT_EQ(workload->cluster.node_count, 26);
}

TEST(RegionParserTest, DrawsTheRegionOfEachMember) {
  const RunPlan plan = *CreateRunPlan(*ParseWithRegions(
      R"(calls = [{ size = 1000, regions = { eu = 0.7, asia = 0.3 }, home_region = "us" }, { size = 10 }])"));
  EXPECT_EQ(plan.workload.groups[0].home_region, 1);
  EXPECT_NEAR(std::ranges::count(plan.clients, 2, &PlannedClient::region_index), 300, 50);
  EXPECT_EQ(std::ranges::count(plan.clients, 1, &PlannedClient::region_index), 0);
  for (const ClientIndex index : plan.calls[1].client_indexes) EXPECT_EQ(plan.clients[index].region_index, 0);
}

TEST(RegionParserTest, NamesTheCauseOfEachInvalidKey) {
  for (
      const auto& [text, expected_error] : std::initializer_list<std::pair<const char*, const char*>>{
          {"cluster = { nodes = 5 }", "nodes: cannot be combined with `[[regions]]`"},
          {"calls = [{ size = 2, regions = { eu = 0.5, mars = 0.5 } }]", "eu, us, asia add up to 0.5"},
          {R"(calls = [{ size = 2, home_region = "mars" }])", R"(no table in `regions` is named "mars")"},
          {R"(events = [{ at_s = 1, action = "kill_cell" }])", "region"},
          {R"(events = [{ at_s = 1, action = "kill_cell", region = "us", cell = 1 }])", "cell"},
          {R"(events = [{ at_s = 1, action = "kill_node", cell = 0 }])", "cell: needs region"},
          {R"(events = [{ at_s = 1, action = "partition_region", region = "eu", cell = 0 }])", "cell"},
          {R"(events = [{ at_s = 1, action = "impair_region_link", between = ["eu", "eu"], jitter_ms = 1 }])",
           "two different regions"},
          {R"(events = [{ at_s = 1, action = "impair_region_link", between = ["eu", "us"] }])",
           "needs at least one of jitter_ms, loss_percent"},
          {R"(events = [{ at_s = 2, for_s = 1, action = "stop_metadata", backup_s = 1 }])",
           "needs a single cell"},
      }) {
    const Result<Workload> workload = ParseWithRegions(text);
    ASSERT_FALSE(workload) << text;
    EXPECT_THAT(workload.GetError().message, HasSubstr(expected_error));
  }
}

TEST(RegionParserTest, NamesTheCauseOfEachInvalidDeployment) {
  for (const auto& [text, expected_error] : std::initializer_list<std::pair<const char*, const char*>>{
           {R"(regions = [{ name = "eu", nodes = 5 }, { name = "us", nodes = 5 }])",
            R"(no link is between "eu" and "us")"},
           {R"(regions = [{ name = "eu", nodes = 5 }, { name = "eu", nodes = 5 }])",
            "another region is named"},
           {R"(regions = [{ name = "E U", nodes = 5 }])", "lowercase letters"},
           {R"(regions = [{ name = "eu", cells = 3, nodes = 2 }])", "nodes"},
           {"cluster.nodes = 5\ncalls = [{ size = 2, regions = { eu = 1 } }]", "has no `[[regions]]`"},
           {"cluster.nodes = 5\nevents = [{ at_s = 1, action = \"partition_region\" }]",
            "two or more regions"},
           {"cluster.nodes = 5\nevents = [{ at_s = 1, action = \"kill_directory\" }]", "two or more cells"},
       }) {
    const Result<Workload> workload = ParseWorkload(std::string("duration_s = 60\n") + text, "w.toml");
    ASSERT_FALSE(workload) << text;
    EXPECT_THAT(workload.GetError().message, HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace ronde::tools
