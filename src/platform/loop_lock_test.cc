#include <gtest/gtest.h>

#include <thread>

#include "base/io/timer.h"
#include "platform/event_loop.h"

namespace ronde {
namespace {

TEST(LoopLockTest, LoopIsNotBorrowedUnlessItsThreadWaits) {
  EventLoop loop;
  const auto expect_refusal = [&] { std::jthread([&] { EXPECT_FALSE(loop.BorrowForTask([] {}, 1ms)); }); };
  expect_refusal();
  loop.PostTask(expect_refusal);
  loop.Stop();
  loop.Run();
}

TEST(LoopLockTest, BlockedLoopRunsTimerAndFlushOfBorrower) {
  EventLoop loop;
  const std::vector<std::function<void()>> tasks = {
      [&] { loop.ScheduleTask(loop.GetNow() + 5ms, [&] { loop.Stop(); }); },
      [&] { loop.ScheduleFlush([&] { loop.Stop(); }); }};
  for (const std::function<void()>& task : tasks) {
    bool has_timed_out = false;
    Timer timeout_timer(loop, [&] {
      has_timed_out = true;
      loop.Stop();
    });
    timeout_timer.StartAfter(20s);
    const std::jthread borrower([&] {
      do {
        std::this_thread::sleep_for(20ms);
      } while (!loop.BorrowForTask(task, 0us));
    });
    loop.Run();
    EXPECT_FALSE(has_timed_out);
  }
}

TEST(LoopLockTest, BorrowersExcludeEachOtherAndDoNotStarveTheLoop) {
  EventLoop loop;
  int shared_count = 0;
  int own_count = 0;
  std::atomic<int> borrowed_count = 0;
  const auto increment = [&] {
    const int count = shared_count;
    std::this_thread::sleep_for(20us);
    shared_count = count + 1;
  };
  Timer timer(loop, [&] {
    increment();
    ++own_count;
  });
  timer.StartPeriodic(2ms);
  std::vector<std::jthread> borrowers(3);
  for (std::jthread& borrower : borrowers) {
    borrower = std::jthread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) borrowed_count += loop.BorrowForTask(increment, 100us);
    });
  }
  EXPECT_TRUE(loop.RunUntil([&] { return own_count >= 50 && borrowed_count >= 50; }, 60s));
  borrowers.clear();
  EXPECT_EQ(shared_count, own_count + borrowed_count);
}

}  // namespace
}  // namespace ronde
