#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/io/timer.h"
#include "base/record_format.h"
#include "call/controller/controller_context.h"
#include "call/controller/settings_collector.h"
#include "call/protocol/call_settings.h"

namespace ronde {

using SettingsFormat = RecordFormat<CallSettings, 2, FixedLayout<Fields<CallSettings, 7>>>;

// The calls' settings in the metadata store. Only API requests write them, and the node that the rendezvous
// hash selects sweeps them: it deletes those that have expired, and copies the others to their calls' nodes.
//
//   call-settings/<call_id>  format version, CallSettings
//   created-calls/<call_id>  empty; exists while `creation_time` is set, so a listing skips the ended calls
//   pending-settings/<call_id>  empty; written with each change, and deleted once the call's nodes have it
class SettingsStore {
 public:
  using Callback = std::function<void(Result<CallSettings>)>;
  // Runs again after each conflict or unknown outcome, so it must be idempotent.
  using Mutation = std::function<Status(CallSettings&)>;

  struct PendingChange {
    CallId call_id;
    Revision revision = 0;  // Of the key under pending-settings/.
    CallSettings settings;
    // A copy from before a restore is unavailable, so `settings` may be outdated.
    bool is_restoring = false;
  };
  static constexpr int kPendingPageSize = 100;

  SettingsStore(const ControllerContext& context, MetadataStore& store);

  WriteBackProgress& GetWriteBackProgress() { return collector_.GetWriteBackProgress(); }
  // One attempt. Absent and expired settings are empty.
  void ReadSettings(const CallId& call_id, Callback callback);
  // Applies `mutation` by compare-and-swap, and retries for 2 s. Concurrent updates of a call share a write,
  // so the result can include later ones.
  void UpdateSettings(const CallId& call_id, Mutation mutation, Callback callback);
  // Likewise, but merges only `copies` before `mutation`, and asks no node for those from before a restore.
  void EnqueueUpdate(const CallId& call_id, Mutation mutation, Callback callback,
                     SettingsCollector::Copies copies = {});
  void ListCreatedCalls(const CallId& start_after, int limit,
                        std::function<void(Result<std::vector<CallId>>)> callback);
  void ListPendingChanges(const CallId& start_after,
                          std::function<void(Result<std::vector<PendingChange>>)> callback);
  // Has no effect if one of the calls has changed again.
  void ClearPendingChanges(std::span<const PendingChange> changes);
  // Sends the settings to the call's controller and its successors, which keep them for an outage of the
  // store. `callback` gets the nodes that have not acknowledged them.
  void SendCopies(const CallId& call_id, const CallSettings& settings,
                  std::function<void(std::vector<NodeId>)> callback);

 private:
  struct Update {
    Mutation mutation;
    Callback callback;
    Timestamp deadline;
    SettingsCollector::Copies copies;
  };

  struct Sweep {
    Timestamp start_time;
    // No view differed from this node's at the start, and this one has stayed current.
    bool is_reliable = false;
    bool has_read_last_page = false;
    size_t pending_call_count = 0;
    std::set<NodeId> failed_nodes;
  };

  Result<CallSettings> DecodeSettings(const std::vector<MetadataEntry>& entries) const;
  void ReadAndMergeSettings(const CallId& call_id, SettingsCollector::Copies copies, Callback callback);
  // Sets the `settings` of each of `changes` with `ReadSettings`.
  void ReadRestoredChanges(std::vector<PendingChange> changes,
                           std::function<void(Result<std::vector<PendingChange>>)> callback);
  void StartAttempt(const CallId& call_id);
  void WriteUpdates(const CallId& call_id, size_t update_count, const std::vector<MetadataEntry>& entries);
  // `outcomes` has the result of the mutation of each of the call's first updates.
  void FinishAttempt(const CallId& call_id, const std::vector<Status>& outcomes,
                     const Result<CallSettings>& settings);
  // Fails the updates whose deadline has passed.
  void RetryAttempt(const CallId& call_id, const Error& error);
  std::vector<Update> TakeUpdates(const CallId& call_id, size_t update_count);
  void ReadSweepPage();
  void HandleMembershipChange();
  void SweepPage(const std::vector<MetadataEntry>& entries);
  // Does nothing until the sweep has ended and each copy has an outcome.
  void AnnounceSweep(const Sweep& sweep);
  void ScheduleSweep();

  const ControllerContext& context_;
  MetadataStore& store_;
  SettingsCollector collector_;
  // In order of arrival. Each of these calls has one attempt running or scheduled.
  std::map<CallId, std::deque<Update>> updates_;
  std::string last_swept_key_;
  std::shared_ptr<Sweep> sweep_;
  bool is_sweep_outdated_ = false;  // Another sweep must follow the current one.
  Timestamp membership_change_time_;
  Timer sweep_timer_;
  Registration membership_observer_;
  CallbackGuard guard_;
};

}  // namespace ronde
