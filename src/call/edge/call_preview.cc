#include "call/edge/call_preview.h"

#include "call/protocol/breakout_id.h"
#include "call/protocol/controller_link.h"
#include "call/protocol/inspection_messages.h"
#include "call/protocol/preview_messages.h"
#include "cluster/cells/remote_cells.h"
#include "cluster/membership/cluster_clock.h"

namespace ronde {
namespace {

constexpr TimeDelta kControllerTimeout = 1s;
constexpr TimeDelta kStoreTimeout = 1s;
// Bounds the cycles that concurrent moves can form.
constexpr int kMaxForwardingCount = 8;

using PreviewCallback = std::function<void(const Result<CallPreview>&)>;

// The join of `claims` as it would arrive in `call_id`, after `forwarding_count` moves.
struct Entrant {
  JoinClaims claims;
  CallId call_id;
  Participant participant;
  int forwarding_count = 0;
  // False once a cached home of `call_id` has lacked the call.
  bool may_use_cached_home = true;
};

void PreviewEntry(const EdgeContext& context, const Entrant& entrant, PreviewCallback callback);

CallPreview CreatePreview(const Entrant& entrant, uint32_t participant_count, const StoredCall& call) {
  Participant participant = entrant.participant;
  participant.has_joined_waiting = call.settings.entry_policy.has_waiting_room &&
                                   participant.entry_right == EntryRight::kGuest &&
                                   !call.settings.GetAccess(participant).Allows(Permission::kModerator);
  const ParticipantAccess access = call.settings.GetAccess(participant);
  return {entrant.claims,
          participant_count,
          call.has_active_recording,
          call.settings.FindEviction(participant),
          true,
          access,
          std::nullopt,
          call.active_stream_count.has_value()};
}

// Sends `request` to the call's controller in `remote_home`, or without that, to `local_node`.
template <typename Request>
void CallHomeNode(const EdgeContext& context, std::optional<CellId> remote_home, NodeId local_node,
                  const Request& request, TimeDelta timeout, Messenger::ResponseCallback<Request> callback) {
  if (!remote_home) return context.messenger.Call(local_node, request, timeout, std::move(callback));
  context.remote_cells->CallCell(*remote_home, request.call_id, request,
                                 timeout + 2 * context.remote_cells->GetRoundTrip(*remote_home),
                                 std::move(callback));
}

std::optional<NodeId> FindCallNode(const std::optional<CallDescription>& description) {
  if (!description || description->publishers.empty()) return std::nullopt;
  return description->publishers.front().edge_node.id;
}

// As in MoveFollower, a join that the destination refuses returns to the call that `preview` describes.
void PreviewDestination(const EdgeContext& context, const Entrant& entrant, const Forwarding& forwarding,
                        const CallPreview& preview, PreviewCallback callback) {
  Entrant next = entrant;
  next.call_id = forwarding.destination;
  next.participant.permissions = forwarding.permissions;
  next.participant.entry_right = EntryRight::kInvited;
  next.participant.move_number = forwarding.move_number;
  ++next.forwarding_count;
  next.may_use_cached_home = true;
  PreviewEntry(context, next,
               [preview, is_final = IsBreakoutOf(entrant.call_id, next.call_id),
                callback = std::move(callback)](Result<CallPreview> destination) {
                 if (!destination) return callback(destination);
                 if (destination->eviction && !is_final) return callback(preview);
                 // The join is placed by the call of its token.
                 destination->call_node = preview.call_node;
                 callback(destination);
               });
}

// The settings cannot tell that a guest passes a barrier, as one does who is in the call or has just left it.
// Only the call's state can.
void CheckEntry(const EdgeContext& context, std::optional<CellId> remote_home, const Entrant& entrant,
                const CallSettings& settings, CallPreview preview, PreviewCallback callback) {
  const bool has_move = settings.moves.contains(entrant.participant.identity);
  const EntryPolicy& policy = settings.entry_policy;
  const bool has_barrier = preview.access.is_waiting || policy.is_locked || policy.max_participant_count != 0;
  if (entrant.forwarding_count == 0 && (preview.eviction || (!has_move && !has_barrier)))
    return callback(preview);
  CallHomeNode(context, remote_home, SelectController(context.membership, entrant.call_id).id,
               EntryCheckRequest{entrant.call_id, entrant.participant}, kControllerTimeout + kStoreTimeout,
               [&context, entrant, has_move, preview,
                callback = std::move(callback)](const Result<EntryForecast>& forecast) mutable {
                 if (forecast && forecast->forwarding && entrant.forwarding_count < kMaxForwardingCount)
                   return PreviewDestination(context, entrant, *forecast->forwarding, preview, callback);
                 if (forecast && !forecast->forwarding) {
                   preview.eviction = forecast->eviction;
                   preview.access.is_waiting = forecast->is_waiting;
                 } else {
                   preview.is_complete = false;
                   preview.is_recording |= has_move;
                 }
                 if (preview.access.is_waiting) preview.participant_count = 0;
                 callback(preview);
               });
}

void PreviewAtCurrentHome(const EdgeContext& context, Entrant entrant, PreviewCallback callback) {
  context.remote_cells->InvalidateCachedHome(entrant.call_id);
  entrant.may_use_cached_home = false;
  PreviewEntry(context, entrant, std::move(callback));
}

void DescribeCall(const EdgeContext& context, const Entrant& entrant, std::optional<CellId> remote_home,
                  PreviewCallback callback) {
  CallHomeNode(
      context, remote_home, SelectController(context.membership, entrant.call_id).id,
      DescribeCallRequest{entrant.call_id}, kControllerTimeout,
      [&context, remote_home, entrant,
       on_preview = std::move(callback)](const Result<std::optional<CallDescription>>& call) {
        if (!call)
          return on_preview(Error{ErrorCode::kUnavailable,
                                  "the call's controller did not answer: " + call.GetError().message});
        const std::optional<CallDescription>& description = *call;
        const bool has_redirects = !remote_home && context.placement == PlacementStrategy::kTogether;
        const auto callback = [&context, remote_home, entrant, on_preview,
                               participant_count = description ? description->listed_count : 0,
                               node = has_redirects ? FindCallNode(description) : std::nullopt,
                               has_audio_feed = description && description->audio_feed_start_time](
                                  const StoredCall& stored, bool is_complete) {
          CallPreview preview = CreatePreview(entrant, participant_count, stored);
          preview.is_complete = is_complete;
          preview.has_audio_feed = has_audio_feed || stored.has_audio_feed;
          preview.call_node = node;
          CheckEntry(context, remote_home, entrant, stored.settings, std::move(preview), on_preview);
        };
        if (description && (description->summary.recording_id || !description->may_be_recorded)) {
          return callback({description->settings, description->summary.recording_id.has_value(),
                           description->active_stream_count},
                          /*is_complete=*/true);
        }
        CallHomeNode(
            context, remote_home, SelectController(context.membership, entrant.call_id).id,
            StoredCallRequest{entrant.call_id, entrant.may_use_cached_home}, kStoreTimeout,
            [&context, entrant, on_preview, callback,
             known = description
                         ? StoredCall{description->settings,
                                      /*has_active_recording=*/true, description->active_stream_count}
                         : StoredCall{.has_active_recording = true}](const Result<StoredCall>& stored) {
              if (!stored && IsWrongHome(stored.GetError()) && entrant.may_use_cached_home &&
                  context.remote_cells != nullptr)
                return PreviewAtCurrentHome(context, entrant, on_preview);
              // Without etcd the lobby opens, and the join is repeated until etcd returns.
              callback(stored ? *stored : known, stored.IsOk());
            });
      });
}

void PreviewEntry(const EdgeContext& context, const Entrant& entrant, PreviewCallback callback) {
  if (context.remote_cells == nullptr)
    return DescribeCall(context, entrant, std::nullopt, std::move(callback));
  context.remote_cells->ResolveHome(
      entrant.call_id, {}, [&context, entrant, callback](const Result<std::optional<CallHome>>& home) {
        if (!home)
          return callback(
              Error{ErrorCode::kUnavailable, "the call's home is unknown: " + home.GetError().message});
        if (!*home) return callback(CreatePreview(entrant, 0, {}));
        const bool is_remote = (*home)->cell != context.remote_cells->GetTable().GetSelf().id;
        DescribeCall(context, entrant, is_remote ? std::optional((*home)->cell) : std::nullopt, callback);
      });
}

}  // namespace

void FetchCallPreview(const EdgeContext& context, const std::string& token, const KeyRing& token_key,
                      std::function<void(const Result<CallPreview>&)> callback) {
  const Result<JoinClaims> claims = VerifyJoinToken(token, token_key, GetExternalTime(context.scheduler),
                                                    context.membership.GetTokenCutoff());
  if (!claims) return callback(claims.GetError());
  const Participant participant{
      .identity = claims->identity, .permissions = claims->permissions, .entry_right = claims->entry_right};
  PreviewEntry(context, {*claims, claims->call_id, participant}, std::move(callback));
}

}  // namespace ronde
