#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json/value.hpp>

#include "testing/known_issue.h"
#include "tools/checker/run_report.h"
#include "tools/simulator/simulation_run.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

constexpr std::string_view kMeetings = "{ count = 44, members = { browser = 4 }, senders = { browser = 3 }";

// Six nodes of one core. They are slow from the start, so that few clients load them.
class RelocationTest : public testing::Test {
 protected:
  void SetUp() override {
#if !defined(NDEBUG) || defined(__SANITIZE_ADDRESS__)
    GTEST_SKIP() << "the simulation takes too long in this build";
#endif
  }

  // `calls` lacks its closing brace. The faults of `events` start at 14 s.
  void Simulate(std::string_view calls, std::string_view events, int duration_s = 24) {
    SimulateWorkload(fmt::format(R"(
duration_s = {}
warmup_s = 13
cluster = {{ nodes = 6, node_cores = 1, encoder_slots = 24, burn_ns_per_pixel = 1 }}
calls = [{}, start_s = [0, 8], join_spread_s = 1 }}]
events = [{{ at_s = 0, action = "slow_node", count = 6, factor = 4 }}, {}]
)",
                                 duration_s, calls, events));
  }

  void SimulateWorkload(const std::string& text) {
    const Result<Workload> workload = ParseWorkload(text, "test.toml");
    ASSERT_TRUE(workload) << workload.GetError().message;
    history_.emplace(*RunSimulation(*CreateRunPlan(*workload)));
    report_ = CreateRunReport(*history_);
    EXPECT_EQ(GetFigure("/false_failovers"), 0);
  }

  void ExpectAllServed() const {
    SCOPED_TRACE(report_.summary);
    EXPECT_TRUE(report_.is_successful);
    EXPECT_GE(GetFigure("/admitted_served_share_after_faults"), 0.999);
  }

  double GetFigure(std::string_view pointer) const {
    return boost::json::value(report_.metrics).at_pointer(pointer).to_number<double>();
  }

  // Returns the most changes of node that one client made from `start_time` on.
  int CountMostMoves(RunTime start_time = {}) const {
    int max_count = 0;
    for (const ClientHistory& client : history_->clients) {
      std::optional<NodeId> node_id;
      int count = 0;
      for (const ConnectionRecord& connection : client.connections) {
        if (!connection.joined_time) continue;
        if (node_id && node_id != connection.node_id && *connection.joined_time >= start_time) ++count;
        node_id = connection.node_id;
      }
      max_count = std::max(max_count, count);
    }
    return max_count;
  }

  // Of the last event's nodes, since it began.
  int CountArrivalsOnSlowNodes() const {
    const NodeEventRecord& event = history_->node_events.back();
    int count = 0;
    for (const ClientHistory& client : history_->clients) {
      count +=
          static_cast<int>(std::ranges::count_if(client.connections, [&](const ConnectionRecord& connection) {
            return connection.is_resume && connection.joined_time > event.apply_time &&
                   std::ranges::count(event.node_ids, connection.node_id) > 0;
          }));
    }
    return count;
  }

  std::optional<RunHistory> history_;
  RunReport report_;
};

TEST_F(RelocationTest, SlowSurvivorOfAZonesLossGivesItsCallsAway) {
  Simulate(kMeetings, R"({ at_s = 14, action = "kill_node", target = "zone" },
                         { at_s = 14.1, action = "slow_node", target = "most_participants", factor = 16 })");
  ExpectAllServed();
  EXPECT_EQ(CountMostMoves(/*start_time=*/19s), 0);
}

TEST_F(RelocationTest, NodesThatSlowDownTogetherSendEachOtherNothing) {
  Simulate(kMeetings, R"({ at_s = 14, action = "slow_node", count = 2, factor = 24 })");
  ExpectAllServed();
  EXPECT_EQ(CountArrivalsOnSlowNodes(), 0);
}

TEST_F(RelocationTest, NoCallMovesIfAllNodesAreSaturated) {
  Simulate(kMeetings, R"({ at_s = 14, action = "slow_node", count = 6, factor = 14 })");
  ASSERT_GT(GetFigure("/admission/clients_shed"), 0);
  EXPECT_EQ(CountMostMoves(/*start_time=*/17s), 0);
}

TEST_F(RelocationTest, NoCallReturnsToANodeThatRecovers) {
  Simulate(kMeetings, R"({ at_s = 14, for_s = 3, action = "slow_node", factor = 24 })", /*duration_s=*/32);
  ExpectAllServed();
  EXPECT_EQ(CountArrivalsOnSlowNodes(), 0);
  EXPECT_EQ(CountMostMoves(/*start_time=*/19s), 0);
}

TEST_F(RelocationTest, NoBrowserReturnsToTheRestOfItsCall) {
  SimulateWorkload(R"(
duration_s = 34
warmup_s = 7
cluster = { nodes = 3, node_cores = 1, encoder_slots = 16, burn_ns_per_pixel = 0.05 }
calls = [{ count = 12, members = { browser = 1, room = 3 }, speaker_change_s = 3, start_s = [0, 3], join_spread_s = 1 },
         { count = 6, members = { browser = 6 }, senders = { browser = 3 }, start_s = [1, 4], join_spread_s = 1 }]
events = [{ at_s = 8, for_s = 3, action = "slow_node", target = "most_participants", factor = 12 }]
)");
  ASSERT_GT(CountMostMoves(), 0);
  EXPECT_EQ(CountArrivalsOnSlowNodes(), 0);
}

TEST_F(RelocationTest, PreviousNodeAsksAMovedPhoneForNoSecondKeyframe) {
  Simulate("{ count = 40, members = { browser = 3, phone = 2 }",
           R"({ at_s = 14, action = "slow_node", target = "most_participants", factor = 24 })",
           /*duration_s=*/20);
  ExpectAllServed();
  // In simulated time. A second keyframe adds about 400 ms.
  EXPECT_LT(GetFigure("/resume_ms/max"), 1300);
}

TEST_F(RelocationTest, LargeCallMovesInParts) {
  Simulate("{ count = 1, members = { browser = 110 }, senders = { browser = 6 }",
           R"({ at_s = 14, action = "slow_node", target = "most_participants", factor = 20 })");
  ExpectAllServed();
  EXPECT_EQ(CountMostMoves(/*start_time=*/19s), 0);
}

TEST_F(RelocationTest, RoomsAndTheirCompositesMove) {
  Simulate("{ count = 36, members = { room = 3 }",
           R"({ at_s = 14, action = "slow_node", target = "most_participants", factor = 16 })");
  ExpectAllServed();
  EXPECT_EQ(GetFigure("/dropped_clients"), 0);
}

TEST_F(RelocationTest, KnownIssueRoomsLeaveAMuchSlowerNodeWithin3Seconds) {
  Simulate("{ count = 36, members = { room = 3 }",
           R"({ at_s = 14, action = "slow_node", target = "most_participants", factor = 28 })");
  EXPECT_EQ(GetFigure("/violations/order"), 0);
  EXPECT_EQ(GetFigure("/dropped_clients"), 0);
  ExpectKnownIssue("TIME-14", GetFigure("/violations/resume") == 0);
}

}  // namespace
}  // namespace ronde::tools
