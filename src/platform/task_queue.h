#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/io/scheduler.h"

namespace ronde {

// Tasks ordered by deadline, then by insertion. Cancellation is O(1), and no operation allocates in the
// steady state. Tasks of the next two seconds wait unsorted in a timing wheel, so that the heap of the next
// milliseconds stays in the cache.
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

  using Entries = std::vector<HeapEntry>;
  static constexpr int64_t kBucketCount = 512;

  bool IsPending(TaskId task_id) const;
  std::function<void()> ReleaseSlot(TaskId task_id);
  // Returns the heap that has the next task at its front, or an empty one.
  Entries& FindNextHeap();
  void LoadNextBucket();
  void RemoveCancelledEntries();

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  // All three also hold entries of cancelled tasks.
  Entries near_heap_;                          // Of the ticks before `next_tick_`.
  std::array<Entries, kBucketCount> buckets_;  // Of the ticks from `next_tick_` on, modulo their count.
  Entries far_heap_;                           // Those that were beyond the buckets when they were added.
  size_t bucket_entry_count_ = 0;
  int64_t next_tick_ = 0;
  uint64_t next_sequence_ = 0;
};

}  // namespace ronde
