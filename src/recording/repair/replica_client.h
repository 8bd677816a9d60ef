#pragma once

#include "recording/catalog/recording_context.h"
#include "recording/model/messages.h"
#include "recording/model/timeline.h"

namespace ronde {

// Of a request that reads or writes a store's disk. A store that misses it is replaced, so a lower value
// moves data away from busy disks; calls to a failed node end sooner, when it is revoked.
inline constexpr TimeDelta kStoreTimeout = 2s;
// Of a background request that waits for syncs. A copy into new files takes four, and can wait for as many
// earlier ones. They take under 1 s each on a disk that keeps up with a recording.
inline constexpr TimeDelta kSlowStoreTimeout = 8s;

// Tries `nodes` in order, the live ones first, and does not wait for a slow one. kDataCorrupted means that
// every node answered and none has an intact copy; kUnavailable means that a node which did not answer may
// have one.
Task<Result<Segment>> FetchSegment(RecordingContext& context, ReadSegmentRequest request,
                                   std::vector<NodeId> nodes);

// Stores `segment` on all `targets` concurrently, and returns those that did not acknowledge it.
Task<std::vector<NodeIdentity>> CopySegment(RecordingContext& context, LedgerId ledger_id, Segment segment,
                                            std::vector<NodeIdentity> targets, TimeDelta timeout);

// Adds the segments of `fragment` that any of its nodes lists to `listing`.
Task<bool> ListFragment(RecordingContext& context, LedgerId ledger_id, Fragment fragment,
                        LedgerListing& listing);

// Returns the segments from `begin_index` to `end_index` that one node holds durably.
Task<Result<SegmentListing>> ListDurableSegments(RecordingContext& context, LedgerId ledger_id,
                                                 uint32_t begin_index, uint32_t end_index, NodeId node_id);

}  // namespace ronde
