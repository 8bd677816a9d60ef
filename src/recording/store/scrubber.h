#pragma once

#include "recording/store/segment_store.h"

namespace ronde {

// Reads every local segment, forever and at least twice as fast as segments arrive, so that `store` finds
// corrupt copies that nobody reads. It calls `on_ledger_scrubbed` after each ledger, at most once a minute,
// since only the other replicas know which copies are missing.
Task<Status> ScrubSegments(RecordingContext& context, LedgerFiles& files, SegmentStore& store,
                           std::function<void(const RecordingId&)> on_ledger_scrubbed);

}  // namespace ronde
