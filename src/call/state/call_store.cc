#include "call/state/call_store.h"

#include <fmt/format.h>

#include "base/tenant.h"
#include "call/protocol/control_plane_error.h"
#include "call/state/apply_command.h"
#include "call/state/call_keys.h"
#include "call/state/event_routing.h"
#include "call/state/head_retention.h"
#include "call/state/meter_confirmation.h"
#include "call/state/tenant_entrant.h"
#include "cluster/cells/call_directory.h"
#include "cluster/cells/directory_keys.h"
#include "cluster/membership/membership_keys.h"
#include "recording/model/recording_id.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr BackoffPolicy kRetryPolicy = {.initial_delay = 25ms, .max_delay = 1s};
// A request need not wait for the back-off of due commands.
constexpr TimeDelta kMaxRequestRetryDelay = 100ms;
constexpr int kSessionPageSize = 1000;
// Keeps a transaction small enough for the metadata proxy to batch it.
constexpr size_t kMaxSessionWriteCount = 48;
constexpr size_t kMaxDialogWriteSize = 256 << 10;
// Keeps the sequence numbers of a transaction within the limit of `GetMinSequence`.
constexpr size_t kMaxCommandCount = 100;
// Bounds the memory of a call while the metadata store is unavailable.
constexpr size_t kMaxRequestCount = 20'000;
// What waits for the copy is examined again after this time.
constexpr TimeDelta kCopyTimeout = 1s;
// While the record lacks events that may be undelivered. See `CallHead::unretained_sequence`.
constexpr TimeDelta kOutboxPollInterval = 5s;

Revision GetHeadRevision(const MetadataResponse& response) {
  return response.reads.at(0).empty() ? 0 : response.reads[0].front().revision;
}

TenantCounts GetTenantCounts(const CallRecord& record) {
  return {static_cast<uint32_t>(record.GetOpenSessionCount()),
          record.head.meter ? record.head.meter->held_slot_count : 0};
}

bool AddsParticipant(const CallRecord& record, const CallCommand& command) {
  if (const auto* join = std::get_if<JoinCall>(&command.action))
    return record.IsNewcomer(GetTenantEntrant(join->participant));
  const auto* dial = std::get_if<BeginDial>(&command.action);
  return dial != nullptr && record.IsNewcomer({.identity = dial->parameters.identity});
}

bool IsTenantRefusal(const Result<CommandResult>& result) {
  return result ? result->eviction == DepartureReason::kTenantFull
                : result.GetError().cause == GetName(DepartureReason::kTenantFull);
}

}  // namespace

bool CallStore::Batch::IsFull() const {
  return changes.sessions.size() + changes.dials.size() + changes.live_streams.size() + dialog_count >=
             kMaxSessionWriteCount ||
         dialog_size >= kMaxDialogWriteSize || command_count >= kMaxCommandCount;
}

CallStore::CallStore(const CallStoreContext& context, CallId call_id, Callbacks callbacks)
    : context_(context),
      call_id_(std::move(call_id)),
      callbacks_(std::move(callbacks)),
      backoff_(kRetryPolicy),
      attempt_timer_(context.scheduler, [this] { StartAttempt(); }),
      deadline_timer_(context.scheduler, [this] { ExpireRequests(); }),
      tasks_(context.scheduler) {
  if (context.home_claimer != nullptr)
    copier_.emplace(context.scheduler, *context.home_claimer, call_id_, committed_);
  ScheduleCommit();
}

void CallStore::AddRequest(Request request) {
  const Timestamp now = context_.scheduler.GetNow();
  // Joins and leaves must not displace a removal or a stop.
  if (requests_.size() >= (request.priority == MetadataPriority::kUrgent ? 2 : 1) * kMaxRequestCount)
    request.deadline = now;
  deadline_timer_.StartNoLaterThan(request.deadline);
  requests_.emplace(next_request_number_++, std::move(request));
  retry_time_ = std::min(retry_time_, now + kMaxRequestRetryDelay);
  ScheduleCommit();
}

void CallStore::ScheduleCommit() {
  needs_attempt_ = true;
  if (tasks_.GetTaskCount() > 0) return;
  // No more commands can share a full transaction, and a removal may wait behind them.
  const Timestamp write_time = was_batch_full_ ? Timestamp() : write_budget_.GetNextWriteTime();
  attempt_timer_.StartNoLaterThan(std::max({context_.scheduler.GetNow(), retry_time_, write_time}));
}

void CallStore::ScheduleRead() {
  needs_read_ = true;
  ScheduleCommit();
}

