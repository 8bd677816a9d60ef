#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/value.hpp>

#include "testing/known_issue.h"
#include "testing/simulated_io/seed_count_test_support.h"
#include "tools/checker/placement_metrics.h"
#include "tools/checker/run_report.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

// Meetings of browsers with three cameras, on three nodes of one core.
class OverloadTest : public testing::Test {
 protected:
  void AddCalls(std::string_view name, int count, int first_start_s, int last_start_s, int size = 4) {
    workload_ += fmt::format(
        "[[calls]]\nname = '{}'\ncount = {}\nmembers = {{ browser = {} }}\nsenders = {{ browser = 3 }}\n"
        "start_s = [{}, {}]\njoin_spread_s = 0.5\n",
        name, count, size, first_start_s, last_start_s);
  }
  void AddEvent(std::string_view settings) { workload_ += fmt::format("[[events]]\n{}\n", settings); }

  void Simulate(int duration_s, int warmup_s, std::string_view cluster_settings = "") {
    const Result<Workload> workload = ParseWorkload(
        fmt::format("seed = {}\nduration_s = {}\nwarmup_s = {}\n[cluster]\nnodes = 3\nnode_cores = 1\n{}\n{}",
                    seed_, duration_s, warmup_s, cluster_settings, workload_),
        "test.toml");
    ASSERT_TRUE(workload) << workload.GetError().message;
    history_.emplace(*RunSimulation(*CreateRunPlan(*workload)));
    report_ = CreateRunReport(*history_);
    EXPECT_TRUE(report_.is_successful) << report_.summary;
    EXPECT_EQ(GetFigure("/false_failovers"), 0);
  }

  double GetFigure(std::string_view pointer) const {
    return boost::json::value(report_.metrics).at_pointer(pointer).to_number<double>();
  }
  int CountResumes() const {
    int count = 0;
    for (const ClientHistory& client : history_->clients) {
      const auto has_joined = [](const ConnectionRecord& connection) {
        return connection.joined_time.has_value();
      };
      count += std::max<int>(static_cast<int>(std::ranges::count_if(client.connections, has_joined)) - 1, 0);
    }
    return count;
  }

  int seed_ = 1;
  std::string workload_;
  std::optional<RunHistory> history_;
  RunReport report_;
};

TEST_F(OverloadTest, ThreeTimesTheCpuLeavesAdmittedCallsServed) {
  AddEvent("at_s = 0\naction = 'slow_node'\ncount = 3\nfactor = 13");
  AddCalls("existing", 3, 0, 1);
  AddCalls("excess", 75, 4, 14);
  Simulate(20, 16);
  EXPECT_GE(GetFigure("/served_share_by_group/existing"), 0.999) << report_.summary;
  EXPECT_GE(GetFigure("/admitted_served_share"), 0.999) << report_.summary;
  EXPECT_GT(GetFigure("/served_share_by_group/excess"), 0.05);
  EXPECT_GT(GetFigure("/admission/clients_refused"), 100);
  EXPECT_LT(GetFigure("/admission/refusal_ms/max"), 1000);
}

class OverloadSeedTest : public OverloadTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadSeedTest, testing::Range(1, simulation::GetSeedCount(20) + 1));

TEST_P(OverloadSeedTest, RefusesWithinOneSecond) {
#if !defined(NDEBUG) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "the histories take too long in this build";
#endif
  AddEvent("at_s = 0\naction = 'slow_node'\ncount = 3\nfactor = 13");
  AddCalls("existing", 3, 0, 1);
  AddCalls("excess", 75, 4, 14);
  seed_ = GetParam();
  Simulate(20, 16);
  EXPECT_LT(GetFigure("/admission/refusal_ms/max"), 1000);
}

TEST_F(OverloadTest, ThreeTimesTheLinkLeavesAdmittedCallsServed) {
  AddCalls("existing", 3, 0, 1);
  AddCalls("excess", 40, 4, 14);
  Simulate(20, 16, "node_link_mbps = 25");
  EXPECT_GE(GetFigure("/served_share_by_group/existing"), 0.999) << report_.summary;
  EXPECT_GE(GetFigure("/admitted_served_share"), 0.999) << report_.summary;
  EXPECT_GT(GetFigure("/served_share_by_group/excess"), 0.05);
  EXPECT_GT(GetFigure("/admission/clients_refused"), 100);
}

