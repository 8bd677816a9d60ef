#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "recording/catalog/recording_catalog.h"

namespace ronde {

// Fails while a node from before a restore of etcd may still serve its participants: it has not registered
// since, and no operator has declared it lost. Such a node keeps its lease without the control hosts. The
// arguments must outlive the task.
Task<Status> CheckNodesAfterRestore(const ControllerContext& context, RecordingCatalog& catalog);

}  // namespace ronde