void CallStore::FailRequests(const Error& error) {
  for (const auto& [number, request] : std::exchange(requests_, {})) request.callback(error);
  if (copier_) copier_->FailWaiters(error);
}

void CallStore::ExpireRequests() {
  std::vector<Request> expired_requests;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    if (entry->second.deadline <= context_.scheduler.GetNow()) {
      expired_requests.push_back(std::move(requests_.extract(entry++).mapped()));
    } else {
      deadline_timer_.StartNoLaterThan((entry++)->second.deadline);
    }
  }
  for (const Request& request : expired_requests) {
    context_.counters.Increment("call_commands_timed_out");
    request.callback(
        MakeControlPlaneError(fmt::format("etcd has not committed the change of call_id={}{}{}", call_id_,
                                          last_error_.empty() ? "" : ": ", last_error_)));
  }
}

void CallStore::StartAttempt() {
  needs_attempt_ = false;
  tasks_.AddTask(RunAttempt(), [this](const Result<bool>& needs_attempt) {
    if (needs_attempt) {
      last_error_.clear();
      if (*needs_attempt || needs_attempt_) ScheduleCommit();
      return;
    }
    last_error_ = needs_attempt.GetError().message;
    if (needs_attempt.GetError().code == ErrorCode::kDataCorrupted) FailRequests(needs_attempt.GetError());
    const TimeDelta delay = backoff_.TakeDelay(context_.scheduler);
    retry_time_ =
        context_.scheduler.GetNow() + (requests_.empty() ? delay : std::min(delay, kMaxRequestRetryDelay));
    ScheduleCommit();
  });
}

Task<Result<bool>> CallStore::RunAttempt() {
  if (const Status status = copier_ ? context_.home_claimer->GetLease().CheckHeld() : kOk; !status)
    co_return status.GetError();
  if (needs_read_) {
    const Status status = co_await ReadRecord();
    if (!status) co_return status.GetError();
  }
  const Status outage_status = co_await DetectOutage();
  if (!outage_status) co_return outage_status.GetError();
  const Reservation reservation = co_await ReserveCapacity();
  const std::optional<UsageMeter> previous_meter = committed_.head.meter;
  const Result<bool> needs_attempt = co_await CommitCommands(reservation);
  // A write of the meter ends the reservation, and after an unknown outcome one may still follow.
  if (reservation.id != 0 && committed_.head.meter == previous_meter && !needs_fence_)
    context_.tenants->ReleaseCapacity(call_id_, reservation.id);
  if (context_.tenants != nullptr)
    heartbeat_handle_ = committed_.head.meter ? context_.tenants->GetHeartbeat().AcquireHandle() : nullptr;
  co_return needs_attempt;
}

// A restore and the takeover of a cell have their own rules for the meter.
Task<Status> CallStore::DetectOutage() {
  outage_start_time_.reset();
  const CallHead& head = committed_.head;
  if (context_.tenants == nullptr || !head.meter || !is_usable_ ||
      head.controller == context_.membership.GetSelf().identity)
    co_return kOk;
  const WallTime confirmation_time = GetConfirmationTime(*head.meter);
  const Result<std::optional<WallTime>> start_time =
      co_await context_.tenants->GetHeartbeat().FindOutageStart(head.controller, confirmation_time);
  if (!start_time) co_return start_time.GetError();
  outage_start_time_ = *start_time;
  co_return kOk;
}

TenantLimits CallStore::GetTenantLimits() const {
  return context_.tenants != nullptr ? context_.tenants->GetLimits(call_id_) : TenantLimits();
}

uint32_t CallStore::GetHeldSlotCount() const {
  return std::min(GetTenantCounts(committed_).slot_count, GetTenantCounts(working_).slot_count);
}

Task<Status> CallStore::CheckCapacity(TenantClient::Resource resource) const {
  if (context_.tenants == nullptr) co_return kOk;
  co_return co_await context_.tenants->CheckCapacity(call_id_, GetTenantCounts(committed_), resource);
}

