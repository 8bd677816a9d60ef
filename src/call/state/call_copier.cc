#include "call/state/call_copier.h"

#include "call/protocol/control_plane_error.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// What the partner's failure can add to a join. A session that was not copied cannot resume after a takeover.
constexpr TimeDelta kBriefWait = 100ms;
constexpr TimeDelta kRetryDelay = 20ms;
// A change waits this long for the partner, and then has the directory end the protection. It outlasts an
// attempt on a failed node of the partner. A lower value ends more terms, and each new one copies all calls.
constexpr TimeDelta kMaxChangeDelay = 340ms;
// Likewise for a copy that nothing waits for.
constexpr TimeDelta kReleaseDelay = 2s;
// Spreads the comparisons of the many calls that a zone's loss moves.
constexpr TimeDelta kMaxComparisonDelay = 1s;

}  // namespace

CallCopier::CallCopier(Scheduler& scheduler, HomeClaimer& home, CallId call_id, const CallRecord& record)
    : scheduler_(scheduler),
      home_(home),
      call_id_(std::move(call_id)),
      record_(record),
      copy_timer_(scheduler, [this] { StartCopy(); }),
      waiter_timer_(scheduler, [this] { ServeWaiters(); }),
      tasks_(scheduler) {}

void CallCopier::HandleRead() {
  DiscardPendingValues();
  // The copy of a head that is about to be deleted must not be written again.
  if (home_.GetLease().FindProtection() == nullptr ||
      (!record_.head.IsActive() && record_.head.expiry_time < scheduler_.GetWallTime() + kReleaseDelay))
    return;
  needed_sequence_ = record_.head.sequence;
  comparison_timer_.StartNoLaterThan(scheduler_.GetNow() +
                                     TimeDelta(scheduler_.GenerateRandom() % kMaxComparisonDelay.count()));
}

void CallCopier::DiscardPendingValues() {
  is_pending_complete_ = false;
  pending_values_.clear();
}

void CallCopier::HandleCommit(const std::vector<MetadataWrite>& writes, bool needs_copy) {
  if (home_.GetLease().FindProtection() == nullptr) return DiscardPendingValues();
  for (const MetadataWrite& write : writes) {
    if (!IsCopiedKey(call_id_, write.key)) continue;
    needs_copy = true;
    if (is_pending_complete_) pending_values_[write.key] = write.value;
  }
  if (!needs_copy) return;
  needed_sequence_ = record_.head.sequence;
  if (!is_copying_) StartCopy();
}

bool CallCopier::IsCopied(uint64_t sequence) const {
  const CellProtection* protection = home_.GetLease().FindProtection();
  if (protection == nullptr) return home_.GetLease().IsHeld();
  return sequence == 0 || (copied_term_ == protection->term && copied_sequence_ >= sequence);
}

void CallCopier::WaitForCopy(Timestamp deadline, std::function<void(Status)> callback) {
  needed_sequence_ = record_.head.sequence;
  if (!is_copying_) StartCopy();
  AddWaiter({needed_sequence_, deadline, silence_time_.value_or(scheduler_.GetNow()) + kMaxChangeDelay,
             std::move(callback)});
}

void CallCopier::WaitBriefly(std::function<void(Status)> callback) {
  if (!is_copying_) StartCopy();
  if (!is_copying_) return callback(kOk);
  AddWaiter({needed_sequence_, *silence_time_ + kBriefWait, std::nullopt, std::move(callback)});
}

void CallCopier::ObserveCopy(uint64_t sequence, Timestamp deadline, std::function<void(Status)> callback) {
  needed_sequence_ = std::max(needed_sequence_, sequence);
  if (!is_copying_) StartCopy();
  AddWaiter({sequence, deadline, std::nullopt, std::move(callback)});
}

void CallCopier::AddWaiter(Waiter waiter) {
  if (IsCopied(waiter.sequence)) return waiter.callback(kOk);
  waiters_.push_back(std::move(waiter));
  // The end of the protection is found by polling.
  waiter_timer_.StartNoLaterThan(scheduler_.GetNow() + kRetryDelay);
}

void CallCopier::ServeWaiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const bool has_expired = waiter.deadline <= scheduler_.GetNow();
    if (IsCopied(waiter.sequence) || (has_expired && !waiter.release_time)) {
      waiter.callback(kOk);
    } else if (has_expired) {
      waiter.callback(MakeControlPlaneError(fmt::format(
          "the change of call_id={} has reached neither the partner cell nor the directory", call_id_)));
    } else {
      if (waiter.release_time && *waiter.release_time <= scheduler_.GetNow())
        home_.GetLease().RequestRelease("a change waits for the partner");
      AddWaiter(std::move(waiter));
    }
  }
}

