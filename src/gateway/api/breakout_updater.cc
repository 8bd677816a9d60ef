#include "gateway/api/breakout_updater.h"

#include <fmt/format.h>

#include "call/controller/breakout_supervisor.h"
#include "call/protocol/control_plane_error.h"
#include "call/protocol/preview_messages.h"
#include "call/state/breakout_commands.h"
#include "cluster/cells/remote_cells.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// Any node of the call's home answers it with `RunChange`.
struct RelatedChangeRequest {
  static constexpr MessageType kType{"api.related_change", PriorityChannel::kControl};
  using Response = std::vector<BreakoutUpdate>;

  CallId call_id;
  ChangeSettings change;
  uint64_t request_id = 0;  // See `ExecuteCommand`.

  RONDE_SERIALIZE(call_id, change, request_id)
};

// Outlasts a commit that waits for the failover of a controller.
constexpr TimeDelta kChangeTimeout = 6s;
constexpr TimeDelta kReadTimeout = 2s;
// The first attempt can use a cached home that has released the call.
constexpr int kMaxHomeAttemptCount = 2;
// Outlasts the forwarding of a move.
constexpr TimeDelta kUpdateTtl = 3h;

bool IsOwnedByMainCall(const ChangeSettings& change) {
  if (change.action == SettingsAction::kUpdateParticipant)
    return !change.access.permissions.IsEmpty() || change.access.is_waiting;
  return change.action == SettingsAction::kRemove || change.action == SettingsAction::kReadmit;
}

Error MakeIncompleteError(const CallId& call_id, const Error& cause) {
  return {ErrorCode::kUnavailable,
          fmt::format("the change is stored, but it is unknown whether it holds in call_id={}: {}", call_id,
                      cause.message)};
}

}  // namespace

BreakoutUpdater::BreakoutUpdater(const ControllerContext& context, SettingsPublisher& publisher,
                                 RemoteCells* remote_cells)
    : context_(context), publisher_(publisher), remote_cells_(remote_cells), tasks_(context.scheduler) {
  handlers_.push_back(context.messenger.RegisterRequestHandler<RelatedChangeRequest>(
      [this](const MessageSender&, const RelatedChangeRequest& request, const auto& responder) {
        tasks_.AddTask(RunChange(request.call_id, request.change, request.request_id), responder);
      }));
  handlers_.push_back(context.messenger.RegisterHandler<PendingUpdatesMessage>(
      [this](const MessageSender&, const PendingUpdatesMessage& message) {
        if (!retried_call_ids_.insert(message.call_id).second) return;
        tasks_.AddTask(DeliverUpdates(message.call_id, message.updates),
                       [this, call_id = message.call_id](const auto&) { retried_call_ids_.erase(call_id); });
      }));
}

template <typename Request>
Task<Result<typename Request::Response>> BreakoutUpdater::SendToHome(Request request, bool may_create) {
  using Response = typename Request::Response;
  const TimeDelta timeout = std::is_same_v<Request, StoredCallRequest> ? kReadTimeout : kChangeTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    if constexpr (std::is_same_v<Request, StoredCallRequest>) request.needs_head = attempt_count == 1;
    std::optional<CellId> remote_home;
    if (remote_cells_ != nullptr) {
      Channel<Result<std::optional<CallHome>>> homes;
      remote_cells_->ResolveHome(request.call_id, {.may_create = may_create}, homes.CreateCallback());
      const Result<std::optional<CallHome>> home = co_await homes.Receive();
      if (!home) co_return home.GetError();
      if (!*home) co_return Response();
      const CellId cell_id = remote_cells_->GetTable().FindSuccessor((*home)->cell);
      if (cell_id != remote_cells_->GetTable().GetSelf().id) remote_home = cell_id;
    }
    Channel<Result<Response>> responses;
    if (remote_home) {
      remote_cells_->CallCell(*remote_home, request, timeout + 2 * remote_cells_->GetRoundTrip(*remote_home),
                              responses.CreateCallback());
    } else {
      context_.messenger.Call(context_.membership.GetSelf().identity.id, request, timeout,
                              responses.CreateCallback());
    }
    Result<Response> response = co_await responses.Receive();
    if (response || !IsWrongHome(response.GetError()) || remote_cells_ == nullptr ||
        attempt_count == kMaxHomeAttemptCount)
      co_return response;
    remote_cells_->InvalidateCachedHome(request.call_id);
  }
}

Task<Result<std::map<std::string, uint64_t>>> BreakoutUpdater::InspectDestinations(CallId call_id,
                                                                                   ChangeSettings change) {
  std::map<CallId, Task<Result<StoredCall>>> reads;
  for (const auto& [identity, destination] : change.destinations) {
    const bool is_needed = change.moderator_id ? !destination.empty() : IsBreakoutOf(call_id, destination);
    if (is_needed && !reads.contains(destination))
      reads.emplace(destination, SendToHome(StoredCallRequest{destination}, /*may_create=*/false));
  }
  std::map<std::string, uint64_t> return_numbers;
  for (const auto& read : reads) {
    const Result<StoredCall> stored = co_await read.second;
    if (!stored) {
      co_return MakeControlPlaneError(fmt::format("the state of call_id={} could not be read: {}", read.first,
                                                  stored.GetError().message));
    }
    const CallSettings& settings = stored->settings;
    for (const auto& [identity, destination] : change.destinations) {
      if (destination != read.first) continue;
      if (change.moderator_id && (settings.end_time || settings.removals.contains(identity))) {
        co_return Error{
            .code = ErrorCode::kConflict,
            .message =
                settings.end_time
                    ? fmt::format("call_id={} has ended, and only the server API can reopen it", destination)
                    : fmt::format("identity={:?} was removed from call_id={}", identity, destination),
            .cause = std::string(
                GetName(settings.end_time ? DepartureReason::kCallEnded : DepartureReason::kRemoved))};
      }
      const auto move = settings.moves.find(identity);
      if (move != settings.moves.end() && move->second.destination == call_id && !move->second.has_returned)
        return_numbers[identity] = move->second.number;
    }
  }
  co_return return_numbers;
}

