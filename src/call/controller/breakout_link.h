#pragma once

#include "call/controller/command_client.h"

namespace ronde {

// Has the main call of `breakout_id` send its later removals and withdrawals of `identity` there, or those of
// the moderator with `moderator_id`, which it checks. The result has the eviction kRemoved if the identity is
// removed already. It writes nothing if the link exists. `context` must outlive the task.
Task<Result<CommandResponse>> LinkBreakout(const ControllerContext& context, CallId breakout_id,
                                           std::string identity, std::optional<ParticipantId> moderator_id,
                                           bool has_breakout_pin, Timestamp deadline);

}  // namespace ronde
