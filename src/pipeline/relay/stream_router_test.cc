#include <gmock/gmock.h>

#include <numeric>

#include "pipeline/relay/relay_messages.h"
#include "pipeline/relay/relay_test_support.h"

namespace ronde {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;

TEST(StreamRouterTest, SendsOneCopyPerSubscribingNode) {
  RelayCluster cluster(4);
  const TestPublisher& publisher = cluster.AddPublisher(0);
  for (const size_t node_index : {0, 1, 1, 1, 2}) cluster.AddSubscriber(node_index, publisher.GetLocation());
  cluster.world.RunFor(110ms);
  EXPECT_THAT(cluster.MeasureSentCopies(), ElementsAre(2, 0, 0, 0));
  for (const TestSubscriber& subscriber : cluster.subscribers) {
    ASSERT_EQ(subscriber.frames.size(), publisher.frame_count);
    EXPECT_TRUE(subscriber.AreFramesOrdered());
    EXPECT_EQ(subscriber.frames.back()->payload, Bytes(kTestPayloadSize, 0x5a));
  }
  EXPECT_THAT(publisher.events, ElementsAre("demand"));
}

TEST(StreamRouterTest, SendsFirstFrameOfAnnouncedSuccessorToTheSubscribersOfItsPredecessor) {
  RelayCluster cluster(3);
  TestPublisher& predecessor = cluster.AddPublisher(0);
  for (const size_t node_index : {0, 1}) cluster.AddSubscriber(node_index, predecessor.GetLocation());
  TestPublisher& successor = cluster.AddPublisher(2, Epoch{2});
  successor.frame_timer.Stop();
  cluster.world.RunFor(200ms);
  cluster.nodes.GetNode(2).messenger->Send(predecessor.GetLocation().origin.id,
                                           SuccessorMessage{successor.GetLocation()});
  cluster.world.RunFor(200ms);
  for (const TestSubscriber& subscriber : cluster.subscribers)
    ASSERT_EQ(subscriber.frames.back()->epoch, Epoch{1});

  predecessor.frame_timer.Stop();
  successor.frame_timer.StartPeriodic(33ms);
  cluster.world.RunFor(5s + 10ms);
  for (const TestSubscriber& subscriber : cluster.subscribers) {
    EXPECT_EQ(std::ranges::count(subscriber.frames, Epoch{2}, &Frame::epoch), successor.frame_count);
    EXPECT_TRUE(subscriber.AreFramesOrdered());
  }
}

TEST(StreamRouterTest, DecoderOnAnotherNodeStartsFromTheCacheWhileItReachesTheLivePicture) {
  RelayCluster cluster(4);
  TestPublisher& publisher = cluster.AddPublisher(0);
  cluster.AddSubscriber(0, publisher.GetLocation()).subscription->RequestKeyframe();
  // Returns the frames of the first 20 ms.
  const auto subscribe = [&](size_t node_index, bool accepts_replay) {
    cluster.world.RunFor(300ms);
    std::vector<FramePointer> frames;
    const auto subscription = cluster.routers[node_index]->Subscribe(
        publisher.GetLocation(), {.on_frame = [&](const FramePointer& frame) { frames.push_back(frame); },
                                  .accepts_replay = accepts_replay});
    subscription->RequestKeyframe();
    cluster.world.RunFor(20ms);
    return frames;
  };
  const auto count_requests = [&] { return std::ranges::count(publisher.events, "keyframe"); };
  const std::vector<FramePointer> frames = subscribe(1, true);
  ASSERT_GE(frames.size(), 8);
  EXPECT_TRUE(frames.front()->is_keyframe && frames.front()->is_outdated);
  EXPECT_FALSE(frames.back()->is_outdated);
  EXPECT_EQ(frames.back()->sequence, frames.front()->sequence + frames.size() - 1);
  EXPECT_EQ(count_requests(), 1);

  EXPECT_LE(subscribe(2, false).size(), 1);
  EXPECT_EQ(count_requests(), 2);

  cluster.world.RunFor(100ms);
  publisher.frame_timer.Stop();
  EXPECT_THAT(subscribe(3, true), IsEmpty());
  EXPECT_EQ(count_requests(), 3);
}

TEST(StreamRouterTest, BoundsFanOutOfLargeAudience) {
  RelayCluster cluster(60, {.max_child_count = 3});
  const TestPublisher& publisher = cluster.AddPublisher(0);
  for (size_t index = 1; index < 60; ++index) cluster.AddSubscriber(index, publisher.GetLocation());
  cluster.world.RunFor(110ms);
  const std::vector<int> copy_counts = cluster.MeasureSentCopies();
  EXPECT_THAT(copy_counts, Each(Le(3)));
  EXPECT_EQ(std::reduce(copy_counts.begin(), copy_counts.end()), 59);
  for (const TestSubscriber& subscriber : cluster.subscribers) {
    EXPECT_EQ(subscriber.frames.size(), publisher.frame_count);
  }
}

TEST(StreamRouterTest, KeepsRequestsThatPrecedeThePublication) {
  RelayCluster cluster(2);
  TestSubscriber& subscriber =
      cluster.AddSubscriber(1, {kTestStreamId, cluster.nodes.GetNode(0).record.identity, Epoch{1}});
  const FramePosition position{3, CaptureTime(5s)};
  subscriber.subscription->RequestKeyframe();
  subscriber.subscription->ReportPosition(position);
  cluster.world.RunFor(10s);

  const TestPublisher& publisher = cluster.AddPublisher(0);
  EXPECT_THAT(publisher.events, IsEmpty());
  cluster.world.RunFor(40ms);
  EXPECT_THAT(publisher.events, ElementsAre("position", "demand", "keyframe"));
  EXPECT_EQ(publisher.reported_position, position);
  ASSERT_EQ(subscriber.frames.size(), 1);
  EXPECT_TRUE(subscriber.frames[0]->is_keyframe);
}

TEST(StreamRouterTest, CoalescesKeyframeRequestsWithoutLosingTheLast) {
  RelayCluster cluster(20, {.max_child_count = 3});
  TestPublisher& publisher = cluster.AddPublisher(0);
  for (size_t index = 1; index < 20; ++index) cluster.AddSubscriber(index, publisher.GetLocation());
  cluster.world.RunFor(1s);
  for (int round = 0; round < 100; ++round) {
    cluster.world.RunFor(10ms);
    for (TestSubscriber& subscriber : cluster.subscribers) subscriber.subscription->RequestKeyframe();
  }
  const Timestamp last_request_time = cluster.world.GetNow();
  cluster.world.RunFor(1s);
  EXPECT_LE(std::ranges::count(publisher.events, "keyframe"), 13);
  for (const TestSubscriber& subscriber : cluster.subscribers) {
    EXPECT_LT(subscriber.FindKeyframeTime(last_request_time - 2ms), last_request_time + 400ms);
  }
}

TEST(StreamRouterTest, EndsDemandAndFreesStateAfterLastSubscriber) {
  RelayCluster cluster(4, {.max_child_count = 1});
  TestPublisher& publisher = cluster.AddPublisher(0);
  for (size_t index = 1; index < 4; ++index) cluster.AddSubscriber(index, publisher.GetLocation());
  cluster.world.RunFor(1s);
  cluster.subscribers.pop_front();
  const size_t initial_frame_count = cluster.subscribers.back().frames.size();
  cluster.world.RunFor(1s);
  EXPECT_EQ(cluster.subscribers.back().frames.size(), initial_frame_count + 30);

  cluster.subscribers.clear();
  cluster.world.RunFor(10ms);
  EXPECT_THAT(publisher.events, ElementsAre("demand", "no demand"));
  cluster.publishers.clear();
  cluster.world.RunFor(6s);
  for (const auto& router : cluster.routers) EXPECT_EQ(router->GetStreamCount(), 0);
}

TEST(StreamRouterTest, ExpiresChildThatStopsRefreshing) {
  RelayCluster cluster(2);
  const TestPublisher& publisher = cluster.AddPublisher(0);
  cluster.AddSubscriber(1, publisher.GetLocation());
  cluster.world.RunFor(1s);
  cluster.CrashNode(1);
  cluster.world.RunFor(4s);
  EXPECT_THAT(publisher.events, ElementsAre("demand", "no demand"));
}

TEST(StreamRouterTest, MovesWholeTreeToSuccessorAndReportsPosition) {
  RelayCluster cluster(5, {.max_child_count = 1});
  const TestPublisher& stale_publisher = cluster.AddPublisher(0, Epoch{1});
  for (size_t index = 2; index < 5; ++index) {
    cluster.AddSubscriber(index, stale_publisher.GetLocation());
    cluster.world.RunFor(110ms);
  }
  const TestPublisher& successor = cluster.AddPublisher(1, Epoch{2});
  const Timestamp takeover_time = cluster.world.GetNow();
  // Only the top of the chain is told.
  cluster.subscribers[0].subscription->UpdateLocation(successor.GetLocation());
  cluster.world.RunFor(500ms);
  cluster.subscribers[2].subscription->UpdateLocation(stale_publisher.GetLocation());
  cluster.world.RunFor(500ms);

  EXPECT_EQ(successor.events.front(), "position");
  EXPECT_FALSE(stale_publisher.publication->HasSubscribers());
  for (const TestSubscriber& subscriber : cluster.subscribers) {
    EXPECT_TRUE(subscriber.AreFramesOrdered());
    EXPECT_EQ(subscriber.frames.back()->epoch, Epoch{2});
    EXPECT_LT(subscriber.FindKeyframeTime(takeover_time), takeover_time + 200ms);
  }
}

TEST(StreamRouterTest, RejectsDelayedFramesOfOlderEpoch) {
  RelayCluster cluster(3);
  TestSubscriber& subscriber = cluster.AddSubscriber(2, cluster.AddPublisher(0, Epoch{1}).GetLocation());
  cluster.world.RunFor(1s);
  cluster.world.GetNetwork().SetConditions(cluster.nodes.GetNode(0).host, cluster.nodes.GetNode(2).host,
                                           simulation::LinkConditions{.delay = 150ms});
  cluster.world.RunFor(200ms);
  subscriber.subscription->UpdateLocation(cluster.AddPublisher(1, Epoch{2}).GetLocation());
  cluster.world.RunFor(1s);
  EXPECT_GT(cluster.GetCounter(2, "relay_stale_frames"), 2);
  EXPECT_TRUE(subscriber.AreFramesOrdered());
  EXPECT_EQ(subscriber.frames.back()->epoch, Epoch{2});
}

TEST(StreamRouterTest, RejectsOlderEpochAfterStreamWasUnused) {
  RelayCluster cluster(3);
  const StreamLocation old_location = cluster.AddPublisher(0, Epoch{1}).GetLocation();
  TestSubscriber& first = cluster.AddSubscriber(2, cluster.AddPublisher(1, Epoch{2}).GetLocation());
  cluster.world.RunFor(1s);
  ASSERT_EQ(first.frames.back()->epoch, Epoch{2});
  first.subscription.reset();
  cluster.world.RunFor(10s);
  const TestSubscriber& second = cluster.AddSubscriber(2, old_location);
  cluster.world.RunFor(1s);
  ASSERT_FALSE(second.frames.empty());
  EXPECT_EQ(second.frames.front()->epoch, Epoch{2});
}

TEST(StreamRouterTest, AcceptsALowerEpochOnlyFromAnotherHeadOfTheCall) {
  for (const uint64_t next_head_id : {7, 8}) {
    RelayCluster cluster(3);
    StreamLocation location = cluster.AddPublisher(1, Epoch{9}).GetLocation();
    location.head_id = 7;
    TestSubscriber& first = cluster.AddSubscriber(2, location);
    cluster.world.RunFor(1s);
    first.subscription.reset();
    cluster.world.RunFor(10s);
    location = cluster.AddPublisher(0, Epoch{1}).GetLocation();
    location.head_id = next_head_id;
    const TestSubscriber& second = cluster.AddSubscriber(2, location);
    cluster.world.RunFor(1s);
    ASSERT_FALSE(second.frames.empty());
    EXPECT_EQ(second.frames.front()->epoch, next_head_id == 7 ? Epoch{9} : Epoch{1});
  }
}

TEST(StreamRouterTest, FencesLocalPublisherOfOlderEpoch) {
  RelayCluster cluster(2);
  TestSubscriber& subscriber = cluster.AddSubscriber(0, cluster.AddPublisher(0, Epoch{1}).GetLocation());
  cluster.world.RunFor(1s);
  subscriber.subscription->UpdateLocation(cluster.AddPublisher(1, Epoch{2}).GetLocation());
  subscriber.frames.clear();
  cluster.world.RunFor(1s);
  EXPECT_GE(cluster.GetCounter(0, "relay_stale_frames"), 29);
  ASSERT_GE(subscriber.frames.size(), 29);
  for (const FramePointer& frame : subscriber.frames) EXPECT_EQ(frame->epoch, Epoch{2});
}

TEST(StreamRouterTest, IgnoresAbandonedPublicationOfSecondStandby) {
  for (const Epoch abandoned_epoch : {Epoch{2}, Epoch{3}}) {
    RelayCluster cluster(2);
    const TestSubscriber& subscriber =
        cluster.AddSubscriber(1, cluster.AddPublisher(0, Epoch{2}).GetLocation());
    cluster.AddPublisher(1, abandoned_epoch).frame_timer.Stop();
    cluster.world.RunFor(1010ms);
    EXPECT_EQ(subscriber.frames.size(), 30);
  }
}

TEST(StreamRouterTest, ContinuesWhenStreamIsPublishedAgainInTheSameEpoch) {
  RelayCluster cluster(2);
  const TestSubscriber& subscriber = cluster.AddSubscriber(1, cluster.AddPublisher(0).GetLocation());
  cluster.world.RunFor(1010ms);
  cluster.publishers.clear();
  cluster.AddPublisher(0);
  cluster.world.RunFor(1010ms);
  EXPECT_EQ(subscriber.frames.size(), 60);
}

TEST(StreamRouterTest, AllowsCallbacksToDestroyAndCreateSubscriptions) {
  RelayCluster cluster(1);
  const StreamLocation location = cluster.AddPublisher(0).GetLocation();
  std::unique_ptr<Subscription> subscription;
  subscription = cluster.routers[0]->Subscribe(location, {[&](const FramePointer&) {
                                                 subscription.reset();
                                                 cluster.subscribers[0].subscription.reset();
                                                 cluster.AddSubscriber(0, location);
                                               }});
  cluster.AddSubscriber(0, location);
  cluster.world.RunFor(110ms);
  ASSERT_EQ(cluster.subscribers.size(), 2);
  EXPECT_THAT(cluster.subscribers[0].frames, IsEmpty());
  EXPECT_EQ(cluster.subscribers[1].frames.size(), 2);
}

TEST(StreamRouterTest, DisablesHandlesThatOutliveTheRouter) {
  RelayCluster cluster(1);
  const TestPublisher& publisher = cluster.AddPublisher(0);
  const TestSubscriber& subscriber = cluster.AddSubscriber(0, publisher.GetLocation());
  cluster.routers[0].reset();
  subscriber.subscription->RequestKeyframe();
  cluster.world.RunFor(1s);
  EXPECT_FALSE(publisher.publication->HasSubscribers());
  EXPECT_THAT(subscriber.frames, IsEmpty());
}

}  // namespace
}  // namespace ronde
