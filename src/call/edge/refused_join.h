#pragma once

#include "call/edge/edge_context.h"

namespace ronde {

// Tells the call's controller that overload control has refused a join of `identity` with `refusal`.
void ReportRefusedJoin(const EdgeContext& context, const CallId& call_id, const std::string& identity,
                       const Error& refusal);

}  // namespace ronde
