#include "cluster/membership/load_table.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "cluster/membership/membership_protocol.h"

namespace ronde {
namespace {

TEST(LoadTableTest, PagesThroughAllNodesInSingleDatagrams) {
  constexpr size_t kMessengerHeaderSize = 17;
  LoadTable table(1);
  for (int index = 0; index < 1200; ++index)
    table.UpdateLoad(static_cast<NodeId>(index), {index % 24, index});
  std::map<NodeId, NodeLoad> actual_loads;
  for (LoadChanges changes = table.GetChanges({.table_id = 2, .version = 500}); !changes.loads.empty();
       changes = table.GetChanges(changes.next_cursor)) {
    EXPECT_LE(Serialize(HeartbeatReply{.load_changes = changes}).size() + kMessengerHeaderSize,
              kMaxUnreliableMessageSize);
    actual_loads.insert(changes.loads.begin(), changes.loads.end());
  }
  EXPECT_EQ(actual_loads.size(), 1200);
  EXPECT_EQ(actual_loads[NodeId{1199}], (NodeLoad{23, 1199}));
}

TEST(LoadTableTest, PublishesEverySlotChangeButOnlyLargeParticipantChanges) {
  LoadTable table(1);
  LoadCursor cursor;
  const auto count_changes = [&](NodeLoad load) {
    table.UpdateLoad(NodeId{0}, load);
    const LoadChanges changes = table.GetChanges(cursor);
    cursor = changes.next_cursor;
    return changes.loads.size();
  };
  EXPECT_EQ(count_changes({1, 400}), 1);
  EXPECT_EQ(count_changes({1, 450}), 0);
  EXPECT_EQ(count_changes({1, 451}), 1);
  EXPECT_EQ(count_changes({2, 451}), 1);
}

}  // namespace
}  // namespace ronde
