#include "call/controller/settings_store.h"

#include <fmt/format.h>

#include "call/controller/settings_cache.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

constexpr std::string_view kSettingsPrefix = "call-settings/";
constexpr std::string_view kPendingPrefix = "pending-settings/";
constexpr std::string_view kCreatedPrefix = "created-calls/";
// Covers the election of an etcd leader.
constexpr TimeDelta kUpdateTimeout = 2s;
constexpr TimeDelta kMaxRetryDelay = 50ms;
// A page is deleted in one transaction of at most 128 writes, two per call: 600 calls per second.
constexpr int kSweepPageSize = 60;
constexpr TimeDelta kSweepPageInterval = 100ms;
constexpr TimeDelta kSweepInterval = 10min;
// A node that has started, or has risen in a call's rank, lacks its copies until the next sweep. The delay
// is longer than the views of nodes with authority differ.
constexpr TimeDelta kSweepDelayAfterChange = 2s;
constexpr TimeDelta kCopyTimeout = 500ms;

std::string GetSettingsKey(std::string_view call_id) { return fmt::format("{}{}", kSettingsPrefix, call_id); }
std::string GetPendingKey(std::string_view call_id) { return fmt::format("{}{}", kPendingPrefix, call_id); }
std::string GetCreatedKey(std::string_view call_id) { return fmt::format("{}{}", kCreatedPrefix, call_id); }

uint32_t GetClusterGeneration(const ControllerContext& context) {
  return GetGeneration(context.membership.GetSelf().identity.incarnation);
}

Error MakeUnavailableError(const Error& cause) {
  return {ErrorCode::kUnavailable, "the metadata store is unavailable: " + cause.message};
}

}  // namespace

SettingsStore::SettingsStore(const ControllerContext& context, MetadataStore& store)
    : context_(context),
      store_(store),
      collector_(context, store),
      sweep_timer_(context.scheduler, [this] { ReadSweepPage(); }),
      membership_observer_(
          context.membership.AddObserver({[this](const NodeRecord&) { HandleMembershipChange(); },
                                          [this](const NodeIdentity&) { HandleMembershipChange(); }, nullptr,
                                          [this](const NodeRecord&) { HandleMembershipChange(); }})) {
  HandleMembershipChange();
}

Result<CallSettings> SettingsStore::DecodeSettings(const std::vector<MetadataEntry>& entries) const {
  if (entries.empty()) return CallSettings();
  Result<CallSettings> settings = SettingsFormat::Decode(entries.front().value, entries.front().key);
  if (!settings) return settings;
  if (settings->expiry_time <= context_.scheduler.GetWallTime()) return CallSettings();
  settings->version = context_.membership.MakeEpoch(entries.front().revision);
  // Release 0.2.0 stores no time. The revision orders its changes, and precedes every real time.
  if (!settings->change_time) settings->change_time = WallTime(TimeDelta(entries.front().revision));
  return settings;
}

void SettingsStore::ReadSettings(const CallId& call_id, Callback callback) {
  collector_.CollectCopies(
      call_id, [this, call_id, callback = std::move(callback)](Result<SettingsCollector::Copies> copies) {
        if (!copies) return callback(copies.GetError());
        ReadAndMergeSettings(call_id, *std::move(copies), callback);
      });
}

void SettingsStore::ReadAndMergeSettings(const CallId& call_id, SettingsCollector::Copies copies,
                                         Callback callback) {
  store_.ExecuteTransaction(
      {.reads = {{.key = GetSettingsKey(call_id)}}},
      guard_.Bind([this, call_id, copies = std::move(copies),
                   callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(MakeUnavailableError(response.GetError()));
        Result<CallSettings> settings = DecodeSettings(response->reads.at(0));
        if (!settings) return callback(std::move(settings));
        // After a restore, the copies apply before they are written back.
        for (const CallSettings& copy : copies) settings->MergeCopy(copy);
        callback(std::move(settings));
      }));
}

void SettingsStore::UpdateSettings(const CallId& call_id, Mutation mutation, Callback callback) {
  collector_.CollectCopies(call_id,
                           [this, call_id, mutation = std::move(mutation),
                            callback = std::move(callback)](Result<SettingsCollector::Copies> copies) {
                             if (!copies) return callback(copies.GetError());
                             EnqueueUpdate(call_id, mutation, callback, *std::move(copies));
                           });
}

