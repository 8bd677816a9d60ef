#pragma once

#include <functional>
#include <vector>

#include "base/io/scheduler.h"

namespace ronde {

// Tasks ordered by deadline, then by insertion. Cancellation is O(1), and no operation allocates in the
// steady state.
class TaskQueue {
 public:
  TaskId AddTask(Timestamp deadline, std::function<void()> task);
  void CancelTask(TaskId task_id);
  // Returns Timestamp::max() if the queue is empty.
  Timestamp GetNextDeadline();
  // Returns null if no task has a deadline of at most `time`.
  std::function<void()> PopDueTask(Timestamp time);

 private:
  // A task ID holds the slot's use count in its upper half and the slot's index in its lower half.
  struct Slot {
    std::function<void()> task;  // Null while the slot is free.
    uint64_t task_id = 0;
  };
  struct HeapEntry {
    Timestamp deadline;
    uint64_t sequence = 0;
    TaskId task_id{};
    auto operator<=>(const HeapEntry&) const = default;
  };

  bool IsPending(TaskId task_id) const;
  std::function<void()> ReleaseSlot(TaskId task_id);
  void PopHeapEntry();

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  std::vector<HeapEntry> heap_;  // Also holds entries of cancelled tasks.
  uint64_t next_sequence_ = 0;
};

}  // namespace ronde
