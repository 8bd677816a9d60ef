#include "tools/simulator/simulation_run.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "tools/checker/run_report.h"
#include "tools/history/history_file.h"
#include "tools/workload/workload_parser.h"

namespace ronde::tools {
namespace {

constexpr std::string_view kWorkload = R"(
name = "test"
duration_s = 14
warmup_s = 4
[cluster]
nodes = 5
placement = "random"
[[calls]]
name = "hybrid"
members = { browser = 2, phone = 1, room = 1 }
recorded_share = 1.0
join_spread_s = 1
)";

RunHistory SimulateEvents(std::string_view events, uint64_t seed = 1) {
  const Result<Workload> workload = ParseWorkload(std::string(kWorkload).append(events), "test.toml", {seed});
  if (!workload) throw std::invalid_argument(workload.GetError().message);
  return *RunSimulation(*CreateRunPlan(*workload));
}

std::string SerializeHistory(const RunHistory& history) {
  std::ostringstream output;
  EXPECT_TRUE(WriteHistory(history, output));
  return output.str();
}

TEST(SimulationRunTest, PassesQualityGateWithoutEvents) {
  const RunHistory history = SimulateEvents("");
  const RunReport report = CreateRunReport(history);
  EXPECT_TRUE(report.passes_quality_gate) << report.summary;
  std::set<NodeId> node_ids;
  for (const ClientHistory& client : history.clients) {
    ASSERT_EQ(client.connections.size(), 1);
    node_ids.insert(client.connections[0].node_id);
    EXPECT_GT(client.received_frames.size(), 150);
  }
  EXPECT_GT(node_ids.size(), 1);
  EXPECT_GE(history.recordings.at(0).segments.size(), 6);
}

TEST(SimulationRunTest, SeedDeterminesHistory) {
  constexpr std::string_view kEvent =
      "[[events]]\nat_s = 6\nfor_s = 3\naction = 'kill_node'\ncalls = 'hybrid'\ntarget = 'source'";
  const std::string history = SerializeHistory(SimulateEvents(kEvent));
  EXPECT_TRUE(history == SerializeHistory(SimulateEvents(kEvent)));
}

TEST(SimulationRunTest, ClientsDetectPausedNodeAndResumeAsSameParticipants) {
  const RunHistory history =
      SimulateEvents("[[events]]\nat_s = 6\naction = 'pause_node'\ntarget = 'most_participants'");
  int resumed_count = 0;
  for (const ClientHistory& client : history.clients) {
    const ConnectionRecord& first = client.connections.front();
    if (first.node_id != history.node_events.at(0).node_ids.at(0)) continue;
    ++resumed_count;
    // A room waits for the revocation and its standby. A phone's pings take longer round trips.
    const ClientKind kind = history.plan.clients[&client - history.clients.data()].kind;
    const bool is_room = kind == ClientKind::kRoom;
    const double expected_time_ms = is_room ? 6600 : (kind == ClientKind::kPhone ? 6250 : 6170);
    EXPECT_EQ(first.end_reason, is_room ? "re-INVITE from another node" : "switched");
    EXPECT_NEAR(ToMilliseconds(client.connections.at(1).attempt_time), expected_time_ms, 100);
    EXPECT_EQ(client.connections.back().participant_id, first.participant_id);
    EXPECT_TRUE(client.connections.back().connected_time);
  }
  EXPECT_GT(resumed_count, 0);
}

TEST(SimulationRunTest, MarksFramesThatLossyUplinkRetransmits) {
  const RunHistory history = SimulateEvents(
      "[[events]]\nat_s = 6\naction = 'impair_link'\nkind = 'room'\ndirection = 'up'\nloss_percent = 5");
  for (size_t index = 0; index < history.clients.size(); ++index) {
    const std::vector<SentFrameRecord>& frames = history.clients[index].sent_frames;
    // On any link, a sender repeats the last packet before a layer pauses.
    const auto was_repaired = [&](const SentFrameRecord& frame) {
      return frame.was_retransmitted && std::ranges::any_of(frames, [&](const SentFrameRecord& next) {
               const TimeDelta distance = next.capture_time - frame.capture_time;
               return next.layer_index == frame.layer_index && distance > 0s && distance < 100ms;
             });
    };
    EXPECT_EQ(std::ranges::any_of(frames, was_repaired),
              history.plan.clients[index].kind == ClientKind::kRoom);
    for (const SentFrameRecord& frame : frames) {
      if (frame.capture_time < 6s) {
        EXPECT_GT(frame.entry_time, frame.capture_time);
      }
    }
  }
}

// The small composite starts while the phone's tile is frozen in the recorded one, and so freezes it later.
TEST(SimulationRunTest, KeepsTileOrderWhenViewerReturnsToCompositeWithOlderFrozenTile) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const RunReport report = CreateRunReport(SimulateEvents(R"(
[[events]]
at_s = 4
for_s = 9
action = "limit_link"
kind = "phone"
uplink_kbps = 140
[[events]]
at_s = 5
for_s = 2
action = "limit_link"
kind = "room"
downlink_kbps = 250
)",
                                                            seed));
    EXPECT_TRUE(report.is_successful) << report.summary;
  }
}