void SettingsStore::EnqueueUpdate(const CallId& call_id, Mutation mutation, Callback callback,
                                  SettingsCollector::Copies copies) {
  std::deque<Update>& updates = updates_[call_id];
  updates.push_back({std::move(mutation), std::move(callback), context_.scheduler.GetNow() + kUpdateTimeout,
                     std::move(copies)});
  if (updates.size() == 1) StartAttempt(call_id);
}

void SettingsStore::StartAttempt(const CallId& call_id) {
  store_.ExecuteTransaction({.reads = {{.key = GetSettingsKey(call_id)}}},
                            guard_.Bind([this, call_id, update_count = updates_.at(call_id).size()](
                                            const Result<MetadataResponse>& response) {
                              if (response) return WriteUpdates(call_id, update_count, response->reads.at(0));
                              RetryAttempt(call_id, MakeUnavailableError(response.GetError()));
                            }));
}

// An update that arrived after the read began is left out, since its refusal could rest on stale settings.
void SettingsStore::WriteUpdates(const CallId& call_id, size_t update_count,
                                 const std::vector<MetadataEntry>& entries) {
  Result<CallSettings> settings = DecodeSettings(entries);
  std::vector<Status> outcomes(update_count, kOk);
  if (!settings) return FinishAttempt(call_id, outcomes, settings);
  for (size_t index = 0; index < update_count; ++index) {
    CallSettings changed = *settings;
    const Update& update = updates_.at(call_id)[index];
    for (const CallSettings& copy : update.copies) changed.MergeCopy(copy);
    const std::optional<WallTime> previous_change_time = changed.change_time;
    outcomes[index] = update.mutation(changed);
    if (!outcomes[index]) continue;
    // A restored copy keeps its time, so that a later copy can still replace it.
    if (changed.change_time == previous_change_time)
      changed.MarkChanged(GetClusterGeneration(context_), context_.scheduler.GetWallTime());
    *settings = std::move(changed);
  }
  if (std::ranges::none_of(outcomes, &Status::IsOk)) return FinishAttempt(call_id, outcomes, settings);
  const std::string key = GetSettingsKey(call_id);
  store_.ExecuteTransaction(
      {.conditions = {{key, entries.empty() ? 0 : entries.front().revision}},
       .writes = {{key, SettingsFormat::Encode(*settings)},
                  {GetPendingKey(call_id), ""},
                  {GetCreatedKey(call_id),
                   settings->creation_time ? std::optional<std::string>("") : std::nullopt}}},
      guard_.Bind(
          [this, call_id, outcomes, settings = *settings](const Result<MetadataResponse>& response) mutable {
            if (!response) return RetryAttempt(call_id, MakeUnavailableError(response.GetError()));
            if (!response->conditions_held) {
              return RetryAttempt(call_id, {ErrorCode::kUnavailable,
                                            fmt::format("other requests keep changing call_id={}", call_id)});
            }
            settings.version = context_.membership.MakeEpoch(response->revision);
            FinishAttempt(call_id, outcomes, settings);
          }));
}

void SettingsStore::FinishAttempt(const CallId& call_id, const std::vector<Status>& outcomes,
                                  const Result<CallSettings>& settings) {
  const std::vector<Update> updates = TakeUpdates(call_id, outcomes.size());
  if (updates_.contains(call_id)) StartAttempt(call_id);
  for (size_t index = 0; index < updates.size(); ++index)
    updates[index].callback(outcomes[index] ? settings : outcomes[index].GetError());
}

void SettingsStore::RetryAttempt(const CallId& call_id, const Error& error) {
  Scheduler& scheduler = context_.scheduler;
  const auto is_overdue = [&](const Update& update) { return scheduler.GetNow() >= update.deadline; };
  const std::vector<Update> updates =
      TakeUpdates(call_id, std::ranges::count_if(updates_.at(call_id), is_overdue));
  if (updates_.contains(call_id)) {
    scheduler.ScheduleTask(
        scheduler.GetNow() + TimeDelta(scheduler.GenerateRandom() % kMaxRetryDelay.count()),
        guard_.Bind([this, call_id] { StartAttempt(call_id); }));
  }
  for (const Update& update : updates) update.callback(error);
}

std::vector<SettingsStore::Update> SettingsStore::TakeUpdates(const CallId& call_id, size_t update_count) {
  std::deque<Update>& queue = updates_.at(call_id);
  std::vector<Update> updates;
  for (; updates.size() < update_count; queue.pop_front()) updates.push_back(std::move(queue.front()));
  if (queue.empty()) updates_.erase(call_id);
  return updates;
}

