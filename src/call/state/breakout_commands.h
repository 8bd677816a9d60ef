#pragma once

#include "call/state/call_commands.h"

namespace ronde {

// Returns the unconfirmed updates of the main call `call_id`.
std::vector<BreakoutUpdate> ListPendingUpdates(const CallId& call_id, const CallRecord& record);

// Returns the updates that must follow the commit of `command`: in a main call the pending ones that its
// answer waits for, and in a breakout those for the identities that have moved on.
std::vector<BreakoutUpdate> ListNextUpdates(const CallId& call_id, const CallRecord& record,
                                            const ChangeSettings& command);
// Returns those of them that follow a link.
std::vector<BreakoutUpdate> ListLinkUpdates(const CallSettings& settings, const ChangeSettings& command);

// Returns what a breakout must commit before `identity` joins with that breakout's own credentials, or
// nothing if the main call has not restricted that identity.
std::optional<ChangeSettings> CreateInheritCommand(const CallSettings& main_settings,
                                                   const std::string& identity);

// Returns the part of `change` that withdraws something.
PermissionChange SelectRestrictions(const PermissionChange& change);

}  // namespace ronde
