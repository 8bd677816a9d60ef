#include "gateway/api/settings_publisher.h"

#include <set>

#include "base/io/backoff.h"
#include "call/controller/command_client.h"
#include "call/protocol/controller_link.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRequestTimeout = 500ms;
constexpr TimeDelta kPublicationTimeout = 3s;
constexpr BackoffPolicy kRetryBackoff{.initial_delay = 50ms, .max_delay = 400ms};
// A revoked node that is cut off has noticed it after this time, and stopped publishing its clients' media.
constexpr TimeDelta kRevokedEdgeStopDelay = 600ms;

}  // namespace

SettingsPublisher::SettingsPublisher(const ControllerContext& context, ScatterGatherQuery& snapshot)
    : context_(context),
      scatter_gather_query_(snapshot),
      membership_observer_(
          context.membership.AddObserver({.on_node_revoked = [this](const NodeIdentity& node) {
            if (context_.membership.IsRemote(node.id)) return;
            revoked_edge_stop_time_ = context_.scheduler.GetNow() + kRevokedEdgeStopDelay;
          }})) {}

Task<std::vector<NodeId>> SettingsPublisher::PublishSettings(CallSettingsNotice notice) {
  const Membership& membership = context_.membership;
  const Timestamp start_time = context_.scheduler.GetNow();
  // An edge of another cell that cannot confirm is not revoked. Its lease ends instead.
  const TimeDelta lease_duration = membership.GetRemoteNodes() != nullptr ? kRemoteLeaseDuration : 0us;
  std::set<NodeId> confirmed_nodes;
  for (Backoff backoff(kRetryBackoff);;) {
    const NodeId controller = SelectController(membership, notice.call_id).id;
    Channel<Result<SettingsOutcome>> responses;
    context_.messenger.Call(controller, notice, kRequestTimeout, responses.CreateCallback());
    const Result<SettingsOutcome> response = co_await responses.Receive();

    // A prompt refusal only means that two views differ for a moment.
    const bool needs_all_nodes = response ? response->may_have_unknown_edges
                                          : context_.scheduler.GetNow() - start_time >= kRequestTimeout;
    // An edge that the controller does not reach needs the whole settings.
    if (notice.excerpt && (needs_all_nodes || (response && !response->unreachable_nodes.empty())))
      co_return co_await PublishStoredSettings(notice.call_id);
    std::set<NodeId> node_ids;
    if (response) node_ids.insert(response->unreachable_nodes.begin(), response->unreachable_nodes.end());
    if (response) node_ids.insert(response->composite_nodes.begin(), response->composite_nodes.end());
    if (needs_all_nodes)
      std::ranges::transform(membership.GetLiveNodes(), std::inserter(node_ids, node_ids.end()), GetNodeId);
    std::erase_if(node_ids, [&](NodeId node_id) { return confirmed_nodes.contains(node_id); });
    Channel<ClusterSnapshot> snapshots;
    scatter_gather_query_.BroadcastNotice({node_ids.begin(), node_ids.end()}, notice,
                                          snapshots.CreateCallback());
    const ClusterSnapshot snapshot = co_await snapshots.Receive();
    std::ranges::set_difference(node_ids, snapshot.unreachable_nodes,
                                std::inserter(confirmed_nodes, confirmed_nodes.end()));

    std::set<NodeId> unreachable_nodes(snapshot.unreachable_nodes.begin(), snapshot.unreachable_nodes.end());
    if (!response || response->has_remote_leases) unreachable_nodes.insert(controller);
    if (unreachable_nodes.empty()) break;
    if (context_.scheduler.GetNow() - start_time >= kPublicationTimeout + lease_duration)
      co_return std::vector(unreachable_nodes.begin(), unreachable_nodes.end());
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
  // A revoked node confirms nothing, and may have had participants of the call.
  if (const Timestamp now = context_.scheduler.GetNow(); now < revoked_edge_stop_time_)
    co_await SleepFor(context_.scheduler, revoked_edge_stop_time_ - now);
  co_return std::vector<NodeId>();
}

Task<std::vector<NodeId>> SettingsPublisher::PublishStoredSettings(CallId call_id) {
  Channel<std::vector<NodeId>> outcomes;
  const bool is_running = waiters_.contains(call_id);
  waiters_[call_id].emplace_back(outcomes.CreateCallback());
  if (!is_running) StartPublication(call_id);
  co_return co_await outcomes.Receive();
}

void SettingsPublisher::StartPublication(const CallId& call_id) {
  auto callbacks = std::exchange(waiters_.at(call_id), {});
  if (callbacks.empty()) return static_cast<void>(waiters_.erase(call_id));
  tasks_.AddTask(ReadAndPublishSettings(call_id), [this, call_id, callbacks = std::move(callbacks)](
                                                      const std::vector<NodeId>& unreachable_nodes) {
    for (const auto& callback : callbacks) callback(unreachable_nodes);
    StartPublication(call_id);
  });
}

Task<std::vector<NodeId>> SettingsPublisher::ReadAndPublishSettings(CallId call_id) {
  const Timestamp deadline = context_.scheduler.GetNow() + kPublicationTimeout;
  for (Backoff backoff(kRetryBackoff); context_.scheduler.GetNow() < deadline;) {
    const Result<CallRecord> record = co_await ReadStoredCall(context_, call_id);
    if (record && record->settings.expiry_time) {
      const CallSettingsNotice notice{call_id, record->settings};
      co_return co_await PublishSettings(notice);
    }
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
  co_return std::vector(1, SelectController(context_.membership, call_id).id);
}

}  // namespace ronde
