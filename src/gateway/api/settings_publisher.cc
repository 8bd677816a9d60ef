#include "gateway/api/settings_publisher.h"

#include <set>

#include "base/io/backoff.h"
#include "call/protocol/controller_link.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRequestTimeout = 500ms;
constexpr TimeDelta kPublicationTimeout = 3s;
constexpr BackoffPolicy kRetryBackoff{.initial_delay = 50ms, .max_delay = 400ms};
// Bounds the delay of a change whose request has failed. Each round is one read for the whole cluster.
constexpr TimeDelta kReconciliationInterval = 1s;
// A revoked node that is cut off has noticed it after this time, and stopped publishing its clients' media.
constexpr TimeDelta kRevokedEdgeStopDelay = 600ms;
constexpr std::string_view kReconcilerKey = "pending-settings";

}  // namespace

SettingsPublisher::SettingsPublisher(const ControllerContext& context, SettingsStore& settings_store,
                                     ClusterSurvey& survey, RecordingService& recording_service)
    : context_(context),
      settings_store_(settings_store),
      survey_(survey),
      recording_service_(recording_service),
      membership_observer_(context.membership.AddObserver({.on_node_revoked =
                                                               [this](const NodeIdentity&) {
                                                                 revoked_edge_stop_time_ =
                                                                     context_.scheduler.GetNow() +
                                                                     kRevokedEdgeStopDelay;
                                                               }})),
      tasks_(context.scheduler) {
  tasks_.AddTask(ReconcilePendingChanges());
}

Task<SettingsOutcome> SettingsPublisher::PublishSettings(CallSettingsNotice notice) {
  const Membership& membership = context_.membership;
  const Timestamp start_time = context_.scheduler.GetNow();
  SettingsOutcome outcome;
  std::set<NodeId> confirmed_nodes;
  for (Backoff backoff(kRetryBackoff);;) {
    const NodeId controller = SelectController(membership, notice.call_id).id;
    Channel<std::vector<NodeId>> copy_outcomes;
    settings_store_.SendCopies(notice.call_id, notice.settings, copy_outcomes.CreateCallback());
    Channel<Result<SettingsOutcome>> responses;
    context_.messenger.Call(controller, notice, kRequestTimeout, responses.CreateCallback());
    const Result<SettingsOutcome> response = co_await responses.Receive();
    outcome.was_connected |= response && response->was_connected;

    // A prompt refusal only means that two views differ for a moment.
    const bool needs_all_nodes = response ? response->may_have_unknown_edges
                                          : context_.scheduler.GetNow() - start_time >= kRequestTimeout;
    std::set<NodeId> node_ids;
    if (response) node_ids.insert(response->unreachable_nodes.begin(), response->unreachable_nodes.end());
    if (response) node_ids.insert(response->composite_nodes.begin(), response->composite_nodes.end());
    if (needs_all_nodes)
      std::ranges::transform(membership.GetLiveNodes(), std::inserter(node_ids, node_ids.end()), GetNodeId);
    std::erase_if(node_ids, [&](NodeId node_id) { return confirmed_nodes.contains(node_id); });
    Channel<Survey> surveys;
    survey_.BroadcastNotice({node_ids.begin(), node_ids.end()}, notice, surveys.CreateCallback());
    const Survey survey = co_await surveys.Receive();
    outcome.was_connected |= survey.was_connected;
    std::ranges::set_difference(node_ids, survey.unreachable_nodes,
                                std::inserter(confirmed_nodes, confirmed_nodes.end()));

    const std::vector<NodeId> nodes_without_copy = co_await copy_outcomes.Receive();
    std::set<NodeId> unreachable_nodes(nodes_without_copy.begin(), nodes_without_copy.end());
    unreachable_nodes.insert(survey.unreachable_nodes.begin(), survey.unreachable_nodes.end());
    if (!response) unreachable_nodes.insert(controller);
    outcome.unreachable_nodes.assign(unreachable_nodes.begin(), unreachable_nodes.end());
    if (outcome.unreachable_nodes.empty()) break;
    if (context_.scheduler.GetNow() - start_time >= kPublicationTimeout) co_return outcome;
    co_await SleepFor(context_.scheduler, backoff.TakeDelay(context_.scheduler));
  }
  // A revoked node confirms nothing, and may have had participants of the call.
  if (const Timestamp now = context_.scheduler.GetNow(); now < revoked_edge_stop_time_)
    co_await SleepFor(context_.scheduler, revoked_edge_stop_time_ - now);
  co_return outcome;
}

Task<Status> SettingsPublisher::StopRecordingOfEndedCall(CallId call_id, CallSettings settings) {
  if (!settings.GetLastEndTime()) co_return kOk;
  const Result<ActiveRecord> active = co_await recording_service_.ReadActiveRecord(call_id);
  if (!active) co_return active.GetError();
  if (!active->recording || GetCreationTime(active->recording->id) > settings.GetLastEndTime()) co_return kOk;
  using Change = RecordingCatalog::Change;
  const RecordingCatalog::Mutation stop = [this](RecordingRecord& record) -> Result<Change> {
    return record.SetStopTime(context_.scheduler.GetWallTime(), StopReason::kCallEnded) ? Change::kWrite
                                                                                        : Change::kNone;
  };
  const Result<StoredRecording> stored =
      co_await recording_service_.UpdateRecord(active->recording->id, stop);
  if (!stored) co_return stored.GetError();
  co_return kOk;
}

Task<bool> SettingsPublisher::ReconcilePendingChanges() {
  using Changes = std::vector<SettingsStore::PendingChange>;
  for (CallId start_after;;) {
    if (start_after.empty()) co_await SleepFor(context_.scheduler, kReconciliationInterval);
    if (!context_.membership.IsResponsibleFor(kReconcilerKey)) {
      start_after.clear();
      continue;
    }
    Channel<Result<Changes>> listings;
    settings_store_.ListPendingChanges(std::exchange(start_after, {}), listings.CreateCallback());
    Result<Changes> changes = co_await listings.Receive();
    if (!changes) continue;
    if (std::ssize(*changes) == SettingsStore::kPendingPageSize) start_after = changes->back().call_id;
    std::erase_if(*changes, std::mem_fn(&SettingsStore::PendingChange::is_restoring));
    std::vector<Task<SettingsOutcome>> publications;
    std::vector<Task<Status>> stops;
    for (const SettingsStore::PendingChange& change : *changes) {
      publications.push_back(PublishSettings({change.call_id, change.settings}));
      stops.push_back(StopRecordingOfEndedCall(change.call_id, change.settings));
    }
    Changes confirmed_changes;
    for (size_t index = 0; index < publications.size(); ++index) {
      const SettingsOutcome outcome = co_await publications[index];
      const Status stop = co_await stops[index];
      if (stop && outcome.unreachable_nodes.empty()) confirmed_changes.push_back((*changes)[index]);
    }
    settings_store_.ClearPendingChanges(confirmed_changes);
  }
}

}  // namespace ronde
