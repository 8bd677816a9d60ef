#include "recording/model/replica_selector.h"

#include <gmock/gmock.h>

#include "testing/known_issue.h"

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

TEST(ReplicaSelectorTest, UsesThreeZonesOnceTheThirdHasReturned) {
  const std::vector<NodeRecord> nodes = {
      {{NodeId{0}}, "a"}, {{NodeId{1}}, "a"}, {{NodeId{2}}, "b"}, {{NodeId{3}}, "c"}};
  ReplicaSelector selector("call-1");
  const auto uses_third_zone = [&](const std::vector<NodeId>& current_nodes) {
    return selector.SelectReplicas(nodes, current_nodes, Timestamp()).back().id == NodeId{3};
  };
  ASSERT_TRUE(uses_third_zone({}));
  ExpectKnownIssue("DOC-10", uses_third_zone({NodeId{0}, NodeId{1}, NodeId{2}}));
}

}  // namespace
}  // namespace ronde
