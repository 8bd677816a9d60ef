#include "pipeline/relay/child_set.h"

#include <gtest/gtest.h>

namespace ronde {
namespace {

constexpr size_t kMaxChildCount = 2;

NodeIdentity MakeNode(uint32_t node_id) { return {NodeId{node_id}, Incarnation{1}}; }

TEST(ChildSetTest, AdmitsOneChildOfEachOtherRegionBeyondTheLimit) {
  ChildSet children;
  for (const uint32_t node_id : {1, 2})
    EXPECT_FALSE(children.AdmitChild(MakeNode(node_id), {}, kMaxChildCount));
  EXPECT_FALSE(children.AdmitChild(MakeNode(10), {}, kMaxChildCount, "us"));
  EXPECT_FALSE(children.AdmitChild(MakeNode(20), {}, kMaxChildCount, "asia"));
  for (uint32_t offset = 3; offset < 9; ++offset) {
    EXPECT_EQ(children.AdmitChild(MakeNode(10 + offset), {}, kMaxChildCount, "us"), MakeNode(10));
    EXPECT_LE(children.AdmitChild(MakeNode(offset), {}, kMaxChildCount).value(), MakeNode(2));
  }
}

TEST(ChildSetTest, KeepsSecondChildOfRegionOnlyIfTheFirstHasFailed) {
  for (const bool has_first_failed : {false, true}) {
    ChildSet children;
    EXPECT_FALSE(children.AdmitChild(MakeNode(10), {}, kMaxChildCount, "us"));
    EXPECT_FALSE(children.AdmitChild(MakeNode(11), std::array{NodeId{10}}, kMaxChildCount, "us"));
    for (int tick = 0; tick < 12; ++tick) {
      children.HandleTick();
      if (!has_first_failed) children.AdmitChild(MakeNode(10), {}, kMaxChildCount, "us");
    }
    EXPECT_EQ(children.AdmitChild(MakeNode(11), {}, kMaxChildCount, "us"),
              has_first_failed ? std::nullopt : std::optional(MakeNode(10)));
  }
}

}  // namespace
}  // namespace ronde
