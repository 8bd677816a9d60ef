#pragma once

// The value of `GenerationFence::GetMarkerKey`: a RestoreRecord, or empty for a generation that began under
// an earlier release, whose nodes have returned their changes to the store.

#include "base/io/task.h"
#include "cluster/membership/restore_record.h"

namespace ronde {

// Returns the reads that `PrepareGenerationMarker` needs.
std::vector<MetadataRange> ListGenerationMarkerReads(uint32_t cluster_generation);

struct GenerationMarker {
  // Its `revision` is zero if `write` stores it.
  std::optional<RestoreRecord> restore;
  MetadataCondition condition;
  std::optional<MetadataWrite> write;
};

// Returns the stored marker, or else one with `new_restore` and the write that stores it.
Result<GenerationMarker> PrepareGenerationMarker(uint32_t cluster_generation,
                                                 const MetadataResponse& response,
                                                 const RestoreRecord& new_restore);

// Returns the times of all restores that `store` knows, in ascending order. It lacks only those that followed
// the backup of a later restore.
Task<Result<std::vector<WallTime>>> ReadRestoreTimes(MetadataStore& store);

}  // namespace ronde
