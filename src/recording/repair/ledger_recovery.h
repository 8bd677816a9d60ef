#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Fences a ledger, finds its end, copies its last segment to three nodes and closes it. Any number of nodes
// may do this at once. After an error the ledger can remain in kRecovering, with the segments that are known
// to be saved sealed, so that readers see them.
Task<Status> RecoverLedger(RecordingContext& context, LedgerId ledger_id);

}  // namespace ronde
