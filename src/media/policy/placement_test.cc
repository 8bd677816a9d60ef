#include "media/policy/placement.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

std::vector<PlacementNode> CreateNodes(int node_count, int free_slot_count) {
  std::vector<PlacementNode> nodes;
  for (int index = 0; index < node_count; ++index) {
    const int node_free_slots = std::clamp(free_slot_count - 24 * index, 0, 24);
    nodes.push_back({static_cast<NodeId>(index), 24, 24 - node_free_slots});
  }
  return nodes;
}

TEST(PlacementTest, AdmitsByPriority) {
  EXPECT_TRUE(IsAdmitted(AdmissionPriority::kFailover, CreateNodes(5, 1)));
  EXPECT_FALSE(IsAdmitted(AdmissionPriority::kFailover, CreateNodes(5, 0)));
  EXPECT_TRUE(IsAdmitted(AdmissionPriority::kComposite, CreateNodes(5, 25)));
  EXPECT_FALSE(IsAdmitted(AdmissionPriority::kComposite, CreateNodes(5, 24)));
  EXPECT_FALSE(IsAdmitted(AdmissionPriority::kTranscode, CreateNodes(5, 25)));
  EXPECT_TRUE(IsAdmitted(AdmissionPriority::kComposite, CreateNodes(12, 49)));
  EXPECT_FALSE(IsAdmitted(AdmissionPriority::kComposite, CreateNodes(12, 48)));
}

TEST(PlacementTest, RanksHintThenSourcesThenLoadAndSkipsFullNodes) {
  const std::vector<PlacementNode> nodes = {{NodeId{0}, 24, 10},
                                            {NodeId{1}, 24, 2},
                                            {NodeId{2}, 24, 4, 3},
                                            {NodeId{3}, 24, 23},
                                            {NodeId{4}, 24, 24}};
  EXPECT_THAT(RankEncoderNodes(nodes, NodeId{3}, 1),
              testing::ElementsAre(NodeId{3}, NodeId{2}, NodeId{1}, NodeId{0}));
}

TEST(PlacementTest, RanksSaturatedNodesLast) {
  const std::vector<PlacementNode> nodes = {{NodeId{0}, 24, 1, 3, /*is_saturated=*/true},
                                            {NodeId{1}, 24, 20}};
  EXPECT_THAT(RankEncoderNodes(nodes, std::nullopt, 1), testing::ElementsAre(NodeId{1}, NodeId{0}));
}

TEST(PlacementTest, NodesThatSeeOnlyTheirOwnAdmissionsLeaveExactlyTheReserve) {
  for (int free_slot_count = 24; free_slot_count <= 120; ++free_slot_count) {
    int admitted_count = 0;
    for (size_t index = 0; index < 5; ++index) {
      std::vector<PlacementNode> view = CreateNodes(5, free_slot_count);
      while (std::ranges::count(ListAdmittingNodes(AdmissionPriority::kComposite, view), view[index].id,
                                &PlacementNode::id) > 0) {
        ++view[index].slots_used;
        ++admitted_count;
      }
    }
    EXPECT_EQ(free_slot_count - admitted_count, 24);
  }
}

}  // namespace
}  // namespace ronde
