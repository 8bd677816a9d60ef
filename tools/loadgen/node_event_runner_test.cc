#include "tools/loadgen/node_event_runner.h"

#include <gmock/gmock.h>

#include "testing/simulated_io/simulated_world.h"

namespace ronde::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Return;

class MockClusterDriver : public ClusterDriver {
 public:
  MOCK_METHOD(const ClusterEndpoints&, GetEndpoints, (), (const, override));
  MOCK_METHOD(void, KillNode, (int), (override));
  MOCK_METHOD(void, DrainNode, (int), (override));
  MOCK_METHOD(Status, RestartNode, (int, EventDisk), (override));
  MOCK_METHOD(void, SetNodePaused, (int, bool), (override));
  MOCK_METHOD(Status, SetNodePartition, (int, bool, bool), (override));
  MOCK_METHOD(Status, SetNodeDiskFull, (int, bool), (override));
  MOCK_METHOD(Status, SetNodeClockOffset, (int, TimeDelta), (override));
  MOCK_METHOD(Status, SetNodeMetadataPartition, (int, bool), (override));
  MOCK_METHOD(Status, SetNodeWatchStalled, (int, bool), (override));
  MOCK_METHOD(Status, SetNodeSyncFailing, (int, bool), (override));
  MOCK_METHOD(void, SetMetadataMemberStalled, (int, bool), (override));
  MOCK_METHOD(Status, SnapshotNodeDisk, (int), (override));
  MOCK_METHOD(Status, CorruptNodeDisk, (int, uint64_t), (override));
  MOCK_METHOD(std::optional<int>, FindMetadataLeader, (int), (override));
  MOCK_METHOD(void, KillControlHost, (int), (override));
  MOCK_METHOD(Status, RestartControlHost, (int), (override));
  MOCK_METHOD(void, SetControlHostPaused, (int, bool), (override));
  MOCK_METHOD(std::optional<ResourceSampleRecord>, MeasureResources, (), (override));
  MOCK_METHOD(std::vector<std::string>, PollUnexpectedExits, (), (override));
};

class NodeEventRunnerTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 6;

  // Each event names the call "standup".
  void RunEvents(const std::vector<WorkloadEvent>& events) {
    history_.plan.workload = {.warmup = 2s, .cluster = {.node_count = kNodeCount}};
    history_.plan.calls = {{.call_id = "standup"}};
    for (const WorkloadEvent& event : events)
      history_.plan.events.push_back({.definition = event, .call_index = 0});
    simulation::SimulatedWorld world;
    simulation::SimulatedHost& host = world.AddHost();
    const RunClock clock(host, host.GetNow());
    const NodeEventRunner runner(
        host, clock, driver_, history_,
        {[this]() -> const auto& { return statuses_; }, [](uint32_t) { return std::vector<int>(); }});
    world.RunFor(1min);
  }

  testing::StrictMock<MockClusterDriver> driver_;
  std::vector<std::optional<SampledNodeStatus>> statuses_{kNodeCount, SampledNodeStatus()};
  RunHistory history_;
};

TEST_F(NodeEventRunnerTest, KillsCompositeEncoderAndRestartsItWithOldDisk) {
  statuses_[1]->sample.renditions = {{"standup", "a transcode"}, {"other", kMainComposite.ToString()}};
  statuses_[4]->sample.renditions = {{"standup", kMainComposite.ToString()}};
  const testing::InSequence sequence;
  EXPECT_CALL(driver_, SnapshotNodeDisk).Times(kNodeCount).WillRepeatedly(Return(kOk));
  EXPECT_CALL(driver_, KillNode(4));
  EXPECT_CALL(driver_, RestartNode(4, EventDisk::kOld)).WillOnce(Return(kOk));
  RunEvents({{.time = 10s,
              .duration = 5s,
              .action = EventAction::kKillNode,
              .count = 1,
              .target = EventTarget::kEncoder,
              .disk = EventDisk::kOld}});
  ASSERT_EQ(history_.node_events.size(), 1);
  EXPECT_EQ(history_.node_events[0].apply_time, 10s);
  EXPECT_EQ(history_.node_events[0].undo_time, 15s);
}

TEST_F(NodeEventRunnerTest, SkipsNodeThatIsAlreadyDown) {
  statuses_[2]->participant_count = 9;
  statuses_[5]->participant_count = 8;
  const testing::InSequence sequence;
  EXPECT_CALL(driver_, SetNodePaused(2, true));
  EXPECT_CALL(driver_, KillNode(5));
  RunEvents(
      {{.time = 10s, .action = EventAction::kPauseNode, .count = 1, .target = EventTarget::kMostParticipants},
       {.time = 11s,
        .action = EventAction::kKillNode,
        .count = 1,
        .target = EventTarget::kMostParticipants}});
}

TEST_F(NodeEventRunnerTest, KillsZoneWithItsControlHosts) {
  EXPECT_CALL(driver_, KillNode).Times(2);
  EXPECT_CALL(driver_, KillControlHost).Times(testing::Between(1, 2));
  RunEvents({{.time = 10s, .action = EventAction::kKillNode, .count = 1, .target = EventTarget::kZone}});
  const NodeEventRecord& record = history_.node_events.at(0);
  const uint32_t zone = ToInteger(record.node_ids.at(0)) % 3;
  EXPECT_EQ(ToInteger(record.node_ids.at(1)) % 3, zone);
  EXPECT_EQ(record.control_host_indexes.size(), zone == 2 ? 1 : 2);
  for (const uint32_t host_index : record.control_host_indexes) EXPECT_EQ(host_index % 3, zone);
}

TEST_F(NodeEventRunnerTest, KillsMetadataLeaderFirst) {
  const testing::InSequence sequence;
  EXPECT_CALL(driver_, FindMetadataLeader).WillOnce(Return(3));
  EXPECT_CALL(driver_, KillControlHost(3));
  EXPECT_CALL(driver_, KillControlHost(testing::Ne(3))).Times(2);
  RunEvents({{.time = 10s, .action = EventAction::kKillMetadata, .count = 3}});
}

TEST_F(NodeEventRunnerTest, ReportsEventThatSelectsNothing) {
  RunEvents({{.location = "a.toml:7",
              .time = 10s,
              .action = EventAction::kKillNode,
              .count = 1,
              .target = EventTarget::kEncoder}});
  EXPECT_THAT(history_.run_errors,
              ElementsAre(HasSubstr("a.toml:7: action=kill_node: target=encoder selects nothing")));
}

}  // namespace
}  // namespace ronde::tools
