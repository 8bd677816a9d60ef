#pragma once

#include <map>
#include <memory>

#include "base/io/metadata_store.h"
#include "call/state/call_event.h"
#include "gateway/webhook/page_summary.h"

namespace ronde {

// Outbox entries that were moved from the metadata store to replicated storage.
struct OutboxPage {
  RecordingId id;
  uint64_t event_count = 0;
  // Of its calls. The empty name stands for calls without a tenant.
  std::vector<std::string> tenants;
  // See page_summary.h. It can lack the smallest calls.
  std::vector<PagedCall> calls;
  // Zero until the page is read.
  size_t entry_count = 0;
  // When it was first found to have an entry that no queue needs.
  std::optional<Timestamp> obsolescence_time;
  bool is_removed = false;
  Timestamp read_time;  // The earliest time of the next attempt to read it.
};

// One call's outbox entries that the receiver has not acknowledged, in the order of their keys. An entry
// never changes, and a later one has a greater key, so a copy of an entry may be added at any time.
class EventQueue {
 public:
  struct Entry {
    std::string value;
    // Counts an `events.lost` as one.
    uint64_t event_count = 0;
    WallTime time;
    // See `OutboxEntry`.
    uint64_t lost_count = 0;
    std::string first_lost_key;
    std::optional<uint16_t> awaited_cell_id;
    // Where it is stored. At least one is set.
    bool is_in_metadata_store = false;
    std::shared_ptr<OutboxPage> page;
  };
  struct Batch {
    std::vector<std::string> events;
    // Of the entries that it completes. Those in the metadata store can be deleted once it is acknowledged.
    std::string last_key;
    std::vector<std::string> stored_keys;
    // It ends with this many events of the next entry.
    std::pair<std::string, size_t> partial_entry;
  };
  // An `events.lost` that replaces entries.
  struct Loss {
    MetadataWrite write;
    // Without those of the losses that it replaces.
    uint64_t dropped_event_count = 0;
  };

  explicit EventQueue(CallId call_id) : call_id_(std::move(call_id)) {}

  // `page` is null for a key of the metadata store. The functions that return keys return those that the
  // metadata store no longer needs.
  std::vector<std::string> AddEntry(const std::string& key, const std::string& value,
                                    const std::shared_ptr<OutboxPage>& page, WallTime now);
  void RemoveStoredKey(const std::string& key);
  void RemoveEntriesOfRemovedPages();

  // Returns the first `max_event_count` events. It ends before an entry that this release cannot decode, and
  // fails if that is the first. Only its first entry can have an `awaited_cell_id`.
  Result<Batch> CreateBatch(size_t max_event_count) const;
  void AcknowledgeBatch(const Batch& batch);
  std::vector<std::string> DiscardEntries();
  // Replaces the entries that follow at least `max_event_count` events, unless they are in a page.
  std::optional<Loss> CreateOverflowLoss(uint64_t max_event_count, WallTime now) const;
  // Replaces all entries. There must be one.
  Loss CreateTotalLoss(WallTime now) const { return CreateLoss(entries_.begin(), now); }

  const std::map<std::string, Entry>& GetEntries() const { return entries_; }
  uint64_t GetEventCount() const { return event_count_; }
  // Of the keys and values that are in no page.
  size_t GetUnpagedSize() const { return unpaged_size_; }

 private:
  using Iterator = std::map<std::string, Entry>::const_iterator;

  std::vector<std::string> EraseEntries(Iterator first, Iterator end);
  Loss CreateLoss(Iterator first, WallTime now) const;

  const CallId call_id_;
  std::map<std::string, Entry> entries_;
  std::string acknowledged_key_;
  std::pair<std::string, size_t> partial_entry_;
  uint64_t event_count_ = 0;
  size_t unpaged_size_ = 0;
};

}  // namespace ronde
