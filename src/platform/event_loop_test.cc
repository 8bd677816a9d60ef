#include "platform/event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/io/timer.h"
#include "platform/signals.h"
#include "platform/thread_cpu_burner.h"
#include "platform/thread_worker_pool.h"

namespace ronde {
namespace {

constexpr TimeDelta kTimeout = 20s;

TEST(EventLoopTest, BurstOfBackgroundTasksYieldsToOtherTasks) {
  constexpr int kTaskCount = 50;
  EventLoop loop;
  int completed_count = 0;
  int count_at_urgent_task = kTaskCount;
  for (int index = 0; index < kTaskCount; ++index) {
    loop.PostBackgroundTask([&, index] {
      EXPECT_EQ(completed_count++, index);
      if (index == 0) loop.PostTask([&] { count_at_urgent_task = completed_count; });
      std::this_thread::sleep_for(1ms);
    });
  }
  ASSERT_TRUE(loop.RunUntil([&] { return completed_count == kTaskCount; }, 20s));
  EXPECT_LE(count_at_urgent_task, 5);
}

TEST(EventLoopTest, RunsTasksInDeadlineOrderAndNeverEarly) {
  EventLoop loop;
  const Timestamp start_time = loop.GetNow();
  std::vector<TimeDelta> delays;
  for (const TimeDelta delay : {30ms, 10ms, 20ms}) {
    loop.ScheduleTask(start_time + delay, [&, delay] {
      EXPECT_GE(ReadMonotonicClock(), start_time + delay);
      delays.push_back(delay);
    });
  }
  loop.CancelTask(loop.ScheduleTask(start_time, [] { FAIL() << "a cancelled task ran"; }));
  ASSERT_TRUE(loop.RunUntil([&] { return delays.size() == 3; }, kTimeout));
  EXPECT_THAT(delays, ::testing::ElementsAre(10ms, 20ms, 30ms));
}

TEST(EventLoopTest, RunsPostedTasksOfEachThreadInOrder) {
  constexpr int kTaskCount = 2000;
  EventLoop loop;
  std::array<int, 3> run_counts{};
  std::vector<std::jthread> threads;
  threads.reserve(run_counts.size());
  for (int& run_count : run_counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kTaskCount; ++index)
        loop.PostTask([&, index] { EXPECT_EQ(run_count++, index); });
    });
  }
  EXPECT_TRUE(
      loop.RunUntil([&] { return run_counts == std::array{kTaskCount, kTaskCount, kTaskCount}; }, kTimeout));
}

TEST(EventLoopTest, TaskThatReschedulesItselfDoesNotStarvePostedTasks) {
  EventLoop loop;
  bool has_run = false;
  bool has_posted = false;
  Timer timer(loop, [&] {
    if (!std::exchange(has_posted, true)) loop.PostTask([&] { has_run = true; });
    timer.StartAfter(0us);
  });
  timer.StartAfter(0us);
  EXPECT_TRUE(loop.RunUntil([&] { return has_run; }, kTimeout));
}

TEST(EventLoopTest, DeliversTerminationSignalAsCallback) {
  EventLoop loop;
  bool was_called = false;
  const Registration watch = WatchTerminationSignals(loop, [&] { was_called = true; });
  std::raise(SIGTERM);
  EXPECT_TRUE(loop.RunUntil([&] { return was_called; }, kTimeout));
}

TEST(ThreadWorkerPoolTest, BurnsCpuTimeOnWorkerAndCompletesOnLoopThread) {
  EventLoop loop;
  ThreadWorkerPool pool(loop, 2);
  ThreadCpuBurner burner(pool);
  const std::thread::id loop_thread = std::this_thread::get_id();
  const std::clock_t start_cpu_time = std::clock();
  int completed_count = 0;
  for (int index = 0; index < 4; ++index) {
    burner.SubmitWork({[=] { EXPECT_NE(std::this_thread::get_id(), loop_thread); },
                       [&] { completed_count += std::this_thread::get_id() == loop_thread; }},
                      5ms);
  }
  ASSERT_TRUE(loop.RunUntil([&] { return completed_count == 4; }, kTimeout));
  EXPECT_GE(burner.GetBurnedCpuTime(), 20ms);
  EXPECT_GE(pool.GetCpuTime(), burner.GetBurnedCpuTime());
  EXPECT_GE(std::clock() - start_cpu_time, CLOCKS_PER_SEC / 50);
}

TEST(EventLoopTest, UrgentTaskOvertakesBacklogOfTimersAndPostedTasks) {
  EventLoop loop;
  int completed_count = 0;
  const auto work = [&] {
    std::this_thread::sleep_for(EventLoop::kMaxPhaseDuration);
    ++completed_count;
  };
  for (int index = 0; index < 20; ++index) {
    loop.ScheduleTask(loop.GetNow(), work);
    loop.PostTask(work);
  }
  std::optional<int> overtaking_count;
  loop.CancelTask(loop.ScheduleUrgentTask(loop.GetNow(), [] { FAIL(); }));
  loop.ScheduleUrgentTask(loop.GetNow(), [&] { overtaking_count = completed_count; });
  ASSERT_TRUE(loop.RunUntil([&] { return completed_count == 40; }, 20s));
  EXPECT_LE(overtaking_count.value(), 1);
}

}  // namespace
}  // namespace ronde
