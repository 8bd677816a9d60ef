#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Deletes the recordings that stopped more than `retention` ago, removes the tombstones of deleted recordings
// once their files are gone, and moves the records of stopped ones from the metadata store to the archive. It
// runs forever, and is idle except on the schedulable node with the lowest ID.
Task<Status> SweepRecordings(RecordingContext& context, std::optional<TimeDelta> retention);

}  // namespace ronde
