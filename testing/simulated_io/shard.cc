#include "testing/simulated_io/shard.h"

#include <algorithm>

namespace ronde::simulation {

void Shard::PostTask(uint64_t window_index, const Shard& source, Timestamp deadline,
                     std::function<void()> task, TaskGroup* group) {
  Inbox& inbox = inboxes_[window_index % 2];
  const std::scoped_lock lock(inbox.mutex);
  inbox.tasks.push_back(
      {source.index_, static_cast<uint32_t>(inbox.tasks.size()), deadline, group, std::move(task)});
}

void Shard::DrainInbox(uint64_t window_index) {
  std::vector<PostedTask>& tasks = inboxes_[window_index % 2].tasks;
  if (tasks.empty()) return;
  std::ranges::sort(tasks, {},
                    [](const PostedTask& task) { return std::pair(task.source_index, task.arrival_index); });
  for (PostedTask& posted : tasks)
    event_queue_.ScheduleTask(posted.deadline, std::move(posted.task), posted.group);
  tasks.clear();
}

}  // namespace ronde::simulation
