#include "call/edge/call_preview.h"

#include "call/protocol/controller_link.h"
#include "call/protocol/inspection_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kControllerTimeout = 1s;

CallPreview CreatePreview(const JoinClaims& claims, const std::optional<CallDescription>& call,
                          WallTime now) {
  if (!call) return {claims};
  return {claims, call->summary.participant_count, call->summary.recording_id.has_value(),
          call->settings.FindEviction({.identity = claims.identity, .join_time = now}, now)};
}

}  // namespace

void FetchCallPreview(const EdgeContext& context, const std::string& token, const KeyRing& token_key,
                      std::function<void(const Result<CallPreview>&)> callback) {
  const WallTime now = context.scheduler.GetWallTime();
  const Result<JoinClaims> claims = VerifyJoinToken(token, token_key, now);
  if (!claims) return callback(claims.GetError());
  context.messenger.Call(
      SelectController(context.membership, claims->call_id).id, DescribeCallRequest{claims->call_id},
      kControllerTimeout,
      [claims = *claims, now,
       callback = std::move(callback)](const Result<std::optional<CallDescription>>& call) {
        if (!call)
          return callback(Error{ErrorCode::kUnavailable,
                                "the call's controller did not answer: " + call.GetError().message});
        callback(CreatePreview(claims, *call, now));
      });
}

}  // namespace ronde
