#pragma once

// The purge time bounds the deletion times of the tombstones that were removed from the catalog. A restored
// or empty metadata store has an earlier one, or none. It proves no deletion: a node that is late after a
// restore can hold the only copy of an older recording.

#include "recording/catalog/recording_catalog.h"

namespace ronde {

// Returns the minimum if no tombstone was removed.
Task<Result<WallTime>> ReadPurgeTime(RecordingCatalog& catalog);
// Must precede the removal of tombstones, none of which is later than `time`.
Task<Status> StorePurgeTime(RecordingCatalog& catalog, WallTime time);

}  // namespace ronde
