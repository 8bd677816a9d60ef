#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/counters.h"
#include "base/io/backoff.h"
#include "base/io/task.h"
#include "call/state/call_changes.h"
#include "call/state/call_commands.h"
#include "call/state/call_copier.h"
#include "call/state/home_claimer.h"
#include "call/state/recent_results.h"
#include "call/state/tenant_client.h"
#include "call/state/write_budget.h"
#include "cluster/membership/membership.h"
#include "recording/catalog/recording_catalog.h"

namespace ronde {

// Everything in it outlives the stores.
struct CallStoreContext {
  Scheduler& scheduler;
  Membership& membership;
  MetadataStore& metadata_store;
  RecordingCatalog& catalog;
  Counters& counters;
  // The cluster has a receiver of webhooks.
  bool has_webhooks = false;
  HomeClaimer* home_claimer = nullptr;    // Null unless the cell is part of a deployment.
  const TenantClient* tenants = nullptr;  // Without it, no call is metered or limited.
  // See `ClaimCall::resume_time`. May be null.
  std::function<std::optional<WallTime>(const CallId&)> find_resume_time;

  // Otherwise no outbox entry is written.
  bool HasWebhook(const CallId& call_id) const {
    return has_webhooks || (tenants != nullptr && tenants->HasWebhook(call_id));
  }
};

// Commits the commands of one call, for its controller. One transaction is in flight, and waiting commands
// share the next. Each is conditional on the revision of the call's head and on this incarnation's
// registration, so two stores of one call are harmless. After an unknown outcome, the store reads the call
// again and writes the head, so that the earlier transaction cannot be applied later.
class CallStore {
 public:
  // No callback may destroy the store.
  struct Callbacks {
    // Returns the commands that are due in `record`, such as leaves and timeouts, up to `kMaxDueCount`. They
    // precede all requests. It is called again with their result until they have no effect, so a caller need
    // not remember what it has listed.
    std::function<std::vector<CallCommand>(const CallRecord& record)> list_due_commands;
    // Runs before the callbacks of the requests. `changes` is null if the record was read.
    std::function<void(const CallChanges* changes)> on_changed;
    // The following are optional. This one is for a `participant.left` that is being prepared.
    std::function<std::optional<QualitySample>(ParticipantId)> find_quality;
    // The slots that the call needs, and how many of them its tenant's limit allows.
    std::function<uint32_t()> get_slot_demand;
    std::function<void(uint32_t requested_count, const Result<uint32_t>& granted_count)> on_slots_reserved;
  };
  struct Request {
    // Runs for each attempt, with the state that the command will be applied to.
    std::function<CallCommand(const CallRecord& record)> create_command;
    // At this time the request fails as `control_plane_unavailable`, with an unknown outcome.
    Timestamp deadline;
    // Runs once, never from inside `AddRequest`, unless the store is destroyed first. A refusal too reflects
    // the current state. In a protected cell, it runs only once no takeover can lose that state.
    std::function<void(const Result<CommandResult>&)> callback;
    MetadataPriority priority = MetadataPriority::kNormal;
    CallCopier::OnSilence on_partner_silence = CallCopier::OnSilence::kEndTerm;
  };
  static constexpr size_t kMaxDueCount = 48;

  CallStore(const CallStoreContext& context, CallId call_id, Callbacks callbacks);

  // Returns the committed state, or null before the first read and while the meeting of a restored backup is
  // not ended yet. It is outdated only if another store has written since.
  const CallRecord* FindRecord() const { return is_usable_ ? &committed_ : nullptr; }
  void AddRequest(Request request);
  // Call when a command may have become due.
  void ScheduleCommit();
  // Call on a sign that another store has written.
  void ScheduleRead();
  void FailRequests(const Error& error);
  // No request waits, and no transaction is in flight.
  bool IsIdle() const {
    return requests_.empty() && tasks_.GetTaskCount() == 0 && (!copier_ || copier_->IsIdle());
  }
  // The cell is part of a deployment and lacks the head, so the call may have another home.
  bool IsHeadAbsent() const { return copier_ && is_usable_ && head_revision_ == 0; }
  bool IsReadPending() const { return needs_read_; }
  // Nothing is left to commit or to resolve, as of the last attempt.
  bool IsSettled() const { return IsIdle() && is_usable_ && !needs_read_ && !needs_fence_; }
  // A new store would have a new `WriteBudget`.
  bool HasWriteExcess() const { return write_budget_.GetExcess(context_.scheduler.GetNow()) > 0; }
  // The next commit moves the head's patch to the settings' key.
  bool HasObsoletePatch() const { return committed_.head.settings_patch && !NeedsPatches(); }
  // See `GetHeadDeletionTime`.
  WallTime GetDeletionTime() const;
  // Nothing of the call is needed any more, so the next commit deletes its head.
  bool HasExpired() const;
  // Without the slots that a transaction in flight releases.
  uint32_t GetHeldSlotCount() const;
  TenantLimits GetTenantLimits() const;
  // See `TenantClient::CheckCapacity`.
  Task<Status> CheckCapacity(TenantClient::Resource resource) const;

