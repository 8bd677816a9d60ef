#include "call/state/call_copier.h"

#include "call/protocol/control_plane_error.h"
#include "cluster/cells/directory_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kRetryDelay = 20ms;
// After this long without a response of the partner, a waiting answer has the directory end the term. It
// outlasts an attempt on a failed node of the partner. A lower value ends more terms, and each new one
// compares all calls.
constexpr TimeDelta kMaxSilence = 340ms;
// Likewise for a copy that no answer waits for, and for one that the partner keeps refusing.
constexpr TimeDelta kReleaseDelay = 2s;
// Spreads the comparisons of the many calls that a zone's loss moves.
constexpr TimeDelta kMaxComparisonDelay = 1s;

// Of the commits that the copy lacks. One commit alone fits a transaction, as it did in the home's etcd.
constexpr size_t kMaxLagCount = 104;
constexpr size_t kMaxLagSize = 512 << 10;
// A claim alone adds one event entry, and removes up to two. It does not wait for the comparison.
constexpr size_t kMaxClaimKeyCount = 3;
// The owner key is one more operation. The rest is for the claims of controllers that fail in turn.
constexpr CallKeySet::Limits kAtomicLimits{MetadataTransaction::kMaxOperationCount - 1, SIZE_MAX};
static_assert(kMaxLagCount + 7 * kMaxClaimKeyCount <= kAtomicLimits.write_count);
// No takeover uses the first copy of a term before it is complete.
constexpr CallKeySet::Limits kFirstCopyLimits{.write_count = kAtomicLimits.write_count};

}  // namespace

CallCopier::CallCopier(Scheduler& scheduler, HomeClaimer& home, CallId call_id, const CallRecord& record)
    : scheduler_(scheduler),
      home_(home),
      call_id_(std::move(call_id)),
      record_(record),
      retry_timer_(scheduler, [this] { StartCopy(); }),
      waiter_timer_(scheduler, [this] { ServeWaiters(); }),
      comparison_timer_(scheduler,
                        [this] {
                          if (!is_copying_) StartCopy();
                        }),
      tasks_(scheduler) {}

void CallCopier::HandleRead() {
  DiscardCommits();
  // The copy of a head that is about to be deleted must not be written again.
  if (home_.GetLease().FindProtection() == nullptr ||
      (!record_.head.IsActive() && record_.head.expiry_time < scheduler_.GetWallTime() + kReleaseDelay))
    return;
  comparison_timer_.StartNoLaterThan(scheduler_.GetNow() +
                                     TimeDelta(scheduler_.GenerateRandom() % kMaxComparisonDelay.count()));
}

void CallCopier::DiscardCommits() {
  base_sequence_ = record_.head.sequence;
  commits_.clear();
}

bool CallCopier::CanCommit(const std::vector<MetadataWrite>& writes, bool is_claim) const {
  if (IsCopied(record_.head.sequence)) return true;
  size_t count = 0;
  size_t size = 0;
  const auto add_writes = [&](const std::vector<MetadataWrite>& commit_writes) {
    for (const MetadataWrite& write : commit_writes) {
      if (!IsCopiedKey(call_id_, write.key)) continue;
      ++count;
      size += write.value ? write.value->size() : 0;
    }
  };
  add_writes(writes);
  if (count <= (is_claim ? kMaxClaimKeyCount : 0) && size <= kMaxLagSize / 8) return true;
  for (const Commit& commit : commits_) add_writes(commit.writes);
  return IsCopied(base_sequence_) && count <= kMaxLagCount && size <= kMaxLagSize;
}

void CallCopier::HandleCommit(const std::vector<MetadataWrite>& writes) {
  if (home_.GetLease().FindProtection() == nullptr) return DiscardCommits();
  // A commit that only moves events to the outbox takes no sequence number, and the partner repeats it.
  if (record_.head.sequence == (commits_.empty() ? base_sequence_ : commits_.back().sequence)) return;
  Commit& commit = commits_.emplace_back(Commit{record_.head.sequence});
  std::ranges::copy_if(writes, std::back_inserter(commit.writes),
                       [this](const MetadataWrite& write) { return IsCopiedKey(call_id_, write.key); });
  if (!is_copying_ && !comparison_timer_.IsRunning()) StartCopy();
}

bool CallCopier::IsCopied(uint64_t sequence) const {
  const CellProtection* protection = home_.GetLease().FindProtection();
  if (protection == nullptr) return home_.GetLease().IsHeld();
  return sequence == 0 || (copied_term_ == protection->term && copied_sequence_ >= sequence);
}

