#include "recording/model/replica_selector.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

TEST(ReplicaSelectorTest, NeverAddsDecommissioningNode) {
  std::vector<NodeRecord> nodes = {{{NodeId{0}}}, {{NodeId{1}}}, {{NodeId{2}}}, {{NodeId{3}}}};
  nodes.back().drain_state = DrainState::kDecommissioning;
  ReplicaSelector selector("call-1");
  selector.ReportFailure(nodes.front().identity, Timestamp());
  const std::vector<NodeId> other_nodes = {NodeId{0}, NodeId{1}, NodeId{2}};
  EXPECT_EQ(GetNodeIds(selector.SelectReplicas(nodes, other_nodes, Timestamp())), other_nodes);
  EXPECT_THAT(selector.SelectReplicas(std::span(nodes).subspan(1), other_nodes, Timestamp()),
              testing::IsEmpty());
}

}  // namespace
}  // namespace ronde