TEST_F(OverloadTest, SurvivorsShedUntilNodeReturns) {
  AddCalls("meetings", 6, 0, 9, 6);
  AddEvent("at_s = 14\nfor_s = 5\naction = 'kill_node'\ntarget = 'most_participants'");
  // A single zone has no reserve.
  Simulate(28, 24, "node_link_mbps = 26\nzones = 1");
  EXPECT_EQ(GetFigure("/admission/clients_refused"), 0);
  EXPECT_GT(GetFigure("/admission/clients_shed"), 0);
  EXPECT_GE(GetFigure("/served_share"), 0.999) << report_.summary;
}

TEST_F(OverloadTest, FullCoresServeTheAdmittedAgainAfterAZoneIsLost) {
  AddEvent("at_s = 0\naction = 'slow_node'\ncount = 3\nfactor = 3");
  AddCalls("meetings", 80, 0, 9);
  AddEvent("at_s = 14\naction = 'kill_node'\ntarget = 'zone'");
  Simulate(23, 19);
  ASSERT_GT(GetFigure("/admission/clients_refused"), 0);
  EXPECT_LT(GetFigure("/resume_ms/p99"), 1500);
  EXPECT_GE(GetFigure("/admitted_served_share"), 0.999) << report_.summary;
}

// The clients fit the reserve, so refusing some must not be what keeps the others served.
TEST_F(OverloadTest, LinksWithAReserveAdmitAndServeAllWhileANodeIsDown) {
  AddCalls("meetings", 6, 0, 9, 6);
  AddEvent("at_s = 14\naction = 'kill_node'\ntarget = 'most_participants'");
  for (; seed_ <= 4; ++seed_) {
    Simulate(22, 18, "node_link_mbps = 36");
    EXPECT_EQ(GetFigure("/admission/clients_refused"), 0) << seed_;
    EXPECT_GE(GetFigure("/admitted_served_share"), 0.999) << seed_;
  }
}

// Each call takes a third of a link, so two survivors cannot always share them evenly.
TEST_F(OverloadTest, AdmittedViewersStayServedWhileANodeIsDown) {
  AddCalls("meetings", 6, 0, 9, 6);
  AddEvent("at_s = 14\naction = 'kill_node'\ntarget = 'most_participants'");
  bool is_promise_kept = true;
  bool has_admitted_all = false;
  for (; seed_ <= 16 && is_promise_kept; ++seed_) {
    Simulate(22, 18, "node_link_mbps = 26");
    has_admitted_all |= GetFigure("/admission/clients_refused") == 0;
    is_promise_kept = GetFigure("/admitted_served_share") >= 0.999;
  }
  // Any history can show the issue. Only one without refusals can end it, so a lower admission limit cannot.
  ASSERT_TRUE(has_admitted_all || !is_promise_kept);
  ExpectKnownIssue("DOC-1", is_promise_kept);
}

// A node that answers again while its clients resume keeps some of them, in some histories.
TEST_F(OverloadTest, CallThatResumesHaveSplitGathersAgain) {
  int split_count = 0;
  for (; seed_ <= 8 && split_count == 0; ++seed_) {
    for (const double pause_s : {0.11, 0.12, 0.13, 0.14, 0.15}) {
      workload_.clear();
      AddCalls("meetings", 3, 0, 1, 6);
      // Gathering waits while the node that it would empty has the speaker.
      workload_ += "speaker_change_s = 3\n";
      AddEvent(
          fmt::format("at_s = 4\nfor_s = {}\naction = 'pause_node'\ntarget = 'most_participants'", pause_s));
      Simulate(20, 18);
      if (MeasurePlacement(*history_, RunTime(6s)).at("nodes_per_call").as_double() > 1) ++split_count;
      EXPECT_EQ(GetFigure("/placement/nodes_per_call"), 1) << seed_ << " " << pause_s;
    }
  }
  EXPECT_GT(split_count, 0);
}

TEST_F(OverloadTest, ClusterRecoversFromBeingTwentyTimesSlower) {
  AddCalls("meetings", 30, 0, 2);
  AddEvent("at_s = 6\nfor_s = 5\naction = 'slow_node'\ncount = 3\nfactor = 20");
  Simulate(17, 14);
  EXPECT_GT(GetFigure("/admission/clients_shed"), 0);
  EXPECT_GE(GetFigure("/served_share"), 0.999) << report_.summary;
  EXPECT_EQ(CountResumes(), 0);
}

TEST_F(OverloadTest, NodeThatLosesItsLeaseInStallKeepsItsClients) {
  AddCalls("meetings", 3, 0, 1);
  AddEvent("at_s = 4\nfor_s = 0.55\naction = 'pause_node'\ncount = 3");
  Simulate(9, 7);
  EXPECT_EQ(CountResumes(), 0);
  EXPECT_GE(GetFigure("/served_share"), 0.999) << report_.summary;
}

}  // namespace
}  // namespace ronde::tools
