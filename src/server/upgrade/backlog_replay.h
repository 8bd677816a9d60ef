#pragma once

#include "server/upgrade/legacy_formats.h"

namespace ronde::legacy {

// Returns the log of the events that `backlog` implies, with the IDs that release 0.2.1 gives them.
EventLog ReplayBacklog(const CallId& call_id, const Backlog& backlog);

// Appends `call.recovered`, a `left` for each member and `call.ended`, as release 0.2.1 does after a restart
// of all nodes.
void EndInterruptedMeeting(const CallId& call_id, EventLog& log, WallTime now);

}  // namespace ronde::legacy
