#include "media/policy/edge_placement.h"

#include <gtest/gtest.h>

#include <vector>

namespace ronde {
namespace {

uint32_t SelectNodeIndex(const std::vector<EdgeCandidate>& candidates,
                         std::optional<NodeId> connected_node = {}) {
  return ToInteger(SelectEdgeNode(candidates, 400, connected_node));
}

TEST(EdgePlacementTest, StartsCallOnFirstNodeThatIsNotAboveMean) {
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 400}, {NodeId{1}, 0}}), 0);
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 450}, {NodeId{1}, 400}, {NodeId{2}, 0}}), 1);
}

TEST(EdgePlacementTest, JoinsNodeWithMostOfCall) {
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 0}, {NodeId{1}, 100, 1}, {NodeId{2}, 460, 4}}), 2);
}

TEST(EdgePlacementTest, KeepsClientOnConnectedNodeOnlyIfThatHostsCall) {
  const std::vector<EdgeCandidate> candidates = {{NodeId{0}, 0}, {NodeId{1}, 100, 1}, {NodeId{2}, 460, 4}};
  EXPECT_EQ(SelectNodeIndex(candidates, NodeId{1}), 1);
  EXPECT_EQ(SelectNodeIndex(candidates, NodeId{0}), 2);
}

TEST(EdgePlacementTest, SpillsOverFromOverloadedNode) {
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 470, 200}, {NodeId{1}, 400}}, NodeId{0}), 1);
}

TEST(EdgePlacementTest, KeepsSmallCallTogetherUpToHigherLoad) {
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 470, 5}, {NodeId{1}, 400}}), 0);
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 500, 5}, {NodeId{1}, 400}}), 1);
}

TEST(EdgePlacementTest, SpreadsLargeCallOverFurtherNodesAndThenEvenly) {
  constexpr int kLimit = kMaxCallParticipantsPerEdge;
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 100, kLimit - 1}, {NodeId{1}, 0}}), 0);
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 100, kLimit}, {NodeId{1}, 450}}, NodeId{0}), 1);
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 100, kLimit + 1}, {NodeId{1}, 300, kLimit}, {NodeId{2}, 470}}), 1);
}

TEST(EdgePlacementTest, SelectsLeastLoadedNodeIfAllAreAboveMean) {
  EXPECT_EQ(SelectNodeIndex({{NodeId{0}, 600, 3}, {NodeId{1}, 480}, {NodeId{2}, 460}}), 2);
}

}  // namespace
}  // namespace ronde
