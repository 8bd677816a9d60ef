#pragma once

#include "recording/store/segment_store.h"

namespace ronde {

// Precedes each removal of segments from the disk.
void LogRemoval(const LedgerId& ledger_id, std::string_view segments, std::string_view reason);

// Returns true if `record` assigns every saved segment of the ledger to `node_id`, and still may assign some.
bool IsFullReplica(const RecordingRecord& record, const LedgerId& ledger_id, NodeId node_id);

// Removes the local copies in `ledger_ids` that the record assigns to other nodes. Call it only after a check
// has found `recording` healthy. Returns the ledgers whose files are gone. It removes nothing of a recording
// with a lost segment, of which a local copy may be unreadable only for now. It also keeps the copies that
// a `ZoneRebalancer` may be moving here.
//
// A repair may have listed these copies, and be about to assign them to this node. So the node first hides
// them, then raises `trim_count` by compare-and-swap, which fails that repair's own, and only then removes
// them.
Task<Result<std::vector<LedgerId>>> RemoveSurplusCopies(RecordingContext& context, LedgerFiles& files,
                                                        SegmentStore& store, StoredRecording recording,
                                                        std::set<LedgerId> ledger_ids);

}  // namespace ronde