void CallCopier::WaitForCopy(uint64_t sequence, Timestamp deadline, OnSilence on_silence,
                             std::function<void(Status)> callback) {
  comparison_timer_.Stop();
  if (!is_copying_) StartCopy();
  AddWaiter({sequence, deadline, on_silence, std::move(callback)});
}

void CallCopier::ObserveCopy(uint64_t sequence, Timestamp deadline, std::function<void(Status)> callback) {
  if (!is_copying_ && !comparison_timer_.IsRunning()) StartCopy();
  AddWaiter({sequence, deadline, OnSilence::kWait, std::move(callback)});
}

void CallCopier::AddWaiter(Waiter waiter) {
  if (IsCopied(waiter.sequence)) return waiter.callback(kOk);
  waiters_.push_back(std::move(waiter));
  // The end of the protection is found by polling.
  waiter_timer_.StartNoLaterThan(scheduler_.GetNow() + kRetryDelay);
}

void CallCopier::ServeWaiters() {
  const Timestamp now = scheduler_.GetNow();
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (waiter.deadline <= now && !IsCopied(waiter.sequence)) {
      waiter.callback(MakeControlPlaneError(fmt::format(
          "the change of call_id={} has reached neither the partner cell nor the directory", call_id_)));
      continue;
    }
    if (waiter.on_silence == OnSilence::kEndTerm && is_copying_ && now - silence_time_ >= kMaxSilence)
      home_.GetLease().RequestRelease("a change waits for the partner");
    AddWaiter(std::move(waiter));
  }
}

void CallCopier::FailWaiters(const Error& error) {
  for (const Waiter& waiter : std::exchange(waiters_, {})) waiter.callback(error);
}

void CallCopier::StartCopy() {
  const CellProtection* protection = home_.GetLease().FindProtection();
  is_copying_ = protection != nullptr && !IsCopied(record_.head.sequence);
  if (!is_copying_) return failure_time_.reset();
  silence_time_ = scheduler_.GetNow();
  tasks_.AddTask(WriteCopy(*protection), [this, term = protection->term](const Status& status) {
    if (status) {
      failure_time_.reset();
      StartCopy();
      return ServeWaiters();
    }
    keys_.reset();
    if (!home_.GetLease().HasTerm(term) || !failure_time_) failure_time_ = scheduler_.GetNow();
    if (scheduler_.GetNow() - *failure_time_ >= kReleaseDelay)
      home_.GetLease().RequestRelease(status.GetError().message);
    retry_timer_.StartAfter(kRetryDelay);
  });
}

Task<Result<MetadataResponse>> CallCopier::ExecuteWithRetries(CellProtection protection,
                                                              MetadataTransaction transaction) {
  for (bool is_retry = false;; is_retry = true) {
    Channel<Result<MetadataResponse>> responses;
    home_.ExecuteInPartner(protection, transaction, responses.CreateCallback());
    Result<MetadataResponse> response = co_await responses.Receive();
    if (response) silence_time_ = scheduler_.GetNow();
    const CellProtection* present = home_.GetLease().FindProtection();
    if (response || present == nullptr || present->term != protection.term) co_return response;
    // One failure can be a pause of this node.
    if (is_retry && scheduler_.GetNow() - silence_time_ >= kReleaseDelay)
      home_.GetLease().RequestRelease(response.GetError().message);
    co_await SleepFor(scheduler_, kRetryDelay);
  }
}

std::optional<CallCopier::Values> CallCopier::FindChangesSince(uint64_t sequence) const {
  if (sequence != base_sequence_ && std::ranges::count(commits_, sequence, &Commit::sequence) == 0)
    return std::nullopt;
  Values values;
  for (const Commit& commit : commits_) {
    if (commit.sequence <= sequence) continue;
    for (const MetadataWrite& write : commit.writes) values[write.key] = write.value;
  }
  return values;
}

Task<Result<CallCopier::Values>> CallCopier::CompareKeys() {
  Values values;
  for (MetadataWrite& write :
       CreateCallWrites(call_id_, CallRecord(), CallChanges::CreateSnapshot(record_))) {
    if (write.value && IsCopiedKey(call_id_, write.key)) values[write.key] = std::move(write.value);
  }
  // The owner key is written first, and deleted last.
  const Revision owner_revision = GetKeyRevision(keys_->GetOwner());
  if (owner_revision == 0) co_return values;
  const Result<std::map<std::string, std::string>> stored_values = co_await keys_->ReadKeys();
  if (!stored_values) co_return stored_values.GetError();
  if (GetKeyRevision(keys_->GetOwner()) != owner_revision)
    co_return Error{ErrorCode::kUnavailable, "another node has changed the copy"};
  for (const auto& [key, value] : *stored_values) {
    if (const auto entry = values.try_emplace(key).first; entry->second == value) values.erase(entry);
  }
  co_return values;
}

