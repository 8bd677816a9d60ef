#include "tools/history/external_faults.h"

#include <gmock/gmock.h>

namespace ronde::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ExternalFaultsTest : public testing::Test {
 protected:
  ExternalFaultsTest() {
    history_.plan.workload = {.duration = 60s, .cluster = {.node_count = 6}};
    history_.plan.events = {{.definition = {.time = 15s, .action = EventAction::kDropLink}}};
    history_.unix_start_time = 1000s;
  }

  // Returns the error message, or an empty string.
  std::string SetFaults(const std::string& entries) {
    const Status status =
        SetExternalFaults(TomlReader::ParseDocument("faults = [" + entries + "]", "f.toml"), history_);
    return status ? "" : status.GetError().message;
  }

  EventAction GetAction(const NodeEventRecord& record) const {
    return history_.plan.events.at(record.event_index).definition.action;
  }

  RunHistory history_;
};

TEST_F(ExternalFaultsTest, ConvertsToRunTimeAndOrdersAmongClientActions) {
  ASSERT_EQ(SetFaults("{action = 'partition_node', nodes = [0], control_hosts = [4], start_unix_s = 1020},"
                      "{action = 'kill_node', nodes = [1, 5], start_unix_s = 1010.5, end_unix_s = 1012}"),
            "");
  ASSERT_EQ(history_.node_events.size(), 2);
  const NodeEventRecord& kill = history_.node_events[0];
  EXPECT_EQ(GetAction(kill), EventAction::kKillNode);
  EXPECT_EQ(kill.apply_time, 10'500ms);
  EXPECT_EQ(kill.undo_time, 12s);
  EXPECT_THAT(kill.node_ids, ElementsAre(NodeId{1}, NodeId{5}));
  EXPECT_EQ(history_.plan.events.at(1).definition.action, EventAction::kDropLink);
  const NodeEventRecord& partition = history_.node_events[1];
  EXPECT_EQ(GetAction(partition), EventAction::kPartitionNode);
  EXPECT_EQ(partition.undo_time, std::nullopt);
  EXPECT_THAT(partition.control_host_indexes, ElementsAre(4));
}

TEST_F(ExternalFaultsTest, ReplacesEarlierFaults) {
  ASSERT_EQ(SetFaults("{action = 'kill_node', nodes = [1], start_unix_s = 1010}"), "");
  ASSERT_EQ(SetFaults("{action = 'pause_node', nodes = [2], start_unix_s = 1030}"), "");
  EXPECT_EQ(history_.plan.events.size(), 2);
  ASSERT_EQ(history_.node_events.size(), 1);
  EXPECT_EQ(GetAction(history_.node_events[0]), EventAction::kPauseNode);
}

TEST_F(ExternalFaultsTest, RejectsInvalidFault) {
  EXPECT_THAT(SetFaults("{action = 'kill_node', nodes = [1], start_unix_s = 10}"),
              HasSubstr("expected a time within the run, from 1000.000 to 1060.000"));
  EXPECT_THAT(SetFaults("{action = 'kill_node', nodes = [1], start_unix_s = 1010, end_unix_s = 1009}"),
              HasSubstr("expected a time after start_unix_s"));
  EXPECT_THAT(SetFaults("{action = 'kill_node', nodes = [6], start_unix_s = 1010}"), HasSubstr("nodes"));
  EXPECT_THAT(SetFaults("{action = 'kill_node', nodes = [1.5], start_unix_s = 1010}"), HasSubstr("integer"));
  EXPECT_THAT(SetFaults("{action = 'kill_node', start_unix_s = 1010}"), HasSubstr("at least one entry"));
  EXPECT_THAT(SetFaults("{action = 'drop_link', nodes = [1], start_unix_s = 1010}"), HasSubstr("action"));
  EXPECT_TRUE(history_.node_events.empty());
}

TEST_F(ExternalFaultsTest, RejectsRunThatAppliedItsOwnFaults) {
  history_.unix_start_time.reset();
  EXPECT_THAT(SetFaults(""), HasSubstr("--server"));
}

}  // namespace
}  // namespace ronde::tools