void SettingsStore::ListCreatedCalls(const CallId& start_after, int limit,
                                     std::function<void(Result<std::vector<CallId>>)> callback) {
  store_.ExecuteTransaction(
      {.reads = {{.key = std::string(kCreatedPrefix),
                  .is_prefix = true,
                  .start_after = start_after.empty() ? "" : GetCreatedKey(start_after),
                  .limit = limit}}},
      guard_.Bind([callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(MakeUnavailableError(response.GetError()));
        std::vector<CallId> call_ids;
        for (const MetadataEntry& entry : response->reads.at(0))
          call_ids.push_back(entry.key.substr(kCreatedPrefix.size()));
        callback(std::move(call_ids));
      }));
}

void SettingsStore::ListPendingChanges(const CallId& start_after,
                                       std::function<void(Result<std::vector<PendingChange>>)> callback) {
  const auto read_settings = [this, callback = std::move(callback)](const Result<MetadataResponse>& listing) {
    if (!listing) return callback(listing.GetError());
    std::vector<PendingChange> changes;
    MetadataTransaction transaction;
    for (const MetadataEntry& entry : listing->reads.at(0)) {
      changes.push_back({entry.key.substr(kPendingPrefix.size()), entry.revision});
      transaction.reads.push_back({GetSettingsKey(changes.back().call_id)});
    }
    if (changes.empty()) return callback(std::move(changes));
    if (collector_.IsRestoring()) return ReadRestoredChanges(std::move(changes), callback);
    store_.ExecuteTransaction(
        std::move(transaction),
        guard_.Bind([this, callback, changes](const Result<MetadataResponse>& response) mutable {
          if (!response) return callback(response.GetError());
          for (size_t index = 0; index < changes.size(); ++index) {
            if (const Result<CallSettings> settings = DecodeSettings(response->reads.at(index)))
              changes[index].settings = *settings;
          }
          callback(std::move(changes));
        }));
  };
  store_.ExecuteTransaction({.reads = {{.key = std::string(kPendingPrefix),
                                        .is_prefix = true,
                                        .start_after = start_after.empty() ? "" : GetPendingKey(start_after),
                                        .limit = kPendingPageSize}}},
                            guard_.Bind(read_settings));
}

void SettingsStore::ReadRestoredChanges(std::vector<PendingChange> changes,
                                        std::function<void(Result<std::vector<PendingChange>>)> callback) {
  struct Page {
    size_t pending_count = 0;
    std::vector<PendingChange> changes;
    std::function<void(Result<std::vector<PendingChange>>)> callback;
  };
  const auto page = std::make_shared<Page>(Page{changes.size(), std::move(changes), std::move(callback)});
  for (PendingChange& change : page->changes) {
    ReadSettings(change.call_id, [&change, page](Result<CallSettings> settings) {
      change.is_restoring = !settings;
      if (settings) change.settings = *std::move(settings);
      if (--page->pending_count == 0) page->callback(page->changes);
    });
  }
}

void SettingsStore::ClearPendingChanges(std::span<const PendingChange> changes) {
  MetadataTransaction deletion;
  for (const PendingChange& change : changes) {
    deletion.conditions.push_back({GetPendingKey(change.call_id), change.revision});
    deletion.writes.push_back({GetPendingKey(change.call_id)});
  }
  if (!changes.empty())
    store_.ExecuteTransaction(std::move(deletion), [](const Result<MetadataResponse>&) {});
}

void SettingsStore::SendCopies(const CallId& call_id, const CallSettings& settings,
                               std::function<void(std::vector<NodeId>)> callback) {
  struct Outcome {
    size_t pending_count = 0;
    std::vector<NodeId> failed_nodes;
    std::function<void(std::vector<NodeId>)> callback;
  };
  auto nodes = RankNodesByHash(context_.membership.GetSchedulableNodes(), call_id);
  nodes.resize(std::min(nodes.size(), kSettingsCopyCount));
  const auto outcome = std::make_shared<Outcome>(Outcome{nodes.size(), {}, std::move(callback)});
  for (const NodeRecord* node : nodes) {
    context_.messenger.Call(node->identity.id, SettingsCopy{call_id, settings}, kCopyTimeout,
                            guard_.Bind([outcome, node_id = node->identity.id](const Status& status) {
                              if (!status) outcome->failed_nodes.push_back(node_id);
                              if (--outcome->pending_count == 0) outcome->callback(outcome->failed_nodes);
                            }));
  }
}

