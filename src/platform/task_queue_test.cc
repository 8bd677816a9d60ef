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
  for (int index = 0; index < 300; ++index) {
    const Timestamp time(TimeDelta(*rc::gen::inRange(0, 20)));
    const int operation = *rc::gen::element(0, 0, 1, 2);
    if (operation == 0) {
      all_task_ids.push_back(queue.AddTask(time, [&, index] { last_run_index = index; }));
      expected_tasks[{time, index}] = all_task_ids.back();
    } else if (operation == 1 && !all_task_ids.empty()) {
      const TaskId task_id = *rc::gen::elementOf(all_task_ids);
      queue.CancelTask(task_id);
      std::erase_if(expected_tasks, [&](const auto& entry) { return entry.second == task_id; });
    } else {
      const bool is_due = !expected_tasks.empty() && expected_tasks.begin()->first.first <= time;
      const std::function<void()> task = queue.PopDueTask(time);
      RC_ASSERT(static_cast<bool>(task) == is_due);
      if (!is_due) continue;
      task();
      RC_ASSERT(last_run_index == expected_tasks.extract(expected_tasks.begin()).key().second);
    }
  }
}

}  // namespace
}  // namespace ronde
