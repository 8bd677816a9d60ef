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

TEST(ChildSetTest, RedirectsSecondChildAtItsSecondRefreshWhateverThePhaseOfTheFirst) {
  constexpr int kRefreshTicks = 5;
  for (int phase = 0; phase < kRefreshTicks; ++phase) {
    ChildSet children;
    EXPECT_FALSE(children.AdmitChild(MakeNode(10), {}, kMaxChildCount, "us"));
    EXPECT_FALSE(children.AdmitChild(MakeNode(11), std::array{NodeId{10}}, kMaxChildCount, "us"));
    std::optional<NodeIdentity> parent;
    // Its first interval is a tick short, since it has subscribed between two of its ticks.
    for (int tick = 1; tick < 2 * kRefreshTicks; ++tick) {
      children.HandleTick();
      if (tick % kRefreshTicks == kRefreshTicks - 1)
        parent = children.AdmitChild(MakeNode(11), {}, kMaxChildCount, "us");
      if (tick % kRefreshTicks == phase) children.AdmitChild(MakeNode(10), {}, kMaxChildCount, "us");
    }
    EXPECT_EQ(parent, MakeNode(10)) << "phase=" << phase;
  }
}

}  // namespace
}  // namespace ronde
