#pragma once

// In a protected cell, a commit's webhook events enter the outbox only once the partner has that commit. The
// receiver therefore sees no change that a takeover undoes. Until they are delivered, the events also stay in
// the call's record, so the partner delivers them before its own. Of a long backlog, the record keeps
// only the end, and the partner then waits for the lost cell. See docs/develop/cell-takeover.md.

#include <functional>

#include "base/io/metadata_store.h"
#include "call/state/call_changes.h"

namespace ronde {

struct EventRouting {
  // Whether a takeover can no longer lose the commit with `sequence`.
  std::function<bool(uint64_t sequence)> is_copied;
  // False if no other cell can become the call's home.
  bool retains_events = false;
  // The entries below this sequence have left the outbox.
  uint64_t delivered_end_sequence = 0;
};

// Adds the entry of `changes.events` to `changes`, and the removal of entries that are no longer needed.
// Returns the encoded entries that the same transaction must write to the outbox, by sequence.
std::map<uint64_t, std::string> RouteEvents(const CallRecord& record, CallChanges& changes,
                                            const EventRouting& routing);

// Reads the first key of the call's outbox, and the first archive pages of its shard.
std::vector<MetadataRange> CreateOutboxReads(const CallId& call_id);
// `reads` is the result of `CreateOutboxReads`. Returns the sequence of the call's first undelivered entry,
// zero if that is unknown, and no value if it has none.
std::optional<uint64_t> FindFirstUndeliveredSequence(const CallId& call_id,
                                                     std::span<const std::vector<MetadataEntry>> reads);
// Returns the tenants of the calls in an archive page, from the value of its key. See `OutboxShard`.
std::vector<std::string> ParsePageTenants(std::string_view value);

}  // namespace ronde
