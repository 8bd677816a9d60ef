#include "platform/task_queue.h"

#include <algorithm>

#include "base/identifiers.h"

namespace ronde {
namespace {

constexpr uint64_t kUseCountIncrement = uint64_t{1} << 32;
// Keeps a small queue from being rebuilt after every few cancellations.
constexpr size_t kMinRebuildSize = 1024;

uint32_t GetSlotIndex(TaskId task_id) { return static_cast<uint32_t>(task_id); }

}  // namespace

TaskId TaskQueue::AddTask(Timestamp deadline, std::function<void()> task, bool is_imminent) {
  if (free_slot_indices_.empty()) {
    free_slot_indices_.push_back(slots_.size());
    slots_.push_back({.task_id = slots_.size()});
  }
  Slot& slot = slots_[free_slot_indices_.back()];
  free_slot_indices_.pop_back();
  slot.task = std::move(task);
  slot.task_id += kUseCountIncrement;
  if (slot.task_id == 0) slot.task_id = kUseCountIncrement;
  Heap& heap = is_imminent ? imminent_heap_ : later_heap_;
  heap.push_back({deadline, next_sequence_++, TaskId{slot.task_id}});
  std::push_heap(heap.begin(), heap.end(), std::greater());
  return TaskId{slot.task_id};
}

void TaskQueue::CancelTask(TaskId task_id) {
  if (!IsPending(task_id)) return;
  const std::function<void()> task = ReleaseSlot(task_id);
  const size_t pending_count = slots_.size() - free_slot_indices_.size();
  for (Heap* heap : {&imminent_heap_, &later_heap_}) {
    if (heap->size() <= 2 * pending_count + kMinRebuildSize) continue;
    std::erase_if(*heap, [this](const HeapEntry& entry) { return !IsPending(entry.task_id); });
    std::make_heap(heap->begin(), heap->end(), std::greater());
  }
}

Timestamp TaskQueue::GetNextDeadline() {
  const Heap& heap = FindNextHeap();
  return heap.empty() ? Timestamp::max() : heap.front().deadline;
}

std::function<void()> TaskQueue::PopDueTask(Timestamp time) {
  Heap& heap = FindNextHeap();
  if (heap.empty() || heap.front().deadline > time) return nullptr;
  const TaskId task_id = heap.front().task_id;
  PopHeapEntry(heap);
  return ReleaseSlot(task_id);
}

TaskQueue::Heap& TaskQueue::FindNextHeap() {
  while (true) {
    const bool is_imminent_next =
        later_heap_.empty() || (!imminent_heap_.empty() && imminent_heap_.front() < later_heap_.front());
    Heap& heap = is_imminent_next ? imminent_heap_ : later_heap_;
    if (heap.empty() || IsPending(heap.front().task_id)) return heap;
    PopHeapEntry(heap);
  }
}

bool TaskQueue::IsPending(TaskId task_id) const {
  const uint32_t index = GetSlotIndex(task_id);
  return index < slots_.size() && slots_[index].task_id == ToInteger(task_id) && slots_[index].task;
}

std::function<void()> TaskQueue::ReleaseSlot(TaskId task_id) {
  free_slot_indices_.push_back(GetSlotIndex(task_id));
  return std::exchange(slots_[GetSlotIndex(task_id)].task, nullptr);
}

void TaskQueue::PopHeapEntry(Heap& heap) {
  std::pop_heap(heap.begin(), heap.end(), std::greater());
  heap.pop_back();
}

}  // namespace ronde
