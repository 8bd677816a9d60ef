#pragma once

#include "recording/recording_context.h"

namespace ronde {

// Deletes the recordings that stopped more than `retention` ago, and removes the tombstones of deleted
// recordings once their files are gone, so that the metadata store grows only with the recordings that are on
// disk. It runs forever, and is idle except on the live node with the lowest ID.
Task<Status> SweepRecordings(RecordingContext& context, std::optional<TimeDelta> retention);

}  // namespace ronde
