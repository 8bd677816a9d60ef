#pragma once

#include <functional>
#include <vector>

#include "io/scheduler.h"

namespace ronde {

// Tasks ordered by deadline, then by insertion. Cancellation is O(1), and no operation allocates in the
// steady state.
class TaskQueue {
 public:
  // `is_imminent` does not affect the order. It selects a second, small heap, so that the many tasks that run
  // within an iteration or two do not pass through every level of the large one.
  TaskId AddTask(Timestamp deadline, std::function<void()> task, bool is_imminent = false);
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

  using Heap = std::vector<HeapEntry>;  // Also holds entries of cancelled tasks.

  bool IsPending(TaskId task_id) const;
  std::function<void()> ReleaseSlot(TaskId task_id);
  // Returns the heap whose top is the next task, or an empty one.
  Heap& FindNextHeap();
  static void PopHeapEntry(Heap& heap);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  Heap imminent_heap_;
  Heap later_heap_;
  uint64_t next_sequence_ = 0;
};

}  // namespace ronde
