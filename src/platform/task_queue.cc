#include "platform/task_queue.h"

#include <algorithm>

#include "base/identifiers.h"
#include "base/prefetch.h"

namespace ronde {
namespace {

constexpr uint64_t kUseCountIncrement = uint64_t{1} << 32;
// Keeps a small queue from being rebuilt after every few cancellations.
constexpr size_t kMinRebuildSize = 1024;
// Otherwise each bucket would keep the capacity of the largest burst.
constexpr size_t kMaxRetainedBucketSize = 64;

uint32_t GetSlotIndex(TaskId task_id) { return static_cast<uint32_t>(task_id); }

// A tick lasts 4,096 us.
int64_t GetTick(Timestamp time) { return time.time_since_epoch().count() >> 12; }

template <typename Entry>
void PushHeapEntry(std::vector<Entry>& heap, const Entry& entry) {
  heap.push_back(entry);
  std::push_heap(heap.begin(), heap.end(), std::greater());
}

template <typename Entry>
void PopHeapEntry(std::vector<Entry>& heap) {
  std::pop_heap(heap.begin(), heap.end(), std::greater());
  heap.pop_back();
}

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
  const HeapEntry entry{deadline, next_sequence_++, TaskId{slot.task_id}};
  const int64_t tick = GetTick(deadline);
  if (tick >= next_tick_ && tick < next_tick_ + kBucketCount) {
    buckets_[tick % kBucketCount].push_back(entry);
    ++bucket_entry_count_;
  } else {
    PushHeapEntry(tick < next_tick_ ? near_heap_ : far_heap_, entry);
  }
  return TaskId{slot.task_id};
}

void TaskQueue::CancelTask(TaskId task_id) {
  if (!IsPending(task_id)) return;
  const std::function<void()> task = ReleaseSlot(task_id);
  const size_t pending_count = slots_.size() - free_slot_indices_.size();
  if (near_heap_.size() + bucket_entry_count_ + far_heap_.size() > 2 * pending_count + kMinRebuildSize)
    RemoveCancelledEntries();
}

Timestamp TaskQueue::GetNextDeadline() {
  const Entries& heap = FindNextHeap();
  return heap.empty() ? Timestamp::max() : heap.front().deadline;
}

std::function<void()> TaskQueue::PopDueTask(Timestamp time) {
  if (bucket_entry_count_ == 0) next_tick_ = std::max(next_tick_, GetTick(time) + 1);
  Entries& heap = FindNextHeap();
  if (heap.empty() || heap.front().deadline > time) return nullptr;
  const TaskId task_id = heap.front().task_id;
  PopHeapEntry(heap);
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

TaskQueue::Entries& TaskQueue::FindNextHeap() {
  while (true) {
    while (near_heap_.empty() && bucket_entry_count_ > 0) LoadNextBucket();
    const bool is_far = near_heap_.empty() || (!far_heap_.empty() && far_heap_.front() < near_heap_.front());
    Entries& heap = is_far ? far_heap_ : near_heap_;
    if (heap.empty() || IsPending(heap.front().task_id)) return heap;
    PopHeapEntry(heap);
  }
}

void TaskQueue::LoadNextBucket() {
  Entries& bucket = buckets_[next_tick_++ % kBucketCount];
  bucket_entry_count_ -= bucket.size();
  for (const HeapEntry& entry : bucket) PrefetchObject(slots_[GetSlotIndex(entry.task_id)]);
  for (const HeapEntry& entry : bucket) {
    if (IsPending(entry.task_id)) PushHeapEntry(near_heap_, entry);
  }
  bucket.clear();
  if (bucket.capacity() > kMaxRetainedBucketSize) bucket.shrink_to_fit();
}

void TaskQueue::RemoveCancelledEntries() {
  const auto is_cancelled = [this](const HeapEntry& entry) { return !IsPending(entry.task_id); };
  for (Entries& bucket : buckets_) bucket_entry_count_ -= std::erase_if(bucket, is_cancelled);
  for (Entries* heap : {&near_heap_, &far_heap_}) {
    std::erase_if(*heap, is_cancelled);
    std::make_heap(heap->begin(), heap->end(), std::greater());
  }
}

}  // namespace ronde
