#pragma once

#include "recording/catalog/recording_context.h"

namespace ronde {

// Ensures three copies of each record without segment replicas that stopped over `kMaxBackupAge` ago.
// `RecordCopyRepair` starts from a local copy, so it misses a record of which no copy is left. The task runs
// forever, and is idle except on the schedulable node with the lowest ID.
Task<Status> AuditRecordCopies(RecordingContext& context);

}  // namespace ronde
