#include "platform/task_queue.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace ronde {
namespace {

RC_GTEST_PROP(TaskQueueTest, AgreesWithSortedMap, ()) {
  TaskQueue queue;
  std::map<std::pair<Timestamp, int>, TaskId> expected_tasks;
  std::vector<TaskId> all_task_ids;
  int last_run_index = -1;
  // Within one bucket of the timing wheel, across buckets, and beyond the wheel.
  const TimeDelta unit = *rc::gen::element<TimeDelta>(1us, 2048us, 110ms, 1s);
  for (int index = 0; index < 300; ++index) {
    const Timestamp time(unit * (index / 10 + *rc::gen::inRange(-2, 20)));
    const int operation = *rc::gen::element(0, 0, 1, 2);
    if (operation == 0) {
      all_task_ids.push_back(queue.AddTask(time, [&, index] { last_run_index = index; }));
      expected_tasks[{time, index}] = all_task_ids.back();
    } else if (operation == 1 && !all_task_ids.empty()) {
      const TaskId task_id = *rc::gen::elementOf(all_task_ids);
      queue.CancelTask(task_id);
      std::erase_if(expected_tasks, [&](const auto& entry) { return entry.second == task_id; });
    } else {
      RC_ASSERT(queue.GetNextDeadline() ==
                (expected_tasks.empty() ? Timestamp::max() : expected_tasks.begin()->first.first));
      const bool is_due = !expected_tasks.empty() && expected_tasks.begin()->first.first <= time;
      const std::function<void()> task = queue.PopDueTask(time);
      RC_ASSERT(static_cast<bool>(task) == is_due);
      if (!is_due) continue;
      task();
      RC_ASSERT(last_run_index == expected_tasks.extract(expected_tasks.begin()).key().second);
    }
  }
}

TEST(TaskQueueTest, KeepsOrderWhenCancelledEntriesAreRemoved) {
  constexpr int kTaskCount = 5000;
  TaskQueue queue;
  std::vector<int> indexes;
  std::vector<int> expected_indexes;
  for (int index = kTaskCount; index > 0; --index) {
    const TaskId task_id = queue.AddTask(Timestamp(index * 1ms), [&, index] { indexes.push_back(index); });
    if (index % 10 != 0) queue.CancelTask(task_id);
  }
  for (int index = 10; index <= kTaskCount; index += 10) expected_indexes.push_back(index);
  while (const std::function<void()> task = queue.PopDueTask(Timestamp::max())) task();
  EXPECT_EQ(indexes, expected_indexes);
}

}  // namespace
}  // namespace ronde
