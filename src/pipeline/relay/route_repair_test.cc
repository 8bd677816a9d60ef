#include <gmock/gmock.h>

#include <numeric>

#include "pipeline/relay/relay_messages.h"
#include "pipeline/relay/relay_test_support.h"

namespace ronde {
namespace {

using testing::ElementsAre;

// Makes node i the parent of node i + 1.
void BuildChain(RelayCluster& cluster) {
  const StreamLocation location = cluster.AddPublisher(0).GetLocation();
  for (size_t index = 1; index < cluster.routers.size(); ++index) {
    cluster.AddSubscriber(index, location);
    cluster.world.RunFor(100ms);
  }
}

uint64_t CountLostFrames(const RelayCluster& cluster, const TestSubscriber& subscriber) {
  return cluster.publishers.front().frame_count - subscriber.frames.front()->sequence + 1 -
         subscriber.frames.size();
}

TEST(RouteRepairTest, RequestsOneKeyframeIfLastFrameOfSilentStreamWasLost) {
  for (const bool is_frame_lost : {false, true}) {
    RelayCluster cluster(2);
    BuildChain(cluster);
    TestPublisher& publisher = cluster.publishers.front();
    cluster.SetPartitioned(0, 1, is_frame_lost);
    cluster.world.RunFor(50ms);
    publisher.frame_timer.Stop();
    cluster.world.RunFor(300ms);
    cluster.SetPartitioned(0, 1, false);
    publisher.events.clear();
    cluster.world.RunFor(10s);
    EXPECT_EQ(std::ranges::count(publisher.events, "keyframe"), is_frame_lost ? 1 : 0);
  }
}

TEST(RouteRepairTest, RepeatsNoRequestThatTheChannelStillHolds) {
  RelayCluster cluster(2);
  BuildChain(cluster);
  cluster.nodes.GetNode(0).host.Pause();
  const uint64_t message_count = cluster.GetCounter(1, "messenger_control_messages_sent");
  cluster.world.RunFor(5s);
  EXPECT_LE(cluster.GetCounter(1, "messenger_control_messages_sent") - message_count, 3);
  const Timestamp resume_time = cluster.world.GetNow();
  cluster.nodes.GetNode(0).host.Resume();
  cluster.world.RunFor(1s);
  EXPECT_LT(cluster.subscribers[0].FindKeyframeTime(resume_time), resume_time + 500ms);
}

TEST(RouteRepairTest, ReplacesRevokedParentAtOnce) {
  RelayCluster cluster(4, {.max_child_count = 1});
  BuildChain(cluster);
  ASSERT_THAT(cluster.MeasureSentCopies(), ElementsAre(1, 1, 1, 0));
  const Timestamp fault_time = cluster.world.GetNow();
  cluster.CrashNode(1);
  cluster.nodes.RevokeNode(1);
  cluster.world.RunFor(100ms);
  EXPECT_LT(cluster.subscribers[2].FindKeyframeTime(fault_time), fault_time + 50ms);
  EXPECT_THAT(cluster.MeasureSentCopies(), ElementsAre(1, 0, 1, 0));
}

TEST(RouteRepairTest, DoesNotWaitForARevokedNodeToWhichItIsRedirected) {
  RelayCluster cluster(3);
  const StreamLocation location = cluster.AddPublisher(0).GetLocation();
  const TestSubscriber& subscriber = cluster.AddSubscriber(2, location);
  const NodeIdentity revoked_node = cluster.nodes.GetNode(1).membership->GetSelf().identity;
  cluster.CrashNode(1);
  cluster.nodes.RevokeNode(1);
  cluster.world.RunFor(1s);
  const Timestamp redirect_time = cluster.world.GetNow();
  cluster.nodes.GetNode(0).messenger->Send(NodeId{2},
                                           RouteMessage{.location = location, .redirect_node = revoked_node});
  cluster.world.RunFor(1s);
  EXPECT_LT(subscriber.FindKeyframeTime(redirect_time), redirect_time + 100ms);
}

TEST(RouteRepairTest, ReplacesUnreachableParent) {
  RelayCluster cluster(4, {.max_child_count = 1});
  BuildChain(cluster);
  const Timestamp fault_time = cluster.world.GetNow();
  // No indirect route reaches the parent.
  for (const size_t index : {0, 2, 3}) cluster.SetPartitioned(1, index, true);
  cluster.world.RunFor(2s);
  EXPECT_LT(cluster.subscribers[2].FindKeyframeTime(fault_time), fault_time + 1300ms);
}

TEST(RouteRepairTest, TakesIndirectRouteAroundPartitionAndReturnsAfterIt) {
  RelayCluster cluster(3);
  const TestSubscriber& subscriber = cluster.AddSubscriber(1, cluster.AddPublisher(0).GetLocation());
  cluster.world.RunFor(1s);
  cluster.SetPartitioned(0, 1, true);
  cluster.world.RunFor(5010ms);
  EXPECT_EQ(CountLostFrames(cluster, subscriber), 0);
  EXPECT_THAT(cluster.MeasureSentCopies(), ElementsAre(1, 0, 1));

  cluster.SetPartitioned(0, 1, false);
  cluster.world.RunFor(6s);
  EXPECT_THAT(cluster.MeasureSentCopies(), ElementsAre(1, 0, 0));
  EXPECT_TRUE(subscriber.AreFramesOrdered());
}

TEST(RouteRepairTest, KeepsParentThroughShortStall) {
  RelayCluster cluster(3, {.max_child_count = 1});
  BuildChain(cluster);
  for (int round = 0; round < 10; ++round) {
    cluster.nodes.GetNode(1).host.Pause();
    cluster.world.RunFor(550ms);
    cluster.nodes.GetNode(1).host.Resume();
    cluster.world.RunFor(730ms);
  }
  EXPECT_EQ(cluster.GetCounter(1, "relay_parent_failures"), 0);
  EXPECT_EQ(cluster.GetCounter(2, "relay_parent_failures"), 0);
}

TEST(RouteRepairTest, InvolvesFewNodesWhileDeadOriginIsNotRevoked) {
  RelayCluster cluster(40);
  cluster.AddSubscriber(1, cluster.AddPublisher(0).GetLocation());
  cluster.world.RunFor(1s);
  cluster.CrashNode(0);
  for (int second = 0; second < 60; ++second) {
    cluster.world.RunFor(1s);
    const auto has_stream = [](const auto& router) { return router && router->GetStreamCount() > 0; };
    ASSERT_LE(std::ranges::count_if(cluster.routers, has_stream), 6);
  }
}

class RandomRouteFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomRouteFaultTest, KeepsOrderAndConvergesToOneCopyPerNode) {
  constexpr size_t kNodeCount = 12;
  RelayCluster cluster(kNodeCount, {.max_child_count = 2}, GetParam());
  const auto select_node = [&] { return cluster.world.GetRandomSource().GenerateInteger() % kNodeCount; };
  cluster.world.GetNetwork().SetDefaultConditions({.jitter = 2ms,
                                                   .loss_probability = 0.02,
                                                   .duplication_probability = 0.02,
                                                   .reordering_probability = 0.02});
  StreamLocation location = cluster.AddPublisher(0).GetLocation();
  for (size_t index = 0; index < kNodeCount; ++index) cluster.AddSubscriber(index, location);

