#pragma once

#include "recording/recording_context.h"

namespace ronde {

// Removes the tombstones of deleted recordings once their files are gone, so that the metadata store grows
// only with the recordings that are on disk. It runs forever, and is idle except on the live node with the
// lowest ID.
Task<Status> SweepTombstones(RecordingContext& context);

}  // namespace ronde