Task<CallStore::Reservation> CallStore::ReserveCapacity() {
  const TenantCounts committed = GetTenantCounts(committed_);
  ReserveCapacityRequest request{call_id_, GetTenantLimits(), committed, committed};
  Reservation reservation;
  if (request.limits.max_participant_count && is_usable_) {
    reservation.end_request_number = next_request_number_;
    for (const auto& [number, waiting] : requests_) {
      if (request.requested.participant_count - committed.participant_count == kMaxSessionWriteCount) {
        reservation.end_request_number = number;
        break;
      }
      if (AddsParticipant(committed_, waiting.create_command(committed_)))
        ++request.requested.participant_count;
    }
  }
  if (request.limits.max_slot_count && is_usable_ && committed_.head.meter && callbacks_.get_slot_demand)
    request.requested.slot_count = std::max(committed.slot_count, callbacks_.get_slot_demand());
  TenantCounts granted = committed;
  if (request.requested != committed) {
    request.reservation_id = context_.scheduler.GenerateRandom() | 1;
    request.revision = std::max(*head_revision_, read_revision_);
    const Result<TenantCounts> response = co_await context_.tenants->ReserveCapacity(request);
    if (response) granted = *response;
    if (!response) reservation.status = response.GetError();
    if (!response || granted != committed) reservation.id = request.reservation_id;
    if (request.requested.slot_count > committed.slot_count)
      callbacks_.on_slots_reserved(request.requested.slot_count,
                                   response ? Result<uint32_t>(granted.slot_count) : response.GetError());
  }
  if (granted.participant_count < request.requested.participant_count)
    reservation.limits.max_participant_count = granted.participant_count;
  if (request.limits.max_slot_count) reservation.limits.max_slot_count = granted.slot_count;
  co_return reservation;
}

Task<Result<bool>> CallStore::CommitCommands(const Reservation& reservation) {
  if (context_.tenants != nullptr && committed_.head.meter && is_usable_) {
    const Status status = context_.tenants->GetHeartbeat().CheckLocalOutages(*committed_.head.meter);
    if (!status) co_return status.GetError();
  }
  const Batch batch = PrepareBatch(reservation);
  was_batch_full_ = batch.IsFull();
  if (!batch.needs_write && batch.results.empty()) {
    backoff_.Reset();
    WaitForCopyOfEvents();
    if (HasExpired()) co_return co_await DeleteHead();
    if (committed_.head.unretained_sequence) {
      if (context_.scheduler.GetNow() >= next_outbox_read_time_) {
        const Result<bool> has_entries = co_await ReadOutbox();
        co_return has_entries ? Result<bool>(true) : has_entries;
      }
      attempt_timer_.StartNoLaterThan(next_outbox_read_time_);
    }
    co_return requests_.lower_bound(reservation.end_request_number) != requests_.end();
  }
  std::vector<MetadataWrite> writes = CreateWrites(batch);
  if (copier_ && is_usable_ &&
      !copier_->CanCommit(writes, batch.changes.head.controller != committed_.head.controller)) {
    Channel<Status> results;
    copier_->WaitForCopy(committed_.head.sequence, context_.scheduler.GetNow() + kCopyTimeout,
                         CallCopier::OnSilence::kEndTerm, results.CreateCallback());
    const Status status = co_await results.Receive();
    co_return status ? Result<bool>(true) : status.GetError();
  }
  const Result<bool> is_committed = co_await CommitBatch(batch, std::move(writes));
  if (!is_committed) co_return is_committed;
  if (!*is_committed) {
    context_.counters.Increment("call_commit_conflicts");
    co_return Error{ErrorCode::kUnavailable, "another node has changed the call or its recording"};
  }
  backoff_.Reset();
  for (const auto& [number, result] : batch.results) {
    if (const auto request = requests_.extract(number)) AnswerRequest(std::move(request.mapped()), result);
  }
  co_return true;
}

void CallStore::AnswerRequest(Request request, const Result<CommandResult>& result) {
  if (!copier_) return request.callback(result);
  const auto answer = [result, callback = std::move(request.callback)](const Status& status) {
    callback(status ? result : status.GetError());
  };
  copier_->WaitForCopy(committed_.head.sequence, request.deadline, request.on_partner_silence, answer);
}

Result<CallRecord> CallStore::DecodeRecord(const MetadataResponse& response) {
  copy_revision_ = 0;
  if (!copier_ || GetHeadRevision(response) != 0) return DecodeCallReads(response);
  const Result<CallCopy> copy = DecodeCallCopy(response.reads.at(2));
  if (!copy) return copy.GetError();
  const CellTable& table = context_.home_claimer->GetTable();
  // The other keys then belong to the copy of a call that has its home elsewhere.
  const uint32_t generation = GetGeneration(context_.membership.GetSelf().identity.incarnation);
  if (!IsInherited(*copy, table, generation)) return CallRecord();
  Result<CallCopy> whole = CallCopyFormat::Decode(response.reads[2][0].value, response.reads[2][0].key);
  if (!whole) return whole.GetError();
  copy_revision_ = GetKeyRevision(response.reads[2]);
  lost_cell_id_ = copy->cell;
  lost_protection_ = table.FindCell(copy->cell)->protection;
  if (IsInheritedFromBackup(*copy, table, generation)) {
    // The takeover that the restore has undone has continued the recording, and has counted the usage.
    whole->head.recording.reset();
    lost_protection_ = {.generation = GetGeneration(copy->head.controller.incarnation),
                        .partner_generation = *copy->partner_generation,
                        .takeover_time = context_.scheduler.GetWallTime(),
                        .clock_offset = lost_protection_.clock_offset};
  }
  return DecodeCallReads(response, whole->head);
}

