#include "call/edge/refused_join.h"

#include "call/protocol/controller_link.h"
#include "call/protocol/refused_join_notice.h"

namespace ronde {

void ReportRefusedJoin(const EdgeContext& context, const CallId& call_id, const std::string& identity,
                       const Error& refusal) {
  context.messenger.Send(FindCallController(context.membership, call_id).id,
                         RefusedJoinNotice{call_id, identity, refusal.retry_after});
}

}  // namespace ronde
