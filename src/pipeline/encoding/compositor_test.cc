#include <gmock/gmock.h>

#include "media/model/composite_time.h"
#include "pipeline/encoding/encoding_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;

std::vector<int> ListSubscribedLayers(const TestSender& sender) {
  std::vector<int> layer_indexes;
  for (int index = 0; index < std::ssize(sender.source.layers); ++index) {
    if (sender.HasSubscribers(index)) layer_indexes.push_back(index);
  }
  return layer_indexes;
}

std::vector<uint32_t> ListKeyframeSequences(std::span<const FramePointer> frames) {
  std::vector<uint32_t> sequences;
  for (const FramePointer& frame : frames) {
    if (frame->is_keyframe) sequences.push_back(frame->sequence);
  }
  return sequences;
}

TEST(CompositorTest, ShowsNewestFrameOfEachTileWithinOneInterval) {
  EncodingCluster cluster(3);
  for (size_t index = 0; index < kMaxCompositeTiles; ++index) {
    cluster.AddBrowser(index % 3);
    cluster.world.RunFor(3700us);
  }
  const StreamLocation location = cluster.StartRendition(1, cluster.CreateCompositeRequest());
  const TestViewer& viewer = cluster.AddViewer(2, location);
  cluster.world.RunFor(3020ms);

  ASSERT_EQ(viewer.frames.size(), 90);
  EXPECT_TRUE(viewer.AreFramesDecodable());
  TimeDelta max_delay{};
  for (const ViewedFrame& viewed : std::span(viewer.frames).subspan(1)) {
    EXPECT_EQ(viewed.stamp.rendition, kMainComposite);
    EXPECT_EQ(viewed.stamp.writer, location.origin);
    EXPECT_EQ(viewed.stamp.epoch, location.epoch);
    ASSERT_EQ(viewed.stamp.tiles.size(), kMaxCompositeTiles);
    for (const TileStamp& tile : viewed.stamp.tiles) {
      EXPECT_FALSE(tile.is_late);
      max_delay = std::max(max_delay, viewed.arrival_time.time_since_epoch() - tile.capture_time);
    }
  }
  // One frame interval, 8.75 ms of encoding and two hops.
  EXPECT_LE(max_delay, 43ms);
  RecordProperty("max_delay_us", static_cast<int>(max_delay.count()));
  EXPECT_EQ(cluster.nodes.GetNode(1).host.GetCpuBurner().GetBurnedCpuTime(), 90 * 8755us);
}

TEST(CompositorTest, KeepsFrameRateAndFlagsOnlyTheTileWithJitter) {
  EncodingCluster cluster(2);
  for (int index = 0; index < 4; ++index) cluster.AddBrowser(0);
  TestViewer& viewer = cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  cluster.world.RunFor(1020ms);
  cluster.senders[2].jitter = 400ms;
  viewer.frames.clear();
  cluster.world.RunFor(10s);

  ASSERT_EQ(viewer.frames.size(), 300);
  int late_count = 0;
  Timestamp on_time_time = viewer.frames.front().arrival_time;
  for (size_t index = 1; index < viewer.frames.size(); ++index) {
    const ViewedFrame& previous = viewer.frames[index - 1];
    const TileStamps& tiles = viewer.frames[index].stamp.tiles;
    EXPECT_LT(viewer.frames[index].arrival_time - previous.arrival_time, 35ms);
    EXPECT_FALSE(tiles.at(0).is_late || tiles.at(1).is_late || tiles.at(3).is_late);
    if (!tiles[2].is_late) on_time_time = viewer.frames[index].arrival_time;
    EXPECT_LT(viewer.frames[index].arrival_time - on_time_time, 2s);
    if (!tiles[2].is_late) continue;
    ++late_count;
    EXPECT_EQ(tiles[2].capture_time, previous.stamp.tiles[2].capture_time);
  }
  EXPECT_GT(late_count, 100);

  cluster.senders[2].jitter = {};
  cluster.world.RunFor(500ms);
  EXPECT_FALSE(viewer.frames.back().stamp.tiles.at(2).is_late);
}

TEST(CompositorTest, FlagsTileOfPausedNodeAndOmitsTileWithoutFrames) {
  EncodingCluster cluster(3);
  cluster.AddBrowser(0);
  cluster.AddBrowser(2);
  cluster.AddBrowser(0).is_sending = false;
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  cluster.world.RunFor(1s);
  cluster.nodes.GetNode(2).host.Pause();
  cluster.world.RunFor(280ms);
  const TileStamps tiles = viewer.frames.back().stamp.tiles;
  ASSERT_EQ(tiles.size(), 2);
  EXPECT_FALSE(tiles[0].is_late);
  EXPECT_TRUE(tiles[1].is_late);
}