InheritCall CallStore::CreateInheritance(uint64_t min_sequence) const {
  const CallHead& head = committed_.head;
  const ClockOffset offset = lost_protection_.GetClockOffset();
  // A takeover can be any time late, so only the last signs of life show until when the meeting went on.
  const WallTime activity_time =
      std::max({lost_protection_.renewal_time.value_or(WallTime()), offset.ToLocalTime(head.presence_time),
                head.recording ? offset.ToLocalTime(GetCreationTime(head.recording->id)) : WallTime()});
  const WallTime loss_time =
      std::min(activity_time, std::min(lost_protection_.takeover_time, context_.scheduler.GetWallTime()) -
                                  kCellFenceTimeout - kLeaseGrantWindow);
  return {{context_.membership.GetSelf().identity.id,
           Incarnation{CombineGenerationAndRevision(lost_protection_.partner_generation, 0)}},
          lost_protection_.generation,
          loss_time,
          CreateRecordingId(call_id_, loss_time, context_.scheduler.GenerateRandom()),
          min_sequence,
          lost_protection_.takeover_time,
          ToInteger(lost_cell_id_),
          offset};
}

Task<Result<MetadataResponse>> CallStore::ExecuteTransaction(MetadataTransaction transaction) {
  Channel<Result<MetadataResponse>> responses;
  context_.metadata_store.ExecuteTransaction(std::move(transaction), responses.CreateCallback());
  co_return co_await responses.Receive();
}

Task<Status> CallStore::ReadRecord() {
  MetadataTransaction transaction;
  for (const auto& [number, request] : requests_)
    transaction.priority = std::min(transaction.priority, request.priority);
  transaction.reads = CreateCallReads(call_id_);
  if (copier_) transaction.reads.push_back({GetCallKey(kCallCopyPrefix, call_id_)});
  transaction.reads.push_back(
      {.key = GetSessionPrefix(call_id_), .is_prefix = true, .limit = kSessionPageSize});
  Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  const Revision head_revision = GetHeadRevision(*response);
  read_revision_ = response->revision;
  const bool has_copy = copier_ && (copy_revision_ != 0 || !response->reads.at(2).empty());
  if (head_revision == head_revision_ && !has_copy) {
    needs_read_ = false;
    co_return kOk;
  }
  Result<CallRecord> record = DecodeRecord(*response);
  if (!record) co_return record.GetError();
  transaction.reads.erase(transaction.reads.begin() + 1);
  while (head_revision != 0 || copy_revision_ != 0) {
    const std::vector<MetadataEntry>& entries = response->reads.back();
    for (const MetadataEntry& entry : entries) {
      if (const Status status = DecodeSessionEntry(entry, *record); !status) co_return status.GetError();
    }
    if (std::ssize(entries) < kSessionPageSize) break;
    transaction.reads.back().start_after = entries.back().key;
    response = co_await ExecuteTransaction(transaction);
    if (!response) co_return response.GetError();
    if (GetHeadRevision(*response) != head_revision)
      co_return Error{ErrorCode::kUnavailable, "the call has changed between two pages of its sessions"};
  }
  committed_ = *std::move(record);
  recent_results_.HandleRead(committed_.head);
  head_revision_ = head_revision;
  needs_read_ = is_working_current_ = false;
  const Incarnation self = context_.membership.GetSelf().identity.incarnation;
  is_usable_ =
      head_revision == 0 || GetGeneration(committed_.head.controller.incarnation) >= GetGeneration(self);
  is_usable_ &= copy_revision_ == 0;
  if (copier_) copier_->HandleRead();
  if (is_usable_) callbacks_.on_changed(nullptr);
  co_return kOk;
}

