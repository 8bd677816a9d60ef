#include "call/protocol/placement_request.h"

#include "call/protocol/controller_link.h"

namespace ronde {
namespace {

// A join waits this long for a controller that has failed and is not yet revoked.
constexpr TimeDelta kPlacementTimeout = 150ms;

}  // namespace

void RequestCallEdges(Messenger& messenger, const Membership& membership, const CallId& call_id,
                      CallbackGuard& guard, std::function<void(const CallEdges&)> callback) {
  messenger.Call(SelectController(membership, call_id).id, CallEdgesRequest{call_id}, kPlacementTimeout,
                 guard.Bind([callback = std::move(callback)](const Result<CallEdges>& edges) {
                   callback(edges ? *edges : CallEdges());
                 }));
}

void RequestPlacement(Messenger& messenger, const Membership& membership, const PlacementRequest& request,
                      CallbackGuard& guard, std::function<void(const NodeRecord&)> callback) {
  const NodeIdentity placer = request.strategy == PlacementStrategy::kTogether
                                  ? SelectController(membership, request.call_id)
                                  : membership.GetSelf().identity;
  messenger.Call(placer.id, request, kPlacementTimeout,
                 guard.Bind([&membership, callback = std::move(callback)](const Result<NodeId>& node_id) {
                   const NodeRecord* node = node_id ? membership.FindNode(*node_id) : nullptr;
                   callback(node != nullptr ? *node : membership.GetSelf());
                 }));
}

}  // namespace ronde