void SettingsStore::HandleMembershipChange() {
  membership_change_time_ = context_.scheduler.GetNow();
  ScheduleSweep();
}

void SettingsStore::ScheduleSweep() {
  is_sweep_outdated_ = true;
  sweep_timer_.StartNoLaterThan(context_.scheduler.GetNow() + kSweepDelayAfterChange);
}

void SettingsStore::ReadSweepPage() {
  sweep_timer_.StartAfter(kSweepInterval);
  const Membership& membership = context_.membership;
  if (SelectNodeByHash(membership.GetSchedulableNodes(), kSettingsPrefix)->identity !=
      membership.GetSelf().identity)
    return last_swept_key_.clear();
  // A cache would take the backup's settings, or their absence, as current.
  if (collector_.IsRestoring()) {
    last_swept_key_.clear();
    return ScheduleSweep();
  }
  if (last_swept_key_.empty()) {
    const Timestamp now = context_.scheduler.GetNow();
    is_sweep_outdated_ = now - membership_change_time_ < kSweepDelayAfterChange;
    sweep_ = std::make_shared<Sweep>(Sweep{now, !is_sweep_outdated_});
  }
  store_.ExecuteTransaction(
      {.reads = {{.key = std::string(kSettingsPrefix),
                  .is_prefix = true,
                  .start_after = last_swept_key_,
                  .limit = kSweepPageSize}}},
      guard_.Bind(
          [this, sweep = sweep_, start_after = last_swept_key_](const Result<MetadataResponse>& response) {
            // A timer has repeated a slow read.
            if (sweep != sweep_ || sweep->has_read_last_page || start_after != last_swept_key_) return;
            response ? SweepPage(response->reads.at(0)) : sweep_timer_.StartAfter(kSweepDelayAfterChange);
          }));
}

// The next sweep repeats a deletion that fails.
void SettingsStore::SweepPage(const std::vector<MetadataEntry>& entries) {
  sweep_->is_reliable &= context_.membership.HasCurrentView();
  MetadataTransaction deletion;
  for (const MetadataEntry& entry : entries) {
    const Result<CallSettings> settings = DecodeSettings({entry});
    // The lack of its copy must not mean that the call has no settings.
    sweep_->is_reliable &= static_cast<bool>(settings);
    if (!settings) continue;
    if (*settings != CallSettings()) {
      ++sweep_->pending_call_count;
      SendCopies(entry.key.substr(kSettingsPrefix.size()), *settings,
                 [this, sweep = sweep_](const std::vector<NodeId>& failed_nodes) {
                   sweep->failed_nodes.insert(failed_nodes.begin(), failed_nodes.end());
                   --sweep->pending_call_count;
                   AnnounceSweep(*sweep);
                 });
      continue;
    }
    deletion.conditions.push_back({entry.key, entry.revision});
    deletion.writes.push_back({.key = entry.key});
    deletion.writes.push_back({.key = GetCreatedKey(entry.key.substr(kSettingsPrefix.size()))});
  }
  if (!deletion.writes.empty())
    store_.ExecuteTransaction(std::move(deletion), [](const Result<MetadataResponse>&) {});
  const bool is_last_page = std::ssize(entries) < kSweepPageSize;
  last_swept_key_ = is_last_page ? "" : entries.back().key;
  if (!is_last_page) return sweep_timer_.StartAfter(kSweepPageInterval);
  if (is_sweep_outdated_)
    sweep_timer_.StartAt(
        std::max(context_.scheduler.GetNow(), membership_change_time_ + kSweepDelayAfterChange));
  sweep_->has_read_last_page = true;
  AnnounceSweep(*sweep_);
}

void SettingsStore::AnnounceSweep(const Sweep& sweep) {
  if (!sweep.has_read_last_page || sweep.pending_call_count > 0) return;
  if (!sweep.is_reliable || !sweep.failed_nodes.empty()) ScheduleSweep();
  if (!sweep.is_reliable) return;
  const SettingsSweepNotice notice{context_.scheduler.GetNow() - sweep.start_time};
  for (const NodeRecord& node : context_.membership.GetSchedulableNodes()) {
    if (sweep.failed_nodes.contains(node.identity.id)) continue;
    context_.messenger.Call(node.identity.id, notice, SettingsSweepNotice::kTimeout,
                            guard_.Bind([this](const Status& status) {
                              if (!status) ScheduleSweep();
                            }));
  }
}

}  // namespace ronde
