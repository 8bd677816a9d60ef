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

TaskId TaskQueue::AddTask(Timestamp deadline, std::function<void()> task) {
  if (free_slot_indices_.empty()) {
    free_slot_indices_.push_back(slots_.size());
    slots_.push_back({.task_id = slots_.size()});
  }
  Slot& slot = slots_[free_slot_indices_.back()];
  free_slot_indices_.pop_back();
  slot.task = std::move(task);
  slot.task_id += kUseCountIncrement;
  if (slot.task_id == 0) slot.task_id = kUseCountIncrement;
  heap_.push_back({deadline, next_sequence_++, TaskId{slot.task_id}});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
  return TaskId{slot.task_id};
}

void TaskQueue::CancelTask(TaskId task_id) {
  if (!IsPending(task_id)) return;
  const std::function<void()> task = ReleaseSlot(task_id);
  const size_t pending_count = slots_.size() - free_slot_indices_.size();
  if (heap_.size() > 2 * pending_count + kMinRebuildSize) {
    std::erase_if(heap_, [this](const HeapEntry& entry) { return !IsPending(entry.task_id); });
    std::make_heap(heap_.begin(), heap_.end(), std::greater());
  }
}

Timestamp TaskQueue::GetNextDeadline() {
  while (!heap_.empty() && !IsPending(heap_.front().task_id)) PopHeapEntry();
  return heap_.empty() ? Timestamp::max() : heap_.front().deadline;
}

std::function<void()> TaskQueue::PopDueTask(Timestamp time) {
  if (GetNextDeadline() > time || heap_.empty()) return nullptr;
  const TaskId task_id = heap_.front().task_id;
  PopHeapEntry();
  return ReleaseSlot(task_id);
}

bool TaskQueue::IsPending(TaskId task_id) const {
  const uint32_t index = GetSlotIndex(task_id);
  return index < slots_.size() && slots_[index].task_id == ToInteger(task_id) && slots_[index].task;
}

std::function<void()> TaskQueue::ReleaseSlot(TaskId task_id) {
  free_slot_indices_.push_back(GetSlotIndex(task_id));
  return std::exchange(slots_[GetSlotIndex(task_id)].task, nullptr);
}

void TaskQueue::PopHeapEntry() {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  heap_.pop_back();
}

}  // namespace ronde
