#include "server/transport_threads/thread_selector.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::Le;

constexpr int kThreadCount = 4;

class ThreadSelectorTest : public testing::Test {
 protected:
  // Returns the number of the call's new connections on each thread.
  std::vector<int> AddCall(const std::string& call_id, int connection_count) {
    std::vector<int> counts(kThreadCount);
    for (int index = 0; index < connection_count; ++index)
      ++counts.at(assignments_.emplace_back(selector_.AssignConnection(call_id)).thread_index);
    return counts;
  }

  ThreadSelector selector_{kThreadCount};
  std::vector<ThreadSelector::Assignment> assignments_;
};

TEST_F(ThreadSelectorTest, GivesEachSmallCallTheThreadWithTheFewestConnections) {
  selector_.SetLoad(kThreadCount);
  EXPECT_THAT(AddCall("a", 6), ElementsAre(6, 0, 0, 0));
  EXPECT_THAT(AddCall("b", 2), ElementsAre(0, 2, 0, 0));
  EXPECT_THAT(AddCall("c", 9), ElementsAre(0, 0, 9, 0));
  EXPECT_THAT(AddCall("d", 3), ElementsAre(0, 0, 0, 3));
  EXPECT_THAT(AddCall("a", 1), ElementsAre(1, 0, 0, 0));
  EXPECT_THAT(AddCall("e", 4), ElementsAre(0, 4, 0, 0));
  EXPECT_EQ(selector_.GetMaxCallSize(), 9);
}

TEST_F(ThreadSelectorTest, SpreadsLargeCallEvenly) {
  EXPECT_THAT(AddCall("large", 1000), Each(AllOf(Ge(249), Le(251))));
  EXPECT_EQ(selector_.GetMaxCallSize(), 1000);
}

TEST_F(ThreadSelectorTest, UsesFurtherThreadsForMoreConnectionsOrMoreLoad) {
  EXPECT_THAT(AddCall("a", 32), ElementsAre(32, 0, 0, 0));
  EXPECT_THAT(AddCall("b", 32), ElementsAre(32, 0, 0, 0));
  EXPECT_THAT(AddCall("c", 5), ElementsAre(0, 5, 0, 0));
  selector_.SetLoad(0.5);
  EXPECT_THAT(AddCall("d", 5), ElementsAre(0, 0, 5, 0));
}

TEST_F(ThreadSelectorTest, ForgetsConnectionsThatHaveEnded) {
  AddCall("large", 100);
  assignments_.clear();
  EXPECT_EQ(selector_.GetMaxCallSize(), 0);
  EXPECT_THAT(AddCall("large", 20), ElementsAre(20, 0, 0, 0));
}

}  // namespace
}  // namespace ronde
