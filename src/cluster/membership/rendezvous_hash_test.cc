#include "cluster/membership/rendezvous_hash.h"

#include <gtest/gtest.h>

#include <map>

namespace ronde {
namespace {

TEST(RendezvousHashTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfRemovedNode) {
  std::vector<NodeRecord> nodes(10);
  for (uint32_t index = 0; index < nodes.size(); ++index) nodes[index].identity.id = NodeId{index};
  std::map<NodeId, int> key_counts;
  for (int index = 0; index < 10'000; ++index) {
    const std::string key = "call-" + std::to_string(index);
    const std::vector<const NodeRecord*> ranking = RankNodesByHash(nodes, key);
    ASSERT_EQ(SelectNodeByHash(nodes, key), ranking[0]);
    ASSERT_EQ(SelectNodeByHash(std::span(nodes).subspan(1), key),
              ranking[ranking[0] == nodes.data() ? 1 : 0]);
    ++key_counts[ranking[0]->identity.id];
  }
  for (const NodeRecord& node : nodes) EXPECT_NEAR(key_counts[node.identity.id], 1000, 120);
  EXPECT_EQ(SelectNodeByHash({}, "call"), nullptr);
}

}  // namespace
}  // namespace ronde
