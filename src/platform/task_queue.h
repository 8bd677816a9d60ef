#pragma once

#include <functional>
#include <vector>

#include "io/scheduler.h"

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
  struct Slot {
    std::function<void()> task;
    TaskId task_id{};  // Zero while the slot is free.
  };
  // A task ID is a sequence number above a slot index, so IDs increase and are never reused.
  struct HeapEntry {
    Timestamp deadline;
    TaskId task_id;
    auto operator<=>(const HeapEntry&) const = default;
  };

  bool IsPending(TaskId task_id) const;
  std::function<void()> ReleaseSlot(TaskId task_id);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  std::vector<HeapEntry> heap_;  // Also holds entries of cancelled tasks.
  uint64_t next_sequence_ = 1;
};

}  // namespace ronde
