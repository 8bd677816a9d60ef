// The timing of a protected cell's lease. See docs/develop/cell-takeover.md.

#include "cluster/cells/cell_lease_protocol.h"
#include "cluster/cells/directory_keys.h"
#include "server/node/node_incarnation.h"
#include "testing/known_issue.h"
#include "tests/integration/api/api_test_support.h"
#include "tools/checker/run_report.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

constexpr int kCell = 2;
constexpr int kPartner = 3;
constexpr int kNodesPerCell = 5;

// The directory's leader is in the first region, and the cell and its partner are in the last.
class CellLeaseTest : public ApiTest, public testing::WithParamInterface<int> {
 protected:
  CellLeaseTest()
      : ApiTest(CreateRegionalCluster({{"eu", 1, 5}, {"us", 1, 5}, {"asia", 2, 10}}, GetRoundTrip())) {
    EXPECT_TRUE(world_.RunUntil([&] { return HasState(ProtectionState::kProtected); }, 40s));
    world_.RunFor(kLongLeaseFenceTimeout + 3s);
  }

  static TimeDelta GetRoundTrip() { return GetParam() * 1ms; }
  CellRecord ReadCell(int cell_index) {
    const std::vector<CellRecord> cells =
        DecodeCellTable(cluster_.FindDirectoryService()->ReadRange({std::string(kDirectoryTableKey)}))->cells;
    const auto cell =
        std::ranges::find(cells, cluster_.GetLayout().GetCell(cell_index).name, &CellRecord::name);
    return cell != cells.end() ? *cell : CellRecord();
  }
  bool HasState(ProtectionState state) { return ReadCell(kCell).protection.state == state; }
  const EdgeContext& GetContext(int node_offset) {
    return cluster_.FindIncarnation(kNodesPerCell * kCell + node_offset)->GetEdge().GetContext();
  }
  int CountLeases() {
    int count = 0;
    for (int offset = 0; offset < kNodesPerCell; ++offset)
      count += GetContext(offset).membership.HasLease() ? 1 : 0;
    return count;
  }
  bool KeepsAllLeases(TimeDelta duration) {
    return !world_.RunUntil([&] { return CountLeases() < kNodesPerCell; }, duration);
  }
  // Returns the time until the partner writes its verdict.
  TimeDelta WaitForFence() {
    const Timestamp start_time = world_.GetNow();
    const CellRecord cell = ReadCell(kCell);
    const MetadataRange verdict{GetVerdictKey(cell.id, cell.protection.term)};
    EXPECT_TRUE(world_.RunUntil(
        [&] { return !cluster_.GetMetadataService(kPartner).ReadRange(verdict).empty(); }, 10s));
    return world_.GetNow() - start_time;
  }
};
INSTANTIATE_TEST_SUITE_P(RoundTripsMs, CellLeaseTest, testing::Values(20, 300));

TEST_P(CellLeaseTest, FencesALostCellWithin2200Milliseconds) {
  cluster_.KillCell(kCell);
  EXPECT_LE(WaitForFence(), 2200ms);
}

TEST_P(CellLeaseTest, AllLeasesOfACutOffCellEndBeforeItsFence) {
  const DeploymentLayout& layout = cluster_.GetLayout();
  for (const int host_index : layout.GetCell(kCell).control_host_indexes)
    cluster_.FindDirectoryService()->SetReachable(cluster_.GetControlHost(host_index), false);
  for (const int node_index : layout.GetCell(kCell).node_indexes) {
    for (const int host_index : layout.GetCell(kPartner).control_host_indexes)
      world_.GetNetwork().SetPartitioned(cluster_.GetNodeHost(node_index),
                                         cluster_.GetControlHost(host_index), true);
  }
  ASSERT_TRUE(world_.RunUntil([&] { return CountLeases() == 0; }, kCellLeaseDuration));
  EXPECT_GT(WaitForFence(), 0us);
}

TEST_P(CellLeaseTest, KeepsAllLeasesWhenThePartnerIsLost) {
  cluster_.KillCell(kPartner);
  EXPECT_TRUE(KeepsAllLeases(8s));
  EXPECT_TRUE(HasState(ProtectionState::kNone));
}

TEST_P(CellLeaseTest, KeepsItsTermThroughAnElectionAndTwoFailedMonitorsOfThePartner) {
  const CellProtection protection = ReadCell(kCell).protection;
  for (const int offset : {0, 1})
    cluster_.KillControlHost(cluster_.GetLayout().GetCell(kPartner).control_host_indexes[offset]);
  EXPECT_TRUE(KeepsAllLeases(3s));
  cluster_.GetMetadataService(kPartner).SetAvailable(false);
  EXPECT_TRUE(KeepsAllLeases(500ms));
  cluster_.GetMetadataService(kPartner).SetAvailable(true);
  EXPECT_TRUE(KeepsAllLeases(5s));
  EXPECT_EQ(ReadCell(kCell).protection, protection);
}

TEST_P(CellLeaseTest, WaitsForTheLongLeaseOfAnOldNodeThatShortLeasesHaveFollowed) {
  const CellRecord cell = ReadCell(kCell);
  bool is_granted = false;
  GetContext(0).messenger.Call(ReadCell(kPartner).monitor_addresses.back(),
                               CellLeaseRenewal{cell.id, cell.protection.term}, 1s,
                               [&](const Result<CellLeaseGrant>& grant) { is_granted = grant.IsOk(); });
  world_.RunFor(500ms);
  ASSERT_TRUE(is_granted);
  cluster_.KillCell(kCell);
  EXPECT_GE(500ms + WaitForFence(), kLongLeaseFenceTimeout);
}

TEST_P(CellLeaseTest, WaitsForTheLongLeaseFromAnOldMonitor) {
  cluster_.KillCell(kCell);
  world_.RunFor(200ms);
  ASSERT_TRUE(cluster_.GetMetadataService(kPartner).ApplyTransaction(
      {.writes = {{GetCellLeaseKey(ReadCell(kCell).id), ""}}}));
  EXPECT_GE(WaitForFence(), kLongLeaseFenceTimeout);
}

TEST(CellLossTest, KnownIssueVideoResumesWithin3SecondsFarFromTheDirectory) {
  const RunReport report = CreateRunReport(*RunSimulation(*CreateRunPlan(*ParseWorkload(R"(
duration_s = 30
warmup_s = 5
cluster = { burn_ns_per_pixel = 1.0 }
regions = [{ name = "us", nodes = 5 }, { name = "eu", nodes = 5 }, { name = "asia", cells = 2, nodes = 10 }]
region_links = [
  { between = ["eu", "us"], round_trip_ms = 80 },
  { between = ["us", "asia"], round_trip_ms = 140 },
  { between = ["eu", "asia"], round_trip_ms = 160 },
]
calls = [{ count = 6, members = { browser = 2 }, regions = { asia = 1 }, home_region = "asia", start_s = 8, join_spread_s = 1 }]
events = [{ at_s = 18, action = "kill_cell", region = "asia" }]
expect = [{ figure = "cell_resume_ms.count", min = 1 }, { figure = "cell_resume_ms.max", max = 5000 }]
)",
                                                                                        "test.toml"))));
  ASSERT_TRUE(report.is_successful) << report.summary;
  ExpectKnownIssue("OPEN-54", report.metrics.at("cell_resume_ms").at("max").to_number<double>() <= 3000);
}

}  // namespace
}  // namespace ronde::tools
