#include "call/edge/call_preview.h"

#include "call/protocol/controller_link.h"
#include "call/protocol/inspection_messages.h"
#include "call/protocol/preview_messages.h"
#include "cluster/membership/cluster_clock.h"

namespace ronde {
namespace {

constexpr TimeDelta kControllerTimeout = 1s;
constexpr TimeDelta kStoreTimeout = 1s;

CallPreview CreatePreview(const JoinClaims& claims, uint32_t participant_count, const StoredCall& call) {
  return {claims, participant_count, call.has_active_recording,
          call.settings.FindEviction({.identity = claims.identity})};
}

}  // namespace

void FetchCallPreview(const EdgeContext& context, const std::string& token, const KeyRing& token_key,
                      std::function<void(const Result<CallPreview>&)> callback) {
  const Result<JoinClaims> claims = VerifyJoinToken(token, token_key, GetExternalTime(context.scheduler),
                                                    context.membership.GetTokenCutoff());
  if (!claims) return callback(claims.GetError());
  context.messenger.Call(
      SelectController(context.membership, claims->call_id).id, DescribeCallRequest{claims->call_id},
      kControllerTimeout,
      [&messenger = context.messenger, self = context.membership.GetSelf().identity.id, claims = *claims,
       callback = std::move(callback)](const Result<std::optional<CallDescription>>& call) {
        if (!call)
          return callback(Error{ErrorCode::kUnavailable,
                                "the call's controller did not answer: " + call.GetError().message});
        const std::optional<CallDescription>& description = *call;
        const uint32_t participant_count = description ? description->summary.participant_count : 0;
        if (description && (description->summary.recording_id || !description->may_be_recorded)) {
          return callback(
              CreatePreview(claims, participant_count,
                            {description->settings, description->summary.recording_id.has_value()}));
        }
        messenger.Call(self, StoredCallRequest{claims.call_id}, kStoreTimeout,
                       [claims, participant_count, callback,
                        settings = description ? description->settings
                                               : CallSettings()](const Result<StoredCall>& stored) {
                         if (stored) return callback(CreatePreview(claims, participant_count, *stored));
                         // The lobby opens, and the join is repeated until etcd returns.
                         CallPreview preview = CreatePreview(claims, participant_count,
                                                             {settings, /*has_active_recording=*/true});
                         preview.is_complete = false;
                         callback(preview);
                       });
      });
}

}  // namespace ronde