Result<CommandResult> CallStore::AddCommand(Batch& batch, const CallCommand& command) {
  // The commands of a batch pass one copy of the settings on, since a copy for each would stall the node.
  std::optional<CallSettings>& batch_settings = batch.changes.settings;
  const bool had_settings = batch_settings.has_value();
  Result<CallChanges> changes =
      ApplyCommand(working_, command, context_.scheduler.GetWallTime(), &batch_settings);
  if (changes && changes->settings) {
    batch_settings = std::exchange(changes->settings, std::nullopt);
    SettingsPatch patch{.identities = ListChangedIdentities(working_.settings, *batch_settings)};
    patch.excerpt = CreateExcerpt(*batch_settings, patch.identities);
    patch.ApplyTo(working_.settings);
  } else if (had_settings && !batch_settings) {
    batch_settings = working_.settings;
  }
  if (!changes) return changes.GetError();
  const CommandResult result = changes->result;
  if (changes->head.sequence == working_.head.sequence) return result;
  is_working_current_ = false;
  for (const auto& [participant_id, session] : changes->sessions) {
    if (!ChangesDialogKey(working_, participant_id, session)) continue;
    ++batch.dialog_count;
    batch.dialog_size += session && session->dialog ? session->dialog->ciphertext.size() : 0;
  }
  for (CallEvent& event : changes->events) {
    if (event.type == CallEventType::kParticipantLeft && callbacks_.find_quality)
      event.quality = callbacks_.find_quality(event.participant_id);
  }
  changes->ApplyTo(working_);
  batch.changes.AppendChanges(*std::move(changes));
  batch.needs_write = true;
  // A move takes a number for each of its identities.
  const auto* change = std::get_if<ChangeSettings>(&command.action);
  batch.command_count += 1 + (change != nullptr ? change->destinations.size() : 0);
  return result;
}

CallStore::Batch CallStore::PrepareBatch(const Reservation& reservation) {
  if (!std::exchange(is_working_current_, true)) working_ = committed_;
  Batch batch;
  const Membership& membership = context_.membership;
  const NodeIdentity self = membership.GetSelf().identity;
  const CallHead& head = committed_.head;
  if (head.controller != self || needs_fence_ || copy_revision_ != 0) {
    uint64_t min_sequence = GetMinSequence(membership.MakeEpoch(read_revision_));
    if (context_.home_claimer != nullptr)
      min_sequence = std::max(min_sequence, GetMinSequence(context_.scheduler.GetWallTime()));
    if (copy_revision_ != 0) std::ignore = AddCommand(batch, {CreateInheritance(min_sequence)});
    if (outage_start_time_ && working_.head.meter)
      SkipUsage(*working_.head.meter, *outage_start_time_, context_.scheduler.GetWallTime());
    const CallCommand claim{
        ClaimCall{self, copy_revision_ != 0 || membership.IsRevoked(head.controller), min_sequence,
                  context_.tenants != nullptr && !GetTenant(call_id_).empty(),
                  context_.find_resume_time ? context_.find_resume_time(call_id_) : std::nullopt}};
    std::ignore = AddCommand(batch, claim);
    // A call that is only read, and has no timeout pending, needs no controller.
    batch.needs_write = head.IsActive() || needs_fence_ || !is_usable_;
  }
  if (context_.tenants != nullptr && working_.head.meter && is_usable_)
    batch.needs_write |= context_.tenants->GetHeartbeat().SkipLocalOutages(*working_.head.meter);
  const auto close_ended_sessions = [&] {
    while (working_.head.end_sequence != 0 && !batch.IsFull())
      std::ignore = AddCommand(batch, {CloseEndedSession()});
  };
  close_ended_sessions();
  for (uint64_t sequence = UINT64_MAX; is_usable_ && !batch.IsFull() && sequence != working_.head.sequence;) {
    sequence = working_.head.sequence;
    for (CallCommand& command : callbacks_.list_due_commands(working_)) {
      command.limits = reservation.limits;
      if (!batch.IsFull()) std::ignore = AddCommand(batch, command);
    }
  }
  for (auto entry = requests_.begin(); entry != requests_.end() && is_usable_ && !batch.IsFull(); ++entry) {
    if (entry->first >= reservation.end_request_number) break;
    CallCommand command = entry->second.create_command(working_);
    command.limits = reservation.limits;
    Result<CommandResult> result = AddRequestedCommand(batch, command);
    if (!reservation.status && IsTenantRefusal(result)) result = reservation.status.GetError();
    batch.results.emplace(entry->first, std::move(result));
    close_ended_sessions();
  }
  // A request that is not in this transaction waits for it too.
  for (const auto& [number, request] : requests_) batch.priority = std::min(batch.priority, request.priority);
  AddOutboxEntries(batch);
  CompleteHead(batch);
  return batch;
}

Result<CommandResult> CallStore::AddRequestedCommand(Batch& batch, const CallCommand& command) {
  if (auto result = recent_results_.FindResult(working_.head, command, context_.scheduler.GetWallTime()))
    return *std::move(result);
  const Status status = write_budget_.CheckCommand(working_, command, context_.scheduler.GetNow());
  if (status) return AddCommand(batch, command);
  context_.counters.Increment("call_commands_rate_limited");
  return status.GetError();
}

