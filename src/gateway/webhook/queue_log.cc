#include "gateway/webhook/queue_log.h"

#include "base/serialization.h"

namespace ronde {
namespace {

// A queue whose events are delivered sooner costs no write.
constexpr TimeDelta kMinQueueAge = 1s;
// Holds a node's own events and its copies when all are at their limit.
constexpr uint64_t kMaxLogSize = 128 << 20;
constexpr size_t kMaxEventsPerChange = 10;

}  // namespace

QueueLog::QueueLog(Scheduler& scheduler, Disk& disk)
    : scheduler_(scheduler),
      log_(scheduler, disk, ".events", kMaxLogSize, std::bind_front(&QueueLog::LoadChange, this)) {}

void QueueLog::LoadChange(ByteView record) {
  Result<Change> change = Deserialize<Change>(record);
  if (!change || !loaded_queues_) return;
  std::vector<WebhookEvent>& events = (*loaded_queues_)[change->call_id];
  if (!change->events.empty())
    events.erase(
        std::ranges::lower_bound(events, change->events.front().sequence, {}, &WebhookEvent::sequence),
        events.end());
  events.erase(events.begin(),
               std::ranges::lower_bound(events, change->first_sequence, {}, &WebhookEvent::sequence));
  std::ranges::move(change->events, std::back_inserter(events));
  if (events.empty()) loaded_queues_->erase(change->call_id);
}

std::optional<QueueLog::Queues> QueueLog::TakeLoadedQueues() {
  if (log_.IsLoading() || !loaded_queues_) return std::nullopt;
  for (auto& [call_id, events] : *loaded_queues_) {
    written_queues_[call_id] = {events.front().sequence, events.back()};
    // A damaged file can leave a hole.
    for (size_t index = 1; index < events.size(); ++index)
      events[index].sequence = events.front().sequence + index;
  }
  return std::exchange(loaded_queues_, std::nullopt);
}

void QueueLog::WriteQueues(const std::map<CallId, std::span<const WebhookEvent>>& queues) {
  if (loaded_queues_) return;
  std::erase_if(written_queues_, [&](const auto& entry) {
    if (queues.contains(entry.first)) return false;
    AppendChange({entry.first});
    return true;
  });
  for (const auto& [call_id, events] : queues) {
    if (written_queues_.contains(call_id) ||
        std::chrono::abs(scheduler_.GetWallTime() - events.front().time) >= kMinQueueAge)
      WriteQueue(call_id, events);
  }
}

void QueueLog::WriteQueue(const CallId& call_id, std::span<const WebhookEvent> events) {
  const uint64_t first_sequence = events.front().sequence;
  WrittenQueue& written = written_queues_[call_id];
  // A new owner can continue from an earlier state, or from none.
  const uint64_t last_index = written.last_event.sequence - first_sequence;
  const bool is_continued = written.first_sequence <= first_sequence && last_index < events.size() &&
                            events[last_index].text == written.last_event.text;
  std::span<const WebhookEvent> unwritten = is_continued ? events.subspan(last_index + 1) : events;
  if (unwritten.empty() && written.first_sequence == first_sequence) return;
  written = {first_sequence, events.back()};
  do {
    const std::span<const WebhookEvent> part =
        unwritten.first(std::min(unwritten.size(), kMaxEventsPerChange));
    AppendChange({call_id, first_sequence, {part.begin(), part.end()}});
    unwritten = unwritten.subspan(part.size());
  } while (!unwritten.empty());
}

void QueueLog::AppendChange(const Change& change) {
  log_.AppendRecord(Serialize(change), scheduler_.GetWallTime() + kMaxEventAge);
}

}  // namespace ronde
