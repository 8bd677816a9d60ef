#pragma once

#include "recording/repair/fragment_repair.h"
#include "recording/store/ledger_files.h"

namespace ronde {

// Repairs each recording on the local disk, archive pages included, until one whole pass finds three copies
// of each segment on other nodes. A repair copies a range before it moves it. The node must be marked as
// draining. `remaining_count` is the number of recordings that are not yet known to be independent of this
// node.
Task<Status> EvacuateSegments(RepairContext& repair_context, LedgerFiles& files, size_t& remaining_count);

}  // namespace ronde