bool CallStore::NeedsPatches() const {
  return write_budget_.GetExcess(context_.scheduler.GetNow()) >= WriteBudget::kPatchExcess;
}

void CallStore::CompleteHead(Batch& batch) {
  if (!batch.needs_write && !HasObsoletePatch()) return;
  CallHead& head = working_.head;
  is_working_current_ = false;
  batch.needs_write = true;
  recent_results_.TakeResults(committed_.head, head, context_.scheduler.GetWallTime());
  const std::optional<SettingsPatch>& previous = committed_.head.settings_patch;
  head.settings_patch = CreateSettingsPatch(batch.changes.settings.has_value());
  if (previous && (!head.settings_patch || head.settings_patch->base_version != previous->base_version))
    batch.changes.settings = working_.settings;
  // Another cell's copy is identified by its sequence. A takeover resets `first_held_sequence`.
  if (head.sequence == committed_.head.sequence) {
    CallHead unchanged_head = committed_.head;
    unchanged_head.first_held_sequence = head.first_held_sequence;
    if (head != unchanged_head || batch.changes.settings || !batch.changes.event_entries.empty())
      ++head.sequence;
  }
  batch.changes.head = head;
}

std::optional<SettingsPatch> CallStore::CreateSettingsPatch(bool has_changed) {
  const CallSettings& settings = working_.settings;
  std::optional<SettingsPatch> patch = committed_.head.settings_patch;
  if (!NeedsPatches() || (!patch && !has_changed) || !settings.expiry_time || !AreSettingsLarge(settings))
    return std::nullopt;
  if (patch) {
    if (has_changed) {
      patch->identities.merge(ListChangedIdentities(committed_.settings, settings));
      patch->excerpt = CreateExcerpt(settings, patch->identities);
    }
    if (patch->identities.empty()) return patch;
    // Each transaction writes the patch again. Once that has cost as much as the settings, those are written.
    written_patch_size_ += Serialize(*patch).size();
    if (written_patch_size_ < Serialize(settings).size()) return patch;
  }
  written_patch_size_ = 0;
  return SettingsPatch{settings.version};
}

void CallStore::AddOutboxEntries(Batch& batch) {
  const bool has_events = batch.needs_write && !batch.changes.events.empty() && context_.HasWebhook(call_id_);
  if (!has_events && working_.head.first_held_sequence == 0 && !working_.head.unretained_sequence) return;
  CallChanges changes{.head = working_.head};
  if (has_events) changes.events = batch.changes.events;
  const CellTable* table = copier_ ? &context_.home_claimer->GetTable() : nullptr;
  const EventRouting routing{
      .is_copied = [this](uint64_t sequence) { return !copier_ || copier_->IsCopied(sequence); },
      .retains_events = table != nullptr && !table->ListOtherCells(table->GetSelf().region).empty(),
      .delivered_end_sequence = delivered_end_sequence_};
  batch.outbox_entries = RouteEvents(working_, changes, routing);
  if (!has_events && changes.head == working_.head) return;
  is_working_current_ = false;
  changes.ApplyTo(working_);
  batch.changes.head = std::move(changes.head);
  for (auto& [sequence, value] : changes.event_entries)
    batch.changes.event_entries[sequence] = std::move(value);
  batch.needs_write = true;
}

void CallStore::WaitForCopyOfEvents() {
  const uint64_t sequence = committed_.head.first_held_sequence;
  if (sequence == 0 || std::exchange(is_waiting_for_copy_, true)) return;
  copier_->ObserveCopy(sequence, context_.scheduler.GetNow() + kCopyTimeout, [this](const Status&) {
    is_waiting_for_copy_ = false;
    ScheduleCommit();
  });
}

Task<Result<bool>> CallStore::ReadOutbox() {
  const MetadataTransaction read{.reads = CreateOutboxReads(call_id_)};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(read);
  if (!response) co_return response.GetError();
  next_outbox_read_time_ = context_.scheduler.GetNow() + kOutboxPollInterval;
  const std::optional<uint64_t> sequence = FindFirstUndeliveredSequence(call_id_, response->reads);
  const CallHead& head = committed_.head;
  delivered_end_sequence_ =
      sequence.value_or(head.first_held_sequence != 0 ? head.first_held_sequence : head.sequence + 1);
  co_return sequence.has_value();
}

