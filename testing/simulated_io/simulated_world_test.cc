#include "testing/simulated_io/simulated_world.h"

#include <gmock/gmock.h>

#include "base/io/timer.h"

namespace ronde::simulation {
namespace {

using testing::ElementsAre;

class SimulatedWorldTest : public testing::Test {
 protected:
  TaskId ScheduleMarker(TimeDelta delay, int marker) {
    return host.ScheduleTask(host.GetNow() + delay, [this, marker] { markers.push_back(marker); });
  }

  SimulatedWorld world;
  SimulatedHost& host = world.AddHost();
  std::vector<int> markers;
};

TEST_F(SimulatedWorldTest, RunsTasksByDeadlineThenByOrderOfScheduling) {
  ScheduleMarker(2ms, 3);
  ScheduleMarker(1ms, 1);
  host.CancelTask(ScheduleMarker(1ms, 9));
  ScheduleMarker(1ms, 2);
  ScheduleMarker(3ms, 4);
  world.RunFor(2ms);
  EXPECT_THAT(markers, ElementsAre(1, 2, 3));
}

TEST_F(SimulatedWorldTest, IgnoresCancellationOfCompletedTask) {
  const TaskId completed_task_id = ScheduleMarker(1ms, 1);
  world.RunFor(1ms);
  ScheduleMarker(1ms, 2);
  host.CancelTask(completed_task_id);
  world.RunFor(1ms);
  EXPECT_THAT(markers, ElementsAre(1, 2));
}

TEST_F(SimulatedWorldTest, KeepsTasksWhileCompactingCancelledOnes) {
  ScheduleMarker(2s, 2);
  Timer timer(host, [&] { markers.push_back(1); });
  for (int restart_count = 0; restart_count < 5000; ++restart_count) timer.StartAfter(1s);
  world.RunFor(2s);
  EXPECT_THAT(markers, ElementsAre(1, 2));
}

TEST_F(SimulatedWorldTest, RunUntilStopsAtConditionOrTimeout) {
  const Timestamp start_time = world.GetNow();
  ScheduleMarker(5ms, 1);
  EXPECT_TRUE(world.RunUntil([&] { return !markers.empty(); }, 1s));
  EXPECT_EQ(world.GetNow() - start_time, 5ms);
  EXPECT_FALSE(world.RunUntil([] { return false; }, 1s));
  EXPECT_EQ(world.GetNow() - start_time, 1005ms);
}

TEST_F(SimulatedWorldTest, PausedHostRunsOverdueTasksInOrderOnResume) {
  ScheduleMarker(2ms, 2);
  ScheduleMarker(1ms, 1);
  host.Pause();
  world.RunFor(1s);
  EXPECT_TRUE(markers.empty());
  ScheduleMarker(0ms, 3);
  host.Resume();
  world.RunFor(0ms);
  EXPECT_THAT(markers, ElementsAre(1, 2, 3));
}

TEST_F(SimulatedWorldTest, CrashDropsTasksUntilRestart) {
  ScheduleMarker(1ms, 1);
  host.Crash();
  ScheduleMarker(1ms, 2);
  host.Restart();
  ScheduleMarker(1ms, 3);
  world.RunFor(1s);
  EXPECT_THAT(markers, ElementsAre(3));
}

TEST_F(SimulatedWorldTest, WallClockStepAffectsOneHost) {
  host.StepWallClock(-1h);
  EXPECT_EQ(world.AddHost().GetWallTime() - host.GetWallTime(), 1h);
}

TEST_F(SimulatedWorldTest, WorkCompletesAfterItsCpuBurn) {
  host.GetCpuBurner().SubmitWork(
      {.work = [&] { markers.push_back(1); }, .on_complete = [&] { markers.push_back(2); }}, 9ms);
  world.RunFor(8ms);
  EXPECT_TRUE(markers.empty());
  world.RunFor(1ms);
  EXPECT_THAT(markers, ElementsAre(1, 2));
  EXPECT_EQ(host.GetCpuBurner().GetBurnedCpuTime(), 9ms);
}

}  // namespace
}  // namespace ronde::simulation
