#pragma once

#include "call/controller/command_client.h"

namespace ronde {

// Has the main call of `breakout_id` send its later removals and withdrawals of `identity` there, or those of
// the moderator with `moderator_id`, which it checks. The result has the eviction kRemoved if the identity is
// removed already. It writes nothing if the link exists. `context` must outlive the task.
Task<Result<CommandResult>> LinkBreakout(const ControllerContext& context, CallId breakout_id,
                                         std::string identity, std::optional<ParticipantId> moderator_id,
                                         Timestamp deadline);

}  // namespace ronde