Task<Result<std::vector<StoredRecording>>> CallStore::AddRecordingWrites(
    const std::vector<RecordingEdit>& edits, MetadataTransaction& transaction) {
  std::vector<StoredRecording> recordings;
  for (const RecordingEdit& edit : edits) {
    if (edit.type == RecordingEdit::Type::kCreate) {
      const uint32_t generation = GetGeneration(context_.membership.GetSelf().identity.incarnation);
      // Any node can play or upload the recording, and all of them must compute the same timeline.
      const bool plays_all_speech =
          std::ranges::all_of(context_.membership.GetLiveNodes(),
                              [](const NodeRecord& node) { return node.can_play_all_speech == true; });
      recordings.push_back(
          {edit.recording_id, {.cluster_generation = generation, .plays_all_speech = plays_all_speech}});
    } else if (recordings.empty() || recordings.back().id != edit.recording_id) {
      Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(edit.recording_id);
      if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return stored.GetError();
      // A record that is lost or unreadable must not block the call's other commands.
      if (stored && edit.ApplyTo(stored->record)) recordings.push_back(*std::move(stored));
      continue;
    }
    edit.ApplyTo(recordings.back().record);
  }
  for (const RecordingId& recording_id : unannounced_recording_ids_) {
    if (std::ranges::count(recordings, recording_id, &StoredRecording::id) > 0) continue;
    Result<StoredRecording> stored = co_await context_.catalog.ReadRecording(recording_id);
    if (!stored && stored.GetError().code == ErrorCode::kUnavailable) co_return stored.GetError();
    if (stored) recordings.push_back(*std::move(stored));
  }
  for (StoredRecording& recording : recordings) context_.catalog.AddRecordWrite(recording, transaction);
  co_return recordings;
}

MetadataTransaction CallStore::CreateTransaction() const {
  const std::string head_key = GetCallKey(kCallHeadPrefix, call_id_);
  return {.conditions = {{head_key, *head_revision_},
                         MakeRegisteredCondition(context_.membership.GetSelf().identity)}};
}

Task<Status> CallStore::AddHomeClaim(MetadataTransaction& transaction) {
  if (context_.home_claimer == nullptr) {
    // Once the cell has joined a deployment, a node that does not know of it must create no call.
    transaction.conditions.push_back({std::string(kSweepKey), 0});
    co_return kOk;
  }
  const Status status = co_await context_.home_claimer->ClaimHome(call_id_, copy_revision_, transaction);
  if (status) co_return kOk;
  needs_read_ = true;
  // No head of this cell can appear now, so an earlier transaction needs no fence.
  if (IsWrongHome(status.GetError())) needs_fence_ = false;
  if (!status.GetError().cause.empty() || status.GetError().code != ErrorCode::kUnavailable)
    FailRequests(status.GetError());
  co_return status;
}

Task<Result<bool>> CallStore::AddRestoredHomeClaim(MetadataTransaction& transaction) {
  const Result<bool> is_home = co_await context_.home_claimer->ReclaimHome(call_id_, transaction);
  if (!is_home || *is_home) co_return is_home;
  const Status status = co_await DeleteKeys();
  if (!status) co_return status.GetError();
  context_.counters.Increment("restored_calls_discarded");
  FailRequests(MakeWrongHomeError(call_id_));
  co_return false;
}

std::vector<MetadataWrite> CallStore::CreateWrites(const Batch& batch) const {
  if (copy_revision_ == 0)
    return batch.needs_write ? CreateCallWrites(call_id_, committed_, batch.changes)
                             : std::vector<MetadataWrite>();
  // The copy has the sessions' keys, and no index.
  CallRecord stored = committed_;
  stored.head = {};
  stored.settings = {};
  std::vector<MetadataWrite> writes = CreateCallWrites(call_id_, stored, batch.changes);
  // The copy of a backup does not show which commits the takeover has undone.
  if (context_.HasWebhook(call_id_) && lost_protection_.IsLost()) {
    writes.push_back(
        {GetTakeoverKey(lost_cell_id_, call_id_),
         CallTakeoverFormat::Encode({lost_cell_id_, lost_protection_.term, committed_.head.sequence})});
  }
  return writes;
}

