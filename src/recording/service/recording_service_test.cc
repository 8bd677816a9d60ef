#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingServiceTest : public testing::Test {
 protected:
  RecordingCluster cluster{5};
  simulation::SimulatedWorld& world = cluster.GetWorld();
  const RecordingId id = cluster.StartRecording(0);
};

TEST_F(RecordingServiceTest, SavesEveryFrameUpToStopInThreeZones) {
  const TestEncoder& encoder = cluster.StartEncoder(1, id);
  world.RunFor(7s);
  const uint32_t expected_frame_count = encoder.GetFrameCount();
  EXPECT_EQ(cluster.StopRecording(2, id), RecordingState::kStopped);

  const RecordingTimeline timeline = cluster.GetTimeline(3, id);
  EXPECT_EQ(CountFrames(timeline), expected_frame_count);
  EXPECT_THAT(timeline.gaps, IsEmpty());
  cluster.ExpectValidTimeline(4, timeline);
  cluster.ExpectThreeCopies(4, id);
  std::set<std::string> zones;
  for (const NodeId node_id : timeline.summary.replicas)
    zones.insert(cluster.GetNode(ToInteger(node_id)).record.zone);
  EXPECT_EQ(zones.size(), 3);
}

TEST_F(RecordingServiceTest, WritesNoMetadataPerSegment) {
  cluster.StartEncoder(1, id);
  world.RunFor(1s);
  const Revision expected_revision = world.GetMetadataService().ApplyTransaction({})->revision;
  world.RunFor(120s);
  EXPECT_EQ(world.GetMetadataService().ApplyTransaction({})->revision, expected_revision);
  EXPECT_EQ(cluster.GetCounter("recording_segments_saved"), 60);
  cluster.StopRecording(0, id);
  EXPECT_EQ(
      world.GetMetadataService().ReadRange({.key = "recordings/", .is_prefix = true}).at(0).value.size(),
      110);
}

TEST_F(RecordingServiceTest, WaitForStopDoesNotStopActiveRecording) {
  EXPECT_EQ(cluster.CallService<RecordingSummary>(1, &RecordingService::WaitForStop, id).GetError().code,
            ErrorCode::kConflict);
  EXPECT_EQ(cluster.GetTimeline(1, id).summary.state, RecordingState::kRecording);
}

TEST_F(RecordingServiceTest, PlannedHandoverLosesNoFrame) {
  const TestEncoder& first_encoder = cluster.StartEncoder(1, id);
  world.RunFor(3s);
  const uint32_t first_frame_count = first_encoder.GetFrameCount();
  const TestEncoder& second_encoder = cluster.StartEncoder(2, id);
  cluster.StopEncoders(1);
  world.RunFor(3s);
  const uint32_t expected_frame_count = first_frame_count + second_encoder.GetFrameCount();
  cluster.StopRecording(0, id);
  EXPECT_EQ(CountFrames(cluster.GetTimeline(0, id)), expected_frame_count);
}

TEST_F(RecordingServiceTest, MarksGapsForMissingEncoderAtStartAndMissingVideoAtEnd) {
  cluster.EditRecord(
      id, [&](RecordingRecord& record) { record.MarkMissingEncoder(record.start_time, record.start_time); });
  world.RunFor(3s);
  cluster.StartEncoder(1, id);
  world.RunFor(3s);
  cluster.StopEncoders(1);
  world.RunFor(3s);
  cluster.StopRecording(0, id);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  EXPECT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kNoEncoder, GapReason::kNoVideo));
  cluster.ExpectValidTimeline(0, timeline);
}

TEST_F(RecordingServiceTest, MarksGapAtStartWhenFirstLedgerOpensLongAfterFirstVideo) {
  const WallTime video_start_time = cluster.GetNode(0).host.GetWallTime();
  cluster.EditRecord(id, [&](RecordingRecord& record) { record.video_start_time = video_start_time; });
  world.RunFor(5s);
  cluster.StartEncoder(1, id);
  world.RunFor(3s);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  ASSERT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kNoEncoder));
  EXPECT_EQ(timeline.gaps[0].start_time.time_since_epoch(), video_start_time.time_since_epoch());
  EXPECT_EQ(timeline.gaps[0].end_time, timeline.segments.at(0).start_time);
}

TEST_F(RecordingServiceTest, MarksGapAtStartWhenFirstWriterSavedNothing) {
  cluster.StartEncoder(1, id);
  world.RunFor(400ms);
  cluster.KillNode(1);
  cluster.StartEncoder(2, id);
  world.RunFor(3s);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  ASSERT_THAT(GetGapReasons(timeline), ElementsAre(GapReason::kWriterFailed));
  EXPECT_EQ(timeline.gaps[0].end_time, timeline.segments.at(0).start_time);
}

TEST_F(RecordingServiceTest, SavesNothingOnTwoNodesAndCatchesUpWithThird) {
  for (const size_t index : {2, 3, 4}) cluster.KillNode(index);
  cluster.StartEncoder(1, id);
  world.RunFor(9s);
  EXPECT_THAT(cluster.GetTimeline(0, id).segments, IsEmpty());
  cluster.RestartNode(2);
  world.RunFor(2s);
  EXPECT_EQ(cluster.GetTimeline(0, id).segments.size(), 5);
}

TEST_F(RecordingServiceTest, ListsByCallAndPage) {
  const RecordingId other_id = cluster.StartRecording(0, "call-2");
  const auto list = [&](const RecordingQuery& query) {
    return *cluster.CallService<RecordingPage>(1, &RecordingService::ListRecordings, query);
  };
  EXPECT_THAT(list({.call_id = "call"}).recordings, ElementsAre(testing::Field(&RecordingSummary::id, id)));
  const RecordingPage first_page = list({.limit = 1});
  const RecordingPage second_page = list({.start_after = first_page.next_start_after, .limit = 2});
  EXPECT_THAT((std::array{first_page.recordings.at(0).id, second_page.recordings.at(0).id}),
              testing::UnorderedElementsAre(id, other_id));
  EXPECT_FALSE(second_page.next_start_after);
}

TEST(UndecodableSourceTest, MarksTheSegmentsWithAnUndecodableSource) {
  RecordingCluster cluster(4);
  const RecordingId id = cluster.StartRecording(0, "call");
  RecordingSink& sink = cluster.StartEncoder(1, id).GetSink();
  const auto get_time = [&] { return CaptureTime(cluster.GetNode(1).host.GetWallTime().time_since_epoch()); };
  cluster.GetWorld().RunFor(7s);
  EXPECT_EQ(cluster.GetTimeline(0, id).summary.health, RecordingHealth::kOk);
  sink.MarkUndecodableSource(get_time(), get_time() - 2s);
  cluster.GetWorld().RunFor(2s);
  EXPECT_EQ(cluster.GetTimeline(0, id).summary.health, RecordingHealth::kIncomplete);
  sink.MarkUndecodableSource(get_time(), std::nullopt);
  cluster.GetWorld().RunFor(4s);
  cluster.StopRecording(0, id);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  EXPECT_EQ(timeline.summary.health, RecordingHealth::kIncomplete);
  std::string marks;
  for (const TimelineSegment& segment : timeline.segments)
    marks += segment.has_undecodable_source ? 'x' : '-';
  EXPECT_EQ(marks, "--xxx--");
}

}  // namespace
}  // namespace ronde
