#include "call/controller/command_client.h"

#include <fmt/format.h>

#include "base/io/backoff.h"
#include "call/protocol/control_plane_error.h"
#include "call/protocol/controller_link.h"
#include "call/state/apply_command.h"
#include "call/state/call_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr BackoffPolicy kRetryPolicy{.initial_delay = 30ms, .max_delay = 250ms};
// Outlasts the controller's wait for a commit. A request that a partition has dropped is then repeated.
constexpr TimeDelta kAttemptTimeout = 2500ms;
// Outlasts the election of an etcd leader.
constexpr TimeDelta kProbeDelay = 2s;

}  // namespace

Task<Result<CommandResponse>> ExecuteCommand(const ControllerContext& context, CallId call_id,
                                             CommandRequest::Action action, uint64_t request_id) {
  Scheduler& scheduler = context.scheduler;
  // A sender chooses `request_id`, and must not get the result of another kind of command.
  static_assert(std::variant_size_v<CommandRequest::Action> <= 32);
  const uint64_t id = request_id != 0 ? request_id << 6 | action.index() << 1 : scheduler.GenerateRandom();
  const CommandRequest request{call_id, std::move(action), id | 1, scheduler.GetWallTime(),
                               /*accepts_excerpt=*/true};
  const Timestamp deadline = scheduler.GetNow() + request.GetTimeout();
  const Timestamp probe_time = scheduler.GetNow() + kProbeDelay;
  for (Backoff backoff(kRetryPolicy);;) {
    const NodeId node_id = SelectController(context.membership, call_id).id;
    Channel<Result<CommandResponse>> responses;
    context.messenger.Call(node_id, request, std::min(kAttemptTimeout, deadline - scheduler.GetNow()),
                           responses.CreateCallback());
    Result<CommandResponse> response = co_await responses.Receive();
    if (response) co_return response;
    const Error& error = response.GetError();
    if (!error.cause.empty() || (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout))
      co_return error;
    // A controller that has lost its registration, or has failed, is not replaced while etcd is down.
    if (scheduler.GetNow() >= probe_time) {
      const Result<CallRecord> record = co_await ReadStoredCall(context, call_id);
      if (!record && record.GetError().code == ErrorCode::kUnavailable)
        co_return MakeControlPlaneError(record.GetError().message);
    }
    const TimeDelta delay = backoff.TakeDelay(scheduler);
    if (scheduler.GetNow() + delay >= deadline) {
      co_return MakeControlPlaneError(
          fmt::format("node_id={}, the controller of call_id={}, has not committed the change: {}",
                      ToInteger(node_id), call_id, error.message));
    }
    co_await SleepFor(scheduler, delay);
  }
}

Task<Result<CallRecord>> ReadStoredCall(const ControllerContext& context, CallId call_id) {
  Channel<Result<MetadataResponse>> responses;
  context.metadata_store->ExecuteTransaction({.reads = CreateCallReads(call_id)}, responses.CreateCallback());
  const Result<MetadataResponse> response = co_await responses.Receive();
  if (!response)
    co_return Error{ErrorCode::kUnavailable,
                    "the metadata store is unavailable: " + response.GetError().message};
  Result<CallRecord> record = DecodeCallReads(*response);
  // Settings without a head belong to the copy of another cell's call.
  if (response->reads.at(0).empty()) co_return CallRecord();
  // The read omits the sessions, which prolong some settings.
  if (!record || record->head.meeting_number != 0) co_return record;
  // The controller does the same before its next command.
  const Result<CallChanges> changes =
      ApplyCommand(*record, {ExpireSettings()}, context.scheduler.GetWallTime());
  if (changes && changes->settings) {
    const Epoch version = record->settings.version;
    record->settings = *changes->settings;
    record->settings.version = version;
  }
  co_return record;
}

}  // namespace ronde