void CallCopier::SetCopiedState(uint32_t term, uint64_t sequence) {
  copied_term_ = term;
  copied_sequence_ = sequence;
  for (; !commits_.empty() && commits_.front().sequence <= sequence; commits_.pop_front())
    base_sequence_ = commits_.front().sequence;
}

Task<Status> CallCopier::WriteCopy(CellProtection protection) {
  if (!keys_ || copied_term_ != protection.term) {
    const auto execute = [this, protection](MetadataTransaction transaction,
                                            MetadataStore::Callback callback) {
      tasks_.AddTask(ExecuteWithRetries(protection, std::move(transaction)), std::move(callback));
    };
    keys_ = std::make_unique<CallKeySet>(
        call_id_, kCallCopyPrefix, execute,
        std::vector<MetadataCondition>{{GetCallKey(kCallHeadPrefix, call_id_), 0}});
    const Status status = co_await keys_->ReadOwner();
    if (!status) co_return status;
  }
  const Result<CallCopy> stored = DecodeCallCopy(keys_->GetOwner());
  if (!stored) co_return stored.GetError();
  const CallCopy copy{home_.GetTable().GetSelf().id, protection.term, record_.head,
                      protection.partner_generation, protection.loss_count};
  if (stored->cell == copy.cell && stored->term > copy.term)
    co_return Error{ErrorCode::kUnavailable, "the copy has a later term"};
  const bool is_in_term = stored->cell == copy.cell && stored->term == copy.term;
  // It may be that of a later controller.
  if (is_in_term && stored->head.sequence == 0) {
    const MetadataEntry& owner = keys_->GetOwner()[0];
    if (const Result<CallCopy> whole = CallCopyFormat::Decode(owner.value, owner.key); !whole)
      co_return whole.GetError();
  }
  if (is_in_term && stored->head.sequence >= copy.head.sequence) {
    // A later controller's copy is no base for this store's next changes.
    if (stored->head.sequence > copy.head.sequence) keys_.reset();
    SetCopiedState(copy.term, copy.head.sequence);
    co_return kOk;
  }
  std::optional<Values> values = is_in_term ? FindChangesSince(stored->head.sequence) : std::nullopt;
  if (!values) {
    Result<Values> difference = co_await CompareKeys();
    if (!difference) co_return difference.GetError();
    values = *std::move(difference);
  }
  std::vector<MetadataWrite> writes;
  writes.reserve(values->size());
  // A controller of 0.3.0 can leave the copy further behind than one transaction. A takeover between two then
  // finds neither an identity with two sessions nor a dialog without its session: deletions go first, and
  // each dialog's key sorts after its session's.
  for (auto entry = values->rbegin(); entry != values->rend(); ++entry) {
    if (!entry->second) writes.push_back({entry->first});
  }
  for (auto& [key, value] : *values) {
    if (value) writes.push_back({key, std::move(value)});
  }
  const std::string interim_value =
      is_in_term ? keys_->GetOwner()[0].value : CallCopyFormat::Encode({copy.cell});
  const std::string value = CallCopyFormat::Encode(copy);
  const CallKeySet::Limits limits = is_in_term ? kAtomicLimits : kFirstCopyLimits;
  const Status status = co_await keys_->WriteKeys(std::move(writes), interim_value, value, limits);
  if (status) SetCopiedState(copy.term, copy.head.sequence);
  co_return status;
}

Task<Status> CallCopier::DeleteCopy() {
  const CellProtection* protection = home_.GetLease().FindProtection();
  if (protection == nullptr) co_return kOk;
  if (is_copying_) co_return Error{ErrorCode::kUnavailable, "the call is being copied"};
  comparison_timer_.Stop();
  keys_.reset();
  copied_sequence_ = 0;
  const CallKeySet::Executor execute = std::bind_front(&HomeClaimer::ExecuteInPartner, &home_, *protection);
  const std::function<bool(const CallCopy&)> is_obsolete =
      [sequence = record_.head.sequence](const CallCopy& copy) { return copy.head.sequence <= sequence; };
  const std::vector<MetadataCondition> conditions;
  co_return co_await DeleteCallCopy(call_id_, execute, conditions, is_obsolete);
}

}  // namespace ronde