TEST(CompositorTest, SubscribesToSmallestLayerThatFillsEachTile) {
  EncodingCluster cluster(2);
  const TestSender& first = cluster.AddBrowser(0);
  const auto apply_request = [&](const StartRenditionRequest& request) {
    cluster.StartRendition(1, request);
    cluster.world.RunFor(500ms);
  };
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  cluster.world.RunFor(500ms);
  EXPECT_THAT(ListSubscribedLayers(first), ElementsAre(2));

  const TestSender& second = cluster.AddBrowser(0);
  apply_request(cluster.CreateCompositeRequest());
  EXPECT_THAT(ListSubscribedLayers(first), ElementsAre(1));

  for (int index = 0; index < 3; ++index) cluster.AddBrowser(0);
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  apply_request(request);
  EXPECT_THAT(ListSubscribedLayers(first), ElementsAre(0));

  request.layout = CompositeLayout::kSpeaker;
  request.tiles = {second.source, cluster.senders[2].source};
  request.tiles[0].layers[2].is_available = false;
  apply_request(request);
  EXPECT_THAT(ListSubscribedLayers(first), ElementsAre());
  EXPECT_THAT(ListSubscribedLayers(second), ElementsAre(1));
  EXPECT_THAT(ListSubscribedLayers(cluster.senders[2]), ElementsAre(0));
  for (const ViewedFrame& viewed : viewer.frames) {
    EXPECT_EQ(std::ranges::count(viewed.stamp.tiles, true, &TileStamp::is_late), 0);
  }
}

TEST(CompositorTest, StepsAbovePositionThatSubscriberSawFromPredecessor) {
  EncodingCluster cluster(3);
  cluster.AddBrowser(0);
  cluster.nodes.GetNode(1).host.StepWallClock(1h);
  TestViewer& viewer = cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  cluster.world.RunFor(1s);
  cluster.nodes.RevokeNode(1);
  const StreamLocation successor = cluster.StartRendition(2, cluster.CreateCompositeRequest());
  cluster.world.RunFor(100ms);
  const FramePosition last_position = viewer.frames.back().frame->position;
  viewer.frames.clear();
  viewer.subscription->UpdateLocation(successor);
  cluster.world.RunFor(100ms);

  const auto keyframe =
      std::ranges::find_if(viewer.frames, [](const auto& viewed) { return viewed.frame->is_keyframe; });
  ASSERT_NE(keyframe, viewer.frames.end());
  EXPECT_EQ(keyframe->frame->epoch, successor.epoch);
  EXPECT_GT(keyframe->frame->position, last_position);
}