 private:
  struct Batch {
    CallChanges changes;
    bool needs_write = false;
    size_t command_count = 0;
    size_t dialog_count = 0;
    size_t dialog_size = 0;  // In bytes.
    MetadataPriority priority = MetadataPriority::kNormal;
    std::map<uint64_t, Result<CommandResult>> results;  // By request number.
    std::map<uint64_t, std::string> outbox_entries;     // By sequence.

    bool IsFull() const;
  };

  // What the tenant's limits allow one transaction.
  struct Reservation {
    uint64_t id = 0;      // Zero if nothing is reserved.
    TenantLimits limits;  // Of this call.
    // The limits then allow only what is committed, and a join beyond that fails with this error.
    Status status = kOk;
    // It does not cover the requests from this number on.
    uint64_t end_request_number = UINT64_MAX;
  };

  void StartAttempt();
  // Returns whether another attempt is needed at once.
  Task<Result<bool>> RunAttempt();
  Task<Reservation> ReserveCapacity();
  Task<Result<bool>> CommitCommands(const Reservation& reservation);
  Task<Status> ReadRecord();
  // Sets `outage_start_time_`.
  Task<Status> DetectOutage();
  // Returns the record without its sessions. `response` is that of `ReadRecord`.
  Result<CallRecord> DecodeRecord(const MetadataResponse& response);
  InheritCall CreateInheritance(uint64_t min_sequence) const;
  void AnswerRequest(Request request, const Result<CommandResult>& result);
  // Applies the due commands and the waiting requests to `working_`.
  Batch PrepareBatch(const Reservation& reservation);
  Result<CommandResult> AddCommand(Batch& batch, const CallCommand& command);
  Result<CommandResult> AddRequestedCommand(Batch& batch, const CallCommand& command);
  void AddOutboxEntries(Batch& batch);
  bool NeedsPatches() const;
  // Decides what the batch's head has of the settings and of the recent results.
  void CompleteHead(Batch& batch);
  std::optional<SettingsPatch> CreateSettingsPatch(bool has_changed);
  // Schedules the commit that moves the held events to the outbox.
  void WaitForCopyOfEvents();
  // Updates `delivered_end_sequence_`. Returns whether the outbox may still have an entry of the call.
  Task<Result<bool>> ReadOutbox();
  // Adds the records that `edits` change to `transaction`, and returns them.
  Task<Result<std::vector<StoredRecording>>> AddRecordingWrites(const std::vector<RecordingEdit>& edits,
                                                                MetadataTransaction& transaction);
  // Adds what a transaction needs to create the head.
  Task<Status> AddHomeClaim(MetadataTransaction& transaction);
  // Adds what a transaction needs to keep the head of a backup. Returns false if it has deleted the call
  // instead, because that has had another home since.
  Task<Result<bool>> AddRestoredHomeClaim(MetadataTransaction& transaction);
  // Returns those of the call's keys.
  std::vector<MetadataWrite> CreateWrites(const Batch& batch) const;
  // Returns false if a condition did not hold.
  Task<Result<bool>> CommitBatch(const Batch& batch, std::vector<MetadataWrite> writes);
  Task<Result<bool>> DeleteHead();
  // Deletes all keys of the call, unless its head has changed.
  Task<Status> DeleteKeys();
  MetadataTransaction CreateTransaction() const;
  Task<Result<MetadataResponse>> ExecuteTransaction(MetadataTransaction transaction);
  void ExpireRequests();

  const CallStoreContext& context_;
  const CallId call_id_;
  const Callbacks callbacks_;
  CallRecord committed_;
  CallRecord working_;  // `committed_` and the batch in flight.
  std::optional<Revision> head_revision_;
  // While `committed_` is the copy of a lost cell's call: its revision, and that cell.
  Revision copy_revision_ = 0;
  CellId lost_cell_id_{};
  CellProtection lost_protection_;
  std::optional<CallCopier> copier_;  // In a deployment.
  Revision read_revision_ = 0;        // Of the metadata store at the last read.
  // The next claim counts no usage from this time on.
  std::optional<WallTime> outage_start_time_;
  std::shared_ptr<const void> heartbeat_handle_;  // While the call has a meter.
  bool is_usable_ = false;
  bool is_working_current_ = false;
  bool needs_read_ = true;
  bool needs_fence_ = false;
  // An expired head whose events were undelivered is not examined again before this time.
  Timestamp deletion_retry_time_ = Timestamp::min();
  // Their writes had an unknown outcome. The fence rewrites those that exist, so that they reach the disks.
  std::set<RecordingId> unannounced_recording_ids_;
  bool needs_attempt_ = false;
  bool is_waiting_for_copy_ = false;
  uint64_t delivered_end_sequence_ = 0;  // See `EventRouting`.
  Timestamp next_outbox_read_time_ = Timestamp::min();
  WriteBudget write_budget_;
  bool was_batch_full_ = false;
  size_t written_patch_size_ = 0;  // In bytes, since the settings' key was written.
  RecentResults recent_results_;
  std::map<uint64_t, Request> requests_;
  uint64_t next_request_number_ = 0;
  std::string last_error_;
  Backoff backoff_;
  Timestamp retry_time_;
  Timer attempt_timer_;
  Timer deadline_timer_;
  TaskSet tasks_;
};

}  // namespace ronde