Task<Status> BreakoutUpdater::PropagateChange(CallId call_id, ChangeSettings change, CommandResponse response,
                                              uint64_t request_id) {
  if (IsBreakout(call_id) && IsOwnedByMainCall(change)) {
    RelatedChangeRequest request{CallId(GetMainCallId(call_id)), change, request_id};
    request.change.is_relayed = true;
    request.change.relay_source_id = call_id;
    request.change.was_in_breakout = response.result.was_connected;
    request.change.moderator_id.reset();
    request.change.moderator_identity = response.result.moderator_identity;
    // The main call must know of a grant, also if that precedes its first meeting.
    const bool is_grant = SelectRestrictions(change.access.permissions) != change.access.permissions;
    const Result<Updates> relayed = co_await SendToHome(request, /*may_create=*/is_grant);
    if (relayed) co_return kOk;
    const Error& error = relayed.GetError();
    const bool is_unknown = error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
    co_return is_unknown ? MakeIncompleteError(request.call_id, error) : error;
  }
  if (response.breakout_updates.empty()) co_return kOk;
  const std::map<std::string, Error> errors = co_await DeliverUpdates(call_id, response.breakout_updates);
  for (const auto& [identity, error] : errors) {
    if (change.Affects(identity)) co_return error;
  }
  co_return kOk;
}

Task<Result<BreakoutUpdater::Updates>> BreakoutUpdater::RunChange(CallId call_id, ChangeSettings change,
                                                                  uint64_t request_id) {
  const CommandRequest::Action action = change;
  const Result<CommandResponse> response = co_await ExecuteCommand(context_, call_id, action, request_id);
  if (!response) co_return response.GetError();
  CallSettingsNotice notice{call_id};
  (response->is_excerpt ? notice.excerpt.emplace() : notice.settings) = response->settings;
  const Task<std::vector<NodeId>> publication = publisher_.PublishSettings(notice);
  Status status = kOk;
  if (change.is_relayed) status = co_await PropagateChange(call_id, change, *response, request_id);
  const std::vector<NodeId> unreachable_nodes = co_await publication;
  if (!status) co_return status.GetError();
  if (!unreachable_nodes.empty()) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("node_id={} has not confirmed it", ToInteger(unreachable_nodes.front()))};
  }
  co_return change.is_relayed ? Updates() : response->breakout_updates;
}

// Each round follows one further move of each identity, and no update leaves a breakout twice.
Task<std::map<std::string, Error>> BreakoutUpdater::DeliverUpdates(CallId call_id, Updates updates) {
  std::map<std::string, Error> errors;
  std::set<std::pair<uint64_t, CallId>> visits;
  for (Updates round = updates; !round.empty();) {
    std::vector<RelatedChangeRequest> requests;
    std::ranges::stable_sort(round, {}, &BreakoutUpdate::breakout_id);
    for (BreakoutUpdate& update : std::exchange(round, {})) {
      update.is_last = !visits.emplace(update.sequence, update.breakout_id).second;
      if (requests.empty() || requests.back().call_id != update.breakout_id ||
          requests.back().change.breakout_updates.size() == kMaxMovesPerCommand)
        requests.push_back(
            {update.breakout_id, {.action = SettingsAction::kUpdateBreakout, .ttl = kUpdateTtl}});
      requests.back().change.breakout_updates.push_back(std::move(update));
    }
    std::vector<Task<Result<Updates>>> tasks;
    tasks.reserve(requests.size());
    // A follower on its way can create a breakout that has no home yet.
    for (const RelatedChangeRequest& request : requests)
      tasks.push_back(SendToHome(request, /*may_create=*/true));
    for (size_t index = 0; index < requests.size(); ++index) {
      const Task<Result<Updates>>& task = tasks[index];
      const Result<Updates> next = co_await task;
      if (next) {
        round.insert(round.end(), next->begin(), next->end());
        continue;
      }
      for (const BreakoutUpdate& update : requests[index].change.breakout_updates)
        errors.emplace(update.identity, MakeIncompleteError(update.breakout_id, next.GetError()));
    }
  }
  const size_t erased_count = std::erase_if(updates, [&](const BreakoutUpdate& update) {
    return update.is_linked || errors.contains(update.identity);
  });
  if (updates.empty() && erased_count > 0) co_return errors;
  const CommandRequest::Action confirmation =
      ChangeSettings{.action = SettingsAction::kConfirmMoves, .breakout_updates = std::move(updates)};
  // The updates hold already. If this fails, the BreakoutSupervisor repeats them.
  std::ignore = co_await ExecuteCommand(context_, call_id, confirmation);
  co_return errors;
}

}  // namespace ronde
