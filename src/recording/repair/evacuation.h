#pragma once

#include "recording/repair/local_recordings.h"

namespace ronde {

// Merges each recording on the local disk into the catalog and repairs it, archive pages included, until one
// whole pass finds three copies of each segment and of each record on other nodes. A repair copies a range
// before it moves it. The node must be marked as decommissioning. `remaining_count` is the number of
// recordings that are not yet known to be independent of this node.
//
// If the disk is unreadable, the catalog names its recordings. A restored catalog may lack some, so the
// result is then an error, and the disk must be kept.
Task<Status> EvacuateSegments(RepairContext& repair_context, LocalRecordings& recordings,
                              size_t& remaining_count);

}  // namespace ronde