// The node that fails hosts the room in some seeds, and the small composite in others.
TEST(SimulationRunTest, KeepsTileOrderWhenFailoverPrecedesReturnToCompositeWithOlderFrozenTile) {
  for (const uint64_t seed : {9, 13}) {
    const RunReport report = CreateRunReport(SimulateEvents(R"(
[[events]]
at_s = 4
for_s = 9
action = "limit_link"
kind = "phone"
uplink_kbps = 140
[[events]]
at_s = 5
for_s = 3
action = "limit_link"
kind = "room"
downlink_kbps = 250
[[events]]
at_s = 8
action = "kill_node"
)",
                                                            seed));
    EXPECT_THAT(report.summary, testing::HasSubstr(" order=0 "));
  }
}

TEST(SimulationRunTest, ClientsKeepTheirNodeThroughShortLossOfTheirOwnLink) {
  const RunHistory history =
      SimulateEvents("[[events]]\nat_s = 6\nfor_s = 0.7\naction = 'drop_link'\nkind = 'browser'");
  for (const ClientHistory& client : history.clients) EXPECT_EQ(client.connections.size(), 1);
}

TEST(SimulationRunTest, ClockSkewChangesNeitherRecordingGapNorResumeToken) {
  for (const int64_t offset_ms : {86'400'000, -86'400'000}) {
    const RunHistory history = SimulateEvents(fmt::format(R"(
[[events]]
at_s = 3
action = "skew_node_clock"
count = 5
offset_ms = {}
[[events]]
at_s = 5
action = "kill_node"
calls = "hybrid"
target = "encoder"
[[events]]
at_s = 9
action = "kill_node"
target = "most_participants"
)",
                                                          offset_ms));
    const RunReport report = CreateRunReport(history);
    EXPECT_TRUE(report.is_successful) << report.summary;
    ASSERT_FALSE(history.recordings.at(0).gaps.empty());
    for (const ListedGapRecord& gap : history.recordings.at(0).gaps) {
      EXPECT_GT(gap.end - gap.start, 10ms);
      EXPECT_LT(gap.end - gap.start, 4s);
    }
    for (const ClientHistory& client : history.clients) {
      EXPECT_EQ(client.connections.back().participant_id, client.connections.front().participant_id);
    }
  }
}

struct EventCase {
  std::string name;
  std::string keys;
};

class SimulatedEventTest : public testing::TestWithParam<EventCase> {};

TEST_P(SimulatedEventTest, KeepsPromises) {
  const RunReport report =
      CreateRunReport(SimulateEvents("[[events]]\nat_s = 6\ncalls = 'hybrid'\n" + GetParam().keys));
  EXPECT_TRUE(report.is_successful) << report.summary;
}

INSTANTIATE_TEST_SUITE_P(
    EachAction, SimulatedEventTest,
    testing::ValuesIn(std::vector<EventCase>{
        {"LimitLink", "for_s = 3\naction = 'limit_link'\nkind = 'phone'\ndownlink_kbps = 140"},
        {"ImpairLink", "for_s = 3\naction = 'impair_link'\ncount = 1\njitter_ms = 400\nloss_percent = 2"},
        {"DropLink", "for_s = 3\naction = 'drop_link'\ncount = 1"},
        {"SkewClock", "for_s = 3\naction = 'skew_clock'\noffset_ms = -5000"},
        {"RequestKeyframes", "for_s = 3\naction = 'request_keyframes'\nper_second = 20"},
        {"KillEncoder", "for_s = 3\naction = 'kill_node'\ntarget = 'encoder'"},
        {"KillReplicaWithEmptyDisk", "for_s = 3\naction = 'kill_node'\ntarget = 'replica'\ndisk = 'empty'"},
        {"KillReplicaWithOldDisk", "for_s = 3\naction = 'kill_node'\ntarget = 'replica'\ndisk = 'old'"},
        {"PauseEncoder", "for_s = 3\naction = 'pause_node'\ntarget = 'encoder'"},
        {"PartitionSource", "for_s = 3\naction = 'partition_node'\ntarget = 'source'"},
        {"PartitionEncoderOneWay",
         "for_s = 3\naction = 'partition_node'\ntarget = 'encoder'\none_way = true"},
        {"DrainController", "for_s = 3\naction = 'drain_node'\ntarget = 'controller'"},
        {"FillDisk", "for_s = 3\naction = 'fill_disk'\ntarget = 'replica'"},
        {"CorruptDisk", "action = 'corrupt_disk'\ntarget = 'replica'"},
        {"SkewEncoderClock", "for_s = 3\naction = 'skew_node_clock'\ntarget = 'encoder'\noffset_ms = -5000"},
    }),
    [](const testing::TestParamInfo<EventCase>& info) { return info.param.name; });

TEST(SimulationRunTest, KeepsPromisesWithoutMetadataQuorum) {
  const RunReport report =
      CreateRunReport(SimulateEvents("[[events]]\nat_s = 6\nfor_s = 3\naction = 'kill_metadata'\ncount = 3"));
  EXPECT_TRUE(report.is_successful) << report.summary;
}

}  // namespace
}  // namespace ronde::tools
