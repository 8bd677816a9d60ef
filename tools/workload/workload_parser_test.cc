#include "tools/workload/workload_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/serialization.h"
#include "tools/workload/run_plan.h"

namespace ronde::tools {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kExample = R"(name = "example"
seed = 7
duration_s = 120
warmup_s = 20
[cluster]
nodes = 6
[[calls]]
name = "team"
count = 10
size = { min = 2, max = 50, exponent = 2.0 }
mix = { browser = 0.8, phone = 0.165, room = 0.035 }
view = "speaker"
start_s = [0, 10.5]
[[calls]]
name = "hall"
members = { browser = 4, room = 1 }
senders = { browser = 3 }
encoder_node = 5
[[events]]
at_s = 40
for_s = 20
action = "limit_link"
calls = "team"
kind = "phone"
share = 0.3
downlink_kbps = 140
[[events]]
at_s = 30
action = "kill_node"
calls = "hall"
target = "encoder"
disk = "old"
)";

std::string EditExample(std::string_view from, std::string_view to) {
  return boost::replace_first_copy(std::string(kExample), from, to);
}

TEST(WorkloadParserTest, ReadsValuesAndDefaults) {
  const Workload workload = *ParseWorkload(kExample, "w.toml");
  EXPECT_EQ(workload.seed, 7);
  EXPECT_EQ(workload.cluster.zone_count, 3);
  EXPECT_EQ(workload.cluster.encoder_slots, 24);
  EXPECT_EQ(workload.cluster.burn_ns_per_pixel, 9.5);
  EXPECT_EQ(workload.groups[0].start.max, 10500ms);
  EXPECT_EQ(workload.groups[0].view, CompositeLayout::kSpeaker);
  EXPECT_EQ(workload.groups[0].join_spread, 5s);
  EXPECT_EQ(workload.groups[1].senders, (MemberCounts{3, 0, 0}));
  EXPECT_EQ(workload.events[0].downlink_rate, DataRate::FromKbps(140));
  EXPECT_EQ(workload.events[0].location, "w.toml:19");
  EXPECT_EQ(workload.events[1].target, EventTarget::kEncoder);
  EXPECT_EQ(workload.events[1].disk, EventDisk::kOld);
  EXPECT_EQ(workload.events[1].duration, std::nullopt);
}

TEST(WorkloadParserTest, ReadsNodeLimitsEncoderAndRecordingKeys) {
  const Workload workload = *ParseWorkload(R"(duration_s = 60
cluster = { nodes = 3, node_cores = 2, node_link_mbps = 2.5, encoder = "software" }
calls = [{ size = 2, screen_layers = 2, stop_recordings = false }]
events = [{ at_s = 1, action = "slow_node", factor = 3 }, { at_s = 2, action = "partition_metadata" }]
)",
                                           "w.toml");
  EXPECT_EQ(workload.cluster.node_core_count, 2);
  EXPECT_EQ(workload.cluster.node_link_rate, DataRate::FromKbps(2500));
  EXPECT_EQ(workload.cluster.encoder, WorkloadEncoder::kSoftware);
  EXPECT_FALSE(workload.cluster.has_explicit_encoder_slots);
  EXPECT_EQ(workload.groups[0].screen_layer_count, 2);
  EXPECT_FALSE(workload.groups[0].stops_recordings);
  EXPECT_EQ(workload.events[0].slowdown_factor, 3);
  EXPECT_EQ(workload.events[1].action, EventAction::kPartitionMetadata);
}

TEST(WorkloadParserTest, IgnoresByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + boost::replace_all_copy(std::string(kExample), "\n", "\r\n");
  EXPECT_EQ(Serialize(*ParseWorkload(text, "w.toml")), Serialize(*ParseWorkload(kExample, "w.toml")));
}

