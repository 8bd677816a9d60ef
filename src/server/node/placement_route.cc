#include "server/node/placement_route.h"

#include "call/protocol/cell_placement.h"

namespace ronde {
namespace {

HttpResponse DirectClient(const EdgeContext& context, const CallId& call_id, const NodeRecord& node,
                          const NodeLoad& load) {
  if (context.remote_cells != nullptr) context.remote_cells->AnnounceHome(call_id, node.identity.id);
  return MakeJsonResponse(
      {{"node_id", ToInteger(node.identity.id)}, {"url", node.public_url}, {"load", load.GetShare()}});
}

void PlaceInLocalCell(const EdgeContext& context, const CallId& call_id, CallbackGuard& guard,
                      const HttpResponder& responder) {
  RequestPlacement(
      context.messenger, context.membership, {call_id, context.placement}, guard,
      [&context, call_id, responder](const NodeRecord& node) {
        responder(DirectClient(context, call_id, node, context.membership.GetLoad(node.identity.id)));
      });
}

}  // namespace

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
        if (context.remote_cells == nullptr) return PlaceInLocalCell(context, call_id, *guard, responder);
        RequestCellPlacement(
            *context.remote_cells, call_id, context.placement == PlacementStrategy::kTogether, *guard,
            [&context, call_id, &guard = *guard,
             responder](const Result<std::optional<CellPlacement>>& placement) {
              if (!placement) return responder(MakeErrorResponse(placement.GetError()));
              if (!*placement) return PlaceInLocalCell(context, call_id, guard, responder);
              responder(DirectClient(context, call_id, (*placement)->node, (*placement)->load));
            });
      });
}

}  // namespace ronde
