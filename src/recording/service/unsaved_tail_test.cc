#include "recording/service/recording_test_support.h"

namespace ronde {
namespace {

constexpr TimeDelta kFailoverTime = 600ms;

// Returns the timeline of a recording whose writer, on node 1, was killed after `lifetime`.
RecordingTimeline RecordFailover(RecordingCluster& cluster, TimeDelta lifetime,
                                 const std::function<void()>& on_killed) {
  const RecordingId id = cluster.StartRecording(0);
  cluster.StartEncoder(1, id);
  cluster.GetWorld().RunFor(lifetime);
  cluster.KillNode(1);
  on_killed();
  cluster.GetWorld().RunFor(kFailoverTime);
  cluster.StartEncoder(2, id);
  cluster.GetWorld().RunFor(6s);
  cluster.StopRecording(0, id);
  const RecordingTimeline timeline = cluster.GetTimeline(0, id);
  cluster.ExpectValidTimeline(0, timeline);
  cluster.ExpectThreeCopies(0, id);
  return timeline;
}

TEST(UnsavedTailTest, LosesAtMostOneSendIntervalWheneverTheWriterIsKilled) {
  for (TimeDelta lifetime = 2s; lifetime < 4200ms; lifetime += 47ms) {
    SCOPED_TRACE(testing::Message() << "lifetime_ms=" << ToMilliseconds(lifetime));
    RecordingCluster cluster(5);
    const RecordingTimeline timeline = RecordFailover(cluster, lifetime, [] {});
    ASSERT_THAT(GetGapReasons(timeline), testing::ElementsAre(GapReason::kWriterFailed));
    EXPECT_LE(timeline.gaps[0].end_time - timeline.gaps[0].start_time, kFailoverTime + 600ms);
  }
}

TEST(UnsavedTailTest, MarksLongerGapWhenTheReplicasRestart) {
  RecordingCluster cluster(5);
  const RecordingTimeline timeline = RecordFailover(cluster, 3900ms, [&] {
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.RestartNode(index);
  });
  ASSERT_THAT(GetGapReasons(timeline), testing::ElementsAre(GapReason::kWriterFailed));
  EXPECT_GT(timeline.gaps[0].end_time - timeline.gaps[0].start_time, kFailoverTime + 1800ms);
}

}  // namespace
}  // namespace ronde
