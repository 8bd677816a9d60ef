#include "pipeline/relay/remote_clocks.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr NodeId kNode{7};
constexpr TimeDelta kRoundTrip = 80ms;
constexpr Timestamp kStartTime{1h};

TEST(RemoteClocksTest, LeavesTheTimesOfSynchronizedClocks) {
  RemoteClocks clocks;
  EXPECT_EQ(clocks.AddMessage(kNode, 150ms, kRoundTrip, kStartTime), 0us);
  EXPECT_EQ(clocks.AddMessage(kNode, 40ms, kRoundTrip, kStartTime), 0us);
  // A queue is no offset.
  EXPECT_EQ(clocks.AddMessage(kNode, 3s, kRoundTrip, kStartTime + 6s), 0us);
}

TEST(RemoteClocksTest, FindsAnOffsetOfEitherSignForEachNode) {
  RemoteClocks clocks;
  EXPECT_EQ(clocks.AddMessage(kNode, 60s + 40ms, kRoundTrip, kStartTime), 60s);
  EXPECT_EQ(clocks.AddMessage(NodeId{8}, -1s + 40ms, kRoundTrip, kStartTime), -1s);
  EXPECT_EQ(clocks.AddMessage(kNode, 61s, kRoundTrip, kStartTime + 1s), 60s);
}

TEST(RemoteClocksTest, FollowsABackwardStepOfTheOtherClock) {
  RemoteClocks clocks;
  TimeDelta offset = clocks.AddMessage(kNode, 40ms, kRoundTrip, kStartTime);
  for (TimeDelta time = 1s; time <= 10s; time += 1s)
    offset = clocks.AddMessage(kNode, 30s + 40ms, kRoundTrip, kStartTime + time);
  EXPECT_EQ(offset, 30s);
}

}  // namespace
}  // namespace ronde