TEST(WorkloadParserTest, ErrorNamesFileLineAndKey) {
  struct Case {
    std::string_view from, to, expected_location, expected_key;
  };
  for (const Case& test_case :
       std::initializer_list<Case>{{"duration_s", "duration", "w.toml:3:", "duration"},
                                   {"warmup_s = 20", "warmup_s = 120", "w.toml:4:", "warmup_s"},
                                   {"nodes = 6", "nodes = 0", "w.toml:6:", "nodes"},
                                   {"nodes = 6", "node = 6", "w.toml:6:", "node"},
                                   {"max = 50", "max = 1", "w.toml:10:", "max"},
                                   {"browser = 0.8", "browser = 0.5", "w.toml:11:", "mix"},
                                   {"[0, 10.5]", "[10, 0]", "w.toml:13:", "start_s"},
                                   {"name = \"hall\"", "name = \"team\"", "w.toml:15:", "name"},
                                   {"browser = 3", "browser = 5", "w.toml:17:", "senders"},
                                   {"encoder_node = 5", "encoder_node = 6", "w.toml:18:", "encoder_node"},
                                   {"encoder_node = 5", "size = 4", "w.toml:18:", "size"},
                                   {"at_s = 40", "at_s = 500", "w.toml:20:", "at_s"},
                                   {"limit_link", "limit", "w.toml:22:", "action"},
                                   {"calls = \"team\"", "calls = \"teams\"", "w.toml:23:", "calls"},
                                   {"share = 0.3", "share = nan", "w.toml:25:", "share"},
                                   {"downlink_kbps = 140", "", "w.toml:22:", "downlink_kbps"},
                                   {"calls = \"hall\"", "", "w.toml:31:", "target"},
                                   {"disk = \"old\"", "one_way = true", "w.toml:32:", "one_way"}}) {
    const Result<Workload> workload = ParseWorkload(EditExample(test_case.from, test_case.to), "w.toml");
    ASSERT_FALSE(workload) << test_case.to;
    EXPECT_THAT(workload.GetError().message, HasSubstr(test_case.expected_location));
    EXPECT_THAT(workload.GetError().message, HasSubstr(test_case.expected_key));
  }
}

TEST(WorkloadParserTest, LoadMultipliesCountsAboveOne) {
  const Workload workload = *ParseWorkload(kExample, "w.toml", {.seed = 9, .load = 2.5});
  EXPECT_EQ(workload.seed, 9);
  EXPECT_EQ(workload.groups[0].call_count, 25);
  EXPECT_EQ(workload.groups[1].call_count, 1);
  EXPECT_EQ(workload.cluster.node_count, 6);
}

TEST(WorkloadParserTest, ScaleAlsoChangesNodesToAMinimumOfFive) {
  EXPECT_EQ(ParseWorkload(kExample, "w.toml", {.scale = 2})->cluster.node_count, 12);
  const Workload workload = *ParseWorkload(kExample, "w.toml", {.scale = 0.01});
  EXPECT_EQ(workload.cluster.node_count, 5);
  EXPECT_EQ(workload.groups[0].call_count, 1);
  EXPECT_LT(workload.groups[1].encoder_node, 5);
  EXPECT_FALSE(ParseWorkload(kExample, "w.toml", {.scale = 0}));
}

TEST(WorkloadParserTest, EditedFileGivesAPlanOrAnErrorWithTheFileName) {
  EXPECT_TRUE(rc::check([] {
    std::string text(kExample);
    const auto offset = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, text.size()));
    text.replace(offset, *rc::gen::inRange(0, 4),
                 *rc::gen::element<std::string>("", "0", "-1", "9", ".5", "\n", "\"", "\xff", "=", "[", "#"));
    const Result<Workload> workload = ParseWorkload(text, "w.toml");
    const Result<RunPlan> plan = workload ? CreateRunPlan(*workload) : workload.GetError();
    if (!plan) RC_ASSERT(plan.GetError().message.starts_with("w.toml:"));
  }));
}

}  // namespace
}  // namespace ronde::tools
