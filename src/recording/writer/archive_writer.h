#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Replaces the page of `reference` by `content`, on three nodes, unless it has been replaced meanwhile. A
// large page is split, and an empty one leaves its keys to the next.
Task<Status> ReplacePage(RecordingContext& context, PageReference reference, ArchivePage content);

// Deletes the keys of `recordings` from the metadata store, so that the archive answers for them. A key that
// has changed since it was read stays, and so may others. All stay unless `condition` holds.
Task<Status> EraseRecordKeys(RecordingContext& context, std::vector<StoredRecording> recordings,
                             std::optional<MetadataCondition> condition);

}  // namespace ronde