Task<Result<bool>> CallStore::CommitBatch(const Batch& batch, std::vector<MetadataWrite> writes) {
  const CallChanges& changes = batch.changes;
  MetadataTransaction transaction = CreateTransaction();
  transaction.priority = batch.priority;
  transaction.writes = std::move(writes);
  if (batch.needs_write && head_revision_ == 0) {
    const Status status = co_await AddHomeClaim(transaction);
    if (!status) co_return status.GetError();
  }
  if (copier_ && head_revision_ != 0 && !is_usable_) {
    const Result<bool> is_home = co_await AddRestoredHomeClaim(transaction);
    if (!is_home || !*is_home) co_return is_home;
  }
  for (const auto& [sequence, value] : batch.outbox_entries)
    transaction.writes.push_back({GetOutboxKey(call_id_, sequence), value});
  if (!batch.outbox_entries.empty() && !committed_.event_entries.empty())
    transaction.reads = CreateOutboxReads(call_id_);
  Result<std::vector<StoredRecording>> recordings =
      co_await AddRecordingWrites(changes.recording_edits, transaction);
  if (!recordings) co_return recordings.GetError();

  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  if (response && response->conditions_held)
    write_budget_.AddWrites(transaction.writes, context_.scheduler.GetNow());
  if (!response || !response->conditions_held) {
    needs_read_ = true;
    needs_fence_ |= !response && batch.needs_write;
    if (response) co_return false;
    for (const StoredRecording& recording : *recordings) unannounced_recording_ids_.insert(recording.id);
    co_return response.GetError();
  }
  if (!batch.needs_write) co_return true;
  context_.counters.Increment("call_transactions");
  head_revision_ = response->revision;
  if (!transaction.reads.empty())
    delivered_end_sequence_ = FindFirstUndeliveredSequence(call_id_, response->reads).value_or(0);
  changes.ApplyTo(committed_);
  if (!changes.closed_meters.empty() && context_.tenants != nullptr)
    context_.tenants->AnnounceClosedMeter(call_id_);
  if (std::exchange(copy_revision_, 0) != 0) context_.counters.Increment("calls_taken_over");
  if (copier_) copier_->HandleCommit(transaction.writes);
  needs_fence_ = false;
  unannounced_recording_ids_.clear();
  is_working_current_ = true;
  for (StoredRecording& recording : *recordings)
    context_.catalog.AnnounceWrite(recording, response->revision);
  const bool was_usable = is_usable_;
  is_usable_ = true;
  callbacks_.on_changed(was_usable ? &changes : nullptr);
  co_return true;
}

WallTime CallStore::GetDeletionTime() const {
  return GetHeadDeletionTime(committed_.head, context_.home_claimer);
}

bool CallStore::HasExpired() const {
  return head_revision_ != 0 && !committed_.head.IsActive() && committed_.GetSessions().empty() &&
         committed_.dials.empty() && committed_.live_streams.empty() && !committed_.settings.expiry_time &&
         GetDeletionTime() <= context_.scheduler.GetWallTime() &&
         deletion_retry_time_ <= context_.scheduler.GetNow();
}

Task<Status> CallStore::DeleteKeys() {
  needs_read_ = true;
  CallKeySet keys(call_id_, kCallHeadPrefix,
                  std::bind_front(&MetadataStore::ExecuteTransaction, &context_.metadata_store),
                  {MakeRegisteredCondition(context_.membership.GetSelf().identity)});
  const Result<std::map<std::string, std::string>> values = co_await keys.ReadKeys();
  if (!values) co_return values.GetError();
  if (GetKeyRevision(keys.GetOwner()) != head_revision_)
    co_return Error{ErrorCode::kUnavailable, "another node has changed the call"};
  const std::string head = keys.GetOwner().front().value;
  // Only a backup's head has a meter. What followed its last change is unknown.
  std::optional<MetadataWrite> meter_write;
  if (std::optional<UsageMeter> meter = committed_.head.meter) {
    meter->CloseAt(WallTime());
    meter_write = {GetMeterKey(call_id_, meter->number), UsageMeterFormat::Encode(*meter)};
  }
  co_return co_await keys.DeleteKeys(*values, head, meter_write);
}

Task<Result<bool>> CallStore::DeleteHead() {
  // After a takeover, the partner delivers the waiting events from its copy. Nor may the events of a regional
  // ID's next home overtake them.
  if (copier_ && !committed_.event_entries.empty()) {
    const Result<bool> has_entries = co_await ReadOutbox();
    if (!has_entries) co_return has_entries;
    if (*has_entries) {
      deletion_retry_time_ = context_.scheduler.GetNow() + kHeadRetention;
      co_return true;
    }
  }
  if (copier_) {
    const Status status = co_await copier_->DeleteCopy();
    if (!status) co_return status.GetError();
  }
  if (!committed_.event_entries.empty()) {
    const Status status = co_await DeleteKeys();
    co_return status ? Result<bool>(true) : status.GetError();
  }
  MetadataTransaction transaction = CreateTransaction();
  transaction.writes = {{GetCallKey(kCallHeadPrefix, call_id_)}};
  const Result<MetadataResponse> response = co_await ExecuteTransaction(transaction);
  needs_read_ = true;
  if (!response) co_return response.GetError();
  if (!response->conditions_held)
    co_return Error{ErrorCode::kUnavailable, "another node has changed the call"};
  co_return true;
}

}  // namespace ronde
