#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Fences a ledger, finds its end, copies its last segment to three nodes and closes it. Any number of nodes
// may do this at once. Returns false if the ledger remains in kRecovering, with the segments that are known
// to be saved sealed, so that readers see them. An error means that the record may not show the outcome.
//
// If a replica that could know the end stays away, the ledger is closed at the end that the others know, but
// is not final: a later call extends it with that replica's segments.
Task<Result<bool>> RecoverLedger(RecordingContext& context, LedgerId ledger_id);

// For a reader that cannot write the record. Fences `ledger`, whose writer is gone, and returns it with the
// segments that are known to be saved sealed.
Task<Ledger> InspectLedger(RecordingContext& context, LedgerId ledger_id, Ledger ledger);

// Returns true if `RecoverLedger` could make progress with `ledger`, given that its writer is gone.
bool NeedsRecovery(const RecordingContext& context, const Ledger& ledger);

}  // namespace ronde