TEST(CompositorTest, RecordsOnTheClusterClockAfterAReportedPositionAndAHandover) {
  EncodingCluster cluster(3);
  cluster.AddBrowser(0);
  const auto get_lead = [&](const FramePointer& frame) {
    return frame->position.capture_time.time_since_epoch() -
           cluster.nodes.GetNode(0).host.GetWallTime().time_since_epoch();
  };
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  request.recording_id = "standup-1";
  request.predecessor = cluster.StartRendition(1, request);
  TestViewer& viewer = cluster.AddViewer(0, *request.predecessor);
  cluster.world.RunFor(1s);
  viewer.subscription->ReportPosition({0, viewer.frames.back().frame->position.capture_time + 10s});
  cluster.world.RunFor(1s);
  const FramePosition last_position = viewer.frames.back().frame->position;
  EXPECT_GT(get_lead(viewer.frames.back().frame), 9900ms);
  EXPECT_LT(std::chrono::abs(get_lead(cluster.recordings.at(0).frames.back())), 50ms);

  viewer.subscription->UpdateLocation(cluster.StartRendition(2, request));
  cluster.world.RunFor(1s);
  EXPECT_GT(viewer.frames.back().frame->position.capture_time, last_position.capture_time + 900ms);
  const std::vector<FramePointer>& frames = cluster.recordings.at(1).frames;
  EXPECT_LT(std::chrono::abs(get_lead(frames.back())), 50ms);
  const TimeDelta interval =
      frames.front()->position.capture_time - cluster.recordings[0].frames.back()->position.capture_time;
  EXPECT_LT(std::chrono::abs(interval - 33'334us), 1ms);
}

TEST(CompositorTest, KeepsItsTimelineWhileASubscriberReportsThePresent) {
  EncodingCluster cluster(2);
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  for (int round = 0; round < 100; ++round) {
    viewer.subscription->ReportPosition(
        {0, CaptureTime(cluster.nodes.GetNode(0).host.GetWallTime().time_since_epoch())});
    cluster.world.RunFor(20ms);
  }
  EXPECT_EQ(cluster.nodes.GetNode(1).counters.GetCounter("encoding_timeline_steps"), 0);
}

TEST(CompositorTest, StaysOnTheClusterClockThroughManyHandovers) {
  EncodingCluster cluster(3);
  cluster.AddBrowser(0);
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  request.predecessor = cluster.StartRendition(1, request);
  const TestViewer& viewer = cluster.AddViewer(0, *request.predecessor);
  for (int count = 0; count < 30; ++count) {
    cluster.world.RunFor(1s + count * 7ms);
    request.predecessor = cluster.StartRendition(2 - count % 2, request);
  }
  cluster.world.RunFor(1s);
  ASSERT_EQ(viewer.frames.back().frame->epoch, request.predecessor->epoch);
  EXPECT_LE(viewer.frames.back().frame->position.capture_time.time_since_epoch(),
            cluster.nodes.GetNode(0).host.GetWallTime().time_since_epoch());
}

TEST(CompositorTest, IgnoresStepsOfTheWallClock) {
  EncodingCluster cluster(2);
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  cluster.world.RunFor(520ms);
  cluster.nodes.GetNode(1).host.StepWallClock(-10s);
  cluster.world.RunFor(500ms);
  const TimeDelta duration =
      viewer.frames.back().stamp.capture_time - viewer.frames.front().stamp.capture_time;
  EXPECT_LT(std::chrono::abs(duration - 29 * 33'334us), kCompositeTimePeriod);
}

TEST(CompositorTest, LimitsKeyframesOfFaultySubscriber) {
  EncodingCluster cluster(2);
  const TestSender& sender = cluster.AddBrowser(0);
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  for (int round = 0; round < 500; ++round) {
    viewer.subscription->RequestKeyframe();
    cluster.world.RunFor(20ms);
  }
  const auto keyframe_count = std::ranges::count_if(
      viewer.frames, [](const ViewedFrame& viewed) { return viewed.frame->is_keyframe; });
  EXPECT_GE(keyframe_count, 9);
  EXPECT_LE(keyframe_count, 12);
  EXPECT_EQ(sender.keyframe_request_count, 1);
}

TEST(CompositorTest, RecordsEveryFrameWithKeyframeEveryTwoSeconds) {
  EncodingCluster cluster(2);
  cluster.AddBrowser(0);
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  const StreamLocation location = cluster.StartRendition(1, request);
  cluster.world.RunFor(1020ms);
  request.recording_id = "standup-1";
  cluster.StartRendition(1, request);
  cluster.world.RunFor(5s);
  request.recording_id.reset();
  cluster.StartRendition(1, request);

  ASSERT_EQ(cluster.recordings.size(), 1);
  const TestRecording& recording = cluster.recordings[0];
  EXPECT_EQ(recording.recording_id, "standup-1");
  EXPECT_EQ(recording.epoch, location.epoch);
  EXPECT_TRUE(recording.is_finished);
  EXPECT_EQ(recording.frames.size(), 150);
  EXPECT_THAT(ListKeyframeSequences(recording.frames), ElementsAre(31, 91, 151));
}

TEST(CompositorTest, KeepsTileFrozenAcrossLossOfLease) {
  EncodingCluster cluster(2);
  TestSender& sender = cluster.AddBrowser(0);
  const TestViewer& viewer =
      cluster.AddViewer(0, cluster.StartRendition(1, cluster.CreateCompositeRequest()));
  for (const bool has_lease : {true, false}) {
    cluster.nodes.GetNode(1).membership->SetLease(has_lease);
    for (const bool is_sending : {true, false}) {
      sender.is_sending = is_sending;
      cluster.world.RunFor(500ms);
    }
  }
  const TileStamp frozen_tile = viewer.frames.back().stamp.tiles.at(0);
  cluster.nodes.GetNode(1).membership->SetLease(true);
  cluster.world.RunFor(100ms);
  EXPECT_TRUE(frozen_tile.is_late);
  EXPECT_EQ(viewer.frames.back().stamp.tiles.at(0).capture_time, frozen_tile.capture_time);
}

TEST(CompositorTest, WritesNothingWithoutLeaseAndResumesWithKeyframe) {
  EncodingCluster cluster(2);
  StartRenditionRequest request = cluster.CreateCompositeRequest();
  request.recording_id = "standup-1";
  const TestViewer& viewer = cluster.AddViewer(0, cluster.StartRendition(1, request));
  // The lease ends while the 31st frame is being encoded.
  cluster.world.RunFor(1036ms);
  cluster.nodes.GetNode(1).membership->SetLease(false);
  cluster.world.RunFor(500ms);
  EXPECT_EQ(viewer.frames.size(), 30);
  EXPECT_EQ(cluster.recordings[0].frames.size(), 30);

  cluster.nodes.GetNode(1).membership->SetLease(true);
  cluster.world.RunFor(100ms);
  EXPECT_THAT(ListKeyframeSequences(cluster.recordings[0].frames), ElementsAre(1, 32));
  EXPECT_TRUE(viewer.AreFramesDecodable());
}

}  // namespace
}  // namespace ronde
