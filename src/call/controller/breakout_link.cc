#include "call/controller/breakout_link.h"

#include <fmt/format.h>

#include "base/io/backoff.h"
#include "call/protocol/control_plane_error.h"
#include "call/protocol/controller_link.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// As long as a main call reaches an identity that it has moved.
constexpr TimeDelta kLinkTtl = 24h;
constexpr BackoffPolicy kRetryPolicy{.initial_delay = 10ms, .max_delay = 100ms};
constexpr TimeDelta kAttemptTimeout = 1s;

}  // namespace

Task<Result<CommandResponse>> LinkBreakout(const ControllerContext& context, CallId breakout_id,
                                           std::string identity, std::optional<ParticipantId> moderator_id,
                                           bool has_breakout_pin, Timestamp deadline) {
  Scheduler& scheduler = context.scheduler;
  const CallId main_call_id(GetMainCallId(breakout_id));
  // A controller of release 0.3.0 takes it for an empty update.
  const ChangeSettings link{.action = SettingsAction::kUpdateCall,
                            .identity = identity,
                            .ttl = kLinkTtl,
                            .moderator_id = moderator_id,
                            .linked_breakout_id = breakout_id,
                            .has_breakout_pin = has_breakout_pin};
  for (Backoff backoff(kRetryPolicy);;) {
    const NodeId node_id = FindCallController(context.membership, main_call_id).id;
    // It is idempotent, and an ID would cost a write.
    const CommandRequest request{main_call_id, link, 0, scheduler.GetWallTime(), /*accepts_excerpt=*/true};
    Channel<Result<CommandResponse>> responses;
    context.messenger.Call(node_id, request, kAttemptTimeout + 2 * context.membership.GetRoundTrip(node_id),
                           responses.CreateCallback());
    const Result<CommandResponse> response = co_await responses.Receive();
    if (response) co_return response;
    const Error& error = response.GetError();
    if (error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kResourceExhausted)
      co_return error;
    HandleWrongHome(context.membership, main_call_id, error);
    const TimeDelta delay = backoff.TakeDelay(scheduler);
    if (scheduler.GetNow() + delay >= deadline) {
      co_return MakeControlPlaneError(
          fmt::format("the main call with call_id={} has not answered: {}", main_call_id, error.message));
    }
    co_await SleepFor(scheduler, delay);
  }
}

}  // namespace ronde
