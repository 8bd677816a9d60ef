#include "call/state/event_routing.h"

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/tenant.h"
#include "call/state/call_keys.h"

namespace ronde {
namespace {

// Per transaction.
constexpr size_t kMaxReleasedCount = 16;
constexpr size_t kMaxReleasedSize = 256 << 10;
constexpr size_t kMaxRemovedCount = 2;
// Of one call, while its receiver fails. It bounds the size of the two cells' etcd.
constexpr size_t kMaxRetainedCount = 64;
// Of one shard. With that many, any call may have entries in a further page.
constexpr int kMaxReadPageCount = 32;

void RemoveEntries(const CallRecord& record, CallChanges& changes, uint64_t delivered_end_sequence) {
  size_t removed_count = 0;
  for (const auto& [sequence, value] : record.event_entries) {
    const bool is_held =
        changes.head.first_held_sequence != 0 && sequence >= changes.head.first_held_sequence;
    const bool is_surplus = record.event_entries.size() - removed_count >= kMaxRetainedCount;
    if (is_held || (sequence >= delivered_end_sequence && !is_surplus) || removed_count++ == kMaxRemovedCount)
      return;
    changes.event_entries[sequence] = std::nullopt;
    if (sequence >= delivered_end_sequence) changes.head.unretained_sequence = sequence;
  }
}

}  // namespace

std::map<uint64_t, std::string> RouteEvents(const CallRecord& record, CallChanges& changes,
                                            const EventRouting& routing) {
  if (changes.head.unretained_sequence < routing.delivered_end_sequence)
    changes.head.unretained_sequence.reset();
  // A removal is copied too, so it waits for a commit that needs a copy anyway.
  if (!changes.events.empty()) RemoveEntries(record, changes, routing.delivered_end_sequence);

  std::map<uint64_t, std::string> released_entries;
  uint64_t& first_held_sequence = changes.head.first_held_sequence;
  auto entry = first_held_sequence != 0 ? record.event_entries.lower_bound(first_held_sequence)
                                        : record.event_entries.end();
  for (size_t size = 0; entry != record.event_entries.end() && routing.is_copied(entry->first) &&
                        released_entries.size() < kMaxReleasedCount && size < kMaxReleasedSize;
       ++entry) {
    size += entry->second.size();
    released_entries.insert(*entry);
  }
  first_held_sequence = entry != record.event_entries.end() ? entry->first : 0;
  if (changes.events.empty()) return released_entries;

  const uint64_t sequence = changes.head.sequence;
  std::string value = OutboxFormat::Encode({changes.events});
  if (first_held_sequence == 0 && !routing.is_copied(sequence)) first_held_sequence = sequence;
  if (first_held_sequence != 0 || routing.retains_events) changes.event_entries[sequence] = value;
  if (first_held_sequence == 0) released_entries[sequence] = std::move(value);
  return released_entries;
}

std::vector<MetadataRange> CreateOutboxReads(const CallId& call_id) {
  const std::string outbox_prefix = GetOutboxPrefix(call_id);
  const std::string page_prefix = outbox_prefix.substr(0, GetOutboxShardPrefix(0).size()) + "~";
  return {{outbox_prefix, true, "", 1}, {page_prefix, true, "", kMaxReadPageCount}};
}

std::optional<uint64_t> FindFirstUndeliveredSequence(const CallId& call_id,
                                                     std::span<const std::vector<MetadataEntry>> reads) {
  const auto has_tenant = [&](const MetadataEntry& page) {
    return std::ranges::count(ParsePageTenants(page.value), GetTenant(call_id)) > 0;
  };
  if (std::ssize(reads[1]) == kMaxReadPageCount || std::ranges::any_of(reads[1], has_tenant)) return 0;
  if (reads[0].empty()) return std::nullopt;
  const std::string_view text =
      std::string_view(reads[0].front().key).substr(GetOutboxPrefix(call_id).size());
  uint64_t sequence = 0;
  std::from_chars(text.data(), text.data() + text.size(), sequence, 16);
  return sequence;
}

std::vector<std::string> ParsePageTenants(std::string_view value) {
  const size_t offset = value.find(' ');
  const std::string names(offset != std::string_view::npos ? value.substr(offset + 1) : "");
  std::vector<std::string> tenants;
  boost::split(tenants, names, [](char character) { return character == ' '; });
  return tenants;
}

}  // namespace ronde
