#include "call/controller/ended_sessions.h"

#include <gtest/gtest.h>

#include "testing/fake_cluster/fake_cluster.h"

namespace ronde {
namespace {

TEST(EndedSessionsTest, LaterJoinThatWasReplacedDoesNotEndItsReplacement) {
  simulation::SimulatedWorld world;
  simulation::FakeCluster cluster(world, 1);
  simulation::FakeNode& node = cluster.GetNode(0);
  const ControllerContext context{node.host, *node.messenger, *node.membership, node.counters};
  EndedSessions sessions(context);
  const WallTime now = node.host.GetWallTime();
  const Participant abandoned{.id = ParticipantId{1}, .generation = 1, .identity = "alice", .join_time = now};
  Participant current{.id = ParticipantId{2}, .generation = 1, .identity = "alice", .join_time = now - 3ms};
  sessions.AddJoin("call", abandoned);
  sessions.AddSession("call", abandoned.id);
  sessions.AddJoin("call", current);
  current.generation = 2;
  EXPECT_FALSE(sessions.IsRefused("call", current));
  EXPECT_TRUE(sessions.IsRefused("call", abandoned));
}

}  // namespace
}  // namespace ronde
