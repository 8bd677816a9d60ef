#include "server/transport_threads/loop_driver.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;
constexpr TimeDelta kHighCost = 1s;

class LoopDriverTest : public testing::Test {
 protected:
  // Returns the thread that ran a task of this cost.
  std::thread::id RunTask(TimeDelta cost) {
    std::atomic<std::thread::id> thread_id;
    loop_.PostTask([&] { thread_id = std::this_thread::get_id(); });
    driver_.AddQueuedCost(cost);
    driver_.RunPostedTasks();
    EXPECT_TRUE(main_loop_.RunUntil([&] { return thread_id.load() != std::thread::id(); }, kTimeout));
    return thread_id;
  }

  EventLoop main_loop_;
  EventLoop loop_;
  LoopDriver::Totals totals_;
  LoopDriver driver_{main_loop_, loop_, totals_};
};

TEST_F(LoopDriverTest, OffloadsOnlyWorkThatExceedsTheIteration) {
  EXPECT_EQ(RunTask(0us), std::this_thread::get_id());
  EXPECT_NE(RunTask(kHighCost), std::this_thread::get_id());
}

TEST_F(LoopDriverTest, OffloadsItsPartOfLargeFanOutUnlessThatIsTiny) {
  EventLoop other_loop;
  LoopDriver other_driver(main_loop_, other_loop, totals_);
  other_driver.AddQueuedCost(950us);
  EXPECT_EQ(RunTask(55us), std::this_thread::get_id());
  EXPECT_NE(RunTask(100us), std::this_thread::get_id());
  EXPECT_EQ(totals_.queued_cost, 950us);
}

TEST_F(LoopDriverTest, OffloadsAllButTinyWorkWhileTheLoopsNeedSeveralCores) {
  totals_.input_cost = 1ms;
  EXPECT_EQ(RunTask(55us), std::this_thread::get_id());
  EXPECT_NE(RunTask(100us), std::this_thread::get_id());
}

TEST_F(LoopDriverTest, RunsTimersThatEitherThreadStarted) {
  for (const TimeDelta cost : {0us, kHighCost}) {
    std::atomic<bool> has_fired = false;
    loop_.PostTask([&] { loop_.ScheduleTask(loop_.GetNow() + 20ms, [&] { has_fired = true; }); });
    driver_.AddQueuedCost(cost);
    driver_.RunPostedTasks();
    EXPECT_TRUE(main_loop_.RunUntil([&] { return has_fired.load(); }, kTimeout))
        << "cost_us=" << cost.count();
  }
}

TEST_F(LoopDriverTest, SelfDrivenLoopRunsItsTimersWithoutTheMainLoop) {
  std::promise<void> expiry;
  loop_.PostTask([&] { loop_.ScheduleTask(loop_.GetNow() + 20ms, [&] { expiry.set_value(); }); });
  driver_.SetSelfDriven(true);
  EXPECT_EQ(expiry.get_future().wait_for(kTimeout), std::future_status::ready);
  EXPECT_NE(RunTask(0us), std::this_thread::get_id());
  driver_.SetSelfDriven(false);
  // The thread returns the loop some time after its last task.
  for (const Timestamp deadline = main_loop_.GetNow() + kTimeout;
       RunTask(0us) != std::this_thread::get_id();) {
    ASSERT_LT(main_loop_.GetNow(), deadline);
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(LoopDriverTest, RunsEveryTaskInOrderWhileTheLoopChangesThreads) {
  std::vector<int> expected_indexes(20'000);
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  std::vector<int> actual_indexes;
  for (const int index : expected_indexes) {
    loop_.PostTask([&actual_indexes, index] { actual_indexes.push_back(index); });
    driver_.SetSelfDriven(index % 700 < 200);
    driver_.AddQueuedCost(index % 50 == 0 ? kHighCost : 0us);
    driver_.RunPostedTasks();
  }
  RunTask(0us);
  EXPECT_EQ(actual_indexes, expected_indexes);
}

}  // namespace
}  // namespace ronde
