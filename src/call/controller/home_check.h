#pragma once

#include "base/io/task.h"
#include "call/controller/controller_context.h"
#include "cluster/cells/cell_lease.h"

namespace ronde {

// Precedes a read of a call's keys in a deployment, and succeeds if those are the call's state. It first
// completes the takeover of an inherited copy, or the claim of a backup's head. With `needs_head`, a cell
// without the call fails with `MakeWrongHomeError`: a sender that has used a cached home sets it. The
// references must outlive the task.
Task<Status> CheckHome(ControllerContext context, const CellTable& table, const CellLease& lease,
                       CallId call_id, bool needs_head);

}  // namespace ronde
