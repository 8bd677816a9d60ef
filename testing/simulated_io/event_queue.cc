#include "testing/simulated_io/event_queue.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/work_estimate.h"

namespace ronde::simulation {
namespace {

// Matches no slot, since versions start at 1.
constexpr TaskId kDroppedTaskId{1};

}  // namespace

TaskId EventQueue::ScheduleTask(Timestamp deadline, std::function<void()> task, TaskGroup* group) {
  RONDE_CHECK(task != nullptr);
  if (group != nullptr && group->is_closed_) return kDroppedTaskId;
  if (free_slot_indices_.empty()) {
    free_slot_indices_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indices_.back();
  free_slot_indices_.pop_back();
  Slot& slot = slots_[slot_index];
  slot.task = std::move(task);
  slot.group = group;
  const TaskId task_id{uint64_t{slot.version} << 32 | slot_index};
  PushEntry({std::max(deadline, now_), next_sequence_++, task_id});
  return task_id;
}

void EventQueue::CancelTask(TaskId task_id) {
  if (Slot* slot = FindSlot(task_id)) ReleaseSlot(*slot);
}

bool EventQueue::RunNextTask(Timestamp limit) {
  while (!heap_.empty() && std::max(heap_.front().deadline, busy_end_time_) <= limit) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
    const ScheduledTask entry = heap_.back();
    heap_.pop_back();
    Slot* slot = FindSlot(entry.task_id);
    if (slot == nullptr) continue;
    if (slot->group != nullptr && slot->group->is_paused_) {
      slot->group->deferred_entries_.push_back(entry);
      continue;
    }
    now_ = std::max({now_, entry.deadline, busy_end_time_});
    const std::function<void()> task = ReleaseSlot(*slot);
    TakeEstimatedWork();
    task();
    if (const auto work = TakeEstimatedWork(); on_work_ && work.count() > 0) on_work_(work);
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

void EventQueue::SetGroupPaused(TaskGroup& group, bool is_paused) {
  group.is_paused_ = is_paused;
  if (is_paused) return;
  for (const ScheduledTask& entry : std::exchange(group.deferred_entries_, {})) PushEntry(entry);
}

void EventQueue::CancelGroup(const TaskGroup& group) {
  CancelMatchingTasks([&](const Slot& slot) { return slot.group == &group; });
}

bool EventQueue::CancelAllTasks() {
  const bool has_tasks = free_slot_indices_.size() < slots_.size();
  while (free_slot_indices_.size() < slots_.size()) CancelMatchingTasks([](const Slot&) { return true; });
  return has_tasks;
}

EventQueue::Slot* EventQueue::FindSlot(TaskId task_id) {
  const auto value = static_cast<uint64_t>(task_id);
  const auto slot_index = static_cast<uint32_t>(value);
  if (slot_index >= slots_.size() || slots_[slot_index].version != value >> 32) return nullptr;
  return &slots_[slot_index];
}

// The caller destroys the task, whose destructor may use this queue.
std::function<void()> EventQueue::ReleaseSlot(Slot& slot) {
  ++slot.version;
  free_slot_indices_.push_back(&slot - slots_.data());
  return std::exchange(slot.task, nullptr);
}

void EventQueue::PushEntry(const ScheduledTask& entry) {
  constexpr size_t kMinCompactionSize = 1024;
  if (heap_.size() > 2 * slots_.size() + kMinCompactionSize) {
    std::erase_if(heap_, [this](const ScheduledTask& other) { return FindSlot(other.task_id) == nullptr; });
    std::make_heap(heap_.begin(), heap_.end(), std::greater<>());
  }
  heap_.push_back(entry);
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

void EventQueue::CancelMatchingTasks(const std::function<bool(const Slot&)>& predicate) {
  std::vector<std::function<void()>> cancelled_tasks;
  for (Slot& slot : slots_) {
    if (slot.task != nullptr && predicate(slot)) cancelled_tasks.push_back(ReleaseSlot(slot));
  }
}

}  // namespace ronde::simulation
