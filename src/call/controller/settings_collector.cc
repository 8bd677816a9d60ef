#include "call/controller/settings_collector.h"

#include <fmt/format.h>

#include <ranges>

#include "call/controller/settings_cache.h"
#include "call/controller/settings_files.h"
#include "cluster/membership/known_node.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"
#include "cluster/membership/restore_time.h"

namespace ronde {
namespace {

// In this time after a restore, running nodes register. A call whose three nodes have all failed admits
// nobody for as long.
constexpr TimeDelta kRegistrationTimeout = 10s;
constexpr TimeDelta kCollectionTimeout = 1s;
constexpr TimeDelta kRequestTimeout = 250ms;
constexpr TimeDelta kRetryDelay = 50ms;

struct EarlierCopiesRequest {
  static constexpr MessageType kType{"call.earlier_settings", Lane::kControl};
  using Response = SettingsCollector::Copies;

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

}  // namespace

SettingsCollector::SettingsCollector(const ControllerContext& context, MetadataStore& store)
    : context_(context),
      store_(store),
      cluster_generation_(GetGeneration(context.membership.GetSelf().identity.incarnation)),
      write_back_progress_(context.scheduler, context.membership, store, "settings"),
      tasks_(context.scheduler) {
  if (cluster_generation_ == 0 || context.settings_files == nullptr) return;
  registration_end_time_ = context.scheduler.GetNow() + kRegistrationTimeout;
  request_handler_ = context.messenger.RegisterRequestHandler<EarlierCopiesRequest>(
      [this](const MessageSender&, const EarlierCopiesRequest& request, const auto& responder) {
        if (!context_.settings_files->IsLoaded())
          return responder(Error{ErrorCode::kUnavailable, "the settings files are not loaded"});
        responder(ListLocalCopies(request.call_id));
      });
  tasks_.AddTask(LoadRestoreState());
}

Task<bool> SettingsCollector::LoadRestoreState() {
  Scheduler& scheduler = context_.scheduler;
  const std::string key = GetRestoreTimeKey(cluster_generation_);
  MetadataTransaction transaction{.conditions = {{key}},
                                  .writes = {{key, RestoreFormat::Encode({scheduler.GetWallTime()})}},
                                  .reads = {{key}, {std::string(kKnownNodePrefix), true}}};
  while (true) {
    Channel<Result<MetadataResponse>> responses;
    store_.ExecuteTransaction(transaction, responses.CreateCallback());
    const Result<MetadataResponse> response = co_await responses.Receive();
    if (!response) {
      if (response.GetError().code == ErrorCode::kResourceExhausted) transaction.writes.clear();
      co_await SleepFor(scheduler, kRequestTimeout);
      continue;
    }
    for (const MetadataEntry& entry : response->reads.at(0)) {
      const Result<RestoreTime> record = RestoreFormat::Decode(entry.value, entry.key);
      if (!record) continue;
      const TimeDelta elapsed_time = scheduler.GetWallTime() - record->start_time;
      registration_end_time_ =
          std::min(registration_end_time_, scheduler.GetNow() + kRegistrationTimeout - elapsed_time);
    }
    known_nodes_.emplace();
    for (const MetadataEntry& entry : response->reads.at(1)) {
      const Result<KnownNode> node = DecodeKnownNode(entry);
      if (node && node->exit == NodeExit::kNone) known_nodes_->push_back(node->record);
    }
    co_return true;
  }
}

bool SettingsCollector::IsRestoring() const {
  return cluster_generation_ > 0 &&
         (AreNodesRegistering() || !write_back_progress_.ListPendingNodes().empty());
}

SettingsCollector::Copies SettingsCollector::ListLocalCopies(const CallId& call_id) const {
  if (context_.settings_files == nullptr) return {};
  return context_.settings_files->ListCopies(call_id, cluster_generation_, context_.scheduler.GetWallTime());
}

void SettingsCollector::CollectCopies(const CallId& call_id, std::function<void(Result<Copies>)> callback) {
  if (!IsRestoring()) return callback(ListLocalCopies(call_id));
  tasks_.AddTask(RequestCopies(call_id), std::move(callback));
}

std::optional<std::vector<NodeId>> SettingsCollector::SelectHolders(const CallId& call_id) const {
  if (!known_nodes_) return std::nullopt;
  const Membership& membership = context_.membership;
  const auto rank_nodes = [&](std::span<const NodeRecord> nodes) {
    const std::vector<const NodeRecord*> ranked_nodes = RankNodesByHash(nodes, call_id);
    std::vector<NodeId> node_ids;
    for (const NodeRecord* node : ranked_nodes | std::views::take(kSettingsCopyCount))
      node_ids.push_back(node->identity.id);
    return node_ids;
  };
  std::vector<NodeId> holder_ids = rank_nodes(*known_nodes_);
  std::erase_if(holder_ids, [&](NodeId node_id) { return membership.FindNode(node_id) == nullptr; });
  if (holder_ids.empty() && AreNodesRegistering()) return std::nullopt;
  // These have the latest copies if nodes have left after the backup.
  for (const NodeId node_id : rank_nodes(membership.GetSchedulableNodes())) {
    if (std::ranges::count(holder_ids, node_id) == 0) holder_ids.push_back(node_id);
  }
  if (!AreNodesRegistering())
    std::erase_if(holder_ids, [this](NodeId node_id) { return !write_back_progress_.IsPending(node_id); });
  return holder_ids;
}

Task<Result<SettingsCollector::Copies>> SettingsCollector::RequestCopies(CallId call_id) {
  Scheduler& scheduler = context_.scheduler;
  const Timestamp deadline = scheduler.GetNow() + kCollectionTimeout;
  Copies copies;
  while (true) {
    const std::optional<std::vector<NodeId>> selection = SelectHolders(call_id);
    const std::vector<NodeId> holder_ids = selection.value_or(std::vector<NodeId>());
    Channel<Result<Copies>> responses;
    for (const NodeId node_id : holder_ids)
      context_.messenger.Call(node_id, EarlierCopiesRequest{call_id}, kRequestTimeout,
                              responses.CreateCallback());
    bool is_complete = selection.has_value();
    for (size_t index = 0; index < holder_ids.size(); ++index) {
      const Result<Copies> response = co_await responses.Receive();
      is_complete &= response.IsOk();
      if (response) copies.insert(copies.end(), response->begin(), response->end());
    }
    if (is_complete) break;
    if (scheduler.GetNow() >= deadline) {
      if (!copies.empty()) break;
      co_return Error{ErrorCode::kUnavailable,
                      fmt::format("the settings of call_id={} are being restored", call_id)};
    }
    co_await SleepFor(scheduler, kRetryDelay);
  }
  std::ranges::copy(ListLocalCopies(call_id), std::back_inserter(copies));
  std::ranges::sort(copies, {}, &CallSettings::change_generation);
  co_return copies;
}

}  // namespace ronde
