#include "gateway/webhook/event_queue.h"

#include "call/state/call_keys.h"
#include "gateway/webhook/event_format.h"

namespace ronde {
namespace {

EventQueue::Entry DescribeEntry(const std::string& key, const std::string& value, WallTime now) {
  const Result<OutboxEntry> entry = OutboxFormat::Decode(value, key);
  if (!entry) return {value, 1, now};
  return {value,
          entry->events.size() + entry->formatted_events.size() + (entry->lost_count > 0 ? 1 : 0),
          entry->events.empty() ? entry->time : entry->events.back().time,
          entry->lost_count,
          entry->first_lost_key,
          entry->awaited_cell_id};
}

}  // namespace

std::vector<std::string> EventQueue::AddEntry(const std::string& key, const std::string& value,
                                              const std::shared_ptr<OutboxPage>& page, WallTime now) {
  const auto next = entries_.upper_bound(key);
  const bool is_replaced =
      next != entries_.end() && !next->second.first_lost_key.empty() && next->second.first_lost_key <= key;
  if (is_replaced || key <= acknowledged_key_) return page ? std::vector<std::string>() : std::vector{key};
  const auto [position, is_new] = entries_.try_emplace(key);
  Entry& entry = position->second;
  std::vector<std::string> obsolete_keys;
  if (is_new) {
    entry = DescribeEntry(key, value, now);
    event_count_ += entry.event_count;
    unpaged_size_ += key.size() + value.size();
    if (!entry.first_lost_key.empty() && entry.first_lost_key < key)
      obsolete_keys = EraseEntries(entries_.lower_bound(entry.first_lost_key), position);
  }
  if (page && !entry.page) unpaged_size_ -= key.size() + entry.value.size();
  // Two nodes that both serve the shard must keep the same of two pages.
  if (page && (!entry.page || entry.page->is_removed || entry.page->id < page->id)) entry.page = page;
  entry.is_in_metadata_store |= !page;
  if (entry.is_in_metadata_store && entry.page) obsolete_keys.push_back(key);
  return obsolete_keys;
}

void EventQueue::RemoveStoredKey(const std::string& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  entry->second.is_in_metadata_store = false;
  if (!entry->second.page) EraseEntries(entry, std::next(entry));
}

void EventQueue::RemoveEntriesOfRemovedPages() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->second.page && entry->second.page->is_removed) EraseEntries(entry, next);
  }
}

std::vector<std::string> EventQueue::EraseEntries(Iterator first, Iterator end) {
  std::vector<std::string> stored_keys;
  for (; first != end; first = entries_.erase(first)) {
    const auto& [key, entry] = *first;
    event_count_ -= entry.event_count;
    if (!entry.page) unpaged_size_ -= key.size() + entry.value.size();
    if (entry.is_in_metadata_store) stored_keys.push_back(key);
  }
  return stored_keys;
}

Result<EventQueue::Batch> EventQueue::CreateBatch(size_t max_event_count) const {
  Batch batch;
  for (const auto& [key, entry] : entries_) {
    if (batch.events.size() == max_event_count) break;
    // A later loss can still replace this one, and the receiver must not count both.
    if (entry.lost_count > 0 && !batch.events.empty()) break;
    if (entry.awaited_cell_id && !batch.events.empty()) break;
    const Result<OutboxEntry> decoded = OutboxFormat::Decode(entry.value, key);
    if (!decoded && batch.events.empty()) return decoded.GetError();
    if (!decoded) break;
    std::vector<std::string> events = FormatOutboxEntry(call_id_, key, *decoded);
    size_t index = key == partial_entry_.first ? partial_entry_.second : 0;
    for (; index < events.size() && batch.events.size() < max_event_count; ++index)
      batch.events.push_back(std::move(events[index]));
    if (index < events.size()) {
      batch.partial_entry = {key, index};
    } else {
      batch.last_key = key;
      if (entry.is_in_metadata_store) batch.stored_keys.push_back(key);
    }
  }
  return batch;
}

void EventQueue::AcknowledgeBatch(const Batch& batch) {
  acknowledged_key_ = std::max(acknowledged_key_, batch.last_key);
  partial_entry_ = batch.partial_entry;
  EraseEntries(entries_.begin(), entries_.upper_bound(acknowledged_key_));
}

std::vector<std::string> EventQueue::DiscardEntries() {
  if (!entries_.empty()) acknowledged_key_ = entries_.rbegin()->first;
  return EraseEntries(entries_.begin(), entries_.end());
}

std::optional<EventQueue::Loss> EventQueue::CreateOverflowLoss(uint64_t max_event_count, WallTime now) const {
  auto first = entries_.end();
  bool drops_events = false;
  for (uint64_t preceding_count = event_count_; first != entries_.begin(); --first) {
    const Entry& entry = std::prev(first)->second;
    preceding_count -= entry.event_count;
    if (preceding_count < max_event_count || (entry.page && entry.lost_count == 0)) break;
    drops_events |= entry.lost_count == 0;
  }
  return drops_events ? std::optional(CreateLoss(first, now)) : std::nullopt;
}

EventQueue::Loss EventQueue::CreateLoss(Iterator first, WallTime now) const {
  Loss loss;
  OutboxEntry marker{
      .time = now,
      .first_lost_key = first->second.first_lost_key.empty() ? first->first : first->second.first_lost_key};
  for (; first != entries_.end(); ++first) {
    const auto& [key, entry] = *first;
    const uint64_t event_count = entry.event_count - (entry.lost_count > 0 ? 1 : 0) -
                                 (key == partial_entry_.first ? partial_entry_.second : 0);
    loss.dropped_event_count += event_count;
    marker.lost_count += event_count + entry.lost_count;
  }
  // The key follows the last entry's, and precedes that of the next sequence number.
  loss.write = {entries_.rbegin()->first + '+', OutboxFormat::Encode(marker)};
  return loss;
}

}  // namespace ronde
