#include "server/node/placement_route.h"

#include "call/protocol/placement_request.h"

namespace ronde {

void AddPlacementRoute(HttpRouter& router, const EdgeContext& context) {
  router.AddRoute(
      "POST", "/v1/calls/{call_id}/placement",
      [&context, guard = std::make_shared<CallbackGuard>()](const ApiRequest& request,
                                                            const HttpResponder& responder) {
        if (const Status status = request.CheckNoArguments(); !status)
          return responder(MakeErrorResponse(status.GetError()));
        const CallId& call_id = request.path_parameters.at("call_id");
        if (const Status status = ValidateCallId(call_id); !status)
          return responder(MakeErrorResponse(status.GetError()));
        if (!context.membership.HasLease()) {
          return responder(MakeErrorResponse(
              {ErrorCode::kUnavailable, "this node is cut off from the cluster: try another node"}));
        }
        RequestPlacement(context.messenger, context.membership, {call_id, context.placement}, *guard,
                         [&context, responder](const NodeRecord& node) {
                           responder(MakeJsonResponse(
                               {{"node_id", ToInteger(node.identity.id)},
                                {"url", node.public_url},
                                {"load", context.membership.GetLoad(node.identity.id).GetShare()}}));
                         });
      });
}

}  // namespace ronde
