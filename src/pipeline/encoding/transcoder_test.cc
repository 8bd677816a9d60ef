#include <gtest/gtest.h>

#include "pipeline/encoding/encoding_test_support.h"

namespace ronde {
namespace {

TestSender& AddRoom(EncodingCluster& cluster, uint8_t frame_rate = 30) {
  return cluster.AddSender(0, Codec::kH264, {{{1280, 720, frame_rate, 1, DataRate::FromKbps(1500)}}});
}

TestViewer& ViewTranscode(EncodingCluster& cluster, const TestSender& sender, Codec codec, Rung rung) {
  return cluster.AddViewer(
      0, cluster.StartRendition(
             1, {.call_id = kTestCallId, .key = {sender.source.id, codec, rung}, .tiles = {sender.source}}));
}

TEST(TranscoderTest, KeepsSourcePositionsAndStampedCaptureTimes) {
  for (const Codec codec : {Codec::kVp8, Codec::kH264}) {
    EncodingCluster cluster(2);
    const TestSender& room = AddRoom(cluster);
    const TestViewer& source_viewer = cluster.AddViewer(0, room.source.GetLayerLocation(0));
    const TestViewer& viewer = ViewTranscode(cluster, room, codec, Rung::k180p);
    cluster.world.RunFor(2010ms);

    ASSERT_EQ(viewer.frames.size(), 30);
    EXPECT_TRUE(viewer.AreFramesDecodable());
    for (size_t index = 0; index < viewer.frames.size(); ++index) {
      const ViewedFrame& output = viewer.frames[index];
      const ViewedFrame& input = source_viewer.frames.at(2 * index);
      EXPECT_EQ(output.frame->position, input.frame->position);
      EXPECT_EQ(output.stamp.capture_time, input.stamp.capture_time);
      EXPECT_EQ(output.stamp.source, room.source.id);
      EXPECT_EQ(output.frame->codec, codec);
      EXPECT_EQ(output.frame->height, 180);
      EXPECT_EQ(output.frame->temporal_layer, index % 2);
    }
  }
}

TEST(TranscoderTest, EmitsLowerOfSourceAndRungFrameRates) {
  for (const uint8_t source_frame_rate : {5, 15, 20, 24, 25, 30, 60}) {
    EncodingCluster cluster(2);
    const TestViewer& viewer =
        ViewTranscode(cluster, AddRoom(cluster, source_frame_rate), Codec::kVp8, Rung::k90p);
    cluster.world.RunFor(10s);
    EXPECT_NEAR(viewer.frames.size(), 10 * std::min<int>(source_frame_rate, 15), 1)
        << "source_frame_rate=" << int{source_frame_rate};
  }
}

TEST(TranscoderTest, KeepsEveryFrameOfSourceWithJitter) {
  EncodingCluster cluster(2);
  TestSender& room = AddRoom(cluster);
  room.jitter = 400ms;
  const TestViewer& viewer = ViewTranscode(cluster, room, Codec::kVp8, Rung::k720p);
  cluster.world.RunFor(10s);
  room.is_sending = false;
  cluster.world.RunFor(1s);
  EXPECT_EQ(viewer.frames.size(), 300);
  EXPECT_TRUE(viewer.AreFramesDecodable());
}

TEST(TranscoderTest, EncodesLastPictureOfScreenThatExceedsFrameRate) {
  for (const TimeDelta duration : {1010ms, 1043ms}) {
    EncodingCluster cluster(2);
    VideoSource source = AddRoom(cluster).source;
    source.id.kind = SourceKind::kScreen;
    TestSender& screen =
        cluster.senders.emplace_back(cluster.nodes.GetNode(0).host, cluster.routers[0], source);
    const TestViewer& source_viewer = cluster.AddViewer(0, source.GetLayerLocation(0));
    const TestViewer& viewer = ViewTranscode(cluster, screen, Codec::kH264, Rung::k180p);
    cluster.world.RunFor(duration);
    screen.is_sending = false;
    cluster.world.RunFor(300ms);
    EXPECT_EQ(viewer.frames.back().frame->position, source_viewer.frames.back().frame->position);
  }
}

TEST(TranscoderTest, KeyframeFollowsThePictureOfDelayedScreenKeyframe) {
  for (const TimeDelta delay : {0ms, 220ms}) {
    EncodingCluster cluster(2);
    VideoSource source = AddRoom(cluster, 5).source;
    source.id.kind = SourceKind::kScreen;
    TestSender& screen =
        cluster.senders.emplace_back(cluster.nodes.GetNode(0).host, cluster.routers[0], source);
    TestViewer& source_viewer = cluster.AddViewer(0, source.GetLayerLocation(0));
    TestViewer& viewer = ViewTranscode(cluster, screen, Codec::kVp8, Rung::k180p);
    cluster.world.RunFor(3100ms);
    screen.delay = delay;
    for (TestViewer* requester : {&source_viewer, &viewer}) {
      requester->frames.clear();
      requester->subscription->RequestKeyframe();
    }
    cluster.world.RunFor(800ms);
    ASSERT_TRUE(source_viewer.frames.at(0).frame->is_keyframe);
    EXPECT_EQ(viewer.frames.at(0).frame->is_keyframe, delay == 0ms);
    EXPECT_EQ(viewer.frames.at(1).frame->is_keyframe, delay > 0ms);
  }
}

TEST(TranscoderTest, ReadsSmallestSufficientLayer) {
  EncodingCluster cluster(2);
  const TestSender& browser = cluster.AddBrowser(0);
  const TestViewer& viewer = ViewTranscode(cluster, browser, Codec::kVp8, Rung::k90p);
  cluster.world.RunFor(2010ms);
  EXPECT_EQ(viewer.frames.size(), 30);
  EXPECT_TRUE(browser.HasSubscribers(0));
  EXPECT_FALSE(browser.HasSubscribers(1) || browser.HasSubscribers(2));
}

TEST(TranscoderTest, PassesKeyframeRequestOnThatArrivesJustAfterLastFrameOfSource) {
  EncodingCluster cluster(2);
  TestSender& room = AddRoom(cluster);
  const TestViewer& viewer = ViewTranscode(cluster, room, Codec::kVp8, Rung::k180p);
  cluster.world.RunFor(1s);
  room.is_sending = false;
  cluster.world.RunFor(100ms);
  viewer.subscription->RequestKeyframe();
  cluster.world.RunFor(1s);
  EXPECT_EQ(room.keyframe_request_count, 2);
}

TEST(TranscoderTest, PassesKeyframeRequestOnOnlyIfSourceIsStatic) {
  EncodingCluster cluster(2);
  TestSender& room = AddRoom(cluster);
  const TestViewer& viewer = ViewTranscode(cluster, room, Codec::kVp8, Rung::k180p);
  cluster.world.RunFor(1s);
  viewer.subscription->RequestKeyframe();
  EXPECT_TRUE(cluster.world.RunUntil([&] { return viewer.frames.back().frame->is_keyframe; }, 70ms));
  EXPECT_EQ(room.keyframe_request_count, 1);

  room.is_sending = false;
  cluster.world.RunFor(1s);
  viewer.subscription->RequestKeyframe();
  cluster.world.RunFor(10ms);
  EXPECT_EQ(room.keyframe_request_count, 2);
}

}  // namespace
}  // namespace ronde