void CallCopier::FailWaiters(const Error& error) {
  for (const Waiter& waiter : std::exchange(waiters_, {}))
    waiter.callback(waiter.release_time ? Status(error) : kOk);
}

void CallCopier::StartCopy() {
  const CellProtection* protection = home_.GetLease().FindProtection();
  is_copying_ = protection != nullptr && record_.head.sequence != 0 && !IsCopied(needed_sequence_);
  if (!is_copying_) return silence_time_.reset();
  const bool is_retry = silence_time_.has_value();
  if (!is_retry) silence_time_ = scheduler_.GetNow();
  tasks_.AddTask(WriteCopy(*protection), [this, is_retry](const Status& status) {
    if (status) {
      silence_time_.reset();
      StartCopy();
      return ServeWaiters();
    }
    DiscardPendingValues();
    // One failure can be a pause of this node.
    if (is_retry && scheduler_.GetNow() - *silence_time_ >= kReleaseDelay)
      home_.GetLease().RequestRelease(status.GetError().message);
    copy_timer_.StartAfter(kRetryDelay);
  });
}

CallKeySet::Executor CallCopier::CreateExecutor(const CellProtection& protection) {
  return std::bind_front(&HomeClaimer::ExecuteInPartner, &home_, protection);
}

Task<Status> CallCopier::WriteCopy(CellProtection protection) {
  const CallCopy copy{home_.GetTable().GetSelf().id, protection.term, record_.head};
  std::map<std::string, std::optional<std::string>> values = std::exchange(pending_values_, {});
  if (!std::exchange(is_pending_complete_, true) || copied_term_ != protection.term) {
    values.clear();
    for (MetadataWrite& write :
         CreateCallWrites(call_id_, CallRecord(), CallChanges::CreateSnapshot(record_))) {
      if (write.value && IsCopiedKey(call_id_, write.key)) values[write.key] = std::move(write.value);
    }
    keys_ = std::make_unique<CallKeySet>(
        call_id_, kCallCopyPrefix, CreateExecutor(protection),
        std::vector<MetadataCondition>{{GetCallKey(kCallHeadPrefix, call_id_), 0}});
    const Result<std::map<std::string, std::string>> stored_values = co_await keys_->ReadKeys();
    const Result<CallCopy> stored =
        stored_values ? DecodeCallCopy(keys_->GetOwner()) : stored_values.GetError();
    if (!stored) co_return stored.GetError();
    if (stored->cell == copy.cell && stored->term > copy.term)
      co_return Error{ErrorCode::kUnavailable, "the copy has a later term"};
    if (stored->cell == copy.cell && stored->term == copy.term &&
        stored->head.sequence >= copy.head.sequence) {
      // A later controller's copy is no base for this store's next changes.
      if (stored->head.sequence > copy.head.sequence) DiscardPendingValues();
      copied_term_ = copy.term;
      copied_sequence_ = copy.head.sequence;
      co_return kOk;
    }
    for (const auto& [key, value] : *stored_values) {
      if (const auto entry = values.try_emplace(key).first; entry->second == value) values.erase(entry);
    }
  }
  std::vector<MetadataWrite> writes;
  writes.reserve(values.size());
  // A takeover between two transactions finds neither an identity with two sessions nor a dialog without its
  // session: deletions go first, and each dialog's key sorts after its session's.
  for (auto entry = values.rbegin(); entry != values.rend(); ++entry) {
    if (!entry->second) writes.push_back({entry->first});
  }
  for (auto& [key, value] : values) {
    if (value) writes.push_back({key, std::move(value)});
  }
  const std::string interim_value =
      keys_->GetOwner().empty() ? CallCopyFormat::Encode({copy.cell}) : keys_->GetOwner()[0].value;
  const std::string value = CallCopyFormat::Encode(copy);
  const Status status = co_await keys_->WriteKeys(writes, interim_value, value);
  if (!status) co_return status;
  copied_term_ = copy.term;
  copied_sequence_ = copy.head.sequence;
  co_return kOk;
}

Task<Status> CallCopier::DeleteCopy() {
  const CellProtection* protection = home_.GetLease().FindProtection();
  if (protection == nullptr) co_return kOk;
  if (is_copying_) co_return Error{ErrorCode::kUnavailable, "the call is being copied"};
  DiscardPendingValues();
  needed_sequence_ = copied_sequence_ = 0;
  const CallKeySet::Executor execute = CreateExecutor(*protection);
  const std::function<bool(const CallCopy&)> is_obsolete =
      [sequence = record_.head.sequence](const CallCopy& copy) { return copy.head.sequence <= sequence; };
  const std::vector<MetadataCondition> conditions;
  co_return co_await DeleteCallCopy(call_id_, execute, conditions, is_obsolete);
}

}  // namespace ronde