  std::vector<std::pair<size_t, size_t>> partitions;
  for (int step = 1; step <= 24; ++step) {
    cluster.world.RunFor(cluster.world.GetRandomSource().GenerateDelay(800ms));
    const size_t node_index = select_node();
    if (step % 8 == 0) {
      // The previous publisher keeps sending.
      location = cluster.AddPublisher(node_index, Epoch{ToInteger(location.epoch) + 1}).GetLocation();
      for (TestSubscriber& subscriber : cluster.subscribers) {
        cluster.world.RunFor(cluster.world.GetRandomSource().GenerateDelay(20ms));
        subscriber.subscription->UpdateLocation(location);
      }
    } else if (step % 5 == 0) {
      cluster.nodes.GetNode(node_index).host.Pause();
      cluster.world.RunFor(cluster.world.GetRandomSource().GenerateDelay(4s));
      cluster.nodes.GetNode(node_index).host.Resume();
    } else if (const size_t peer_index = select_node(); peer_index != node_index) {
      partitions.emplace_back(node_index, peer_index);
      cluster.SetPartitioned(node_index, peer_index, true);
    }
  }

  const auto expect_full_frame_rate = [&] {
    std::vector<size_t> initial_counts;
    initial_counts.reserve(kNodeCount);
    for (const TestSubscriber& subscriber : cluster.subscribers)
      initial_counts.push_back(subscriber.frames.size());
    cluster.world.RunFor(1s);
    for (size_t index = 0; index < kNodeCount; ++index) {
      const TestSubscriber& subscriber = cluster.subscribers[index];
      EXPECT_GE(subscriber.frames.size(), initial_counts[index] + 28) << "node_index=" << index;
      EXPECT_TRUE(subscriber.AreFramesOrdered());
      EXPECT_EQ(subscriber.frames.back()->epoch, location.epoch);
    }
  };
  cluster.world.RunFor(10s);
  expect_full_frame_rate();

  cluster.world.GetNetwork().SetDefaultConditions({});
  for (const auto& [first_index, second_index] : partitions)
    cluster.SetPartitioned(first_index, second_index, false);
  cluster.world.RunFor(10s);
  expect_full_frame_rate();
  const std::vector<int> copy_counts = cluster.MeasureSentCopies();
  EXPECT_EQ(std::reduce(copy_counts.begin(), copy_counts.end()), kNodeCount - 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRouteFaultTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace ronde
