#include "platform/thread_worker_pool.h"

#include <gtest/gtest.h>

#include <future>

namespace ronde {
namespace {

TEST(ThreadWorkerPoolTest, BackgroundWorkDelaysNoOtherItemAndIsNotCounted) {
  EventLoop loop;
  ThreadWorkerPool pool(loop, 1);
  std::promise<void> release;
  const std::future<void> released = release.get_future();
  int completed_count = 0;
  pool.SubmitWork(
      {.work = [&] { released.wait(); }, .on_complete = [&] { ++completed_count; }, .is_background = true});
  pool.SubmitWork({.on_complete = [&] { ++completed_count; }});
  EXPECT_TRUE(loop.RunUntil([&] { return completed_count == 1; }, 20s));
  const TimeDelta cpu_time = pool.GetCpuTime();
  release.set_value();
  EXPECT_TRUE(loop.RunUntil([&] { return completed_count == 2; }, 20s));
  EXPECT_EQ(pool.GetCpuTime(), cpu_time);
}

}  // namespace
}  // namespace ronde
