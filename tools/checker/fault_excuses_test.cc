// A fault excuses only what it can cause, and only for as long as the promises allow.

#include <gmock/gmock.h>

#include "tools/checker/example_history_test_support.h"

namespace ronde::tools {
namespace {

class FaultExcuseTest : public testing::Test {
 protected:
  double CountViolations(const std::string& promise) {
    return GetFigure(CreateRunReport(history_), "/violations/" + promise);
  }

  // Replaces the segments from `first_index` on, each 2 s long, by a gap marker.
  void TruncateRecording(size_t first_index) {
    RecordingHistory& recording = history_.recordings.front();
    recording.polled_segments.clear();
    recording.gaps.push_back(
        {recording.segments[first_index].listing.start, recording.segments.back().listing.end});
    recording.segments.resize(first_index);
  }
  void RefuseComposite(RunTime time, const std::string& reason) {
    for (const ClientIndex index : {kFirstRoom, kSecondRoom})
      history_.clients[index].slots_messages = {{time, {{kCompositeSource, true, "refuse", reason}}}};
  }
  void SetUsedSlots(uint32_t count_per_node) {
    for (NodeSampleRecord& sample : history_.node_samples) sample.slots_used = count_per_node;
  }

  RunHistory history_ = CreateExampleHistory();
};

TEST_F(FaultExcuseTest, RecordingGapNeedsAFaultAndEndsFiveSecondsAfterIt) {
  TruncateRecording(8);
  EXPECT_EQ(CountViolations("recording"), 1);
  AddNodeEvent(history_, EventAction::kSkewNodeClock, {.apply_time = 17s, .node_ids = {kFirstEncoder.id}});
  EXPECT_EQ(CountViolations("recording"), 1);
  AddNodeEvent(history_, EventAction::kKillNode, {.apply_time = 17s, .node_ids = {NodeId{3}}});
  EXPECT_EQ(CountViolations("recording"), 0);
  history_.node_events.back().apply_time = 14s;
  EXPECT_EQ(CountViolations("recording"), 1);
}

TEST_F(FaultExcuseTest, RecordingGapMayLastWhileFewerThanThreeDisksWork) {
  TruncateRecording(3);
  AddNodeEvent(history_, EventAction::kFillDisk, {.apply_time = 7s, .node_ids = {NodeId{2}, NodeId{3}}});
  EXPECT_EQ(CountViolations("recording"), 1);
  AddNodeEvent(history_, EventAction::kFailSync, {.apply_time = 7s, .node_ids = {NodeId{4}}});
  EXPECT_EQ(CountViolations("recording"), 0);
}

TEST_F(FaultExcuseTest, CorruptDiskExcusesOneCopy) {
  AddNodeEvent(history_, EventAction::kCorruptDisk, {.apply_time = 5s, .node_ids = {NodeId{2}}});
  history_.recordings.front().segments[1].copy_count = 2;
  EXPECT_EQ(CountViolations("recording"), 0);
  history_.recordings.front().segments[1].copy_count = 1;
  EXPECT_EQ(CountViolations("recording"), 1);
}

TEST_F(FaultExcuseTest, FailoverReserveDoesNotExcuseARefusedFailover) {
  history_ = CreateExampleHistory(4s);
  RefuseComposite(11s, "encoder_budget_exhausted");
  SetUsedSlots(20);
  EXPECT_EQ(CountViolations("resume"), 2);
  SetUsedSlots(24);
  EXPECT_EQ(CountViolations("resume"), 0);
}

TEST_F(FaultExcuseTest, RefusalForBudgetNeedsAnExhaustedBudget) {
  RefuseComposite(1s, "encoder_budget_exhausted");
  SetUsedSlots(18);
  EXPECT_GT(CountViolations("budget"), 0);
  SetUsedSlots(20);
  EXPECT_EQ(CountViolations("budget"), 0);
}

TEST_F(FaultExcuseTest, OneNodeWithoutEtcdIsNoOutage) {
  RefuseComposite(5s, "control_plane_unavailable");
  AddNodeEvent(history_, EventAction::kPartitionMetadata, {.apply_time = 4s, .node_ids = {NodeId{0}}});
  EXPECT_GT(CountViolations("budget"), 0);
  history_.node_events.back().node_ids = {NodeId{0}, NodeId{2}, NodeId{3}};
  EXPECT_EQ(CountViolations("budget"), 0);
}

TEST_F(FaultExcuseTest, OnlyAFaultThatStopsTheEncoderExcusesAStall) {
  for (const EventAction action :
       {EventAction::kPauseNode, EventAction::kSkewNodeClock, EventAction::kFillDisk,
        EventAction::kPartitionMetadata, EventAction::kDrainNode}) {
    history_ = CreateExampleHistory();
    for (const ClientIndex index : {kFirstRoom, kSecondRoom}) {
      for (ReceivedFrameRecord* frame : SelectFrames(history_, index, kCompositeSource, 8s, 20s)) {
        for (RunTime* time : {&frame->capture_time, &frame->exit_time, &frame->delivery_time}) *time += 180ms;
      }
    }
    AddNodeEvent(history_, action, {.apply_time = 7s, .undo_time = 9s, .node_ids = {kFirstEncoder.id}});
    const std::string summary = CreateRunReport(history_).summary;
    EXPECT_EQ(summary.find("ms after the previous frame") == std::string::npos,
              action == EventAction::kPauseNode)
        << GetName(action);
  }
}

TEST_F(FaultExcuseTest, DroppedLinkExcusesASecondFreezeForThreeSeconds) {
  for (const RunTime end_time : {13'500ms, 14'500ms}) {
    history_ = CreateExampleHistory();
    AddNodeEvent(history_, EventAction::kKillNode, {.apply_time = 10s, .node_ids = {NodeId{4}}});
    EraseFrames(history_, kFirstRoom, kCompositeSource, 11'500ms, end_time);
    SelectFrames(history_, kFirstRoom, kCompositeSource, end_time, 20s).front()->is_keyframe = true;
    EXPECT_EQ(CountViolations("resume"), 1);
    history_.plan.events.push_back(
        {{.time = 10s, .duration = 1s, .action = EventAction::kDropLink}, {kFirstRoom}});
    EXPECT_EQ(CountViolations("resume"), end_time > 14s ? 1 : 0);
  }
}

TEST_F(FaultExcuseTest, RedialExcusesOnlyTheAttemptsAtFailedNodesAfterAnOutage) {
  history_ = CreateExampleHistory(4500ms);
  for (const ClientIndex index : {kFirstRoom, kSecondRoom})
    history_.clients[index].connections.push_back(
        {.attempt_time = 12'900ms, .end_time = 14'900ms, .node_id = kFirstEncoder.id});
  EXPECT_EQ(CountViolations("resume"), 2);
  AddNodeEvent(history_, EventAction::kStopMetadata, {.apply_time = 9s, .undo_time = 11s});
  EXPECT_EQ(CountViolations("resume"), 0);
  history_.clients[kFirstRoom].connections.back().node_id = kSecondEncoder.id;
  EXPECT_EQ(CountViolations("resume"), 1);
}

TEST_F(FaultExcuseTest, BacklogOfTheRemainingViewerIsNoStall) {
  for (ReceivedFrameRecord* frame : SelectFrames(history_, kSecondRoom, kCompositeSource, 0s, 20s)) {
    frame->exit_time += 300ms;
    frame->delivery_time += 300ms;
  }
  EraseFrames(history_, kFirstRoom, kCompositeSource, 10s, 20s);
  EXPECT_EQ(CountViolations("composite_deadline"), 0);
  for (ReceivedFrameRecord* frame : SelectFrames(history_, kSecondRoom, kCompositeSource, 15s, 20s)) {
    frame->exit_time += 180ms;
    frame->delivery_time += 180ms;
  }
  EXPECT_EQ(CountViolations("composite_deadline"), 1);
}

}  // namespace
}  // namespace ronde::tools
