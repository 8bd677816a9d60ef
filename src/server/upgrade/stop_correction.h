#pragma once

#include "server/upgrade/migration_context.h"

namespace ronde {

// Marks a recording that the migration stops at a lower bound, because its replicas do not answer.
MetadataWrite CreateStopCorrectionWrite(const RecordingId& recording_id);

// Moves the stop of each marked recording that this node stores to its last saved activity. It returns once
// their replicas have answered.
Task<bool> CorrectStopTimes(MigrationContext& context);

}  // namespace ronde
